// Releases before 0.3.0 followed the links in a root at every request. The upgrade follows them
// once more, and stores the real path, so that no later link moves the root.
#include <fmt/ranges.h>

#include <algorithm>
#include <string>
#include <vector>

#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/grants.h"
#include "cluster/protocol/roots.h"

namespace eshuf {
namespace {

constexpr Duration kRetryPause = 500ms;

bool IsOld(const pb::TeamRecord& team, const std::string& root) {
  return !team.roots_resolved() && root.starts_with('/') && GrantId(team, root) == 0;
}

Task<bool> Resolve(CoordinatorContext& coordinator, StoredTeam team) {
  std::vector<std::string> roots(team->roots().begin(), team->roots().end());
  co_await coordinator.host.Offload([&] {
    for (std::string& root : roots) {
      if (IsOld(team.record, root)) root = WithOldLinksResolved(root);
    }
  });
  MetaTransaction note;
  if (!std::ranges::equal(roots, team->roots())) {
    const Event event{
        .team = team->name(),
        .action = "team.changed",
        .subject = team->name(),
        .detail = fmt::format("its roots' real paths are {}", fmt::join(roots, ", "))};
    note = coordinator.catalog.events.Note(
        event, SetGrants(team.record, roots, coordinator.host.Random()));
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

Task<> ResolveOldRoots(CoordinatorContext& coordinator) {
  for (;; co_await coordinator.host.Sleep(kRetryPause)) {
    Result<bool> done = co_await Try(TryToResolveAll(coordinator));
    if (done.ok() && done.value()) co_return;
  }
}

}  // namespace eshuf
