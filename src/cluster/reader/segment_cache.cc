#include "cluster/reader/segment_cache.h"

#include <algorithm>
#include <bit>
#include <mutex>

#include "runtime/base/memory.h"
#include "runtime/base/run_now.h"

namespace eshuf {
namespace {

constexpr size_t kExtentBytesMin = 16 * kKiB;
constexpr size_t kExtentBytesMax = kMiB;
constexpr size_t kExtentsWanted = 128;
constexpr size_t kCandidatesPerExtent = 16;

// A read of this size gains nothing by being larger.
constexpr size_t kLargeReadBytes = 128 * kKiB;

constexpr size_t kRowsCachedMax = 255;
constexpr size_t kRowsParsedAtOnce = 2048;
static_assert(kExtentBytesMin % sizeof(SegmentRow) == 0);

}  // namespace

size_t SegmentCache::Hash::operator()(const Key& key) const {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return ((key.blob.name_hash + key.blob.crc + key.blob.size + key.offset) * kGoldenRatio) >> 32;
}

SegmentCache::SegmentCache(std::span<char> memory)
    : extent_bytes_(std::clamp(std::bit_floor(memory.size() / kExtentsWanted), kExtentBytesMin,
                               kExtentBytesMax)),
      extents_(memory.size() / extent_bytes_),
      candidates_(extents_.size() * kCandidatesPerExtent) {
  for (Extent& extent : extents_) extent.memory = Carve<char>(memory, extent_bytes_);
}

void SegmentCache::Read(const BlobKey& blob, const Source& source, uint64_t offset,
                        std::span<char> into) {
  const bool is_within = offset <= blob.size && into.size() <= blob.size - offset;
  if (!is_within || into.size() >= std::min(extent_bytes_, kLargeReadBytes)) {
    return source(offset, into);
  }
  while (!into.empty()) {
    const size_t skipped = offset % extent_bytes_;
    const size_t size = std::min(into.size(), extent_bytes_ - skipped);
    ReadWithin({.blob = blob, .offset = offset - skipped}, source, offset, into.first(size));
    offset += size;
    into = into.subspan(size);
  }
}

void SegmentCache::ReadWithin(const Key& key, const Source& source, uint64_t offset,
                              std::span<char> into) {
  if (CopyIfLoaded(key, offset, into)) return;
  Extent* const extent = ClaimIfWorthLoading(key, into.size());
  if (extent == nullptr) return source(offset, into);
  try {
    source(key.offset, extent->memory.first(std::min(extent_bytes_, key.blob.size - key.offset)));
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    by_key_.erase(key);
    extent->used_at = 0;
    throw;
  }
  std::ranges::copy(extent->memory.subspan(offset - key.offset, into.size()), into.begin());
  const std::scoped_lock lock(mutex_);
  extent->used_at = clock_;
}

bool SegmentCache::CopyIfLoaded(const Key& key, uint64_t offset, std::span<char> into) {
  const std::shared_lock lock(mutex_);
  const auto found = by_key_.find(key);
  if (found == by_key_.end()) return false;
  Extent& extent = *found->second;
  if (extent.used_at == kLoading) return false;
  if (extent.used_at != clock_) extent.used_at = clock_;
  std::ranges::copy(extent.memory.subspan(offset - key.offset, into.size()), into.begin());
  return true;
}

SegmentCache::Extent* SegmentCache::ClaimIfWorthLoading(const Key& key, size_t read_bytes) {
  const std::scoped_lock lock(mutex_);
  ++clock_;
  if (by_key_.contains(key)) return nullptr;
  Candidate& candidate = candidates_[Hash()(key) % candidates_.size()];
  const Candidate anew{.key = key, .wanted_since = clock_};
  if (candidate.key != key) {
    candidate = anew;
    return nullptr;
  }
  candidate.cost_bytes += kPageBytes + read_bytes;
  if (candidate.cost_bytes < std::max(extent_bytes_ / 8, 3 * kPageBytes)) return nullptr;
  Extent& oldest =
      *std::ranges::min_element(extents_, {}, [](const Extent& one) { return one.used_at.load(); });
  if (oldest.used_at >= std::exchange(candidate, anew).wanted_since) return nullptr;
  if (oldest.used_at.exchange(kLoading) != 0) by_key_.erase(oldest.key);
  oldest.key = key;
  return by_key_[key] = &oldest;
}

CachedSegment::CachedSegment(BlobStore& store, SegmentCache& cache, const pb::Segment& segment,
                             bool is_sparse)
    : store_(&store),
      cache_(&cache),
      segment_(&segment),
      is_sparse_(is_sparse),
      key_{.owner = segment.blob().owner(),
           .name_hash = HashOfBlobName(segment.blob().name()),
           .size = segment.blob().size(),
           .crc = segment.blob().crc()} {}

void CachedSegment::FindRows(uint64_t first, uint64_t count, std::vector<SegmentRow>& rows) {
  if (count > kRowsCachedMax) {
    rows = RunNow(FindRecords(*segment_, first, count, reader())).rows;
    return;
  }
  SegmentCache::BlobKey key = key_;
  key.size = segment_->digest().records() * sizeof(SegmentRow);
  key.is_rows = true;
  const auto source = [this](uint64_t from, std::span<char> bytes) { ReadParsedRows(from, bytes); };
  rows.resize(count);
  cache_->Read(key, source, first * sizeof(SegmentRow), WritableBytesOf(std::span(rows)));
}

void CachedSegment::ReadParsedRows(uint64_t offset, std::span<char> into) {
  for (uint64_t first = offset / sizeof(SegmentRow); !into.empty(); first += kRowsParsedAtOnce) {
    const uint64_t count = std::min(into.size() / sizeof(SegmentRow), kRowsParsedAtOnce);
    const SegmentSlice slice = RunNow(FindRecords(*segment_, first, count, reader()));
    into = into.subspan(BytesOf(std::span(slice.rows)).copy(into.data(), into.size()));
  }
}

BlobRangeReader CachedSegment::reader() {
  return [this](uint64_t offset, std::span<char> into) { return Read(offset, into); };
}

Task<> CachedSegment::Read(uint64_t offset, std::span<char> into) {
  const auto source = [this](uint64_t from, std::span<char> bytes) { ReadCopy(from, bytes); };
  co_return cache_->Read(key_, source, offset, into);
}

void CachedSegment::ReadCopy(uint64_t offset, std::span<char> into) {
  if (!copy_) copy_.emplace(*store_, segment_->blob());
  if (is_sparse_) copy_->ExpectReadsUpTo(offset + into.size());
  copy_->Read(offset, into);
}

}  // namespace eshuf
