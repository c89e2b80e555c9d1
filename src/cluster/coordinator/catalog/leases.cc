#include "cluster/coordinator/catalog/leases.h"

#include <string_view>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"

namespace eshuf {
namespace {

constexpr std::string_view kBrief = "brief";

std::string HolderKey(const LeaseName& lease) {
  return keys::Of(keys::kLeaseHolders, lease.team, lease.name);
}

std::string SignKey(const LeaseName& lease) {
  return keys::Of(keys::kLeaseSigns, lease.team, lease.name);
}

}  // namespace

Task<LeaseState> HoldLease(MetaStore& meta, LeaseName lease, LeaseRequest request,
                           MetaTransaction fence) {
  for (;;) {
    const MetaEntry holder = (co_await meta.Get(HolderKey(lease))).value_or(MetaEntry());
    MetaTransaction change = fence;
    change.conditions.push_back({HolderKey(lease), holder.revision});
    if (holder.value != request.holder) {
      const MetaEntry sign = (co_await meta.Get(SignKey(lease))).value_or(MetaEntry());
      // A new holder's sign must not be told beside the empty name from before.
      if ((co_await meta.Get(HolderKey(lease))).value_or(MetaEntry()).revision != holder.revision)
        continue;
      if (request.sign != sign.revision) co_return LeaseState{holder.value, sign.revision};
      change.conditions.push_back({SignKey(lease), sign.revision});
      change.puts.push_back({HolderKey(lease), request.holder});
    }
    change.puts.push_back({SignKey(lease), std::string(request.brief ? kBrief : "")});
    if (const std::optional<int64_t> sign = co_await meta.Commit(std::move(change)))
      co_return LeaseState{request.holder, *sign};
  }
}

Task<MetaTransaction::Condition> LeaseFence(MetaStore& meta, LeaseName lease, std::string holder) {
  const std::optional<MetaEntry> found = co_await meta.Get(HolderKey(lease));
  if (!found || holder.empty() || found->value != holder) {
    throw Error(ErrorKind::kConflict,
                "this command has lost its lease, as when it was silent and another `shuffle "
                "--cluster` took over. Run it again to check or finish the folder");
  }
  co_return MetaTransaction::Condition{found->key, found->revision};
}

Task<> ReleaseLease(MetaStore& meta, LeaseName lease, std::string holder) {
  const MetaTransaction::Condition held = co_await LeaseFence(meta, lease, std::move(holder));
  MetaTransaction release{.conditions = {held}};
  if ((co_await meta.Glimpse(keys::Of(keys::kNames, lease.team, lease.prefix()))).count > 0) {
    release.puts.push_back({HolderKey(lease), ""});
  } else {
    release.deletes = {HolderKey(lease), SignKey(lease)};
  }
  co_await meta.Commit(std::move(release));
}

Task<std::vector<ListedLease>> ListLeases(MetaStore& meta) {
  const MetaListing signs = co_await meta.List(keys::Of(keys::kLeaseSigns), 0);
  std::vector<ListedLease> leases;
  leases.reserve(signs.entries.size());
  for (const MetaEntry& sign : signs.entries) {
    const std::string path = sign.key.substr(keys::kLeaseSigns.size());
    const size_t slash = path.find('/');
    leases.push_back({.lease = {path.substr(0, slash), path.substr(slash + 1)},
                      .brief = sign.value == kBrief,
                      .unchanged = {sign.key, sign.revision}});
  }
  co_return leases;
}

Task<> DeleteLease(MetaStore& meta, ListedLease listed) {
  MetaTransaction deletion{.conditions = {listed.unchanged},
                           .deletes = {HolderKey(listed.lease), SignKey(listed.lease)}};
  co_await meta.Commit(std::move(deletion));
}

}  // namespace eshuf
