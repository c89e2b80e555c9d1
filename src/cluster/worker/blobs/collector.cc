// Deletes blobs, and only when a coordinator says that their owner is finished.
#include <optional>
#include <vector>

#include "cluster/protocol/control.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/worker/services.h"

namespace eshuf {
namespace {

// Keeps the coordinators' load from a worker the same however much it holds.
constexpr FixedDuration kPauseForEachOwner = 2ms;

Task<> Collect(WorkerContext& worker, std::vector<OwnerId>& owners) {
  co_await worker.host.Offload([&] { owners = worker.blobs.Owners(); });
  if (owners.empty() || worker.coordinators.IsRefused()) co_return;
  pb::OwnerList held;
  held.mutable_owners()->Assign(owners.begin(), owners.end());
  const auto finished = co_await worker.coordinators.Ask<pb::OwnerList>(held);
  std::optional<Error> failure;
  for (const OwnerId owner : IdsIn<OwnerId>(finished.owners())) {
    Result<> removed = co_await Try(worker.host.Offload([&] { worker.blobs.RemoveOwner(owner); }));
    if (!removed.ok()) failure = removed.error();
  }
  if (failure) throw Error(*failure);
}

}  // namespace

Task<> CollectGarbage(WorkerContext& worker) {
  std::vector<OwnerId> owners;
  for (;;) {
    co_await worker.host.Sleep(kSlowPoll + (kPauseForEachOwner * owners.size()));
    const Result<> done = co_await Try(Collect(worker, owners));
    if (!done.ok() && !done.Is(ErrorKind::kUnavailable)) {
      worker.host.Log("collecting_failed", "{}", done.error().what());
    }
  }
}

}  // namespace eshuf
