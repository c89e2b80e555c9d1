#include "cluster/coordinator/api/export/run.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/protocol/export_limits.h"
#include "cluster/protocol/timing.h"
#include "cluster/reader/patience.h"
#include "records/output/shard_check.h"
#include "records/output/shared_output.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr int kTriesOnFinishedFolder = 10;
constexpr Duration kWorkerPatience = 5s;

uint64_t SlotsOf(const Member& worker) {
  return ExportsAtOnce(worker.heartbeat.memory_bytes(), worker.heartbeat.cores());
}

Error NotShared(const Error& error, std::string_view folder) {
  return {ErrorKind::kInvalid, "{}; do all workers and coordinators share {}?", error.what(),
          folder};
}

}  // namespace

ExportRun::ExportRun(ReadContext& reads, CommittedEpoch epoch, std::string folder, bool zstd,
                     ExportState& state)
    : reads_(&reads),
      fleet_(reads.coordinator.fleet),
      epoch_(std::move(epoch)),
      folder_(std::move(folder)),
      plan_(epoch_.layout->MakeOutputPlan(zstd)),
      state_(&state) {
  state.whole.resize(plan_.shards());
}

// Another coordinator may finish the folder under this attempt's hands. The next try then checks
// that it holds this same output, and tidies up once the workers have stopped writing.
Task<> ExportRun::Run() {
  for (int tries = 0;; ++tries) {
    const Result<> exported = co_await Try(MakeWhole());
    if (exported.ok()) co_return;
    bool finished = false;
    (void)co_await Try(fleet_.host.Offload([&] { finished = IsSharedOutputFinished(folder_); }));
    const bool refused =
        tries > 0 && (exported.Is(ErrorKind::kConflict) || exported.Is(ErrorKind::kUnavailable));
    if (!finished || refused || tries == kTriesOnFinishedFolder) throw Error(exported.error());
    co_await fleet_.host.Sleep(kPauseBeforeRetry);
  }
}

Task<> ExportRun::MakeWhole() {
  std::string manifest;
  co_await fleet_.host.Offload([&] { manifest = ManifestJson(epoch_.layout->MakeManifest()); });
  std::vector<uint64_t> missing;
  std::vector<uint64_t> unproven;
  do {
    co_await fleet_.host.Offload([&] { stamps_ = BeginSharedOutput(folder_, plan_, manifest); });
    missing.clear();
    unproven.clear();
    state_->bytes_done = 0;
    for (uint64_t shard = 0; shard < plan_.shards(); ++shard) {
      if (stamps_[shard] == 0) {
        missing.push_back(shard);
      } else if (stamps_[shard] != state_->whole[shard]) {
        unproven.push_back(shard);
      } else {
        state_->bytes_done += epoch_.layout->epoch().shards(shard).bytes();
      }
    }
  } while (!co_await ProveWhole(unproven));
  co_await ForEachShard(missing, std::bind_front(&ExportRun::Delegate, this, Work::kWrite));

  Result<> finished =
      co_await Try(fleet_.host.Offload([&] { FinishSharedOutput(folder_, plan_, manifest); }));
  if (finished.Is(ErrorKind::kNotFound)) throw NotShared(finished.error(), folder_);
  finished.ThrowIfFailed();
}

// If it returns false, the folder has changed, and needs another look.
Task<bool> ExportRun::ProveWhole(const std::vector<uint64_t>& shards) {
  std::map<uint64_t, Error> faults;
  co_await ForEachShard(shards, std::bind_front(&ExportRun::Read, this, &faults));
  if (faults.empty()) co_return true;
  co_await fleet_.host.Offload([&] { DiscardDamaged(faults); });
  co_return false;
}

Task<> ExportRun::Read(std::map<uint64_t, Error>* faults, uint64_t shard) {
  const Result<> read = co_await Try(Delegate(Work::kRead, shard));
  if (read.Is(ErrorKind::kUnavailable) || read.Is(ErrorKind::kDenied)) throw Error(read.error());
  if (!read.ok()) faults->emplace(shard, read.error());
}

// A file that a worker could not read stays. If it has changed, another attempt is repairing it.
void ExportRun::DiscardDamaged(const std::map<uint64_t, Error>& faults) const {
  if (StorageFor(folder_).Names(folder_).empty()) {
    throw Error(ErrorKind::kNotFound, "{}: it was removed while the export read it", folder_);
  }
  for (const auto& [shard, fault] : faults) {
    if (fault.kind() == ErrorKind::kCorrupt) {
      DiscardShard(folder_, plan_, shard, stamps_[shard]);
    } else if (StampOfShard(folder_, plan_, shard) == stamps_[shard]) {
      throw fault.kind() == ErrorKind::kNotFound ? NotShared(fault, folder_) : Error(fault);
    }
  }
}

Task<> ExportRun::ForEachShard(const std::vector<uint64_t>& shards,
                               std::function<Task<>(uint64_t)> step) {
  if (shards.empty()) co_return;
  state_->uses_workers = true;
  size_t slots = 0;
  for (const Member* const worker : fleet_.roster.Usable()) slots += SlotsOf(*worker);
  last_success_ = fleet_.host.Now();
  const uint64_t first = fleet_.host.Random() >> 1;  // So that two attempts do not keep in step.
  co_await ForEach(fleet_.host, shards.size(), std::max<size_t>(slots, 1),
                   [&](size_t i) { return step(shards[(first + i) % shards.size()]); });
}

Task<> ExportRun::Delegate(Work work, uint64_t shard) {
  std::string cause = "no worker is live";
  while (true) {
    if (const Member* const worker = ChooseWorker(shard)) {
      Load& load = loads_[worker->id()];
      uint64_t counted_bytes = 0;
      ++load.shards;
      Result<> asked = co_await Try(Ask(*worker, work, shard, counted_bytes));
      --load.shards;
      state_->bytes_done -= counted_bytes;
      if (!asked.Is(ErrorKind::kUnavailable)) {
        last_success_ = fleet_.host.Now();
        asked.ThrowIfFailed();
        state_->bytes_done += epoch_.layout->epoch().shards(shard).bytes();
        co_return;
      }
      load.shunned_until = fleet_.host.Now() + kRestAfterFailure;
      cause = fmt::format("{}: {}", worker->heartbeat.name(), asked.error().what());
    }
    if (reads_->rebuilder.IsRebuilding(JobId(epoch_.job.id()))) last_success_ = fleet_.host.Now();
    const bool idle =
        std::ranges::none_of(loads_, [](const auto& on) { return on.second.shards > 0; });
    if (idle && fleet_.host.Now() - last_success_ > kReadPatienceDefault) {
      throw Error(ErrorKind::kUnavailable, "the export stands still ({}); repeat it to go on",
                  cause);
    }
    co_await fleet_.host.Sleep(kPauseBeforeRetry);
  }
}

Task<> ExportRun::Ask(const Member& worker, Work work, uint64_t shard, uint64_t& counted_bytes) {
  pb::ExportShard request;
  request.set_job(epoch_.job.id());
  *request.mutable_target() = epoch_.layout->MakeTarget(shard, folder_, plan_.zstd());
  request.set_only_read(work == Work::kRead);
  RpcClient::Call call = co_await fleet_.rpc.Open(worker.peer(), kWorkerPatience);
  co_await call->Send(request);
  pb::ExportProgress progress;
  while (!progress.done()) {
    co_await call->Receive(progress);
    state_->bytes_done += progress.bytes() - std::exchange(counted_bytes, progress.bytes());
  }
  call.Finish();
  state_->whole[shard] = work == Work::kRead ? stamps_[shard] : progress.stamp();
}

bool ExportRun::IsFree(const Member& worker) {
  const Load& load = loads_[worker.id()];
  return worker.live && load.shards < SlotsOf(worker) && load.shunned_until <= fleet_.host.Now();
}

// One that holds the middle of the shard if it can, so that fewer bytes travel.
const Member* ExportRun::ChooseWorker(uint64_t shard) {
  const EpochLayout& layout = *epoch_.layout;
  const uint64_t middle = (layout.ShardByte(shard) + layout.ShardByte(shard + 1)) / 2;
  if (const std::optional<int> segment = layout.segments().AtByte(middle)) {
    const pb::Segment there = epoch_.document->item(*segment);
    for (const WorkerId holder : HoldersOf(there.blob())) {
      const Member* const member = fleet_.roster.Find(holder);
      if (member != nullptr && IsFree(*member)) return member;
    }
  }
  const std::vector<const Member*> usable = fleet_.roster.Usable();
  const uint64_t start = fleet_.host.Random();
  for (size_t i = 0; i < usable.size(); ++i) {
    const Member* const member = usable[(start + i) % usable.size()];
    if (IsFree(*member)) return member;
  }
  return nullptr;
}

}  // namespace eshuf
