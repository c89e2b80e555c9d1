#include "records/output/shard_index.h"

#include <algorithm>
#include <numeric>

#include "records/format/megatron_index.h"
#include "records/format/parquet_header.h"
#include "records/order/shards.h"
#include "runtime/base/checksum.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr uint32_t kIndexVersion = 1;
constexpr uint64_t kMarkBytes = 12;
constexpr uint64_t kMarkDistanceBytes = 64 * kKiB;

// Parquet compresses its pages instead.
bool HasFrames(const pb::OutputPlan& plan) { return plan.zstd() && !IsParquet(plan.format()); }

uint64_t RowsVersionField(const pb::Format& format) { return HasOldRows(format) ? 0 : 2; }

}  // namespace

uint64_t RecordsPerMark(const pb::OutputPlan& plan) {
  if (plan.record_bytes() == 0) return 1;
  return std::max<uint64_t>(ShareStart(kMarkDistanceBytes, plan.records(), plan.record_bytes()), 1);
}

std::string IndexHeader(const pb::OutputPlan& plan) {
  std::string header = "eshufidx";
  AppendAs<uint32_t>(header, kIndexVersion);
  AppendAs<uint32_t>(header, HasFrames(plan) ? kShardFrameBytes : 0);
  AppendAs<uint64_t>(
      header, IsParquet(plan.format()) ? RowsVersionField(plan.format()) : RecordsPerMark(plan));
  AppendAs<uint64_t>(header, plan.shards());
  return header;
}

uint64_t MarksBytes(const pb::OutputPlan& plan, const ShardEntry& shard) {
  return ((DivideUp(shard.records, RecordsPerMark(plan)) + 1) * kMarkBytes) +
         (IsMegatron(plan.format().name()) ? sizeof(uint32_t) : 0);
}

uint64_t FrameOffsetsBytes(const pb::OutputPlan& plan, const ShardEntry& shard) {
  const uint64_t frames = std::max<uint64_t>(DivideUp(shard.bytes, kShardFrameBytes), 1);
  return plan.zstd() ? (frames + 1) * sizeof(uint64_t) : 0;
}

std::string StoredShardName(const pb::OutputPlan& plan, uint64_t shard) {
  return ShardName(plan.format(), shard) + (HasFrames(plan) ? ".zst" : "");
}

uint64_t ShardRecords(const pb::OutputPlan& plan, uint64_t shard) {
  return ShardStart(plan.records(), shard + 1, plan.shards()) -
         ShardStart(plan.records(), shard, plan.shards());
}

ShardEntry EntryOf(const pb::OutputPlan& plan, const pb::WrittenShard& written) {
  return {.name = StoredShardName(plan, written.shard()),
          .records = ShardRecords(plan, written.shard()),
          .bytes = written.bytes(),
          .crc32 = written.crc32()};
}

ShardSummer::ShardSummer(const pb::OutputPlan& plan, std::string_view header)
    : stride_(RecordsPerMark(plan)), sized_bytes_(header.size()) {
  if (IsMegatron(plan.format().name())) sizes_crc_ = 0;
  Sum(header);
}

void ShardSummer::Add(std::string_view bytes, std::span<const uint32_t> sizes) {
  if (sizes_crc_ && !sizes.empty()) sizes_crc_ = Crc32(BytesOf(sizes), *sizes_crc_);
  while (!sizes.empty()) {
    if (records_ % stride_ == 0) marks_ahead_.push_back(sized_bytes_);
    const size_t count = std::min(sizes.size(), stride_ - (records_ % stride_));
    sized_bytes_ = std::accumulate(sizes.data(), sizes.data() + count, sized_bytes_);
    records_ += count;
    sizes = sizes.subspan(count);
  }
  CHECK(bytes_ + bytes.size() <= sized_bytes_);
  while (!marks_ahead_.empty() && marks_ahead_.front() <= bytes_ + bytes.size()) {
    const size_t count = marks_ahead_.front() - bytes_;
    Sum(bytes.substr(0, count));
    bytes.remove_prefix(count);
    Mark();
    marks_ahead_.pop_front();
  }
  Sum(bytes);
}

pb::WrittenShard ShardSummer::Finish(std::string_view trailer) {
  CHECK(bytes_ == sized_bytes_);
  Mark();
  if (sizes_crc_) AppendAs(marks_, *sizes_crc_);
  Sum(trailer);
  pb::WrittenShard written;
  written.set_bytes(bytes_);
  written.set_crc32(crc_);
  written.set_index(std::move(marks_));
  return written;
}

void ShardSummer::Sum(std::string_view bytes) {
  if (!bytes.empty()) crc_ = Crc32(bytes, crc_);
  bytes_ += bytes.size();
}

void ShardSummer::Mark() {
  AppendAs(marks_, bytes_);
  AppendAs(marks_, crc_);
}

}  // namespace eshuf
