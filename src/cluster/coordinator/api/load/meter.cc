#include "cluster/coordinator/api/load/meter.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/protocol/load_timing.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kAskedAtOnce = 64;
constexpr int kLoadsInACount = 4096;
constexpr Duration kWaitMax = kPingTimeout / 5;

// The pause after a count grows with what the count costs.
constexpr FixedDuration kPauseForEachWorker = 10ms;
constexpr int kPauseForTimeTaken = 4;
constexpr Duration kPauseMax = 6 * kUpkeepPeriod;

// The parts of an upload share so many sampled blocks, of 16 bytes each.
constexpr size_t kBlocksOfAnUploadMax = 512 * kSampledBlocksMax;

// For the lists and checksums of a tiny upload.
constexpr uint64_t kSlackBytes = 128 * kKiB;

}  // namespace

Task<uint64_t> UploadMeter::BytesAtLeast(Load load, uint32_t parts) {
  Host& host = coordinator_->host;
  std::erase_if(readings_, [&](const auto& entry) {
    return entry.second.next_due < host.Now() - kUploadIdleMax;
  });
  Reading& reading = readings_.try_emplace(load.upload, host.Now()).first->second;
  reading.loads[load.incarnation].wanted = true;
  reading.loads[load.incarnation].renewed = host.Now();
  if (reading.next_due <= host.Now()) {
    reading.next_due = Instant::max();
    countings_.Spawn(Count(load.upload, kBlocksOfAnUploadMax / parts));
    co_await WaitAtMost(host, counted_, kWaitMax);
  }
  const uint64_t bytes = readings_[load.upload].loads[load.incarnation].sample.RecordBytesAtLeast();
  co_return bytes - std::min(bytes, kSlackBytes);
}

// Only the loads that have renewed since the last count are counted, so that those that have ended
// cost nothing.
Task<> UploadMeter::Count(OwnerId upload, size_t blocks_max) {
  Host& host = coordinator_->host;
  Reading& reading = readings_[upload];  // It is not erased before it is due again.
  const Instant began = host.Now();
  std::erase_if(reading.loads,
                [&](const auto& one) { return one.second.renewed < began - kUploadIdleMax; });
  pb::CountLoaded request;
  request.set_upload(upload);
  for (auto& [incarnation, tally] : reading.loads) {
    if (request.loads_size() == kLoadsInACount || !std::exchange(tally.wanted, false)) continue;
    request.add_loads(incarnation);
    request.add_levels(tally.sample.level());
  }
  std::vector<pb::Peer> workers;
  for (const Member* worker : coordinator_->fleet.membership.Usable()) {
    workers.push_back(worker->peer());
  }
  co_await ForEach(host, workers.size(), kAskedAtOnce,
                   [&](size_t index) { return AddWorker(workers[index], request, blocks_max); });
  const Duration pause =
      (kPauseForEachWorker * workers.size()) + (kPauseForTimeTaken * (host.Now() - began));
  reading.next_due = host.Now() + std::min(pause, kPauseMax);
  counted_.NotifyAll();
}

Task<> UploadMeter::AddWorker(pb::Peer worker, const pb::CountLoaded& request, size_t blocks_max) {
  Result<pb::LoadedBytes> loaded =
      co_await Try(coordinator_->fleet.rpc.Ask<pb::LoadedBytes>(worker, request, kLookupTimeout));
  if (!loaded.ok() || loaded.value().samples_size() != request.loads_size()) co_return;
  Reading& reading = readings_[OwnerId(request.upload())];
  for (int index = 0; index < request.loads_size(); ++index) {
    BlockSample& sample = reading.loads[request.loads(index)].sample;
    sample.Merge(loaded.value().samples(index));
    sample.ThinTo(blocks_max);
  }
}

}  // namespace eshuf
