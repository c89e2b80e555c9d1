// Releases before 0.3.0 followed the links in a root at every request. The upgrade follows them
// once more, and stores the real path, so that no later link moves the root.
#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/grants.h"
#include "cluster/coordinator/catalog/tokens.h"
#include "cluster/protocol/roots.h"

namespace eshuf {
namespace {

constexpr Duration kRetryPause = kSlowPoll / 2;

bool IsOld(const pb::TeamRecord& team, const std::string& root) {
  return !team.roots_resolved() && root.starts_with('/') && GrantId(team, root) == 0;
}

// Is revoked by the upgrade, so that a restore can tell that the links still lead where they did.
std::string HashOfResolving(const pb::TeamRecord& team, int index, const std::string& real) {
  return HashOfToken(fmt::format("resolved:{}:{}:{}", team.name(), team.roots(index), real));
}

Task<std::vector<std::string>> RealRoots(Host& host, const pb::TeamRecord& team) {
  std::vector<std::string> roots(team.roots().begin(), team.roots().end());
  co_await host.Offload([&] {
    for (std::string& root : roots) {
      if (IsOld(team, root)) root = WithOldLinksResolved(root);
    }
  });
  co_return roots;
}

// The real roots get the id 0, as they will in a restore.
MetaTransaction ReplaceRoots(pb::TeamRecord& team, const std::vector<std::string>& roots) {
  const pb::TeamRecord typed = team;
  MetaTransaction marks = SetGrants(team, roots, 0);
  for (pb::Grant& grant : *team.mutable_grants()) grant.set_id(GrantId(typed, grant.name()));
  std::set<std::string> hashes;
  for (int i = 0; i < typed.roots_size(); ++i) {
    if (roots[i] != typed.roots(i)) hashes.insert(HashOfResolving(typed, i, roots[i]));
  }
  for (const std::string& hash : hashes) marks.puts.push_back(Revocation(hash));
  return marks;
}

Task<bool> Resolve(CoordinatorContext& coordinator, StoredTeam team) {
  const std::vector<std::string> roots = co_await RealRoots(coordinator.host, team.record);
  MetaTransaction note;
  if (!std::ranges::equal(roots, team->roots())) {
    const Event event{
        .team = team->name(),
        .action = "team.changed",
        .subject = team->name(),
        .detail = fmt::format("its roots' real paths are {}", fmt::join(roots, ", "))};
    note = coordinator.catalog.events.Note(event, ReplaceRoots(team.record, roots));
  }
  team.record.set_roots_resolved(true);
  co_return co_await coordinator.catalog.teams.Put(std::move(team), std::move(note));
}

// A backup may be restored long after the upgrade, when teams have had time to change the links.
Task<bool> TryToResolveAll(CoordinatorContext& coordinator) {
  MetaStore& meta = coordinator.catalog.meta;
  std::vector<StoredTeam> teams = co_await coordinator.catalog.teams.List();
  std::erase_if(teams, [](const StoredTeam& team) {
    return std::ranges::none_of(team->roots(),
                                [&](const std::string& root) { return IsOld(team.record, root); });
  });
  if (teams.empty() || co_await meta.Get(keys::Of(keys::kRestoring)) ||
      co_await meta.Get(keys::Of(keys::kLastRestore))) {
    co_return true;
  }
  bool all = true;
  for (const StoredTeam& team : teams) {
    Result<bool> done = co_await Try(Resolve(coordinator, team));
    all &= done.ok() && done.value();
  }
  co_return all;
}

}  // namespace

Task<> ResolveAsTheUpgradeDid(CoordinatorContext& coordinator, std::string& team_record) {
  pb::TeamRecord team;
  if (!team.ParseFromString(team_record)) co_return;
  const std::vector<std::string> roots = co_await RealRoots(coordinator.host, team);
  const std::set<std::string>& revoked = coordinator.catalog.teams.table().revoked();
  for (int i = 0; i < team.roots_size(); ++i) {
    if (!revoked.contains(HashOfResolving(team, i, roots[i]))) continue;
    team.set_roots(i, roots[i]);
    team_record = team.SerializeAsString();
  }
}

Task<> ResolveOldRoots(CoordinatorContext& coordinator) {
  for (;; co_await coordinator.host.Sleep(kRetryPause)) {
    Result<bool> done = co_await Try(TryToResolveAll(coordinator));
    if (done.ok() && done.value()) co_return;
  }
}

}  // namespace eshuf
