#include "cluster/coordinator/api/export/run.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "cluster/coordinator/membership/hanging_disks.h"
#include "cluster/protocol/export_limits.h"
#include "cluster/protocol/timing.h"
#include "cluster/reader/patience.h"
#include "records/files/storage.h"
#include "records/output/marker.h"
#include "records/output/shard_check.h"
#include "records/s3/location.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kCausesToldMax = 3;

uint64_t SlotsOf(const Member& worker) {
  return ExportsAtOnce(worker.heartbeat.memory_bytes(), worker.heartbeat.cores());
}

std::string WhatHoldsUp(const Membership& membership, const Member& worker,
                        const pb::ExportProgress& told) {
  const std::string& name = worker.heartbeat.name();
  if (worker.heartbeat.disk_stalls()) return fmt::format("the disk of {}, which hangs", name);
  if (!told.waiting_for().empty()) return fmt::format("{}, on {}", told.waiting_for(), name);
  if (std::string disks = DisksThatHang(membership, /*work_moves=*/false); !disks.empty())
    return disks;
  return fmt::format("the output folder or the records' holders to answer {}", name);
}

// A rebuild is then as stuck as the export, and is no reason to wait longer.
bool AllDisksStall(const Membership& membership) {
  const std::vector<const Member*> workers = membership.Usable();
  const auto stalls = [](const Member* worker) { return worker->heartbeat.disk_stalls(); };
  return !workers.empty() && std::ranges::all_of(workers, stalls);
}

std::string WithDoubtOfSharing(std::string_view cause, std::string_view folder) {
  return fmt::format("{}; do all workers and coordinators share {}?", cause, folder);
}

}  // namespace

ExportRun::ExportRun(ReadContext& reads, CommittedEpoch epoch, pb::Bearer bearer,
                     std::string folder, bool zstd, ExportState& state)
    : reads_(&reads),
      fleet_(reads.coordinator.fleet),
      epoch_(std::move(epoch)),
      bearer_(std::move(bearer)),
      folder_(std::move(folder)),
      plan_(epoch_.layout->MakeOutputPlan(zstd)),
      state_(&state) {
  state.whole.resize(plan_.shards());
}

Task<> ExportRun::Run() {
  co_await fleet_.host.Offload(
      [&] { output_.emplace(folder_, plan_, epoch_.layout->MakeManifest()); });
  for (int tries = 0;;) {
    loads_.clear();
    const Result<> exported = co_await Try(MakeWhole());
    if (exported.ok()) co_return;
    co_await fleet_.host.Offload([&] {
      const std::string marker = std::exchange(marker_, {});
      if (!marker.empty()) {
        // Any number of other attempts may finish first, so being swept up by one costs no try.
        if (exported.Is(ErrorKind::kNotFound) && !SeesMarker(marker)) return;
        StorageFor(marker).Remove(marker);
      }
      output_->PrepareRetry(exported.error(), tries++);
    });
    co_await fleet_.host.Sleep(kPauseBeforeRetry);
  }
}

// It ends only after a look at which every shard is a file that this export has written or read.
// One that was first to take a shard's name may be a late writer's, of another epoch.
Task<> ExportRun::MakeWhole() {
  for (int rounds = 0;;) {
    co_await fleet_.host.Offload([&] { stamps_ = output_->Look(); });
    if (marker_.empty() && !IsS3Url(folder_)) co_await ProveShared();
    std::vector<uint64_t> missing;
    std::vector<uint64_t> unproven;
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
    if (!co_await ProveWhole(unproven)) continue;
    if (missing.empty()) break;
    if (++rounds > kRoundsOfWritingMax) {
      const std::string cause = fmt::format("shard {} does not stay written", missing.front());
      throw Error(ErrorKind::kInvalid, "{}", WithDoubtOfSharing(cause, folder_));
    }
    co_await ForEachShard(Work::kWrite, missing);
  }
  co_await fleet_.host.Offload([&] {
    RequireMarker();
    output_->Finish();
  });
}

// If this machine lacks the mount, the folder is on its own disk, where its own workers see it too.
// So a worker of another machine must find the marker, and so must each that is given a shard.
Task<> ExportRun::ProveShared() {
  co_await fleet_.host.Offload([&] { marker_ = PutMarker(folder_); });
  pb::FindMarker find;
  find.set_path(marker_);
  const Instant deadline = fleet_.host.Now() + OutageTolerated();
  std::string doubt = "no other machine answers, and those that are gone have not been drained";
  for (bool told = false; !IsOnlyMachine(); told = true) {
    const std::string here = ThisMachine();
    std::set<std::string> asked{here};
    for (const Member* const worker : fleet_.membership.Unstuck()) {
      const std::string machine = worker->machine();
      if (fleet_.host.Now() > deadline || !asked.insert(machine).second) continue;
      const auto found =
          co_await Try(fleet_.rpc.Ask<pb::ExportProgress>(worker->peer(), find, kCallTimeout));
      if (found.ok()) co_return;
      doubt = fmt::format("{}: {}", machine, found.error().what());
    }
    co_await fleet_.host.Offload([&] { RequireMarker(); });
    const std::string cause = WithDoubtOfSharing(
        fmt::format("only {} is known to see the folder ({})", here, doubt), folder_);
    if (fleet_.host.Now() > deadline) throw Error(ErrorKind::kUnavailable, "{}", cause);
    if (!told) fleet_.host.Log("export_unseen", "{}", cause);
    state_->takes_long = true;
    state_->waiting_for = "another machine to see the folder";
    co_await fleet_.host.Sleep(kPauseBeforeRetry);
  }
}

// Several names that share a host are one machine.
std::string ExportRun::ThisMachine() const {
  const std::string& given = reads_->coordinator.options.machine;
  for (const auto& [name, worker] : fleet_.membership.ByName()) {
    if (worker->site.machine == given) return worker->machine();
  }
  return given;
}

// Machines that are silent count.
bool ExportRun::IsOnlyMachine() const {
  const std::vector<const Member*> usable = fleet_.membership.Usable();
  return fleet_.membership.MachinesInAll() == 1 &&
         std::ranges::count(usable, ThisMachine(), &Member::machine) > 0;
}

// It is gone if another attempt has finished the folder, or if the path now leads elsewhere.
void ExportRun::RequireMarker() const {
  if (marker_.empty() || SeesMarker(marker_)) return;
  throw Error(ErrorKind::kNotFound, "{}: it is missing", marker_);
}

// If it returns false, the folder has changed, and needs another look.
Task<bool> ExportRun::ProveWhole(const std::vector<uint64_t>& shards) {
  doubted_.clear();
  co_await ForEachShard(Work::kRead, shards);
  if (doubted_.empty()) co_return true;
  co_await fleet_.host.Offload([&] {
    for (const uint64_t shard : doubted_) DiscardShard(folder_, plan_, shard, stamps_[shard]);
  });
  co_return false;
}

Task<> ExportRun::ForEachShard(Work work, const std::vector<uint64_t>& shards) {
  if (shards.empty()) co_return;
  state_->takes_long = true;
  NoteProgress();
  const uint64_t first = fleet_.host.Random() >> 1;  // So that two attempts do not keep in step.
  ShardQueues queues;
  std::map<WorkerId, int64_t> held;
  for (size_t i = 0; i < shards.size(); ++i) {
    const uint64_t shard = shards[(first + i) % shards.size()];
    const WorkerId holder = HolderOf(shard);
    queues.Add(holder, shard);
    ++held[holder];
  }
  // Slots that have a shard of their own begin first, so that no other takes it.
  std::vector<std::tuple<int64_t, uint64_t, WorkerId>> slots;
  for (const Member* const worker : fleet_.membership.Usable()) {
    for (size_t slot = 0; slot < SlotsOf(*worker); ++slot) {
      slots.emplace_back(held[worker->id()]--, fleet_.host.Random(), worker->id());
    }
  }
  if (slots.empty()) slots.emplace_back();
  std::ranges::sort(slots, std::greater());
  OffloadGate gate(fleet_.host);
  const auto fill = [&](size_t slot) {
    return FillSlot(gate, work, queues, std::get<WorkerId>(slots[slot]));
  };
  co_await gate.Enclose(ForEach(fleet_.host, slots.size(), slots.size(), fill));
}

// A failure cancels the other shards' tasks, which may be asking the storage.
Task<> ExportRun::FillSlot(OffloadGate& gate, Work work, ShardQueues& queues, WorkerId worker) {
  while (const std::optional<uint64_t> shard = queues.TakeFor(worker)) {
    const Result<> done = co_await Try(Delegate(work, *shard, worker));
    if (!done.ok()) co_await gate.Close();
    done.ThrowIfFailed();
  }
}

// A worker may fail for causes of its own, such as its clock, its keys or its TMPDIR, so the shard
// goes to another. One that finds something missing is asked again: NFS remembers a missing name
// for up to a minute.
Task<> ExportRun::Delegate(Work work, uint64_t shard, WorkerId preferred) {
  std::string cause = "no worker is live";
  Progress progress;
  while (true) {
    const Member* const worker = ChooseWorker(preferred);
    if (worker != nullptr) {
      Load& load = loads_[worker->id()];
      cause = worker->heartbeat.name();
      ++load.shards;
      const Result<> asked = co_await Try(Ask(*worker, work, shard, progress));
      --load.shards;
      state_->bytes_done -= std::exchange(progress.bytes, 0);
      if (asked.ok()) {
        NoteProgress();
        state_->bytes_done += epoch_.layout->epoch().shards(shard).bytes();
        co_return;
      }
      if (co_await IsFaultOfShard(work, shard, asked.error())) {
        doubted_.push_back(shard);
        co_return;
      }
      cause += fmt::format(": {}", asked.error().what());
      load.shunned_until = fleet_.host.Now() + kRestAfterFailure;
      if (asked.Is(ErrorKind::kNotFound)) {
        cause = WithDoubtOfSharing(cause, folder_);
      } else if (!asked.Is(ErrorKind::kUnavailable)) {
        fleet_.host.Log("export_refused", "{}", cause);
        load.refusal = asked.error();
      }
    }
    RequireWillingWorker();
    if (reads_->rebuilder.IsRebuilding(JobId(epoch_.job.id())) &&
        !AllDisksStall(fleet_.membership)) {
      last_progress_ = fleet_.host.Now();
      state_->waiting_for = "lost records to be rebuilt";
    }
    const bool waits_its_turn =
        worker == nullptr &&
        std::ranges::any_of(loads_, [](const auto& on) { return on.second.shards > 0; });
    if (!waits_its_turn) NoteWait(fmt::format("a worker that can go on ({})", cause));
    if (!waits_its_turn && fleet_.host.Now() - last_progress_ > OutageTolerated()) {
      throw Error(ErrorKind::kUnavailable, "the export stands still ({}); repeat it to go on",
                  cause);
    }
    co_await fleet_.host.Sleep(kPauseBeforeRetry);
  }
}

// Bytes are progress only past those of earlier attempts, which may all fail at one place.
Task<> ExportRun::Ask(const Member& worker, Work work, uint64_t shard, Progress& progress) {
  pb::ExportShard request;
  request.set_job(epoch_.job.id());
  *request.mutable_target() = epoch_.layout->MakeTarget(shard, folder_, plan_.zstd());
  request.set_only_read(work == Work::kRead);
  request.set_claim(output_->claim().name);
  request.set_marker(marker_);
  request.set_index_offset(output_->IndexOffset(shard));
  *request.mutable_bearer() = bearer_;
  RpcClient::Call call = co_await fleet_.rpc.Open(worker.peer(), kCallTimeout);
  co_await call->Send(request);
  pb::ExportProgress told;
  // If no other disk is better, this one gets the export's patience, which no attempt renews.
  Instant disk_answered = last_progress_;
  for (Instant moved = fleet_.host.Now(); !told.done();) {
    if (!worker.heartbeat.disk_stalls()) disk_answered = fleet_.host.Now();
    if (worker.stuck() ? fleet_.host.Now() - moved > kCallTimeout
                       : fleet_.host.Now() - disk_answered > OutageTolerated()) {
      throw Error(ErrorKind::kUnavailable, "its disk hangs");
    }
    co_await call->Receive(told);
    if (told.bytes() != progress.bytes) disk_answered = moved = fleet_.host.Now();
    if (fleet_.host.Now() - moved > kExportStandstill)
      NoteWait(WhatHoldsUp(fleet_.membership, worker, told));
    state_->bytes_done += told.bytes() - std::exchange(progress.bytes, told.bytes());
    if (progress.bytes <= progress.bytes_most) continue;
    progress.bytes_most = progress.bytes;
    NoteProgress();
  }
  call.Finish();
  state_->whole[shard] = work == Work::kRead ? stamps_[shard] : told.stamp();
}

void ExportRun::NoteProgress() {
  last_progress_ = fleet_.host.Now();
  state_->waiting_for.clear();
}

void ExportRun::NoteWait(std::string what) {
  if (fleet_.host.Now() - last_progress_ > kExportStandstill) state_->waiting_for = std::move(what);
}

// Whether a file that was to be read is damaged, or is being repaired by another attempt. Throws if
// the folder is no longer ours to write. Otherwise the fault is the worker's.
Task<bool> ExportRun::IsFaultOfShard(Work work, uint64_t shard, Error fault) {
  if (fault.kind() == ErrorKind::kUnavailable) co_return false;
  if (work == Work::kRead && fault.kind() == ErrorKind::kCorrupt) co_return true;
  bool changed = false;
  co_await fleet_.host.Offload([&] {
    RequireMarker();
    if (work == Work::kWrite) return output_->claim().Require();
    changed = StampOfShard(folder_, plan_, shard) != stamps_[shard];
  });
  co_return changed;
}

// Workers may have been refused for different causes, of which only one need be the real one.
void ExportRun::RequireWillingWorker() {
  std::map<std::string, ErrorKind> causes;
  for (const Member* const worker : fleet_.membership.Usable()) {
    const std::optional<Error>& refusal = loads_[worker->id()].refusal;
    if (!refusal) return;
    if (causes.size() < kCausesToldMax) causes.emplace(refusal->what(), refusal->kind());
  }
  if (causes.empty()) return;
  throw Error(causes.begin()->second, "{}", fmt::join(std::views::keys(causes), "; "));
}

bool ExportRun::IsFree(const Member& worker) {
  const Load& load = loads_[worker.id()];
  return worker.live && !load.refusal && load.shards < SlotsOf(worker) &&
         load.shunned_until <= fleet_.host.Now() && !worker.stuck();
}

// A live one of the middle of the shard, if there is any.
WorkerId ExportRun::HolderOf(uint64_t shard) const {
  const EpochLayout& layout = *epoch_.layout;
  const uint64_t middle = (layout.ShardByte(shard) + layout.ShardByte(shard + 1)) / 2;
  if (const std::optional<int> segment = layout.segments().AtByte(middle)) {
    const pb::Segment there = epoch_.document->item(*segment);
    for (const WorkerId holder : HoldersOf(there.blob())) {
      if (fleet_.membership.IsLive(holder)) return holder;
    }
  }
  return {};
}

const Member* ExportRun::ChooseWorker(WorkerId preferred) {
  const Member* const own = fleet_.membership.Find(preferred);
  if (own != nullptr && IsFree(*own)) return own;
  const std::vector<const Member*> usable = fleet_.membership.Usable();
  const uint64_t start = fleet_.host.Random();
  for (size_t i = 0; i < usable.size(); ++i) {
    const Member* const member = usable[(start + i) % usable.size()];
    if (IsFree(*member)) return member;
  }
  return nullptr;
}

}  // namespace eshuf
