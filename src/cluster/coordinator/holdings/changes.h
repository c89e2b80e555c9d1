// Changes to who holds which blobs, and the documents that they make.
#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "cluster/coordinator/documents/packed.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

struct HolderChange {
  using Workers = boost::container::small_flat_set<WorkerId, 2>;

  Workers added;
  Workers removed;
  std::string recoded;  // If not empty, the serialized block or segment that takes its place.
};

// By blob name. An entry for a document has that saved anew, even if nothing in it changes.
class HolderChanges {
 public:
  HolderChange& operator[](std::string_view name);
  [[nodiscard]] const HolderChange* Find(std::string_view name) const;

  // From now on the blob has the same entry as `other`, if that has one. This takes 24 bytes.
  void Share(std::string_view name, std::string_view other);

  void KeepAllHolders();  // None is removed any longer.

  [[nodiscard]] size_t size() const { return places_.size(); }
  [[nodiscard]] bool empty() const { return places_.empty(); }

 private:
  boost::unordered_flat_map<std::pair<uint64_t, uint64_t>, size_t> places_;  // By hash of name.
  std::deque<HolderChange> entries_;
};

// Adds what makes `holders` the blob's holders, if they are not.
void NoteChange(const pb::Blob& blob, std::span<const WorkerId> holders, HolderChanges& changes);

// For the block or segment `made`, which has the records of `lost` and perhaps other bytes.
template <typename Item>
void NoteRemade(const pb::Blob& lost, Item made, WorkerId holder, HolderChanges& changes) {
  HolderChange& change = changes[lost.name()];
  if (made.blob().name() == lost.name()) {
    change.added.insert(holder);
    return;
  }
  made.mutable_blob()->clear_holders();
  made.mutable_blob()->add_holders(holder);
  change.recoded = made.SerializeAsString();
}

// For a dataset in which this blob takes the place of one with other bytes.
void NoteRecoding(pb::Dataset& rest, const pb::Blob& blob);

Task<std::shared_ptr<const PackedDataset>> Changed(Host& host, const PackedDataset& dataset,
                                                   const HolderChanges& changes);
Task<std::shared_ptr<const PackedEpoch>> Changed(Host& host, const PackedEpoch& epoch,
                                                 const HolderChanges& changes);

}  // namespace eshuf
