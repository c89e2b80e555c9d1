// The digests and the blob of a block, made one record at a time.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/protocol/stored.pb.h"
#include "records/codec/dictionary.h"
#include "records/order/digest.h"
#include "records/order/sequence_hash.h"
#include "shuffle/chunk_writer.h"

namespace eshuf {

// Of records as they are in the input.
class RecordTally {
 public:
  void Add(std::string_view record) {
    const uint64_t hash = XXH3_64bits(record.data(), record.size());
    digest_.AddHashed(digest_.records, record.size(), hash);
    sequence_.Add(hash);
  }

  [[nodiscard]] uint64_t bytes() const { return digest_.bytes; }
  [[nodiscard]] pb::Digest Message() const;

 private:
  Digest digest_;
  SequenceHash sequence_;
};

// The sink gets no bytes before those that they stand for have been read.
class BlobBuilder {
 public:
  // Without a dictionary the records stay as they are. It and the sink must outlive this.
  BlobBuilder(const Dictionary* dictionary, uint64_t records, const ByteSink& sink);
  BlobBuilder(const BlobBuilder&) = delete;
  BlobBuilder& operator=(const BlobBuilder&) = delete;

  void Add(std::string_view record);

  // A block with only the digest of the stored records, and the size and CRC of the blob.
  pb::Block Finish();

 private:
  void AddPart(std::string_view part);

  std::optional<Compressor> compressor_;
  pb::Block block_;
  ByteSink summing_;
  ByteSink adding_;
  std::string chunk_;
  ChunkWriter out_{chunk_, summing_};
  XXH3_state_t hash_{};
  Digest digest_;
  std::vector<uint32_t> sizes_;
};

}  // namespace eshuf
