#include "cluster/coordinator/api/load/meter.h"

#include <algorithm>
#include <vector>

#include "cluster/protocol/load_messages.pb.h"
#include "cluster/protocol/load_timing.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kAskedAtOnce = 64;
constexpr Duration kPatience = 2s;
constexpr Duration kWaitMax = 200ms;

// The pause after a count grows with what the count costs.
constexpr Duration kPauseForEachWorker = 10ms;
constexpr int kPauseForTimeTaken = 4;
constexpr Duration kPauseMax = 30s;

// For surplus copies, and for the lists and checksums of a tiny upload.
constexpr uint64_t kSlackFactor = 2;
constexpr uint64_t kSlackBytes = 64 * kKiB;

Task<> AddWorker(RpcClient& rpc, pb::Peer worker, OwnerId upload, uint64_t& bytes) {
  pb::CountLoaded request;
  request.set_upload(upload);
  auto loaded = co_await Try(rpc.Ask<pb::LoadedBytes>(worker, request, kPatience));
  if (loaded.ok()) bytes += loaded.value().record_bytes();
}

}  // namespace

Task<uint64_t> UploadMeter::BytesAtLeast(Load load) {
  const OwnerId upload = load.upload;
  Host& host = coordinator_->host;
  std::erase_if(readings_, [&](const auto& entry) {
    return entry.second.next_due < host.Now() - kUploadIdleMax;
  });
  Reading& known = readings_.try_emplace(upload, 0, host.Now()).first->second;
  known.first_bytes.try_emplace(load.incarnation);
  if (known.next_due <= host.Now()) {
    known.next_due = Instant::max();
    countings_.Spawn(Count(upload));
    co_await WaitAtMost(host, counted_, kWaitMax);
  }
  Reading& reading = readings_[upload];
  const uint64_t first = reading.first_bytes[load.incarnation].value_or(reading.bytes);
  co_return reading.bytes - std::min(reading.bytes, first);
}

Task<> UploadMeter::Count(OwnerId upload) {
  Host& host = coordinator_->host;
  const Fleet& fleet = coordinator_->fleet;
  const Instant began = host.Now();
  std::vector<pb::Peer> workers;
  for (const Member* worker : fleet.roster.Usable()) workers.push_back(worker->peer());
  const auto loads = readings_[upload].first_bytes;
  uint64_t bytes = 0;
  co_await ForEach(host, workers.size(), kAskedAtOnce,
                   [&](size_t i) { return AddWorker(fleet.rpc, workers[i], upload, bytes); });
  bytes /= kSlackFactor * fleet.roster.CopiesOwed(coordinator_->options.DocumentCopies());
  const Duration pause =
      (kPauseForEachWorker * workers.size()) + (kPauseForTimeTaken * (host.Now() - began));
  Reading& reading = readings_[upload];
  reading.bytes = bytes - std::min(bytes, kSlackBytes);
  reading.next_due = host.Now() + std::min(pause, kPauseMax);
  for (const auto& [load, first] : loads) {
    reading.first_bytes[load] = std::min(first.value_or(reading.bytes), reading.bytes);
  }
  counted_.NotifyAll();
}

}  // namespace eshuf
