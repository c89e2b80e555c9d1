#include "cluster/worker/load/rows_helpers.h"

#include <algorithm>

#include "cluster/protocol/load_timing.h"
#include "cluster/worker/load/reading_room.h"

namespace eshuf {
namespace {

// A helper passes its memory on past the pool's line, in which jobs may be waiting. So it takes no
// new unit once it is this old, and it waits for one only as long as a client needs to send it.
constexpr Duration kLifeMax = 4 * kUnitStepInterval;
constexpr Duration kIdleMax = kUnitStepInterval / 10;

bool AreSame(const ReadLimits& one, const ReadLimits& other) {
  return one.batch_bytes == other.batch_bytes && one.record_bytes_max == other.record_bytes_max &&
         one.decoder_bytes_max == other.decoder_bytes_max;
}

}  // namespace

Task<std::unique_ptr<RowsHelpers::Lease>> RowsHelpers::Take(ReadLimits limits) {
  std::unique_ptr<Lease> taken;
  co_await Race(worker_->host, TakeIdle(limits, taken), TakeNew(limits, taken));
  co_return taken;
}

Task<> RowsHelpers::TakeIdle(const ReadLimits& limits, std::unique_ptr<Lease>& taken) {
  while (!taken) {
    const auto found = std::ranges::find_if(
        idle_, [&](const auto& lease) { return AreSame(lease->helper.limits(), limits); });
    if (found == idle_.end()) {
      co_await returned_.Wait();
    } else {
      taken = std::move(*found);
      idle_.erase(found);
    }
  }
}

Task<> RowsHelpers::TakeNew(const ReadLimits& limits, std::unique_ptr<Lease>& taken) {
  MemoryPool::Grant room =
      co_await TakeRoomToRead(worker_->work, limits.BufferBytes() + RowsHelperBytes(limits));
  if (!taken) taken = std::make_unique<Lease>(std::move(room), limits, worker_->host.Now());
}

Task<> RowsHelpers::GiveBack(std::unique_ptr<Lease> lease) {
  lease->given_back = worker_->host.Now();
  if (!lease->helper.is_ready() || lease->given_back - lease->granted > kLifeMax) {
    co_return co_await Retire(std::move(lease));
  }
  idle_.push_back(std::move(lease));
  returned_.NotifyAll();
  retiring_.Spawn(RetireIdle());
}

Task<> RowsHelpers::RetireIdle() {
  co_await worker_->host.Sleep(kIdleMax);
  if (idle_.empty() || worker_->host.Now() - idle_.front()->given_back < kIdleMax) co_return;
  std::unique_ptr<Lease> lease = std::move(idle_.front());
  idle_.pop_front();
  co_await Retire(std::move(lease));
}

Task<> RowsHelpers::Retire(std::unique_ptr<Lease> lease) {
  co_await worker_->host.Offload([&] { lease->helper.Stop(); });
}

}  // namespace eshuf
