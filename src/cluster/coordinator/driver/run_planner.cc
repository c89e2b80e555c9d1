#include "cluster/coordinator/driver/run_planner.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "cluster/coordinator/driver/run_cuts.h"
#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"

namespace eshuf {
namespace {

constexpr uint32_t kMovesInALapMax = 8;

// Only a block that eshuf 0.1.0 left in very many files can have so long a list of them.
void RequireFitsHeap(size_t task_bytes, uint64_t first_number, WorkerMemory memory) {
  if (task_bytes <= memory.total_bytes / 16) return;
  throw Error(ErrorKind::kInvalid,
              "the records from number {} on lie in more files than a worker of {} can list; "
              "raise --memory",
              first_number, FormatSize(memory.total_bytes));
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
      waves_(job.waves()),
      placer_(fleet, crew, slots, supply, job, sizing),
      table_(slots.size(), waves_),
      window_(std::max(waves_.count(), 1U)),
      was_ready_(std::max(waves_.count(), 1U)) {
  if (!job.has_waves()) window_.Adopt(0);
}

void RunPlanner::Adopt(const Member& worker, const pb::JobSurvey& survey) {
  const auto keep = [&](SlotRange range, bool done) {
    if (const uint32_t wave = WaveOf(waves_, range.begin); window_.Adopt(wave)) table_.Open(wave);
    Add(range, worker, done);
  };
  // A worker that is asked for a run that it has reports on its blocks again.
  for (const pb::SlotRange& run : survey.runs()) keep(SlotsOf(run), slots_->witnessed());
  for (const pb::TaskId& task : survey.running()) {
    if (task.kind() == pb::TaskId::PARTITION) keep(SlotsOf(task), false);
  }
}

// Does nothing if the range overlaps a run.
void RunPlanner::Add(SlotRange range, const Member& worker, bool done) {
  const PlannedRun run{.worker = worker.id(),
                       .bytes = placer_.RunBytes(range),
                       .placed = fleet_.host.Now(),
                       .done = done};
  if (!table_.Add(range, run)) return;
  incarnations_.try_emplace(worker.id(), worker.heartbeat.incarnation());
  (*crew_)[worker.id()].given_runs = true;
  to_dispatch_.insert(worker.id());
}

bool RunPlanner::Turn(std::vector<uint8_t> needed) {
  // A driver that has taken over lacks the reports on earlier waves.
  for (uint32_t wave = 0; !witnessed() && wave < needed.size(); ++wave) {
    if (!was_ready_[wave]) needed[wave] = 1;
  }
  const WaveWindow::Change change = window_.Turn(needed, sizing_.waves_open, awaited_);
  for (const uint32_t wave : change.closed) {
    const bool is_being_made = !table_.IsReady(wave);
    for (const auto& [range, worker] : table_.Close(wave)) {
      if (!is_being_made) break;
      attempts_->Cancel(PartitionOn(worker, range));
      to_dispatch_.insert(worker);
    }
  }
  for (const uint32_t wave : change.opened) {
    for (const auto& [range, worker] : table_.Open(wave)) to_dispatch_.insert(worker);
  }
  if (!change.opened.empty() && crew_->troubled()) Review();  // Before their tasks begin.
  return !change.closed.empty();
}

void RunPlanner::Dispatch() {
  if (std::exchange(gaps_to_fill_, false) || has_more_to_place()) FillGaps();
  Announce();
  for (const WorkerId worker : std::exchange(to_dispatch_, {})) StartTasks(worker);
}

void RunPlanner::Announce() {
  std::vector<uint32_t> ready;
  for (const uint32_t wave : window_.open()) {
    if (!table_.IsReady(wave)) continue;
    ready.push_back(wave);
    was_ready_[wave] = true;
  }
  if (!ready.empty() && !table_.list_holds()) Publish();
  if (waves_.count() > 0) attempts_->SetOpenWaves(window_.open(), ready);
}

void RunPlanner::FillGaps() {
  RunMemory memory = RunMemory::kAll;
  if ((table_.ever_listed() && waves_.count() == 0) || placer_.thin())
    memory = RunMemory::kBesideLarge;
  const RunCost most = RunCostMax(sizing_, memory);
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
  awaited_.clear();
  for (const uint32_t slot : supply_->StoredSlotsAwaited()) {
    awaited_.resize(was_ready_.size());
    awaited_[WaveOf(waves_, slot)] = 1;
  }
}

// One more than fit, so that the next is ready when memory is.
void RunPlanner::StartTasks(WorkerId worker) {
  while ((*crew_)[worker].tasks[pb::TaskId::PARTITION] <= sizing_.partition_tasks_at_once) {
    const std::optional<SlotRange> range = table_.TakeNext(worker);
    if (!range) return;
    std::string task = slots_->Describe(fleet_.roster, *range, worker);
    if (waves_.count() == 0) {
      pb::RunTask details;
      details.set_run_bytes_to_follow(table_.BytesQueued(worker));
      details.set_awaited(attempts_->Count(pb::TaskId::ORDER) > 0);
      details.AppendToString(&task);
    }
    RequireFitsHeap(task.size(), slots_->first_number(range->begin), sizing_.memory);
    attempts_->Start(PartitionOn(worker, *range), task);
  }
}

void RunPlanner::Publish() {
  if (table_.ever_listed()) fleet_.host.Log("runs_replaced", "job {:016x}", job_);
  table_.NoteListed();
  pb::RunSources sources;
  for (const auto& [worker, share] : table_.shares()) {
    if (share.runs.empty()) continue;
    pb::RunSources::Source& source = *sources.add_sources();
    *source.mutable_peer() = fleet_.roster.Find(worker)->peer();
    for (const SlotRange run : share.runs) SetRange(*source.add_runs(), run);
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

// A worker that may soon be well again keeps the runs that are far ahead. Each move takes several
// waves' runs, since all workers are then sent a new list.
bool RunPlanner::IsNear(SlotRange range) const {
  return window_.IsNear(WaveOf(waves_, range.begin), DivideUp(waves_.count(), kMovesInALapMax));
}

void RunPlanner::FindLost(WorkerId worker, const std::set<SlotRange>& runs,
                          std::set<SlotRange>& lost) {
  if (!crew_->Answers(worker)) {
    lost.insert(runs.begin(), runs.end());
    incarnations_.erase(worker);
    return;
  }
  const auto is_open = [this](SlotRange range) {
    return window_.IsOpen(WaveOf(waves_, range.begin));
  };
  const uint64_t incarnation = fleet_.roster.Find(worker)->heartbeat.incarnation();
  if (std::exchange(incarnations_[worker], incarnation) != incarnation) {
    std::ranges::copy_if(runs, std::inserter(lost, lost.end()), is_open);
  }
  const bool has_failed = !crew_->Reachable(worker);
  if (!has_failed && crew_->LateWith(worker) == Late::kNothing) return;
  const auto must_go = [&](SlotRange range) {
    return IsNear(range) && (has_failed || ShouldMove(range, table_.runs().at(range)));
  };
  const auto holds_up = [&](SlotRange range) { return is_open(range) && must_go(range); };
  if (std::ranges::any_of(runs, holds_up)) {
    std::ranges::copy_if(runs, std::inserter(lost, lost.end()), must_go);
  }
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
    for (const auto& [worker, share] : table_.shares()) FindLost(worker, share.runs, lost);
  }
  for (const Attempt* attempt : attempts_->UnderWay()) {
    if (!table_.list_holds() || attempt->status.sources_version() != attempts_->sources_version()) {
      continue;
    }
    for (const pb::SlotRange& missing : attempt->status.runs_missing()) {
      const auto run = table_.runs().find(SlotsOf(missing));
      if (run != table_.runs().end() && run->second.done) lost.insert(run->first);
    }
  }
  for (const SlotRange range : lost) Drop(range);
  if (!lost.empty()) fleet_.host.Log("runs_given_up", "job {:016x}: {}", job_, lost.size());
  gaps_to_fill_ |= table_.has_gaps();
}

void RunPlanner::Drop(SlotRange range) {
  const WorkerId worker = table_.Drop(range);
  if (waves_.count() > 0) placer_.TakeBack(range, worker);
  // A run that fares no better on a second holder may follow a list that healing has outdated.
  if (table_.Moves(range.begin) > 1) supply_->Recheck(range);
  attempts_->Cancel(PartitionOn(worker, range));
  to_dispatch_.insert(worker);
  gaps_to_fill_ = true;
}

}  // namespace eshuf
