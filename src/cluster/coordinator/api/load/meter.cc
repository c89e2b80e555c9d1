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

Task<uint64_t> UploadMeter::BytesAtLeast(OwnerId upload) {
  Host& host = coordinator_->host;
  std::erase_if(readings_, [&](const auto& entry) {
    return entry.second.next_due < host.Now() - kUploadIdleMax;
  });
  if (const auto [entry, is_new] = readings_.try_emplace(upload, 0, host.Now());
      entry->second.next_due <= host.Now()) {
    entry->second.next_due = Instant::max();
    countings_.Spawn(Count(upload));
    co_await WaitAtMost(host, counted_, kWaitMax);
  }
  co_return readings_[upload].bytes;
}

Task<> UploadMeter::Count(OwnerId upload) {
  Host& host = coordinator_->host;
  const Fleet& fleet = coordinator_->fleet;
  const Instant began = host.Now();
  std::vector<pb::Peer> workers;
  for (const Member* worker : fleet.roster.Usable()) workers.push_back(worker->peer());
  uint64_t bytes = 0;
  co_await ForEach(host, workers.size(), kAskedAtOnce,
                   [&](size_t i) { return AddWorker(fleet.rpc, workers[i], upload, bytes); });
  bytes /= kSlackFactor * fleet.roster.CopiesOwed(coordinator_->options.DocumentCopies());
  const Duration pause =
      (kPauseForEachWorker * workers.size()) + (kPauseForTimeTaken * (host.Now() - began));
  readings_[upload] = {.bytes = bytes - std::min(bytes, kSlackBytes),
                       .next_due = host.Now() + std::min(pause, kPauseMax)};
  counted_.NotifyAll();
}

}  // namespace eshuf
