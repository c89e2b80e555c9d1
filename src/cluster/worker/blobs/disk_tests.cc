// Tests a worker's disk, every few seconds and when a coordinator asks.
#include <memory>
#include <string>

#include "cluster/protocol/blobs.pb.h"
#include "cluster/protocol/load_timing.h"
#include "cluster/worker/services.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr Duration kDiskTestPause = kDiskTestMax / 2;

// Throws kExhausted on a disk that is only full.
void WriteAndRead(WorkerContext& worker) {
  worker.blobs.Tidy();
  worker.blobs.Owners();
  const std::unique_ptr<File> file = worker.disk.CreateScratch();
  constexpr char kWritten = 1;  // A write that is dropped leaves a zero.
  char byte = kWritten;
  file->Write(0, {&byte, 1});
  file->Sync();
  file->Evict();
  file->Read(0, {&byte, 1});
  if (byte != kWritten) throw Error(ErrorKind::kCorrupt, "it does not keep what is written to it");
}

// In steps, so that a pause of the whole worker does not count.
Task<> NoteStall(WorkerContext& worker) {
  for (int step = 0; step < kDiskTestMax / kSlowPoll; ++step) co_await worker.host.Sleep(kSlowPoll);
  worker.counters.disk_stalls = true;
  worker.host.Log("disk_stalls", "its test has not ended in {} s", kDiskTestMax.count());
}

class DiskTests {
 public:
  explicit DiskTests(WorkerContext& worker) : worker_(&worker) {
    worker.server.Handle(*this, &DiskTests::Prove);
  }

  Task<> Run() {
    Host& host = worker_->host;
    std::string& failure = worker_->counters.disk_failure;
    while (true) {
      if (wanted_ <= begun_) {
        co_await WaitAtMost(host, asked_, failure.empty() ? kDiskTestPause : kSlowPoll);
      }
      ++begun_;
      TaskGroup watch(host);
      watch.Spawn(NoteStall(*worker_));
      const Result<> tested = co_await Try(host.Offload([this] { WriteAndRead(*worker_); }));
      worker_->counters.disk_stalls = false;
      const bool fails = !tested.ok() && !tested.Is(ErrorKind::kExhausted);
      if (fails && failure.empty()) host.Log("disk_fails", "{}", tested.error().what());
      failure = fails ? tested.error().what() : "";
      ++ended_;
      has_ended_.NotifyAll();
    }
  }

 private:
  Task<> UntilEnded(uint64_t test) {
    while (ended_ < test) co_await has_ended_.Wait();
  }

  Task<pb::DiskProof> Prove(const pb::ProveDisk& /*request*/) {
    wanted_ = begun_ + 1;
    asked_.NotifyAll();
    co_await Within(worker_->host, kDiskProofMax, "the disk", UntilEnded(wanted_));
    const std::string& failure = worker_->counters.disk_failure;
    if (!failure.empty()) throw Error(ErrorKind::kCorrupt, "{}", failure);
    pb::DiskProof proof;
    proof.set_state(worker_->state());
    co_return proof;
  }

  WorkerContext* worker_;
  uint64_t wanted_ = 0;  // These three count tests.
  uint64_t begun_ = 0;
  uint64_t ended_ = 0;
  Signal asked_;
  Signal has_ended_;
};

}  // namespace

Task<> TestDisk(WorkerContext& worker) {
  DiskTests tests(worker);
  co_await tests.Run();
}

}  // namespace eshuf
