// Finding the damaged shards of a shared folder of output. Calls block.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "records/format/format.pb.h"
#include "records/format/manifest.h"
#include "records/input/source.h"
#include "records/output/dataset_card.h"

namespace eshuf {

// Changes when the shard's file, or its .idx, is written to or replaced. It is 0 if there is no
// such file.
uint64_t StampOfShard(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard);

// Removes a damaged shard's files, so that SharedOutput::Look finds it missing. A file with another
// stamp stays, since another attempt may have repaired it.
void DiscardShard(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard,
                  uint64_t stamp);

// Whether `offsets` tile the file, each at the start of a frame.
bool FramesBeginAt(const pb::InputFile& file, std::string_view offsets);

// Whether `file` is the .idx that was written with a shard. `part` is the shard's part of `_index`.
bool IsMegatronIndexOf(const pb::InputFile& file, const pb::OutputPlan& plan,
                       const ShardEntry& entry, std::string_view part);

// Compares a shard's file with the manifest and the index, step by step. It is not for Parquet.
class ShardCheck {
 public:
  // `bytes` and `crc32` are the manifest's. `index_offset` is where the shard's part of the index
  // begins. While the shard has a note, the index is still to take that in, and is not read. Throws
  // kNotFound if there is no such file.
  ShardCheck(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard, uint64_t bytes,
             uint32_t crc32, uint64_t index_offset, const std::optional<pb::WrittenShard>& note);

  // Reads on, and returns how many bytes it has decoded: 0 once the file has proved whole.
  // Throws kCorrupt if it is not. A lone CR in a whole file is noted, for the card.
  size_t Step(std::span<char> buffer);

 private:
  void Sum(std::string_view bytes);
  [[nodiscard]] Error WrongIndex() const;

  std::string folder_;
  pb::InputFile file_;
  Source source_;
  uint64_t expected_bytes_;
  uint32_t expected_crc_;
  LoneCrFinder lone_cr_;
  uint64_t bytes_ = 0;
  uint32_t crc_ = 0;
  std::string marks_;
  size_t next_mark_ = 0;  // An offset in `marks_`.
};

}  // namespace eshuf
