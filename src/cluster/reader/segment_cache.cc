#include "cluster/reader/segment_cache.h"

#include <algorithm>
#include <bit>

namespace eshuf {
namespace {

constexpr size_t kExtentBytesMin = 16 * kKiB;
constexpr size_t kExtentBytesMax = kMiB;
constexpr size_t kExtentsWanted = 128;
constexpr size_t kCandidatesPerExtent = 16;

// A read of this size gains nothing by being larger.
constexpr size_t kLargeReadBytes = 128 * kKiB;

}  // namespace

size_t SegmentCache::Hash::operator()(const Key& key) const {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return ((key.blob.name_hash + key.blob.crc + key.offset) * kGoldenRatio) >> 32;
}

SegmentCache::SegmentCache(std::span<char> memory)
    : extent_bytes_(std::clamp(std::bit_floor(memory.size() / kExtentsWanted), kExtentBytesMin,
                               kExtentBytesMax)) {
  for (; memory.size() >= extent_bytes_; memory = memory.subspan(extent_bytes_)) {
    extents_.push_back({.memory = memory.first(extent_bytes_)});
  }
  candidates_.resize(extents_.size() * kCandidatesPerExtent);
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
  std::unique_lock lock(mutex_);
  ++clock_;
  if (const auto found = loaded_.find(key); found != loaded_.end()) {
    extents_.splice(extents_.begin(), extents_, found->second);
  } else if (IsWorthLoading(key, into.size())) {
    const auto extent = std::prev(extents_.end());
    if (std::exchange(extent->used_at, 0) != 0) loaded_.erase(extent->key);
    extent->key = key;
    loading_.splice(loading_.end(), extents_, extent);
    lock.unlock();
    try {
      source(key.offset, extent->memory.first(std::min(extent_bytes_, key.blob.size - key.offset)));
    } catch (...) {
      lock.lock();
      extents_.splice(extents_.end(), loading_, extent);
      throw;
    }
    lock.lock();
    extents_.splice(extents_.begin(), loading_, extent);
    loaded_.emplace(key, extent);
  } else {
    lock.unlock();
    return source(offset, into);
  }
  extents_.front().used_at = clock_;
  std::ranges::copy(extents_.front().memory.subspan(offset - key.offset, into.size()),
                    into.begin());
}

bool SegmentCache::IsWorthLoading(const Key& key, size_t read_bytes) {
  if (extents_.empty() || std::ranges::count(loading_, key, &Extent::key) > 0) return false;
  Candidate& candidate = candidates_[Hash()(key) % candidates_.size()];
  if (candidate.key != key || candidate.wanted_since <= extents_.back().used_at) {
    candidate = {.key = key, .wanted_since = clock_};
    return false;
  }
  candidate.cost_bytes += kPageBytes + read_bytes;
  return candidate.cost_bytes >= std::max(extent_bytes_ / 8, 3 * kPageBytes);
}

CachedSegment::CachedSegment(BlobStore& store, SegmentCache& cache, const pb::Blob& blob)
    : store_(&store),
      cache_(&cache),
      blob_(&blob),
      key_{blob.owner(), HashOfBlobName(blob.name()), blob.size(), blob.crc()} {}

BlobRangeReader CachedSegment::reader() {
  return [this](uint64_t offset, std::span<char> into) { return Read(offset, into); };
}

Task<> CachedSegment::Read(uint64_t offset, std::span<char> into) {
  const auto source = [this](uint64_t from, std::span<char> bytes) { ReadCopy(from, bytes); };
  co_return cache_->Read(key_, source, offset, into);
}

void CachedSegment::ReadCopy(uint64_t offset, std::span<char> into) {
  if (!copy_) copy_.emplace(*store_, *blob_);
  copy_->Read(offset, into);
}

}  // namespace eshuf
