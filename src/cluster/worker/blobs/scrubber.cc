// Finds damage that no reader or writer has met yet. The heartbeat tells of it, and a coordinator
// has damaged blobs copied anew.
#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/blobs.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_timing.h"
#include "cluster/worker/services.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// A round of a 2 TB disk takes about six days.
constexpr uint64_t kBytesPerSecond = 4 * kMiB;
constexpr int kRestForEachRead = 9;  // So it takes at most a tenth of a slow or busy disk.
constexpr Duration kFirstRoundAfter = 5min;
constexpr Duration kRoundPause = 6h;
constexpr Duration kDiskTestPause = 5s;
constexpr Duration kFailedDiskTestPause = 1s;

// A round begins anywhere, so that a worker that often restarts still gets round.
size_t AnyOf(Host& host, size_t count) { return count == 0 ? 0 : host.Random() % count; }

// Passes so many names, or all that are left. Returns how many.
size_t Skip(const Disk::NameSource& next, size_t count) {
  size_t skipped = 0;
  while (skipped < count && next()) ++skipped;
  return skipped;
}

Task<> ScrubOne(WorkerContext& worker, OwnerId owner, std::string name) {
  Host& host = worker.host;
  uint64_t bytes = 0;
  const Instant began = host.Now();
  const Result<> read =
      co_await Try(host.Offload([&] { bytes = worker.blobs.Scrub(owner, name); }));
  if (read.Is(ErrorKind::kCorrupt)) host.Log("scrub_found_damage", "{}", read.error().what());
  co_await host.Sleep(std::max<Duration>(10ms + (1ms * (bytes * 1000 / kBytesPerSecond)),
                                         kRestForEachRead * (host.Now() - began)));
}

// Two walks of the folder take a part each, since its names may not fit in memory. The second
// ends at the name with which the first began, and not at its place, which new blobs move.
Task<> ScrubOwner(WorkerContext& worker, OwnerId owner) {
  Host& host = worker.host;
  size_t count = 0;
  co_await host.Offload([&] { count = Skip(worker.blobs.WalkNames(owner), SIZE_MAX); });
  std::optional<std::string> first;
  for (const size_t skipped : {AnyOf(host, count), size_t{0}}) {
    const Disk::NameSource next = worker.blobs.WalkNames(owner);
    co_await host.Offload([&] { Skip(next, skipped); });
    while (true) {
      std::optional<std::string> name;
      co_await host.Offload([&] { name = next(); });
      if (!name || name == first) break;
      if (!first) first = name;
      co_await ScrubOne(worker, owner, *std::move(name));
    }
  }
}

void WriteAndRead(WorkerContext& worker) {
  worker.blobs.Tidy();
  worker.blobs.Owners();
  const std::unique_ptr<File> file = worker.disk.CreateScratch();
  char byte = 0;
  file->Write(0, {&byte, 1});
  file->Sync();
  file->Evict();
  file->Read(0, {&byte, 1});
}

// Second by second, so that a pause of the whole worker does not count.
Task<> NoteStall(WorkerContext& worker) {
  for (int second = 0; second < kDiskTestMax.count(); ++second) co_await worker.host.Sleep(1s);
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
        co_await WaitAtMost(host, asked_, failure.empty() ? kDiskTestPause : kFailedDiskTestPause);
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

Task<> ScrubBlobs(WorkerContext& worker) {
  co_await worker.host.Sleep(kFirstRoundAfter);
  while (true) {
    std::vector<OwnerId> owners;
    (void)co_await Try(worker.host.Offload([&] { owners = worker.blobs.Owners(); }));
    std::ranges::rotate(owners, owners.begin() + AnyOf(worker.host, owners.size()));
    for (const OwnerId owner : owners)
      (void)co_await Try(AtPriority(worker.host, Priority::kBackground, ScrubOwner(worker, owner)));
    co_await worker.host.Sleep(kRoundPause);
  }
}

}  // namespace eshuf
