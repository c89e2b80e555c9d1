#include "cluster/coordinator/api/load/meter.h"

#include <algorithm>
#include <vector>

#include "cluster/protocol/load_messages.pb.h"
#include "cluster/protocol/load_timing.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kAskedAtOnce = 64;
constexpr int kPartsInAMessage = 4096;
constexpr Duration kPatience = 2s;
constexpr Duration kWaitMax = 200ms;

// The pause after a count grows with what the count costs.
constexpr Duration kPauseForEachWorker = 10ms;
constexpr int kPauseForTimeTaken = 4;
constexpr Duration kPauseMax = 30s;

// For the lists and checksums of a tiny upload.
constexpr uint64_t kSlackBytes = 128 * kKiB;

using BytesOfLoads = std::map<std::pair<uint32_t, uint64_t>, uint64_t>;  // By part and incarnation.

Task<> AddWorker(RpcClient& rpc, pb::Peer worker, pb::CountLoaded of_upload, BytesOfLoads& bytes) {
  for (auto next = bytes.begin(); next != bytes.end();) {
    pb::CountLoaded request = of_upload;
    auto answered = next;
    for (; next != bytes.end() && request.wanted_size() < kPartsInAMessage; ++next) {
      request.add_wanted(next->first.first);
      request.add_loads(next->first.second);
    }
    auto loaded = co_await Try(rpc.Ask<pb::LoadedBytes>(worker, request, kPatience));
    if (!loaded.ok()) co_return;
    for (const uint64_t of_load : loaded.value().of_wanted()) (answered++)->second += of_load;
  }
}

}  // namespace

Task<uint64_t> UploadMeter::BytesToCharge(Load load, uint32_t parts, uint64_t reported) {
  const OwnerId upload = load.upload;
  Host& host = coordinator_->host;
  std::erase_if(readings_, [&](const auto& entry) {
    return entry.second.next_due < host.Now() - kUploadIdleMax;
  });
  const std::pair key(load.part, load.incarnation);
  Reading& known = readings_.try_emplace(upload, host.Now()).first->second;
  known.loads[key].wanted = host.Now();
  if (known.next_due <= host.Now()) {
    known.next_due = Instant::max();
    countings_.Spawn(Count(upload, parts));
    co_await WaitAtMost(host, counted_, kWaitMax);
  }
  co_return std::max(reported, readings_[upload].loads[key].bytes);
}

Task<> UploadMeter::Count(OwnerId upload, uint32_t parts) {
  Host& host = coordinator_->host;
  const Fleet& fleet = coordinator_->fleet;
  const Instant began = host.Now();
  std::vector<pb::Peer> workers;
  for (const Member* worker : fleet.roster.Usable()) workers.push_back(worker->peer());
  std::erase_if(readings_[upload].loads,
                [&](const auto& one) { return one.second.wanted < began - kUploadIdleMax; });
  BytesOfLoads bytes;
  for (const auto& [key, tally] : readings_[upload].loads) bytes[key] = 0;
  pb::CountLoaded request;
  request.set_upload(upload);
  request.set_parts(parts);
  co_await ForEach(host, workers.size(), kAskedAtOnce,
                   [&](size_t i) { return AddWorker(fleet.rpc, workers[i], request, bytes); });
  const uint64_t copies = fleet.roster.CopiesOwed(coordinator_->options.DocumentCopies());
  const Duration pause =
      (kPauseForEachWorker * workers.size()) + (kPauseForTimeTaken * (host.Now() - began));
  Reading& reading = readings_[upload];
  reading.next_due = host.Now() + std::min(pause, kPauseMax);
  for (const auto& [key, all] : bytes)
    reading.loads[key].bytes = std::max(all / copies, kSlackBytes) - kSlackBytes;
  counted_.NotifyAll();
}

}  // namespace eshuf
