#include "cluster/coordinator/replicas/held_blobs.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/load_timing.h"
#include "cluster/protocol/worker_state.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kDisksTestedAtOnce = 256;

Task<> ReceivePages(RpcClient& rpc, pb::Peer worker, pb::ListBlobs request, Duration timeout,
                    pb::HeldBlobs& held) {
  request.set_in_pages(true);
  RpcClient::Call call = co_await rpc.Open(std::move(worker), timeout);
  co_await call->Send(request);
  for (bool more = true; more;) {
    pb::HeldBlobs page;
    co_await call->Receive(page);
    more = page.more();
    held.MergeFrom(page);
  }
  call.Finish();
}

Task<> UntilProved(Fleet fleet, const Member& worker, uint64_t state) {
  const pb::ProveDisk request;
  for (;; co_await fleet.host.Sleep(kPauseBeforeRetry)) {
    auto proof = co_await Try(fleet.rpc.Ask<pb::DiskProof>(worker.peer(), request, kDiskProofMax));
    if (proof.ok() && proof.value().state() == state) co_return;
  }
}

bool SeemsAsBefore(const Member& worker, uint64_t state) {
  return worker.live && !worker.FailedItsTest() && StateOf(worker.heartbeat) == state;
}

Task<> UntilNews(Fleet fleet, const Member& worker, uint64_t state) {
  const Instant began = fleet.host.Now();
  while (SeemsAsBefore(worker, state)) {
    if (fleet.host.Now() - began > kDiskProofMax) {
      throw Error(ErrorKind::kUnavailable, "{} has not passed a test of its disk", worker.name());
    }
    co_await fleet.host.Sleep(kPauseBeforeRetry);
    fleet.membership.Doubt(worker.id());
  }
}

Task<> TestDiskOf(Fleet fleet, WorkerId id) {
  const Member* const worker = fleet.membership.Find(id);
  if (worker == nullptr) co_return;
  const uint64_t state = StateOf(worker->heartbeat);
  if (!SeemsAsBefore(*worker, state)) co_return;
  co_await Race(fleet.host, UntilProved(fleet, *worker, state), UntilNews(fleet, *worker, state));
}

}  // namespace

Task<> ThrowOnceMissed(Fleet fleet, const Member& member) {
  while (member.live || (fleet.ViewOf(member).stalls && !fleet.membership.AnyLeaves())) {
    co_await fleet.host.Sleep(kPauseBeforeRetry);
  }
  throw Error(ErrorKind::kUnavailable, "{} has fallen silent", member.name());
}

Task<pb::HeldBlobs> ListBlobsOn(Fleet fleet, const Member& member, pb::ListBlobs request,
                                Duration timeout) {
  pb::HeldBlobs held;
  co_await Race(fleet.host,
                ReceivePages(fleet.rpc, member.peer(), std::move(request), timeout, held),
                ThrowOnceMissed(fleet, member));
  co_return held;
}

Task<> TestDisks(Fleet fleet, std::vector<WorkerId> workers) {
  co_await ForEach(fleet.host, workers.size(), kDisksTestedAtOnce,
                   [&](size_t index) { return TestDiskOf(fleet, workers[index]); });
}

}  // namespace eshuf
