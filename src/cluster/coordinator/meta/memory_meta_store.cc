#include "cluster/coordinator/meta/memory_meta_store.h"

#include <utility>

namespace eshuf {

Task<std::optional<MetaEntry>> MemoryMetaStore::Get(std::string key) {
  EndOverdueLeases();
  const auto found = values_.find(key);
  if (found == values_.end()) co_return std::nullopt;
  co_return MetaEntry{key, found->second.bytes, found->second.revision};
}

Task<MetaListing> MemoryMetaStore::List(std::string prefix, int64_t changed_after) {
  co_return ListSome(prefix, changed_after, SIZE_MAX);
}

MetaListing MemoryMetaStore::ListSome(const std::string& prefix, int64_t changed_after,
                                      size_t limit) {
  EndOverdueLeases();
  MetaListing listing{.revision = revision_};
  for (auto at = values_.lower_bound(prefix); at != values_.end(); ++at) {
    const auto& [key, value] = *at;
    if (!key.starts_with(prefix)) break;
    ++listing.count;
    if (value.revision <= changed_after || listing.entries.size() == limit) continue;
    listing.entries.push_back({key, value.bytes, value.revision});
  }
  return listing;
}

Task<std::optional<int64_t>> MemoryMetaStore::Commit(MetaTransaction transaction) {
  transaction.CheckLimits();
  EndOverdueLeases();
  for (const auto& condition : transaction.conditions) {
    if (RevisionOf(condition.key) != condition.revision) co_return std::nullopt;
  }
  for (const auto& put : transaction.puts) {
    if (put.lease != 0 && !leases_.contains(put.lease)) {
      throw Error(ErrorKind::kNotFound, "lease {} has ended", put.lease);
    }
  }
  size_t changes = transaction.puts.size();
  for (const std::string& key : transaction.deletes) changes += values_.erase(key);
  if (changes > 0) ++revision_;
  for (auto& put : transaction.puts) {
    values_.insert_or_assign(put.key, Value{std::move(put.value), revision_, put.lease});
  }
  co_return revision_;
}

Task<int64_t> MemoryMetaStore::GrantLease(Duration time_to_live) {
  leases_.emplace(++last_lease_, Lease{time_to_live, clock_->Now() + time_to_live});
  co_return last_lease_;
}

Task<bool> MemoryMetaStore::RenewLease(int64_t lease) {
  EndOverdueLeases();
  const auto found = leases_.find(lease);
  if (found == leases_.end()) co_return false;
  found->second.ends = clock_->Now() + found->second.time_to_live;
  co_return true;
}

Task<> MemoryMetaStore::RevokeLease(int64_t lease) {
  EndLease(lease);
  co_return;
}

Task<> MemoryMetaStore::Compact(int64_t /*revision*/) { co_return; }  // It keeps no history.

int64_t MemoryMetaStore::RevisionOf(const std::string& key) const {
  const auto found = values_.find(key);
  return found == values_.end() ? 0 : found->second.revision;
}

void MemoryMetaStore::EndLease(int64_t lease) {
  if (leases_.erase(lease) == 0) return;
  const auto attached = [lease](const auto& entry) { return entry.second.lease == lease; };
  if (std::erase_if(values_, attached) > 0) ++revision_;
}

void MemoryMetaStore::EndOverdueLeases() {
  for (auto next = leases_.begin(); next != leases_.end();) {
    const auto [id, lease] = *next++;
    if (lease.ends <= clock_->Now()) EndLease(id);
  }
}

}  // namespace eshuf
