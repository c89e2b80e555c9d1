#include "cluster/coordinator/heal/rebuild/slow_holders.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/read_requests.pb.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr int kRounds = 8;
constexpr int kTimesSlower = 4;
constexpr Duration kDelayUnfelt = kLateMargin / 5;
constexpr uint64_t kProbeBytes = 64 * kKiB;
constexpr size_t kSegmentsCompared = 8;
constexpr size_t kWorkersComparedMin = 4;

struct Probe {
  pb::Blob blob;
  std::optional<Duration> took;  // No value if it failed, which is for others to deal with.
};
using Probes = std::map<WorkerId, Probe>;

Task<> Time(Fleet fleet, WorkerId holder, Probe& probe) {
  pb::CheckBlob request;
  *request.mutable_blob() = probe.blob;
  request.add_sizes(std::min(probe.blob.size(), kProbeBytes));
  request.set_offset(fleet.host.Random() % (probe.blob.size() - request.sizes(0) + 1));
  const pb::Peer peer = fleet.membership.Find(holder)->peer();
  const Instant began = fleet.host.Now();
  const auto answer = co_await Try(fleet.rpc.Ask<pb::CheckedBlob>(peer, request));
  probe.took = answer.ok() ? std::optional(fleet.host.Now() - began) : std::nullopt;
}

bool StandsOut(const Membership& membership, const Probes& probes, WorkerId holder) {
  std::vector<Duration> others;
  for (const auto& [other, probe] : probes) {
    const bool is_apart = membership.Find(other)->machine() != membership.Find(holder)->machine();
    if (probe.took && is_apart) others.push_back(*probe.took);
  }
  std::ranges::sort(others);
  return !others.empty() &&
         probes.at(holder).took > (kTimesSlower * others[others.size() / 2]) + kDelayUnfelt;
}

Task<std::set<WorkerId>> FindSlowHolders(Fleet fleet, const PackedEpoch& epoch, size_t begin,
                                         size_t end) {
  Probes probes;
  std::set<WorkerId> slow;
  for (size_t index = begin; index < end; ++index) {
    const pb::Segment segment = epoch.item(index);
    const Member* const holder = SoleHolder(fleet.membership, segment);
    if (holder != nullptr && slow.insert(holder->id()).second)
      probes[holder->id()].blob = segment.blob();
  }
  for (size_t sample = 0; sample < kSegmentsCompared; ++sample) {
    const pb::Segment segment = epoch.item(sample * (epoch.size() - 1) / (kSegmentsCompared - 1));
    for (const WorkerId holder : HoldersOf(segment.blob())) {
      if (fleet.membership.IsLive(holder)) probes.emplace(holder, Probe{.blob = segment.blob()});
    }
  }
  // A small epoch may have no other holders. These check no bytes.
  for (const Member* const worker : fleet.membership.Usable()) {
    if (probes.size() < kWorkersComparedMin) probes.try_emplace(worker->id());
  }
  for (int round = 0; round < kRounds && !slow.empty(); ++round) {
    if (round > 0) co_await fleet.host.Sleep(kSlowPoll);
    TaskGroup timing(fleet.host);
    for (auto& [holder, probe] : probes) timing.Spawn(Time(fleet, holder, probe));
    co_await timing.Join();
    std::erase_if(slow,
                  [&](WorkerId holder) { return !StandsOut(fleet.membership, probes, holder); });
  }
  co_return slow;
}

}  // namespace

const Member* SoleHolder(const Membership& membership, const pb::Segment& segment) {
  const Member* sole = nullptr;
  for (const WorkerId holder : HoldersOf(segment.blob())) {
    if (!membership.IsLive(holder)) continue;
    if (sole != nullptr) return nullptr;
    sole = membership.Find(holder);
  }
  return sole;
}

Task<SegmentList> FindSlowlyHeld(Fleet fleet, const PackedEpoch& epoch, size_t begin, size_t end) {
  std::set<WorkerId> slow = co_await FindSlowHolders(fleet, epoch, begin, end);
  std::erase_if(slow, [&](WorkerId holder) {
    return !fleet.scheduler.extra().TrySpend(*fleet.membership.Find(holder));
  });
  for (const WorkerId holder : slow) fleet.membership.AddToScore(holder, Score::kMax);
  SegmentList held;
  for (size_t index = begin; index < epoch.size() && !slow.empty(); ++index) {
    if (index == end && !CostsAScan(epoch, held)) break;
    const pb::Segment segment = epoch.item(index);
    const Member* const holder = SoleHolder(fleet.membership, segment);
    if (holder != nullptr && slow.contains(holder->id())) held.push_back(segment);
  }
  // The membership judges scores at its next tick.
  if (!held.empty()) co_await fleet.host.Sleep(kSlowPoll);
  co_return held;
}

}  // namespace eshuf
