#include "cluster/protocol/block_sample.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "records/codec/coded_record.h"

namespace eshuf {
namespace {

constexpr double kDeviations = 5;

// That of coded records of one byte, with their sizes.
constexpr double kRecordShareMin = 1.0 / (1 + CodingBytesMax(1, 1) + sizeof(uint32_t));

bool IsKeptAt(uint32_t level, uint64_t hash) {
  return std::cmp_greater_equal(std::countl_zero(hash), level);
}

uint32_t Narrow(uint64_t bytes) { return std::min<uint64_t>(bytes, UINT32_MAX); }

}  // namespace

void BlockSample::Add(uint64_t hash, uint64_t blob_bytes, uint64_t record_bytes) {
  if (!IsKeptAt(level_, hash)) return;
  const auto place = std::ranges::lower_bound(blocks_, hash, {}, &Block::hash);
  if (place != blocks_.end() && place->hash == hash) return;
  blocks_.insert(place, {hash, Narrow(blob_bytes), Narrow(record_bytes)});
  ThinTo(kSampledBlocksMax);
}

void BlockSample::Merge(const pb::BlockSample& other) {
  RaiseTo(other.level());
  const int count =
      std::min({other.hashes_size(), other.blob_bytes_size(), other.record_bytes_size()});
  for (int index = 0; index < count; ++index) {
    Add(other.hashes(index), other.blob_bytes(index), other.record_bytes(index));
  }
}

void BlockSample::ThinTo(size_t blocks_max) {
  while (blocks_.size() > blocks_max) RaiseTo(level_ + 1);
}

void BlockSample::RaiseTo(uint32_t level) {
  if (level <= level_) return;
  level_ = level;
  std::erase_if(blocks_, [level](const Block& block) { return !IsKeptAt(level, block.hash); });
  blocks_.shrink_to_fit();
}

pb::BlockSample BlockSample::Message(uint32_t level) const {
  pb::BlockSample message;
  message.set_level(std::max(level, level_));
  for (const Block& block : blocks_) {
    if (!IsKeptAt(level, block.hash)) break;
    message.add_hashes(block.hash);
    message.add_blob_bytes(block.blob_bytes);
    message.add_record_bytes(block.record_bytes);
  }
  return message;
}

// The square root of a Poisson count has a deviation of one half, whatever its mean. Blocks of
// unequal sizes count as fewer.
double BlockSample::SumAtLeast(uint32_t Block::* bytes) const {
  double sum = 0;
  double squares = 0;
  for (const Block& block : blocks_) {
    sum += block.*bytes;
    squares += 1.0 * (block.*bytes) * (block.*bytes);
  }
  if (level_ == 0 || sum == 0) return sum;
  const double root_share = std::max(1 - (kDeviations / 2 * std::sqrt(squares) / sum), 0.0);
  return std::ldexp(sum * root_share * root_share, static_cast<int>(level_));
}

uint64_t BlockSample::RecordBytesAtLeast() const {
  return static_cast<uint64_t>(
      std::max(SumAtLeast(&Block::record_bytes), kRecordShareMin * SumAtLeast(&Block::blob_bytes)));
}

}  // namespace eshuf
