// Finds damage that no reader or writer has met yet. The heartbeat tells of it, and a coordinator
// has damaged blobs copied anew.
#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/worker/services.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// A round of a 2 TB disk takes about six days.
constexpr uint64_t kBytesPerSecond = 4 * kMiB;
constexpr int kRestForEachRead = 9;  // So it takes at most a tenth of a slow or busy disk.
constexpr Duration kFirstRoundAfter = 60 * kUpkeepPeriod;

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
  co_await host.Sleep(
      std::max<Duration>((kFastPoll / 10) + (1ms * (bytes * 1000 / kBytesPerSecond)),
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

}  // namespace

Task<> ScrubBlobs(WorkerContext& worker) {
  co_await worker.host.Sleep(kFirstRoundAfter);
  while (true) {
    std::vector<OwnerId> owners;
    (void)co_await Try(worker.host.Offload([&] { owners = worker.blobs.Owners(); }));
    std::ranges::rotate(owners, owners.begin() + AnyOf(worker.host, owners.size()));
    for (const OwnerId owner : owners)
      (void)co_await Try(AtPriority(worker.host, Priority::kBackground, ScrubOwner(worker, owner)));
    co_await worker.host.Sleep(kScrubPeriod);
  }
}

}  // namespace eshuf
