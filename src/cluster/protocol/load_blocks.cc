#include "cluster/protocol/load_blocks.h"

#include <fmt/core.h>

#include <utility>

#include "cluster/protocol/block_builder.h"
#include "cluster/protocol/coding.h"
#include "cluster/protocol/digests.h"
#include "records/codec/coded_record.h"
#include "records/input/input.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/error.h"
#include "runtime/io/host.h"

namespace eshuf {
uint64_t FrugalWindowBytes(WorkerMemory memory) {
  return std::clamp(memory.total_bytes / 128, 4 * kMiB, 8 * kMiB);
}

// A store that throttles holds a thread for each unit, and some threads must stay free.
uint64_t UnitsAtOnce(WorkerMemory memory, uint64_t cores) {
  constexpr uint64_t kTlsBytes = 3 * kMiB / 2;
  constexpr uint64_t kCodingBytes = 3 * kMiB / 2;
  const uint64_t bytes_each = FrugalWindowBytes(memory) + kTlsBytes + kCodingBytes;
  return std::clamp<uint64_t>(memory.HeapBytes() / bytes_each, 1, cores + (kSpareThreads / 2));
}

uint64_t WindowBytesMax(WorkerMemory memory) {
  memory.serves_tls = true;  // So that all who know its size agree.
  const uint64_t beside = BlockLimits(memory, 0).BufferBytes() + (2 * kDecoderSpareBytes);
  const uint64_t left = memory.WorkBytes() - std::min(memory.WorkBytes(), beside);
  return std::clamp(left, FrugalWindowBytes(memory), 2 * kGiB);
}

ReadLimits BlockLimits(WorkerMemory memory, uint64_t decoder_bytes_max) {
  return {.batch_bytes = memory.BlockBytes(),
          .record_bytes_max = memory.RecordBytesMax(),
          .decoder_bytes_max = decoder_bytes_max};
}

uint64_t BlockBlobBytesMax(WorkerMemory memory) {
  const uint64_t records_max = DivideUp(memory.BlockBytes(), 16);
  const uint64_t bytes = memory.BlockBytes() + memory.RecordBytesMax();
  return bytes + CodingBytesMax(records_max, bytes) + (records_max * sizeof(uint32_t));
}

pb::Block DescribeBlock(const RecordBatch& batch, const ByteSink& sink) {
  RecordTally tally;
  uint64_t passed = 0;
  for (const uint32_t size : batch.sizes) {
    tally.Add({batch.bytes.data() + tally.bytes(), size});
    if (tally.bytes() - passed < kChunkBytes) continue;
    sink(batch.bytes.substr(passed, tally.bytes() - passed));
    passed = tally.bytes();
  }
  sink(batch.bytes.substr(passed));
  sink(BytesOf(batch.sizes));
  pb::Block block;
  *block.mutable_digest() = tally.Message();
  block.mutable_blob()->set_size(batch.bytes.size() + batch.sizes.size_bytes());
  return block;
}

pb::Block DescribeBlock(const RecordBatch& batch) {
  return DescribeBlock(batch, [](std::string_view /*bytes*/) {});
}

pb::Block DescribePlainBlock(const RecordBatch& batch) {
  uint32_t crc = 0;
  pb::Block block = DescribeBlock(batch, [&](std::string_view bytes) { crc = Crc32(bytes, crc); });
  block.mutable_blob()->set_crc(crc);
  return block;
}

uint64_t CodedBlobBytesMax(const pb::Block& plain) {
  return plain.blob().size() + CodingBytesMax(plain.digest().records(), plain.digest().bytes());
}

pb::Block CodeBlock(const pb::Block& plain, std::string_view records,
                    std::span<const uint32_t> sizes, const Dictionary& dictionary,
                    const ByteSink& sink) {
  BlobBuilder builder(&dictionary, sizes.size(), sink);
  for (const uint32_t size : sizes) {
    builder.Add(records.substr(0, size));
    records.remove_prefix(size);
  }
  pb::Block block = builder.Finish();
  *block.mutable_decoded() = plain.digest();
  block.set_dictionary(DictionaryId(dictionary.bytes()));
  return block;
}

void NameBlock(pb::Block& block, OwnerId upload, std::string_view unit_label, uint64_t index) {
  block.mutable_blob()->set_owner(upload);
  block.mutable_blob()->set_name(fmt::format("{}{}-{}-", kBlockNamePrefix, unit_label, index));
  RenameBlock(block);
}

std::string_view StemOf(std::string_view name) { return name.substr(0, name.rfind('-') + 1); }

void RenameBlock(pb::Block& block) {
  pb::Blob& blob = *block.mutable_blob();
  blob.set_name(
      fmt::format("{}{:016x}{:08x}", StemOf(blob.name()), block.digest().sum(), blob.crc()));
}

pb::Block DescribeBytes(std::string_view bytes, const pb::UploadRequest& upload,
                        std::string_view what) {
  pb::Block block;
  block.mutable_digest()->set_sum(XXH3_64bits(bytes.data(), bytes.size()));
  block.mutable_blob()->set_size(bytes.size());
  block.mutable_blob()->set_crc(Crc32(bytes));
  NameBlock(block, OwnerId(upload.upload()), what, upload.part());
  return block;
}

pb::ReadCounts CountsOf(const UnitReader& reader) {
  pb::ReadCounts counts;
  counts.set_file_bytes_read(reader.file_bytes_read());
  counts.set_blank_lines_skipped(reader.skipped().blank_lines);
  counts.set_members_skipped(reader.skipped().members);
  counts.set_headers_skipped(reader.skipped().headers);
  counts.set_remainder_bytes_skipped(reader.skipped().remainder_bytes);
  return counts;
}

void CountRecords(pb::BlockList& list, const std::string& path, uint64_t records) {
  if (list.files().empty() || list.files().rbegin()->path() != path) {
    list.add_files()->set_path(path);
  }
  pb::DatasetFile& file = *list.mutable_files()->rbegin();
  file.set_records(file.records() + records);
}

void CountRecords(pb::BlockList& list, const RecordBatch& batch) {
  for (const RecordBatch::Origin& origin : batch.origins) {
    CountRecords(list, origin.extent.file().path(), origin.records);
  }
}

void AppendBlocks(pb::BlockList& list, pb::BlockList next) {
  for (pb::LoadedBlock& block : *next.mutable_blocks()) *list.add_blocks() = std::move(block);
  for (const pb::DatasetFile& file : next.files()) CountRecords(list, file.path(), file.records());
}

void PartDigest::Append(const pb::Block& block) {
  const pb::Digest& next = DecodedDigestOf(block);
  sums_.Append(FromMessage(next));
  if (!next.has_sequence()) sequence_.reset();
  if (sequence_) sequence_->Append(next.sequence(), next.records());
}

pb::Digest PartDigest::Message() const {
  pb::Digest message = ToMessage(sums_);
  if (sequence_) message.set_sequence(sequence_->value());
  return message;
}

pb::Digest DigestOf(const pb::BlockList& list) {
  PartDigest digest;
  for (const pb::LoadedBlock& loaded : list.blocks()) digest.Append(loaded.block());
  return digest.Message();
}

void RequireSamePart(const pb::UploadRequest& upload, const pb::PartSummary& arrived,
                     const pb::PartSummary& sent) {
  const bool same_format = AreSameFormat(arrived.format(), sent.format());
  // A part that 0.2.0 left in place has no sequence, but must be the very same files.
  const bool same_order = arrived.digest().has_sequence()
                              ? arrived.digest().sequence() == sent.digest().sequence()
                              : arrived.in_place() != 0 || !sent.digest().has_sequence();
  const bool same_records =
      same_format && same_order && FromMessage(arrived.digest()) == FromMessage(sent.digest());
  const bool same_places = arrived.in_place() == 0 || arrived.in_place() == sent.in_place();
  if (same_records && same_places && (!arrived.cached() || sent.cached())) return;
  const std::string part =
      upload.parts() > 1 ? fmt::format("part {}/{} of ", upload.part(), upload.parts()) : "";
  if (same_records && arrived.cached()) {
    throw Error(ErrorKind::kConflict,
                "{}dataset {} was added with --cache, so the cluster has one copy and still needs "
                "its source. Choose another name, or remove it with `eshuf dataset rm`",
                part, upload.dataset());
  }
  if (same_records) {
    throw Error(ErrorKind::kConflict,
                "{}dataset {} was added --in-place, {}. Choose another name, or remove it with "
                "`eshuf dataset rm`",
                part, upload.dataset(),
                sent.in_place() == 0 ? "so the cluster has no copy and still needs its files"
                                     : "from files with other paths or times");
  }
  throw Error(ErrorKind::kConflict,
              "{}dataset {} already exists with different records ({} of format {}). A dataset "
              "never changes: choose another name, or remove it with `eshuf dataset rm`",
              part, upload.dataset(), arrived.digest().records(), arrived.format().name());
}

}  // namespace eshuf
