#include "cluster/coordinator/meta/etcd_damage.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cluster/coordinator/meta/etcd_pages.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr Duration kComparisonPeriod = 2 * kUpkeepPeriod;

// So that a large store is not kept busy: about a hundred times what they cost a member.
constexpr FixedDuration kRestForEachKey = 4ms;
constexpr FixedDuration kRestForEachByte = 2us;

// A deposed leader answers with old data only for a moment.
constexpr Duration kStaleAtMost = kEtcdCallTimeout / 2;

size_t AheadOf(const MetaPage& page, const std::vector<MetaPage>& others) {
  return std::ranges::count_if(
      others, [&](const MetaPage& other) { return other.revision > page.revision; });
}

// A member may skip all writes, and so agree with the others at every revision that it has. A sound
// one never answers with a revision below one that another has shown before, unless all were
// emptied meanwhile. So the others must still be ahead.
Task<> FindThoseThatStandStill(EtcdGateway& etcd) {
  const std::vector<MetaPage> before = co_await etcd.ReadKeyAtEach("any");
  const auto is_behind = [&](const MetaPage& page) { return AheadOf(page, before) > 0; };
  if (std::ranges::none_of(before, is_behind)) co_return;
  if (std::ranges::none_of(co_await etcd.ReadKeyAtEach("any"), is_behind)) co_return;
  co_await etcd.host().Sleep(kStaleAtMost);
  const std::vector<MetaPage> after = co_await etcd.ReadKeyAtEach("any");
  for (const MetaPage& page : after) {
    const size_t ahead = std::min(AheadOf(page, before), AheadOf(page, after));
    if (ahead > 0) etcd.reads().NoteDisagreement(page, 2 * ahead > etcd.size());
  }
}

// Each page is compared at a revision of its own, since all of them may outlast the history.
// Returns for how long to rest afterwards.
Task<Duration> CompareMembers(EtcdGateway& etcd) {
  Duration rest{};
  for (EtcdPages pages(etcd, KeyRange::Under("")); pages.more();) {
    const int64_t now = (co_await etcd.ReadKeys({.begin = "any"})).revision;
    const MetaPage page = co_await pages.Next(now, true);
    for (const MetaEntry& entry : page.entries) {
      rest += kRestForEachKey + (kRestForEachByte * std::ssize(entry.value));
    }
  }
  co_return std::max(kComparisonPeriod, rest);
}

Task<> KeepComparing(Host& host, EtcdGateway& etcd) {
  for (Instant due = host.Now();;) {
    co_await FindThoseThatStandStill(etcd);
    if (host.Now() >= due) {
      Result<Duration> rest = co_await Try(CompareMembers(etcd));
      if (rest.ok()) due = host.Now() + rest.value();
    }
    co_await host.Sleep(host.Now() >= due ? kComparisonPeriod / 2 : kComparisonPeriod);
  }
}

// A majority of all members has just answered without it, so the quorum stays.
Task<> KeepRemoving(Host& host, EtcdGateway& etcd) {
  for (;; co_await host.Sleep(kPauseBeforeRetry)) {
    for (const std::string& id : etcd.reads().TakeOutvoted()) {
      // If this fails, the next comparison finds the member again.
      if ((co_await Try(etcd.Write("cluster/member/remove", {{"ID", id}}))).ok()) {
        host.Log("etcd_damaged", "member {:x} differed from the others, and was removed",
                 std::stoull(id));
      }
    }
  }
}

}  // namespace

Task<bool> EtcdMembersAgree(EtcdGateway& etcd) {
  const uint64_t before = etcd.reads().disagreements();
  co_await FindThoseThatStandStill(etcd);
  Result<Duration> compared = co_await Try(CompareMembers(etcd));
  if (etcd.reads().disagreements() != before) co_return false;
  compared.ThrowIfFailed();
  co_return true;
}

Task<> KeepRemovingDamagedMembers(Host& host, EtcdGateway& etcd) {
  return Race(host, AtPriority(host, Priority::kBackground, KeepComparing(host, etcd)),
              KeepRemoving(host, etcd));
}

}  // namespace eshuf
