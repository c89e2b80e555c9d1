#include "cluster/coordinator/fleet/held_blobs.h"

#include <algorithm>
#include <utility>

#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr Duration kDiskTestPatience = 1s;
constexpr size_t kDisksTestedAtOnce = 256;

Task<> ReceivePages(RpcClient& rpc, pb::Peer worker, pb::ListBlobs request, Duration patience,
                    pb::HeldBlobs& held) {
  request.set_in_pages(true);
  RpcClient::Call call = co_await rpc.Open(std::move(worker), patience);
  co_await call->Send(request);
  for (bool more = true; more;) {
    pb::HeldBlobs page;
    co_await call->Receive(page);
    more = page.more();
    held.MergeFrom(page);
  }
  call.Finish();
}

Task<> TestDiskOf(Fleet fleet, WorkerId id) {
  const Member* const worker = fleet.roster.Find(id);
  const auto seems_sound = [&] {
    return worker != nullptr && worker->live && !worker->disk_fails();
  };
  if (!seems_sound()) co_return;
  const pb::ProveDisk request;
  const auto proved = co_await Try(fleet.rpc.Ask(worker->peer(), request, kDiskTestPatience));
  if (!proved.Is(ErrorKind::kCorrupt)) co_return;
  const Instant latest = fleet.host.Now() + kDeadAfter;
  while (seems_sound() && fleet.host.Now() < latest) co_await fleet.host.Sleep(kReviewInterval);
}

}  // namespace

Task<> ThrowOnceMissed(Fleet fleet, const Member& member) {
  // A worker that seems to stall may be dead, and one that has had notice cannot wait for it.
  const auto leaves = [](const auto& one) { return one.second.duty == Duty::kLeaves; };
  while (member.live ||
         (fleet.ViewOf(member).stalls && std::ranges::none_of(fleet.roster.members(), leaves))) {
    co_await fleet.host.Sleep(kPauseBeforeRetry);
  }
  throw Error(ErrorKind::kUnavailable, "{} has fallen silent", member.name());
}

Task<pb::HeldBlobs> ListBlobsOn(Fleet fleet, const Member& member, pb::ListBlobs request,
                                Duration patience) {
  pb::HeldBlobs held;
  co_await Race(fleet.host,
                ReceivePages(fleet.rpc, member.peer(), std::move(request), patience, held),
                ThrowOnceMissed(fleet, member));
  co_return held;
}

Task<> TestDisks(Fleet fleet, std::vector<WorkerId> workers) {
  co_await ForEach(fleet.host, workers.size(), kDisksTestedAtOnce,
                   [&](size_t index) { return TestDiskOf(fleet, workers[index]); });
}

}  // namespace eshuf
