#include "cluster/coordinator/api/load/meter.h"

#include <algorithm>
#include <vector>

#include "cluster/coordinator/api/load/calls.h"
#include "cluster/protocol/load_timing.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kAskedAtOnce = 64;
constexpr int kPartsInAMessage = 4096;
constexpr Duration kWaitMax = kPingTimeout / 5;

// The pause after a count grows with what the count costs.
constexpr FixedDuration kPauseForEachWorker = 10ms;
constexpr int kPauseForTimeTaken = 4;
constexpr Duration kPauseMax = 6 * kUpkeepPeriod;

// For the lists and checksums of a tiny upload.
constexpr uint64_t kSlackBytes = 128 * kKiB;

// Sets each of `bytes` to what the worker holds of that load.
Task<> AskWorker(RpcClient& rpc, pb::Peer worker, pb::CountLoaded of_upload,
                 UploadMeter::BytesOfLoads& bytes) {
  for (auto next = bytes.begin(); next != bytes.end();) {
    pb::CountLoaded request = of_upload;
    auto answered = next;
    for (; next != bytes.end() && request.wanted_size() < kPartsInAMessage; ++next) {
      request.add_wanted(next->first.first);
      request.add_loads(next->first.second);
    }
    const auto loaded = co_await rpc.Ask<pb::LoadedBytes>(worker, request, kLookupTimeout);
    for (const uint64_t of_load : loaded.of_wanted()) (answered++)->second = of_load;
  }
}

}  // namespace

Task<uint64_t> UploadMeter::BytesToCharge(Load load, const pb::UploadRequest& request,
                                          uint32_t parts) {
  const OwnerId upload = load.upload;
  Host& host = coordinator_->host;
  std::erase_if(readings_, [&](const auto& entry) {
    return entry.second.next_due < host.Now() - kUploadIdleMax;
  });
  const std::pair key(load.part, load.incarnation);
  Reading& known = readings_.try_emplace(upload, host.Now()).first->second;
  known.loads[key].wanted = host.Now();
  known.loads[key].cached = request.cache();
  if (known.next_due <= host.Now()) {
    known.next_due = Instant::max();
    countings_.Spawn(Count(upload, parts));
    co_await WaitAtMost(host, counted_, kWaitMax);
  }
  co_return std::max(request.bytes_sent(), readings_[upload].loads[key].bytes);
}

Task<> UploadMeter::Count(OwnerId upload, uint32_t parts) {
  Host& host = coordinator_->host;
  Reading& reading = readings_[upload];  // It is not erased before it is due again.
  const Instant began = host.Now();
  std::vector<const Member*> workers = coordinator_->fleet.membership.Usable();
  std::erase_if(workers, [](const Member* one) { return one->disk_fails(); });
  std::set<WorkerId> present;
  for (const Member* worker : workers) {
    if (!reading.last_count ||
        (reading.present.contains(worker->id()) && worker->steady_since <= *reading.last_count)) {
      present.insert(worker->id());
    }
  }
  reading.present = std::move(present);
  reading.last_count = began;
  std::erase_if(reading.loads,
                [&](const auto& one) { return one.second.wanted < began - kUploadIdleMax; });
  BytesOfLoads bytes;
  for (const auto& [key, tally] : reading.loads) bytes[key] = 0;
  pb::CountLoaded request;
  request.set_upload(upload);
  request.set_parts(parts);
  co_await ForEach(host, workers.size(), kAskedAtOnce,
                   [&](size_t i) { return AddWorker(*workers[i], request, reading, bytes); });
  const Duration pause =
      (kPauseForEachWorker * workers.size()) + (kPauseForTimeTaken * (host.Now() - began));
  reading.next_due = host.Now() + std::min(pause, kPauseMax);
  for (const auto& [key, all] : bytes) {
    Tally& tally = reading.loads[key];
    const uint64_t once = all / CopiesOfBlocks(*coordinator_, tally.cached);
    tally.bytes = std::max(once, kSlackBytes) - kSlackBytes;
  }
  counted_.NotifyAll();
}

Task<> UploadMeter::AddWorker(const Member& worker, pb::CountLoaded request, Reading& reading,
                              BytesOfLoads& all) {
  BytesOfLoads held = all;
  if (!(co_await Try(AskWorker(coordinator_->fleet.rpc, worker.peer(), request, held))).ok())
    co_return;
  const bool is_back = reading.present.insert(worker.id()).second;
  for (const auto& [key, bytes] : held) {
    std::map<WorkerId, uint64_t>& replaced = reading.loads[key].replaced_bytes;
    if (is_back) replaced[worker.id()] = bytes;
    const auto found = replaced.find(worker.id());
    if (found != replaced.end()) found->second = std::min(found->second, bytes);
    all[key] += bytes - (found == replaced.end() ? 0 : found->second);
  }
}

}  // namespace eshuf
