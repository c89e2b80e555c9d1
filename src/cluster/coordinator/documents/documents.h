// The datasets and epochs that were used last, so that they are not fetched for every request.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <utility>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/coordinator/documents/mirrors.h"
#include "cluster/coordinator/documents/packed.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

class Documents {
 public:
  Documents(Fleet fleet, DocumentMirrors& mirrors) : fleet_(fleet), mirrors_(&mirrors) {}

  [[nodiscard]] DocumentMirrors& mirrors() const { return *mirrors_; }

  // Callers that want the same document share one fetch. If no holder gives it, it comes from
  // the mirrors. Throws as LoadBytes and PackedDataset do.
  Task<std::shared_ptr<const PackedDataset>> Dataset(pb::Blob blob);
  Task<std::shared_ptr<const PackedEpoch>> Epoch(pb::Blob blob);

  // For a document that has just been saved as `blob`.
  void Remember(const pb::Blob& blob, std::shared_ptr<const PackedDataset> dataset);
  void Remember(const pb::Blob& blob, std::shared_ptr<const PackedEpoch> epoch);

  // For one that another has replaced. It can still be had for as long as somebody holds it.
  void Release(const pb::Blob& blob);

 private:
  using Key = std::pair<OwnerId, uint64_t>;  // With its mark.
  struct Entry {
    Key key;
    uint64_t bytes = 0;
    std::shared_ptr<const void> document;
  };

  template <typename Document>
  Task<std::shared_ptr<const Document>> Load(pb::Blob blob);
  Task<> Fetch(const pb::Blob& blob, std::shared_ptr<const PackedDataset>& dataset);
  Task<> Fetch(const pb::Blob& blob, std::shared_ptr<const PackedEpoch>& epoch);
  void Keep(const pb::Blob& blob, uint64_t bytes, std::shared_ptr<const void> document);
  void MakeRoomForOversized(OwnerId owner);
  void Evict(Key key);
  [[nodiscard]] std::shared_ptr<const void> Find(Key key);

  Fleet fleet_;
  DocumentMirrors* mirrors_;
  std::list<Entry> recent_;  // The last used first.
  std::map<Key, std::list<Entry>::iterator> index_;
  std::map<Key, std::weak_ptr<Semaphore>> fetching_;
  std::map<Key, std::weak_ptr<const void>> evicted_;
  std::map<OwnerId, std::weak_ptr<const PackedDataset>> large_datasets_;  // The latest of each.
  uint64_t bytes_ = 0;
  Entry oversized_;  // The last one that could never fit.
};

// Loads a document. Its loss is kUnavailable, since kNotFound would say that its owner is gone.
template <typename Document>
Task<Document> OrUnavailable(Task<Document> load) {
  Result<Document> document = co_await Try(std::move(load));
  if (!document.ok()) throw Error(ErrorKind::kUnavailable, "{}", document.error().what());
  co_return std::move(document.value());
}

}  // namespace eshuf
