#include "cluster/coordinator/fleet/held_blobs.h"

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

Task<> ThrowOnceMissed(Host& host, const Member& member) {
  while (MayAnswer(member)) co_await host.Sleep(kPauseBeforeRetry);
  throw Error(ErrorKind::kUnavailable, "{} has fallen silent", member.name());
}

Task<pb::HeldBlobs> ListBlobsOn(Fleet fleet, const Member& member, pb::ListBlobs request,
                                Duration patience) {
  pb::HeldBlobs held;
  co_await Race(fleet.host,
                ReceivePages(fleet.rpc, member.peer(), std::move(request), patience, held),
                ThrowOnceMissed(fleet.host, member));
  co_return held;
}

}  // namespace eshuf
