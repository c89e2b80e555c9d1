#include "cluster/coordinator/restore/revocations.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/drain_marks.h"
#include "cluster/coordinator/catalog/grants.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/context/repeat.h"
#include "cluster/coordinator/restore/generations.h"
#include "cluster/protocol/revocations.h"
#include "cluster/protocol/revocations.pb.h"

namespace eshuf {
namespace {

constexpr size_t kAskedAtOnce = 128;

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
  auto theirs = co_await Try(rpc.Ask<pb::RevokedSums>(worker.peer(), question, kLookupTimeout));
  if (!theirs.ok()) co_return;
  for (HashRange& range : RangesThatDiffer(ours, theirs.value())) {
    while (range.after != range.last) {
      const pb::RevokedTokens page = FirstPage(table.revoked(), range);
      auto others = co_await Try(rpc.Ask<pb::RevokedTokens>(worker.peer(), page, kLookupTimeout));
      if (!others.ok()) co_return;
      news.merge(SplitTokenHashes(others.value().hashes()));
      range.after = others.value().last();
    }
  }
  told[worker.id()] = state;
}

Task<> Learn(CoordinatorContext& coordinator, std::set<std::string> news) {
  if (news.empty()) co_return;
  Teams& teams = coordinator.catalog.teams;
  co_await teams.table().Refresh();  // Another coordinator may just have told the workers.
  std::erase_if(news, [&](const auto& hash) { return teams.table().revoked().contains(hash); });
  // First, since they are news only once.
  if (!news.empty()) co_await ApplyRevocations(coordinator.catalog.unfenced, news);
  std::vector<DrainSubject> drained;
  for (const auto& [name, worker] : coordinator.fleet.membership.ByName()) {
    const DrainSubject subject{IdText(worker->id()), name, worker->FirstName()};
    if (HasNewDrainMark(subject.id, teams.table().revoked(), news)) drained.push_back(subject);
  }
  co_await teams.MarkRevoked({news.begin(), news.end()});
  // A restore under way refuses this, and repeats all drains at its end.
  for (const DrainSubject& worker : drained) {
    std::ignore = co_await Try(FollowLateMarks(coordinator.catalog.meta, worker));
  }
}

// Of the list as the TokenTable has it.
Task<> Exchange(CoordinatorContext& coordinator, Told& told) {
  co_await coordinator.fleet.membership.Settled();
  std::vector<const Member*> live;
  for (const auto& [id, member] : coordinator.fleet.membership.members()) {
    if (member.live) live.push_back(&member);
  }
  std::set<std::string> news;
  co_await ForEach(coordinator.host, live.size(), kAskedAtOnce,
                   [&](size_t i) { return Tell(coordinator, *live[i], news, told); });
  co_await Learn(coordinator, std::move(news));
}

// Nobody counts as told until the news are stored.
Task<> CatchUp(CoordinatorContext& coordinator, Told& told) {
  TokenTable& table = coordinator.catalog.teams.table();
  co_await table.Refresh();
  const bool is_blank = table.empty() && !co_await HasGoneBack(coordinator.catalog.meta);
  Told now = is_blank ? Told() : told;
  if (!is_blank) co_await Exchange(coordinator, now);
  told = std::move(now);
}

}  // namespace

Task<> ShareRevocations(CoordinatorContext& coordinator) {
  (void)co_await Try(
      Within(coordinator.host, kUpkeepPeriod, "the workers", GatherRevocations(coordinator)));
}

Task<std::set<WorkerId>> GatherRevocations(CoordinatorContext& coordinator) {
  TokenTable& table = coordinator.catalog.teams.table();
  co_await table.Refresh();
  Told told;
  co_await Exchange(coordinator, told);
  co_await table.Refresh();
  const auto workers = std::views::keys(told);
  co_return std::set<WorkerId>(workers.begin(), workers.end());
}

Task<> KeepExchangingRevocations(CoordinatorContext& coordinator) {
  Told told;
  co_await Repeat(coordinator.host, "revocations_unshared", kUpkeepPeriod,
                  [&] { return CatchUp(coordinator, told); });
}

}  // namespace eshuf
