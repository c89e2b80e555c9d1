#include "cluster/coordinator/core/documents.h"

#include "cluster/store/remote_blobs.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr uint64_t kCacheBytes = 96 * kMiB;

// So that a great many tiny documents are bounded too.
constexpr uint64_t kEntryBytes = 4 * kKiB;

}  // namespace

template <typename Document>
Task<std::shared_ptr<const Document>> Documents::Load(pb::Blob blob) {
  const Key key(blob.owner(), MarkOf(blob));
  std::erase_if(fetching_, [](const auto& fetch) { return fetch.second.expired(); });
  std::shared_ptr<Semaphore> turns = fetching_[key].lock();
  if (!turns) fetching_[key] = turns = std::make_shared<Semaphore>(1);
  // In order of arrival, or jobs that keep asking for a lost document would keep the healer out.
  const Semaphore::Permit turn = co_await WithTraits(fleet_.host, {}, turns->Acquire());

  if (oversized_.key == key)
    co_return std::static_pointer_cast<const Document>(oversized_.document);
  if (const auto found = index_.find(key); found != index_.end()) {
    recent_.splice(recent_.begin(), recent_, found->second);
    co_return std::static_pointer_cast<const Document>(found->second->document);
  }
  co_await fleet_.roster.Settled();
  std::string bytes = co_await shelves_->Load(blob);
  const auto document = co_await ParseDocument<Document>(fleet_.host, blob, std::move(bytes));
  Remember(blob, document);
  co_return document;
}

Task<std::shared_ptr<const PackedDataset>> Documents::Dataset(pb::Blob blob) {
  return Load<PackedDataset>(std::move(blob));
}

Task<std::shared_ptr<const PackedEpoch>> Documents::Epoch(pb::Blob blob) {
  return Load<PackedEpoch>(std::move(blob));
}

void Documents::Keep(const pb::Blob& blob, uint64_t bytes, std::shared_ptr<const void> document) {
  const Key key(blob.owner(), MarkOf(blob));
  if (index_.contains(key)) return;
  Entry entry{key, bytes + kEntryBytes, std::move(document)};
  if (entry.bytes > kCacheBytes) {
    oversized_ = std::move(entry);
    return;
  }
  bytes_ += entry.bytes;
  recent_.push_front(std::move(entry));
  index_[key] = recent_.begin();
  while (bytes_ > kCacheBytes) {
    bytes_ -= recent_.back().bytes;
    index_.erase(recent_.back().key);
    recent_.pop_back();
  }
}

}  // namespace eshuf
