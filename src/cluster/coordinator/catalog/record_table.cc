#include "cluster/coordinator/catalog/record_table.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/keys.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// So many of the newest records are fetched each time. A store that still has one of them at its
// revision has not been emptied, nor gone back to before it.
constexpr size_t kAnchors = 128;
constexpr size_t kAnchorBytes = kMiB;  // At first there are fewer, if they are wide.

constexpr uint64_t kDeletionHints = 1024;

}  // namespace

void AddDeletion(std::string key, uint64_t id, MetaTransaction& transaction) {
  // An id's low bits rise, and its high ones tell its issuer.
  transaction.puts.push_back({keys::Of(keys::kDeleted, (id + (id >> 32)) % kDeletionHints), key});
  transaction.deletes.push_back(std::move(key));
}

template <typename Record>
void RecordTable<Record>::Add(const MetaListing& listing) {
  for (const MetaEntry& entry : listing.entries) records_[entry.key] = Decode<Record>(entry);
  revision_ = listing.revision;
}

// False unless the changes account for every record that the store has.
template <typename Record>
Task<bool> RecordTable<Record>::CatchUp() {
  if (revision_ == 0) co_return false;
  std::vector<const Stored<Record>*> newest;
  newest.reserve(records_.size());
  for (const auto& [key, record] : records_) newest.push_back(&record);
  std::ranges::partial_sort(newest, newest.begin() + std::min(kAnchors + 1, newest.size()),
                            std::greater(), &Stored<Record>::revision);
  const auto is_anchor = [&](const MetaEntry& entry) {
    const auto known = records_.find(entry.key);
    return known != records_.end() && known->second.revision == entry.revision;
  };
  int64_t settled = 0;
  MetaListing changed;
  for (size_t count = 0, bytes = 0; std::ranges::none_of(changed.entries, is_anchor);) {
    if (count == kAnchors) co_return false;
    const size_t bytes_max = std::max(kAnchorBytes, 4 * bytes);
    while (count < std::min(kAnchors, newest.size()) && bytes < bytes_max) {
      bytes += newest[count++]->record.ByteSizeLong();
    }
    if (count == newest.size()) co_return false;
    settled = newest[count]->revision;
    changed = co_await meta_->List(prefix_, settled);
  }
  const MetaListing hints = co_await meta_->List(keys::Of(keys::kDeleted), revision_);
  revision_ = 0;  // In case a record is damaged.
  std::erase_if(records_, [&](const auto& one) { return one.second.revision > settled; });
  for (const MetaEntry& hint : hints.entries) {
    if (hint.revision <= changed.revision) records_.erase(hint.value);
  }
  Add(changed);
  co_return records_.size() == changed.count;
}

template <typename Record>
Task<const typename RecordTable<Record>::Records*> RecordTable<Record>::Read() {
  const Semaphore::Permit turn = co_await turns_.Acquire();
  if (!co_await CatchUp()) {
    revision_ = 0;
    records_.clear();
    Add(co_await meta_->List(prefix_, 0));
  }
  co_return &records_;
}

template class RecordTable<pb::JobRecord>;
template class RecordTable<pb::DatasetRecord>;

}  // namespace eshuf
