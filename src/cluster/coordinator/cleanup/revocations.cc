#include "cluster/coordinator/cleanup/revocations.h"

#include <algorithm>
#include <map>
#include <numeric>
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

// For each worker, its incarnation and the sum of a list that it has all of.
using Told = std::map<WorkerId, std::pair<uint64_t, uint64_t>>;

// The hashes past `after`, up to `last`.
struct HashRange {
  std::string after;
  std::string last;
};

std::vector<HashRange> RangesThatDiffer(const HashSums& ours, const pb::RevokedSums& theirs) {
  std::vector<HashRange> ranges;
  bool follows = false;
  for (int byte = 0; const uint64_t sum : ours) {
    const bool differs = byte >= theirs.sums_size() || theirs.sums(byte) != sum;
    const std::string digits = fmt::format("{:02x}", byte++);
    if (differs && !follows) ranges.push_back({.after = digits});
    if (differs) ranges.back().last = digits + std::string(kTokenHashDigits - digits.size(), 'f');
    follows = differs;
  }
  return ranges;
}

pb::RevokedTokens FirstPage(const std::set<std::string>& known, const HashRange& range) {
  pb::RevokedTokens page;
  page.set_after(range.after);
  page.set_last(range.last);
  auto hash = known.upper_bound(range.after);
  for (size_t count = 1; hash != known.end() && *hash <= page.last(); ++hash, ++count) {
    page.mutable_hashes()->append(*hash);
    if (count == kHashesInAMessage) page.set_last(*hash);
  }
  return page;
}

// Adds to `news` what only the worker has.
Task<> Tell(CoordinatorContext& coordinator, const Member& worker, std::set<std::string>& news,
            Told& told) {
  const TokenTable& table = coordinator.catalog.teams.table();
  RpcClient& rpc = coordinator.fleet.rpc;
  const HashSums ours = table.sums_of_revoked();
  const std::pair state(worker.heartbeat.incarnation(), std::reduce(ours.begin(), ours.end()));
  if (const auto last = told.find(worker.id()); last != told.end() && last->second == state)
    co_return;
  const pb::RevokedSums question;
  auto theirs = co_await Try(rpc.Ask<pb::RevokedSums>(worker.peer(), question, kPatience));
  if (!theirs.ok()) co_return;
  for (HashRange& range : RangesThatDiffer(ours, theirs.value())) {
    while (range.after != range.last) {
      const pb::RevokedTokens page = FirstPage(table.revoked(), range);
      auto others = co_await Try(rpc.Ask<pb::RevokedTokens>(worker.peer(), page, kPatience));
      if (!others.ok()) co_return;
      news.merge(SplitTokenHashes(others.value().hashes()));
      range.after = others.value().last();
    }
  }
  told[worker.id()] = state;
}

// Of the list as the TokenTable has it.
Task<> Exchange(CoordinatorContext& coordinator, Told& told) {
  co_await coordinator.fleet.roster.Settled();
  std::vector<const Member*> live;
  for (const auto& [id, member] : coordinator.fleet.roster.members()) {
    if (member.live) live.push_back(&member);
  }
  std::set<std::string> news;
  co_await ForEach(coordinator.host, live.size(), kAskedAtOnce,
                   [&](size_t i) { return Tell(coordinator, *live[i], news, told); });
  if (news.empty()) co_return;
  Teams& teams = coordinator.catalog.teams;
  co_await teams.table().Refresh();  // Another coordinator may just have told the workers.
  std::erase_if(news, [&](const auto& hash) { return teams.table().revoked().contains(hash); });
  // First, since they are news only once.
  if (!news.empty()) co_await ApplyRevocations(coordinator.catalog.unfenced, news);
  co_await teams.MarkRevoked({news.begin(), news.end()});
}

// Nobody counts as told until the news are stored.
Task<> CatchUp(CoordinatorContext& coordinator, Told& told) {
  TokenTable& table = coordinator.catalog.teams.table();
  co_await table.Refresh();
  Told now = table.empty() ? Told() : told;
  if (!table.empty()) co_await Exchange(coordinator, now);
  told = std::move(now);
}

}  // namespace

Task<> ExchangeRevocations(CoordinatorContext& coordinator) {
  co_await coordinator.catalog.teams.table().Refresh();
  Told told;
  (void)co_await Try(Within(coordinator.host, kPeriod, "the workers", Exchange(coordinator, told)));
  const Roster& roster = coordinator.fleet.roster;
  std::set<std::string> machines;
  for (const auto& [id, member] : roster.members()) {
    if (told.contains(id) && member.duty != Duty::kDrained) machines.insert(member.machine());
  }
  if (2 * machines.size() >= roster.MachinesInAll()) co_return;
  throw Error(ErrorKind::kUnavailable,
              "the access has ended, but a restore could bring it back until half of the machines "
              "have recorded that, and only {} have. The others do when they are back; drain any "
              "that are gone for good",
              machines.size());
}

void RequireMostMachines(const Roster& roster, const std::set<WorkerId>& answered,
                         const FormerCluster& former) {
  std::set<WorkerId> known;
  for (const pb::Register::Worker& worker : former.workers.workers()) known.emplace(worker.id());
  std::set<std::string> machines;
  std::set<std::string> witnesses;
  for (const auto& [id, member] : roster.members()) {
    if (!answered.contains(id)) continue;
    machines.insert(member.machine());
    if (known.empty() || known.contains(id)) witnesses.insert(member.machine());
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
      "restore it again. If the cluster has more or fewer machines now, give their number with "
      "--machines",
      witnesses.size(), needed);
}

Task<> GatherRevocations(CoordinatorContext& coordinator, const FormerCluster& former) {
  TokenTable& table = coordinator.catalog.teams.table();
  co_await table.Refresh();
  Told told;
  co_await Exchange(coordinator, told);
  std::set<WorkerId> answered;
  for (const auto& [id, state] : told) answered.insert(id);
  RequireMostMachines(coordinator.fleet.roster, answered, former);
  co_await table.Refresh();
}

Task<> KeepExchangingRevocations(CoordinatorContext& coordinator) {
  Told told;
  co_await Repeat(coordinator.host, "revocations_unshared", kPeriod,
                  [&] { return CatchUp(coordinator, told); });
}

}  // namespace eshuf
