// Finding the damaged shards of a shared folder of output. Calls block.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "records/format/format.pb.h"
#include "records/input/source.h"

namespace eshuf {

// Changes when the shard's file is written to or replaced. It is 0 if there is no such file.
uint64_t StampOfShard(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard);

// Removes a damaged shard's file, so that SharedOutput::Look finds it missing. A file with another
// stamp stays, since another attempt may have repaired it.
void DiscardShard(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard,
                  uint64_t stamp);

// Compares a shard's file with the manifest, step by step. It is not for Parquet.
class ShardCheck {
 public:
  // `bytes` and `crc32` are the manifest's. Throws kNotFound if there is no such file.
  ShardCheck(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard, uint64_t bytes,
             uint32_t crc32);

  // Reads on, and returns how many bytes it has decoded: 0 once the file has proved whole.
  // Throws kCorrupt if it is not.
  size_t Step(std::span<char> buffer);

 private:
  pb::InputFile file_;
  Source source_;
  uint64_t expected_bytes_;
  uint32_t expected_crc_;
  uint64_t bytes_ = 0;
  uint32_t crc_ = 0;
};

}  // namespace eshuf
