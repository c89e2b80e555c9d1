#include "cluster/coordinator/documents/holder_sets.h"

#include <algorithm>

#include "cluster/store/remote_blobs.h"

namespace eshuf {
namespace {

HolderSets::Ids SortedHolders(const pb::Blob& blob) {
  HolderSets::Ids ids(blob.holders().begin(), blob.holders().end());
  std::ranges::sort(ids);
  return ids;
}

}  // namespace

void HolderSets::Add(const pb::Blob& blob) {
  const auto [entry, is_new] = numbers_.try_emplace(SortedHolders(blob), sets_.size());
  if (is_new) sets_.push_back({.holders = entry->first});
  Set& set = sets_[entry->second];
  ++set.blobs;
  set.bytes += blob.size();
  set.largest_bytes = std::max(set.largest_bytes, blob.size());
  set.mark_sum += MarkOf(blob);
  owner_ = blob.owner();
}

size_t HolderSets::NumberOf(const pb::Blob& added) const {
  return numbers_.at(SortedHolders(added));
}

}  // namespace eshuf
