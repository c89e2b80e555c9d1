#include "cluster/coordinator/fleet/held_blobs.h"

#include <algorithm>
#include <utility>

#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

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

}  // namespace

Task<> ThrowOnceMissed(Fleet fleet, const Member& member) {
  // A worker that seems to stall may be dead, and one that has had notice cannot wait for it.
  const auto leaves = [](const auto& one) { return one.second.duty == Duty::kLeaves; };
  while (member.live || (member.stalls && std::ranges::none_of(fleet.roster.members(), leaves))) {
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

}  // namespace eshuf
