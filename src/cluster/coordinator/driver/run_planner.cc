#include "cluster/coordinator/driver/run_planner.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/driver/run_cuts.h"
#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

// Only a block that eshuf 0.1.0 left in very many files can have so long a list of them.
void RequireFitsHeap(const pb::RunTask& task, WorkerMemory memory) {
  if (task.ByteSizeLong() <= memory.total_bytes / 16) return;
  throw Error(ErrorKind::kInvalid,
              "the records from number {} on lie in more files than a worker of {} can list; "
              "raise --memory",
              task.blocks(0).first_number(), FormatSize(memory.total_bytes));
}

}  // namespace

RunPlanner::RunPlanner(Fleet fleet, Crew& crew, Attempts& attempts, JobBlocks& slots,
                       BlockSupply& supply, const pb::ExchangeJob& job, const Sizing& sizing)
    : fleet_(fleet),
      crew_(&crew),
      attempts_(&attempts),
      slots_(&slots),
      supply_(&supply),
      job_(job.id()),
      sizing_(sizing),
      fixed_bytes_(PartitionBytesFixed(job)),
      streams_(sizing.streams),
      placer_(fleet, crew, slots, supply, job, sizing),
      table_(slots.size()) {
  const uint64_t scan_bytes = sizing.memory.ScanBytes();
  for (uint32_t slot = 0; slot < slots.size(); ++slot) {
    streams_ &= 2 * (fixed_bytes_ + slots.partition_bytes(slot)) <= scan_bytes;
  }
}

void RunPlanner::Adopt(const Member& worker, const pb::JobSurvey& survey) {
  // A worker that is asked for a run that it has reports on its blocks again.
  for (const pb::SlotRange& run : survey.runs()) Add(SlotsOf(run), worker, slots_->witnessed());
  for (const pb::TaskId& task : survey.running()) {
    if (task.kind() == pb::TaskId::PARTITION) Add(SlotsOf(task), worker, false);
  }
}

// Does nothing if the range overlaps a run.
void RunPlanner::Add(SlotRange range, const Member& worker, bool done) {
  const PlannedRun run{.worker = worker.id(),
                       .incarnation = worker.heartbeat.incarnation(),
                       .bytes = placer_.RunBytes(range),
                       .placed = fleet_.host.Now(),
                       .done = done};
  if (!table_.Add(range, run)) return;
  (*crew_)[worker.id()].given_runs = true;
  to_dispatch_.insert(worker.id());
}

void RunPlanner::Dispatch() {
  if (std::exchange(gaps_to_fill_, false)) FillGaps();
  for (const WorkerId worker : std::exchange(to_dispatch_, {})) StartTasks(worker);
  if (table_.IsListDue(streams_)) Publish();
}

void RunPlanner::FillGaps() {
  RunMemory memory = RunMemory::kAll;
  if (table_.ever_listed() || placer_.thin()) memory = RunMemory::kBesideLarge;
  const RunCost most = RunCostMax(sizing_, streams_ ? RunMemory::kScanPool : memory);
  const std::function to_cut = [this](uint32_t slot) {
    return SlotToCut{.cost = {.pool_bytes = slots_->partition_bytes(slot),
                              .heap_bytes = slots_->listing_bytes(slot)},
                     .is_border = table_.IsBorder(slot)};
  };
  const std::vector<SlotRange> gaps = table_.Gaps({.begin = 0, .end = slots_->size()});
  for (const auto& [stretch, worker] : placer_.Place(gaps)) {
    for (const SlotRange run : CutRuns(stretch, most, fixed_bytes_, to_cut)) {
      Add(run, *fleet_.roster.Find(worker), false);
    }
  }
}

// One more than fit, so that the next is ready when memory is.
void RunPlanner::StartTasks(WorkerId worker) {
  while ((*crew_)[worker].tasks[pb::TaskId::PARTITION] <= sizing_.partition_tasks_at_once) {
    const std::optional<SlotRange> range = table_.TakeNext(worker);
    if (!range) return;
    pb::RunTask details;
    slots_->Describe(fleet_.roster, *range, worker, details);
    details.set_run_bytes_to_follow(table_.BytesQueued(worker));
    details.set_awaited(!streams_ && attempts_->Count(pb::TaskId::ORDER) > 0);
    RequireFitsHeap(details, sizing_.memory);
    attempts_->Start(PartitionOn(worker, *range), details);
  }
}

void RunPlanner::Publish() {
  if (!table_.ever_listed()) {
    if (!complete()) fleet_.host.Log("job_streams", "job {:016x}", job_);
  } else if (!table_.list_holds()) {
    fleet_.host.Log("runs_replaced", "job {:016x}", job_);
  }
  pb::RunSources sources;
  for (const auto& [worker, runs] : table_.MakeList()) {
    pb::RunSources::Source& source = *sources.add_sources();
    *source.mutable_peer() = fleet_.roster.Find(worker)->peer();
    for (const SlotRange run : runs) SetRange(*source.add_runs(), run);
  }
  attempts_->Publish(std::move(sources));
}

void RunPlanner::Ended(const Attempt& attempt) {
  supply_->NoteEnded(attempt);
  to_dispatch_.insert(attempt.worker);
  if (attempt.failure) {
    Drop(attempt.slots());
  } else {
    table_.Finish(attempt.slots());
    slots_->NoteAppearances(attempt.slots(), attempt.status);
  }
}

bool RunPlanner::IsLost(const PlannedRun& run) const {
  return !crew_->Reachable(run.worker) ||
         fleet_.roster.Find(run.worker)->heartbeat.incarnation() != run.incarnation;
}

// Another holder of its blocks makes a run again without sending a byte, and pullers keep the
// pieces that they have. So a late run just moves. Each time it waits twice as long first, in case
// it would be late anywhere.
bool RunPlanner::ShouldMove(SlotRange range, const PlannedRun& run) const {
  if (crew_->LateWith(run.worker) < (run.done ? Late::kPulls : Late::kTasks)) return false;
  const Duration waited = std::min(crew_->LateFor(run.worker), fleet_.host.Now() - run.placed);
  return waited >= kLateMargin * ((1 << table_.Moves(range.begin)) - 1) &&
         placer_.HasBetterThan(run.worker, range);
}

void RunPlanner::Review() {
  std::set<SlotRange> lost;
  if (crew_->troubled()) {
    for (const auto& [range, run] : table_.runs()) {
      if (IsLost(run) || ShouldMove(range, run)) lost.insert(range);
    }
  }
  for (const Attempt* attempt : attempts_->UnderWay()) {
    if (!table_.list_holds() || attempt->status.sources_version() != attempts_->sources_version()) {
      continue;
    }
    for (const pb::SlotRange& missing : attempt->status.runs_missing()) {
      if (table_.runs().contains(SlotsOf(missing))) lost.insert(SlotsOf(missing));
    }
  }
  for (const SlotRange range : lost) Drop(range);
  if (!lost.empty()) fleet_.host.Log("runs_given_up", "job {:016x}: {}", job_, lost.size());
  gaps_to_fill_ |= table_.has_gaps();
}

void RunPlanner::Drop(SlotRange range) {
  const WorkerId worker = table_.Drop(range);
  // A run that fares no better on a second holder may follow a list that healing has outdated.
  if (table_.Moves(range.begin) > 1) supply_->Recheck(range);
  attempts_->Cancel(PartitionOn(worker, range));
  to_dispatch_.insert(worker);
  gaps_to_fill_ = true;
}

}  // namespace eshuf
