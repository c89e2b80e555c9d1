// All ranks of a training run want a few records each from the same part of a segment, at about the
// same time. A worker therefore reads and checks that part once, in large pieces, called extents.
// Calls block, and any thread may make them.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <shared_mutex>
#include <span>
#include <unordered_map>
#include <vector>

#include "cluster/protocol/limits.h"
#include "cluster/store/blob_store.h"
#include "cluster/store/segment.h"

namespace eshuf {

// The cache borrows up to this much of a worker's task memory, while no task waits for it.
constexpr uint64_t SegmentCacheBytesMax(const WorkerMemory& memory) {
  return memory.WorkBytes() / 3;
}

// An extent is loaded only once reads within it have cost a good part of what loading does, and
// only in the place of one that nobody has used since the first of those reads. So a lone reader
// costs little more than without the cache, and so do readers that are too far apart for it.
class SegmentCache {
 public:
  static constexpr size_t kBytesMin = 96 * kKiB;

  // Equal only for blobs with the same bytes.
  struct BlobKey {
    uint64_t owner = 0;
    uint64_t name_hash = 0;
    uint64_t size = 0;
    uint32_t crc = 0;
    bool is_rows = false;  // Not the blob itself, but its SegmentRows end to end.

    bool operator==(const BlobKey& other) const = default;
  };
  using Source = std::function<void(uint64_t, std::span<char>)>;

  explicit SegmentCache(std::span<char> memory);

  // As `source`, which fills a span from an offset of that blob.
  void Read(const BlobKey& blob, const Source& source, uint64_t offset, std::span<char> into);

 private:
  struct Key {
    BlobKey blob;
    uint64_t offset = 0;

    bool operator==(const Key& other) const = default;
  };
  struct Hash {
    size_t operator()(const Key& key) const;
  };
  struct Extent {
    std::span<char> memory;
    Key key;
    std::atomic<uint64_t> used_at = 0;  // By `clock_`. It is 0 while the memory holds nothing.
  };
  struct Candidate {
    Key key;
    uint64_t wanted_since = 0;
    uint64_t cost_bytes = 0;
  };
  static constexpr uint64_t kLoading = UINT64_MAX;  // As `used_at`.

  void ReadWithin(const Key& key, const Source& source, uint64_t offset, std::span<char> into);
  bool CopyIfLoaded(const Key& key, uint64_t offset, std::span<char> into);
  Extent* ClaimIfWorthLoading(const Key& key, size_t read_bytes);  // Or null.

  size_t extent_bytes_;
  std::shared_mutex mutex_;  // For all that follows. Never held while a source is called.
  uint64_t clock_ = 0;       // Counts the misses.
  std::vector<Extent> extents_;
  std::unordered_map<Key, Extent*, Hash> by_key_;
  std::vector<Candidate> candidates_;  // By hash. A newer one takes the place of an older.
};

// A worker's own copy of a segment, through a cache. It is opened only if the cache lacks some
// bytes. The arguments must outlive it. If `is_sparse`, the disk gives no more than is asked for.
// Reading ahead would cost a rank that lags behind the others as much as all of them together.
class CachedSegment {
 public:
  CachedSegment(BlobStore& store, SegmentCache& cache, const pb::Segment& segment, bool is_sparse);
  CachedSegment(const CachedSegment&) = delete;
  CachedSegment& operator=(const CachedSegment&) = delete;

  // Its tasks never wait, and throw as BlobReader does.
  BlobRangeReader reader();

  // As FindRecords. Finding a few rows takes parsing a hundred, so they are cached too.
  void FindRows(uint64_t first, uint64_t count, std::vector<SegmentRow>& rows);

 private:
  Task<> Read(uint64_t offset, std::span<char> into);
  void ReadCopy(uint64_t offset, std::span<char> into);
  void ReadParsedRows(uint64_t offset, std::span<char> into);

  BlobStore* store_;
  SegmentCache* cache_;
  const pb::Segment* segment_;
  bool is_sparse_;
  SegmentCache::BlobKey key_;
  std::optional<BlobReader> copy_;
};

}  // namespace eshuf
