// Finds damage that no reader or writer has met yet. The heartbeat tells of it, and a coordinator
// has damaged blobs copied anew.
#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/worker/services.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// A round of a 2 TB disk takes about six days.
constexpr uint64_t kBytesPerSecond = 4 * kMiB;
constexpr Duration kFirstRoundAfter = 5min;
constexpr Duration kRoundPause = 6h;
constexpr Duration kDiskTestPause = 5s;
constexpr Duration kFailedDiskTestPause = 1s;
constexpr int kDiskTestSecondsMax = 10;

// Begins anywhere, so that a worker that often restarts still gets round.
template <typename Item>
void Rotate(Host& host, std::vector<Item>& items) {
  if (!items.empty()) std::ranges::rotate(items, items.begin() + (host.Random() % items.size()));
}

Task<> ScrubOwner(WorkerContext& worker, OwnerId owner) {
  Host& host = worker.host;
  std::vector<std::string> names;
  co_await host.Offload([&] { names = worker.blobs.Names(owner); });
  Rotate(host, names);
  for (const std::string& name : names) {
    uint64_t bytes = 0;
    const Result<> read =
        co_await Try(host.Offload([&] { bytes = worker.blobs.Scrub(owner, name); }));
    if (read.Is(ErrorKind::kCorrupt)) host.Log("scrub_found_damage", "{}", read.error().what());
    co_await host.Sleep(10ms + (1ms * (bytes * 1000 / kBytesPerSecond)));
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
  for (int second = 0; second < kDiskTestSecondsMax; ++second) co_await worker.host.Sleep(1s);
  worker.counters.disk_stalls = true;
  worker.host.Log("disk_stalls", "its test has not ended in {} s", kDiskTestSecondsMax);
}

}  // namespace

Task<> TestDisk(WorkerContext& worker) {
  std::string& failure = worker.counters.disk_failure;
  while (true) {
    co_await worker.host.Sleep(failure.empty() ? kDiskTestPause : kFailedDiskTestPause);
    TaskGroup watch(worker.host);
    watch.Spawn(NoteStall(worker));
    const Result<> tested = co_await Try(worker.host.Offload([&] { WriteAndRead(worker); }));
    worker.counters.disk_stalls = false;
    const bool fails = !tested.ok() && !tested.Is(ErrorKind::kExhausted);
    if (fails && failure.empty()) worker.host.Log("disk_fails", "{}", tested.error().what());
    failure = fails ? tested.error().what() : "";
  }
}

Task<> ScrubBlobs(WorkerContext& worker) {
  co_await worker.host.Sleep(kFirstRoundAfter);
  while (true) {
    std::vector<OwnerId> owners;
    (void)co_await Try(worker.host.Offload([&] { owners = worker.blobs.Owners(); }));
    Rotate(worker.host, owners);
    for (const OwnerId owner : owners)
      (void)co_await Try(AtPriority(worker.host, Priority::kBackground, ScrubOwner(worker, owner)));
    co_await worker.host.Sleep(kRoundPause);
  }
}

}  // namespace eshuf
