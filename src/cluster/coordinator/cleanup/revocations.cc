#include "cluster/coordinator/cleanup/revocations.h"

#include <algorithm>
#include <map>
#include <ranges>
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

// `known` is sorted.
pb::RevokedTokens PageAfter(std::string_view known, const std::string& after) {
  const auto hash_at = [&](size_t index) {
    return known.substr(index * kTokenHashDigits, kTokenHashDigits);
  };
  const size_t count = known.size() / kTokenHashDigits;
  const auto all = std::views::iota(size_t{0}, count);
  const size_t first =
      std::ranges::upper_bound(all, std::string_view(after), {}, hash_at) - all.begin();
  pb::RevokedTokens page;
  page.set_after(after);
  page.set_hashes(
      std::string(known.substr(first * kTokenHashDigits, kHashesInAMessage * kTokenHashDigits)));
  if (first + kHashesInAMessage < count) {
    page.set_last(std::string(hash_at(first + kHashesInAMessage - 1)));
  }
  return page;
}

Task<> Tell(Fleet fleet, const Member& worker, std::string_view known, size_t known_hash,
            std::set<std::string>& news, Told& told) {
  const std::pair state(worker.heartbeat.incarnation(), known_hash);
  if (const auto last = told.find(worker.id()); last != told.end() && last->second == state)
    co_return;
  std::string after;
  do {
    const pb::RevokedTokens page = PageAfter(known, after);
    auto others = co_await Try(fleet.rpc.Ask<pb::RevokedTokens>(worker.peer(), page, kPatience));
    if (!others.ok()) co_return;
    news.merge(SplitTokenHashes(others.value().hashes()));
    after = others.value().last();
  } while (!after.empty());
  told[worker.id()] = state;
}

Task<> Exchange(CoordinatorContext& coordinator, std::string revoked, Told& told) {
  co_await coordinator.fleet.roster.Settled();
  std::vector<const Member*> live;
  for (const auto& [id, member] : coordinator.fleet.roster.members()) {
    if (member.live) live.push_back(&member);
  }
  const size_t hash = std::hash<std::string>()(revoked);
  std::set<std::string> news;
  Told now = told;
  co_await ForEach(coordinator.host, live.size(), kAskedAtOnce, [&](size_t i) {
    return Tell(coordinator.fleet, *live[i], revoked, hash, news, now);
  });
  // First, since they are news only once.
  if (!news.empty()) co_await DropGrants(coordinator.catalog.unfenced, news);
  co_await coordinator.catalog.teams.MarkRevoked({news.begin(), news.end()});
  told = std::move(now);
}

Task<Told> ExchangeAnew(CoordinatorContext& coordinator) {
  Told told;
  co_await Exchange(coordinator, (co_await coordinator.catalog.teams.Revoked()).value_or(""), told);
  co_return told;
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

Task<> ExchangeRevocations(CoordinatorContext& coordinator) {
  co_await Within(coordinator.host, kPeriod, "the workers", ExchangeAnew(coordinator));
}

void RequireMostMachines(const Roster& roster, const std::set<WorkerId>& answered,
                         const FormerCluster& former) {
  std::set<WorkerId> known;
  for (const pb::Register::Worker& worker : former.workers.workers()) known.emplace(worker.id());
  std::set<std::string> machines;
  std::set<std::string> witnesses;
  for (const auto& [id, member] : roster.members()) {
    if (!answered.contains(id)) continue;
    machines.insert(member.heartbeat.machine());
    if (known.empty() || known.contains(id)) witnesses.insert(member.heartbeat.machine());
  }
  // Once the former workers are registered, the roster has those too that are gone for good.
  const uint64_t counted = known.empty() ? roster.Machines() : machines.size();
  const uint64_t all = std::max(counted, former.machines);
  const uint64_t needed = all - std::min<uint64_t>(all, machines.size() - witnesses.size());
  if (2 * witnesses.size() > needed || (needed == 0 && !machines.empty())) return;
  throw Error(
      ErrorKind::kUnavailable,
      "most machines that have kept their disks must answer, since they know which tokens, "
      "shares, roots and jobs ended after the backup, and only {} of {} do; start them, and "
      "restore it again. If the cluster has fewer machines now, give their number with "
      "--machines",
      witnesses.size(), needed);
}

Task<std::set<std::string>> GatherRevocations(CoordinatorContext& coordinator,
                                              const FormerCluster& former) {
  const Told told = co_await ExchangeAnew(coordinator);
  std::set<WorkerId> answered;
  for (const auto& [id, state] : told) answered.insert(id);
  RequireMostMachines(coordinator.fleet.roster, answered, former);
  co_return SplitTokenHashes((co_await coordinator.catalog.teams.Revoked()).value_or(""));
}

Task<> KeepExchangingRevocations(CoordinatorContext& coordinator) {
  Told told;
  co_await Repeat(coordinator.host, "revocations_unshared", kPeriod,
                  [&] { return CatchUp(coordinator, told); });
}

}  // namespace eshuf
