#include "cluster/reader/layout.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <string>
#include <utility>

#include "cluster/protocol/coding.h"
#include "records/format/parquet_header.h"
#include "records/order/shards.h"
#include "runtime/base/checksum.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

std::optional<int> Containing(const std::vector<uint64_t>& starts, uint64_t value) {
  if (value < starts.front() || value >= starts.back()) return std::nullopt;
  return static_cast<int>(std::ranges::upper_bound(starts, value) - starts.begin() - 1);
}

}  // namespace

SegmentIndex::SegmentIndex(const Segments& segments, uint64_t first_position, uint64_t first_byte)
    : positions_{first_position}, bytes_{first_byte} {
  for (const pb::Segment& segment : segments) {
    positions_.push_back(positions_.back() + segment.digest().records());
    bytes_.push_back(bytes_.back() + DecodedBytesOf(segment));
  }
}

std::optional<int> SegmentIndex::AtPosition(uint64_t position) const {
  return Containing(positions_, position);
}

std::optional<int> SegmentIndex::AtByte(uint64_t byte) const { return Containing(bytes_, byte); }

std::optional<int> SegmentIndex::At(const pb::LocateSegments& place) const {
  return place.has_byte() ? AtByte(place.byte()) : AtPosition(place.position());
}

EpochLayout::EpochLayout(std::shared_ptr<const pb::Epoch> epoch)
    : epoch_(std::move(epoch)), segments_(epoch_->segments()), shard_bytes_{0} {
  for (const pb::Shard& shard : epoch_->shards()) {
    shard_bytes_.push_back(shard_bytes_.back() + shard.bytes());
  }
  if (shards() == 0 || record_bytes() != segments_.first_byte(segments_.size())) {
    throw Error(ErrorKind::kCorrupt, "the epoch's shards do not match its segments");
  }
}

uint64_t EpochLayout::ShardPosition(uint64_t shard) const {
  return ShardStart(records(), shard, shards());
}

uint64_t EpochLayout::ShardAtByte(uint64_t byte) const { return *Containing(shard_bytes_, byte); }

uint64_t EpochLayout::ShardRecords(uint64_t shard) const {
  return ShardPosition(shard + 1) - ShardPosition(shard);
}

uint64_t EpochLayout::ShardNamed(std::string_view name) const {
  const std::string_view digits = name.substr(name.find('-') + 1);
  uint64_t shard = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), shard);
  if (shard >= shards() || name != ShardName(epoch_->format(), shard)) {
    throw Error(ErrorKind::kNotFound, "no such shard: this epoch has {} to {}",
                ShardName(epoch_->format(), 0), ShardName(epoch_->format(), shards() - 1));
  }
  return shard;
}

pb::ShardPlace EpochLayout::Place(uint64_t shard) const {
  RequireServedShards(epoch_->format().name());
  const ShardEntry entry = Entry(shard);
  pb::ShardPlace place;
  place.set_header(ShardHeader(epoch_->format(), entry.records));
  place.set_first_byte(ShardByte(shard));
  place.set_record_bytes(ShardByte(shard + 1) - ShardByte(shard));
  place.set_trailer(ShardTrailer(epoch_->format()));
  place.set_crc32(entry.crc32);
  return place;
}

EpochLayout::Ends EpochLayout::EndsOf(uint64_t records) const {
  const std::string header = ShardHeader(epoch_->format(), records);
  return {.header_bytes = header.size(),
          .header_crc = Crc32(header),
          .trailer = ShardTrailer(epoch_->format())};
}

ShardEntry EpochLayout::Entry(uint64_t shard) const {
  return Entry(shard, EndsOf(ShardRecords(shard)));
}

ShardEntry EpochLayout::Entry(uint64_t shard, const Ends& ends) const {
  const pb::Shard& records = epoch_->shards(static_cast<int>(shard));
  return {
      .name = ShardName(epoch_->format(), shard),
      .records = ShardRecords(shard),
      .bytes = ends.header_bytes + records.bytes() + ends.trailer.size(),
      .crc32 = Crc32(ends.trailer, CombineCrc32(ends.header_crc, records.crc(), records.bytes()))};
}

Manifest EpochLayout::MakeManifest() const {
  Manifest manifest{.seed = epoch_->seed(),
                    .epoch = epoch_->epoch(),
                    .format = epoch_->format().name(),
                    .records = records(),
                    .mix = epoch_->mix()};
  // A header may be long, and shards have only two numbers of records.
  std::map<uint64_t, Ends> ends;
  manifest.shards.reserve(shards());
  for (uint64_t shard = 0; shard < shards(); ++shard) {
    const uint64_t count = ShardRecords(shard);
    if (!ends.contains(count)) ends[count] = EndsOf(count);
    manifest.shards.push_back(Entry(shard, ends[count]));
  }
  return manifest;
}

pb::OutputPlan EpochLayout::MakeOutputPlan(bool zstd) const {
  pb::OutputPlan plan;
  *plan.mutable_format() = epoch_->format();
  plan.set_seed(epoch_->seed());
  plan.set_epoch(epoch_->epoch());
  plan.set_records(records());
  plan.set_record_bytes(record_bytes());
  plan.set_shards(shards());
  plan.set_zstd(zstd);
  if (epoch_->has_mix()) *plan.mutable_mix() = epoch_->mix();
  return plan;
}

pb::ShardTarget EpochLayout::MakeTarget(uint64_t shard, const std::string& folder,
                                        bool zstd) const {
  const ShardEntry entry = Entry(shard);
  pb::ShardTarget target;
  target.set_folder(folder);
  *target.mutable_plan() = MakeOutputPlan(zstd);
  target.set_shard(shard);
  target.set_bytes(entry.bytes);
  target.set_crc32(entry.crc32);
  return target;
}

}  // namespace eshuf
