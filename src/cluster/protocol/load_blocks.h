// How batches of records become blocks, alike on clients and workers.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/limits.h"
#include "cluster/protocol/load_messages.pb.h"
#include "records/codec/dictionary.h"
#include "records/input/input.h"
#include "records/order/digest.h"
#include "records/order/sequence_hash.h"
#include "shuffle/chunk_writer.h"

namespace eshuf {

// An upload's pass stores blobs only under names that begin so. No document has such a name.
inline constexpr std::string_view kBlockNamePrefix = "block-";

// A worker's note of what it has made of a unit of input is named so, followed by the unit's label.
inline constexpr std::string_view kUnitNotePrefix = "unit-";

// What zstd allows a window by default.
inline constexpr uint64_t kUsualWindowBytes = 128 * kMiB;

// Smaller workers leave Parquet to the client.
inline constexpr uint64_t kParquetWorkerBytesMin = 1'000'000'000;

// The decoder's window with which a worker first tries a unit, and how many units it reads at once.
uint64_t FrugalWindowBytes(WorkerMemory memory);
uint64_t UnitsAtOnce(WorkerMemory memory, uint64_t cores);

// The largest zstd window that a worker can read, beside the largest record.
uint64_t WindowBytesMax(WorkerMemory memory);

// The limits that give blocks which a worker with this memory can shuffle.
ReadLimits BlockLimits(WorkerMemory memory, uint64_t decoder_bytes_max);
uint64_t BlockBlobBytesMax(WorkerMemory memory);

// The batch's digest, and the size of its blob if the records stay as they are.
pb::Block DescribeBlock(const RecordBatch& batch);

// The same. It gives `sink` that blob in pieces, while they are in the processor's cache.
pb::Block DescribeBlock(const RecordBatch& batch, const ByteSink& sink);

// The same with the CRC of that blob.
pb::Block DescribePlainBlock(const RecordBatch& batch);

// The most that the blob of that block has once its records are coded.
uint64_t CodedBlobBytesMax(const pb::Block& plain);

// Gives `sink` the blob of the same records, coded, and describes that. The sink may overwrite the
// records if they lie at the end of CodedBlobBytesMax bytes, and it writes from the start of those.
pb::Block CodeBlock(const pb::Block& plain, std::string_view records,
                    std::span<const uint32_t> sizes, const Dictionary& dictionary,
                    const ByteSink& sink);

// Names the block's blob after its place in the upload and after its bytes, so that a name never
// comes to mean other bytes, even if the input changes between two attempts.
void NameBlock(pb::Block& block, OwnerId upload, std::string_view unit_label, uint64_t index);

// A name without its last word, which follows from the bytes.
std::string_view StemOf(std::string_view name);

// For a named block that has come to have other bytes.
void RenameBlock(pb::Block& block);

// A named block that holds other bytes than records. `what` is a word for them.
pb::Block DescribeBytes(std::string_view bytes, const pb::UploadRequest& upload,
                        std::string_view what);

pb::ReadCounts CountsOf(const UnitReader& reader);

// Notes that `records` more came from the file.
void CountRecords(pb::BlockList& list, const std::string& path, uint64_t records);
void CountRecords(pb::BlockList& list, const RecordBatch& batch);

// Moves the blocks and files of `next` to the end of `list`.
void AppendBlocks(pb::BlockList& list, pb::BlockList next);

// Of consecutive blocks' records, as they were in the input.
class PartDigest {
 public:
  void Append(const pb::Block& block);
  [[nodiscard]] pb::Digest Message() const;

 private:
  Digest sums_;
  std::optional<SequenceHash> sequence_ = SequenceHash();
};

// Of the records as they were in the input.
pb::Digest DigestOf(const pb::BlockList& list);

// Throws kConflict unless what arrived can stand for what was sent: the same records in the same
// format, and if they were left in place, in the very same files. A cache stands only for a cache.
void RequireSamePart(const pb::UploadRequest& upload, const pb::PartSummary& arrived,
                     const pb::PartSummary& sent);

}  // namespace eshuf
