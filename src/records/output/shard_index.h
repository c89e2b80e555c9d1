// The sparse index of a folder of output. docs/internals/readers.md gives its bytes.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "records/format/format.pb.h"
#include "records/format/manifest.h"
#include "runtime/base/bytes.h"

namespace eshuf {

inline constexpr uint64_t kIndexHeaderBytes = 32;

// Each zstd frame of a shard holds this many decoded bytes, but the last.
inline constexpr uint64_t kShardFrameBytes = kMiB;

std::string IndexHeader(const pb::OutputPlan& plan);

// The size of a shard's marks, and of the frame offsets that follow them. Megatron's marks
// end with the CRC of the records' sizes, which nothing in the shard itself tells.
uint64_t MarksBytes(const pb::OutputPlan& plan, const ShardEntry& shard);
uint64_t FrameOffsetsBytes(const pb::OutputPlan& plan, const ShardEntry& shard);

// The manifest's entry for a shard.
ShardEntry EntryOf(const pb::OutputPlan& plan, const pb::WrittenShard& written);
std::string StoredShardName(const pb::OutputPlan& plan, uint64_t shard);
uint64_t RecordsPerMark(const pb::OutputPlan& plan);
uint64_t ShardRecords(const pb::OutputPlan& plan, uint64_t shard);

// Works out a shard's size, CRC and marks as its bytes go by.
class ShardSummer {
 public:
  ShardSummer(const pb::OutputPlan& plan, std::string_view header);

  // As ShardWriter::Append.
  void Add(std::string_view bytes, std::span<const uint32_t> sizes);

  // Fills in `bytes`, `crc32`, and `index` with the marks.
  pb::WrittenShard Finish(std::string_view trailer);

  [[nodiscard]] uint64_t records() const { return records_; }

 private:
  void Sum(std::string_view bytes);
  void Mark();

  uint64_t stride_;
  uint64_t records_ = 0;
  uint64_t sized_bytes_;  // Where the records whose sizes are known end.
  std::deque<uint64_t> marks_ahead_;
  uint64_t bytes_ = 0;
  uint32_t crc_ = 0;
  std::optional<uint32_t> sizes_crc_;
  std::string marks_;
};

}  // namespace eshuf
