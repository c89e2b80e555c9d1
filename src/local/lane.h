// Neighbouring shards, which are written one after another by threads that take turns.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/output/shard_writer.h"
#include "shuffle/record_label.h"

namespace eshuf {

struct ShardFolder {
  std::string path;
  pb::OutputPlan plan;
  std::vector<pb::WrittenShard> written;  // One for each shard.
};

class Lane {
 public:
  Lane(ShardFolder& folder, uint64_t first_shard, unsigned compressors)
      : folder_(&folder), shard_(first_shard), compressors_(compressors) {}

  [[nodiscard]] uint64_t turn() const { return turn_; }
  [[nodiscard]] bool IsTurn(uint64_t turn) const { return turn_ == turn; }

  // The calls below are for the thread whose turn it is.
  void EndTurn() { ++turn_; }

  // As ShardWriter::Append. Finishes the shards before `shard` first.
  void Append(uint64_t shard, std::string_view bytes, std::span<const RecordRow> rows);

  void FinishShardsBefore(uint64_t shard);

 private:
  ShardWriter& Writer();

  ShardFolder* folder_;
  uint64_t shard_;
  unsigned compressors_;
  std::optional<ShardWriter> writer_;
  std::atomic<uint64_t> turn_ = 0;
};

}  // namespace eshuf
