#include "cluster/coordinator/jobs/key_check.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/protocol/load_key_requests.pb.h"
#include "cluster/protocol/timing.h"
#include "records/input/key_ledger.h"

namespace eshuf {
namespace {

// A worker can merge the sorted runs of this many times its memory in keys.
constexpr uint64_t kSliceMemories = 8;
constexpr size_t kWorkersTriedMax = 3;

class KeyCheck {
 public:
  KeyCheck(Fleet fleet, std::span<const std::shared_ptr<const PackedDataset>> datasets)
      : fleet_(fleet), start_(fleet.host.Random() >> 1) {
    for (uint32_t index = 0; index < datasets.size(); ++index) {
      for (const pb::Blob& blob : datasets[index]->rest().keys()) blobs_.emplace_back(&blob, index);
    }
  }

  Task<> Run() {
    const std::vector<const Member*> workers = Workers();
    uint64_t memory_bytes = UINT64_MAX;
    for (const Member* worker : workers) {
      memory_bytes = std::min(memory_bytes, worker->heartbeat.memory_bytes());
    }
    uint64_t bytes = 0;
    for (const auto& [blob, dataset] : blobs_) bytes += blob->size();
    slices_ = DivideUp(bytes, kSliceMemories * memory_bytes);
    co_await ForEach(fleet_.host, slices_, workers.size(),
                     [this](size_t slice) { return CheckSlice(slice); });
  }

 private:
  // The check needs scratch files, so those whose disks fail are asked only if there is no other.
  [[nodiscard]] std::vector<const Member*> Workers() const {
    std::vector<const Member*> workers = fleet_.membership.Unstuck();
    if (workers.empty()) throw Error(ErrorKind::kUnavailable, "no worker can compare the keys");
    const auto fails = [](const Member* one) { return one->disk_fails(); };
    if (!std::ranges::all_of(workers, fails)) std::erase_if(workers, fails);
    return workers;
  }

  Task<> CheckSlice(uint32_t slice) {
    for (size_t tried = 1;; ++tried) {
      const std::vector<const Member*> workers = Workers();
      const Member& worker = *workers[(start_ + slice + tried) % workers.size()];
      const Result<> checked = co_await Try(
          Race(fleet_.host, CheckOn(worker.peer(), slice), CheckOnceStuck(worker, slice)));
      if (checked.ok()) co_return;
      if (!checked.Is(ErrorKind::kInvalid) && tried < kWorkersTriedMax) continue;
      // A disk that has just turned read-only is soon known, and no fault of the job.
      const ErrorKind kind = checked.error().kind();
      throw Error(kind == ErrorKind::kDenied ? ErrorKind::kUnavailable : kind, "{}",
                  checked.error().what());
    }
  }

  // The first check goes on meanwhile, since its disk may only be slow.
  Task<> CheckOnceStuck(const Member& worker, uint32_t slice) {
    do {
      co_await fleet_.host.Sleep(kHeartbeatInterval);
    } while (!worker.stuck());
    co_await CheckSlice(slice);
  }

  Task<> CheckOn(pb::Peer worker, uint32_t slice) {
    pb::CheckKeys request;
    request.set_blobs(blobs_.size());
    request.set_slice(slice);
    request.set_slices(slices_);
    RpcClient::Call call = co_await fleet_.rpc.Open(std::move(worker), kTaskCallTimeout);
    co_await call->Send(request);
    for (const auto& [blob, dataset] : blobs_) {
      pb::KeyBlob next;
      *next.mutable_blob() = *blob;
      for (const pb::Peer& holder : fleet_.membership.Holders(*blob)) *next.add_holders() = holder;
      next.set_dataset(dataset);
      co_await call->Send(next);
      pb::Empty done;
      co_await call->Receive(done);
    }
    call.Finish();
  }

  Fleet fleet_;
  uint64_t start_;
  std::vector<std::pair<const pb::Blob*, uint32_t>> blobs_;  // Each with its dataset's place.
  uint32_t slices_ = 0;
};

}  // namespace

Task<> RequireDistinctKeys(Fleet fleet,
                           std::span<const std::shared_ptr<const PackedDataset>> datasets) {
  if (datasets.size() < 2 || !HasKeys(datasets.front()->rest().format())) co_return;
  co_await fleet.membership.Settled();
  KeyCheck check(fleet, datasets);
  co_await check.Run();
}

}  // namespace eshuf
