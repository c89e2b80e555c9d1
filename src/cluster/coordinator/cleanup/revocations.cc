#include "cluster/coordinator/cleanup/revocations.h"

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/grants.h"
#include "cluster/coordinator/cleanup/chores.h"
#include "cluster/protocol/revocations.h"
#include "cluster/protocol/revocations.pb.h"

namespace eshuf {
namespace {

constexpr size_t kAskedAtOnce = 128;
constexpr Duration kPatience = 2s;
constexpr Duration kPeriod = 5s;

// For each worker, its incarnation and a hash of what it was last told.
using Told = std::map<WorkerId, std::pair<uint64_t, size_t>>;

Task<> Tell(Fleet fleet, const Member& worker, const pb::RevokedTokens& known,
            std::set<std::string>& news, Told& told) {
  const std::pair state(worker.heartbeat.incarnation(), std::hash<std::string>()(known.hashes()));
  if (const auto last = told.find(worker.id()); last != told.end() && last->second == state)
    co_return;
  auto others = co_await Try(fleet.rpc.Ask<pb::RevokedTokens>(worker.peer(), known, kPatience));
  if (!others.ok()) co_return;
  news.merge(SplitTokenHashes(others.value().hashes()));
  told[worker.id()] = state;
}

Task<> Exchange(CoordinatorContext& coordinator, std::string revoked, Told& told) {
  co_await coordinator.fleet.roster.Settled();
  std::vector<const Member*> live;
  for (const auto& [id, member] : coordinator.fleet.roster.members()) {
    if (member.live) live.push_back(&member);
  }
  pb::RevokedTokens known;
  known.set_hashes(std::move(revoked));
  std::set<std::string> news;
  Told now = told;
  co_await ForEach(coordinator.host, live.size(), kAskedAtOnce,
                   [&](size_t i) { return Tell(coordinator.fleet, *live[i], known, news, now); });
  // First, since they are news only once.
  if (!news.empty()) co_await DropGrants(coordinator.catalog.meta, news);
  co_await coordinator.catalog.teams.MarkRevoked({news.begin(), news.end()});
  told = std::move(now);
}

Task<> CatchUp(CoordinatorContext& coordinator, Told& told) {
  std::optional<std::string> revoked = co_await coordinator.catalog.teams.Revoked();
  if (revoked) {
    co_await Exchange(coordinator, *std::move(revoked), told);
  } else {
    told.clear();
  }
}

}  // namespace

Task<bool> ExchangeRevocations(CoordinatorContext& coordinator) {
  Told told;
  co_await Exchange(coordinator, (co_await coordinator.catalog.teams.Revoked()).value_or(""), told);
  const Roster& roster = coordinator.fleet.roster;
  std::set<std::string_view> machines;
  for (const auto& [id, state] : told) machines.insert(roster.Find(id)->heartbeat.machine());
  co_return 2 * machines.size() > roster.Machines();
}

Task<> KeepExchangingRevocations(CoordinatorContext& coordinator) {
  Told told;
  co_await Repeat(coordinator.host, "revocations_unshared", kPeriod,
                  [&] { return CatchUp(coordinator, told); });
}

}  // namespace eshuf
