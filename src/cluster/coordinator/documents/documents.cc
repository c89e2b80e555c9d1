#include "cluster/coordinator/documents/documents.h"

#include "cluster/store/remote_blobs.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr uint64_t kCacheBytes = 512 * kMiB;

// So that a great many tiny documents are bounded too.
constexpr uint64_t kEntryBytes = 4 * kKiB;

constexpr uint64_t kLargeBytes = kMiB;

}  // namespace

template <typename Document>
Task<std::shared_ptr<const Document>> Documents::Load(pb::Blob blob) {
  const Key key(blob.owner(), MarkOf(blob));
  std::erase_if(fetching_, [](const auto& fetch) { return fetch.second.expired(); });
  std::shared_ptr<Semaphore> turns = fetching_[key].lock();
  if (!turns) fetching_[key] = turns = std::make_shared<Semaphore>(1);
  // In order of arrival, or jobs that keep asking for a lost document would keep the healer out.
  const Semaphore::Permit turn = co_await WithTraits(fleet_.host, {}, turns->Acquire());

  if (const auto known = Find(key)) co_return std::static_pointer_cast<const Document>(known);
  co_await fleet_.membership.Settled();
  std::shared_ptr<const Document> document;
  co_await Fetch(blob, document);
  Remember(blob, document);
  co_return document;
}

Task<> Documents::Fetch(const pb::Blob& blob, std::shared_ptr<const PackedDataset>& dataset) {
  const OwnerId owner(blob.owner());
  const auto earlier = large_datasets_.contains(owner) ? large_datasets_[owner].lock() : nullptr;
  if (blob.size() > kCacheBytes) MakeRoomForOversized(owner);
  DatasetReader reader;
  BlobSink sink{.begin = [&] { reader = DatasetReader(earlier); },
                .add = [&](std::string_view bytes) { reader.Add(bytes); }};
  co_await mirrors_->Load(blob, std::move(sink));
  co_await MoveBytes(fleet_.host, blob.size(),
                     [&] { dataset = std::make_shared<PackedDataset>(reader.Finish()); });
}

Task<> Documents::Fetch(const pb::Blob& blob, std::shared_ptr<const PackedEpoch>& epoch) {
  std::string bytes;
  co_await mirrors_->Load(blob, BlobSink::Of(bytes, blob));
  co_await MoveBytes(fleet_.host, blob.size(),
                     [&] { epoch = std::make_shared<PackedEpoch>(std::move(bytes)); });
}

void Documents::Remember(const pb::Blob& blob, std::shared_ptr<const PackedDataset> dataset) {
  if (blob.size() >= kLargeBytes) {
    std::erase_if(large_datasets_, [](const auto& one) { return one.second.expired(); });
    large_datasets_[OwnerId(blob.owner())] = dataset;
  }
  Keep(blob, dataset->memory_bytes(), dataset);
}

void Documents::Remember(const pb::Blob& blob, std::shared_ptr<const PackedEpoch> epoch) {
  Keep(blob, epoch->memory_bytes(), epoch);
}

Task<std::shared_ptr<const PackedDataset>> Documents::Dataset(pb::Blob blob) {
  return Load<PackedDataset>(std::move(blob));
}

Task<std::shared_ptr<const PackedEpoch>> Documents::Epoch(pb::Blob blob) {
  return Load<PackedEpoch>(std::move(blob));
}

std::shared_ptr<const void> Documents::Find(Key key) {
  if (oversized_.key == key) return oversized_.document;
  if (const auto found = index_.find(key); found != index_.end()) {
    recent_.splice(recent_.begin(), recent_, found->second);
    return found->second->document;
  }
  const auto found = evicted_.find(key);
  return found == evicted_.end() ? nullptr : found->second.lock();
}

void Documents::Keep(const pb::Blob& blob, uint64_t bytes, std::shared_ptr<const void> document) {
  const Key key(blob.owner(), MarkOf(blob));
  if (index_.contains(key)) return;
  Entry entry{key, bytes + kEntryBytes, std::move(document)};
  if (entry.bytes > kCacheBytes) {
    MakeRoomForOversized(key.first);
    oversized_ = std::move(entry);
    return;
  }
  bytes_ += entry.bytes;
  recent_.push_front(std::move(entry));
  index_[key] = recent_.begin();
  while (bytes_ > kCacheBytes) Evict(recent_.back().key);
}

// The owner's other documents are those of its parts.
void Documents::MakeRoomForOversized(OwnerId owner) {
  Evict(oversized_.key);
  for (auto next = index_.lower_bound({owner, 0});
       next != index_.end() && next->first.first == owner;) {
    Evict(next++->first);
  }
}

void Documents::Release(const pb::Blob& blob) { Evict(Key(blob.owner(), MarkOf(blob))); }

void Documents::Evict(Key key) {
  Entry entry;
  if (oversized_.key == key) entry = std::exchange(oversized_, {});
  if (const auto found = index_.extract(key)) {
    entry = std::move(*found.mapped());
    recent_.erase(found.mapped());
    bytes_ -= entry.bytes;
  }
  if (entry.document.use_count() <= 1) return;
  std::erase_if(evicted_, [](const auto& one) { return one.second.expired(); });
  evicted_[key] = entry.document;
}

}  // namespace eshuf
