// Where things lie in an epoch. A position counts records of the output from 0, and a byte counts
// the bytes of those records, end to end, without the shards' headers and trailers.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/protocol/export_requests.pb.h"
#include "cluster/protocol/read_requests.pb.h"
#include "cluster/protocol/stored.pb.h"
#include "records/format/manifest.h"

namespace eshuf {

using Segments = google::protobuf::RepeatedPtrField<pb::Segment>;

// Where each of some consecutive segments begins. Index size() stands for their end.
class SegmentIndex {
 public:
  explicit SegmentIndex(const Segments& segments, uint64_t first_position = 0,
                        uint64_t first_byte = 0);

  // The segment that holds a record or a byte, which is never an empty one.
  [[nodiscard]] std::optional<int> AtPosition(uint64_t position) const;
  [[nodiscard]] std::optional<int> AtByte(uint64_t byte) const;
  [[nodiscard]] std::optional<int> At(const pb::LocateSegments& place) const;

  [[nodiscard]] uint64_t first_position(int segment) const { return positions_[segment]; }
  [[nodiscard]] uint64_t first_byte(int segment) const { return bytes_[segment]; }
  [[nodiscard]] int size() const { return static_cast<int>(bytes_.size()) - 1; }

 private:
  std::vector<uint64_t> positions_;
  std::vector<uint64_t> bytes_;
};

class EpochLayout {
 public:
  // Throws kCorrupt if the shards and the segments do not add up to the same bytes.
  explicit EpochLayout(std::shared_ptr<const pb::Epoch> epoch);

  [[nodiscard]] const pb::Epoch& epoch() const { return *epoch_; }
  [[nodiscard]] const SegmentIndex& segments() const { return segments_; }
  [[nodiscard]] uint64_t records() const { return segments_.first_position(segments_.size()); }
  [[nodiscard]] uint64_t record_bytes() const { return shard_bytes_.back(); }
  [[nodiscard]] uint64_t shards() const { return shard_bytes_.size() - 1; }

  // Where a shard begins. Shard shards() stands for the end of the epoch.
  [[nodiscard]] uint64_t ShardPosition(uint64_t shard) const;
  [[nodiscard]] uint64_t ShardByte(uint64_t shard) const { return shard_bytes_[shard]; }

  [[nodiscard]] uint64_t ShardAtByte(uint64_t byte) const;         // Of less than record_bytes().
  [[nodiscard]] uint64_t ShardNamed(std::string_view name) const;  // Throws kNotFound.
  [[nodiscard]] pb::ShardPlace Place(uint64_t shard) const;
  [[nodiscard]] ShardEntry Entry(uint64_t shard) const;
  [[nodiscard]] Manifest MakeManifest() const;
  [[nodiscard]] pb::OutputPlan MakeOutputPlan(bool zstd) const;
  [[nodiscard]] pb::ShardTarget MakeTarget(uint64_t shard, const std::string& folder,
                                           bool zstd) const;

 private:
  // What a shard has around its records.
  struct Ends {
    uint64_t header_bytes = 0;
    uint32_t header_crc = 0;
    std::string trailer;
  };

  [[nodiscard]] Ends EndsOf(uint64_t records) const;
  [[nodiscard]] ShardEntry Entry(uint64_t shard, const Ends& ends) const;
  [[nodiscard]] uint64_t ShardRecords(uint64_t shard) const;

  std::shared_ptr<const pb::Epoch> epoch_;
  SegmentIndex segments_;
  std::vector<uint64_t> shard_bytes_;
};

}  // namespace eshuf
