// Measures the disk when a coordinator first asks.
#include <algorithm>
#include <optional>
#include <string>

#include "cluster/protocol/disk_speed.pb.h"
#include "cluster/worker/services.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/signal.h"

namespace eshuf {
namespace {

// A disk of 1 GB/s takes 30 ms for it, which is well above the time of a sync.
constexpr uint64_t kProbeBytes = 32 * kMiB;
constexpr uint64_t kWriteBytes = 256 * kKiB;

class DiskMeter {
 public:
  explicit DiskMeter(WorkerContext& worker) : worker_(&worker) {}

  Task<pb::DiskSpeed> Measure(const pb::MeasureDisk& /*request*/) {
    pb::DiskSpeed speed;
    speed.set_in_memory(worker_->counters.disk_space.in_memory);
    if (speed.in_memory()) co_return speed;
    const Semaphore::Permit turn = co_await turns_.Acquire();
    if (!took_) {
      const Instant began = worker_->host.Now();
      co_await worker_->host.Offload([this] { WriteProbe(); });
      took_ = std::max<Duration>(worker_->host.Now() - began, 1ms);
    }
    speed.set_bytes_per_second(static_cast<uint64_t>(kProbeBytes / Seconds(*took_)));
    co_return speed;
  }

 private:
  // The bytes are random, since a file system may compress.
  void WriteProbe() const {
    const std::string bytes = SecureRandomBytes(kWriteBytes);
    const std::unique_ptr<File> file = worker_->disk.CreateScratch();
    for (uint64_t offset = 0; offset < kProbeBytes; offset += kWriteBytes)
      file->Write(offset, bytes);
    file->Sync();
  }

  WorkerContext* worker_;
  Semaphore turns_{1};
  std::optional<Duration> took_;
};

}  // namespace

Task<> ServeDiskSpeed(WorkerContext& worker) {
  DiskMeter meter(worker);
  worker.server.Handle(meter, &DiskMeter::Measure);
  co_await Forever();
}

}  // namespace eshuf
