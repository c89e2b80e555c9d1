#include "cluster/coordinator/driver/run_planner.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/coordinator/driver/run_cuts.h"
#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"

namespace eshuf {
namespace {

// More would hold up the event loop.
constexpr size_t kStartsInARound = 1000;

// Beside the stripes that a sender is making, it keeps so many for its receivers to pull. Its queue
// has one more, so that the driver's news may be late.
constexpr uint32_t kStripesInHand = 2;

// Stripes may be cut into several runs, and those of repeated waves are quickly made.
constexpr uint32_t kTasksQueuedMax = 8;

// A run of very few places still costs its sender about this share of a whole one.
constexpr double kScanLoad = 0.4;

// Tasks with less than one in so many places do not keep heirs waiting for a wave.
constexpr uint32_t kLaggardsShare = 8;

// What the list of an open wave takes of every worker's heap, for each of its runs.
constexpr uint64_t kListedRunBytes = 16;

// Only a block that eshuf 0.1.0 left in very many files can have so long a list of them.
void RequireFitsHeap(size_t task_bytes, uint64_t first_number, WorkerMemory memory) {
  if (task_bytes <= memory.total_bytes / 16) return;
  throw Error(ErrorKind::kInvalid,
              "the records from number {} on lie in more files than a worker of {} can list; "
              "raise --memory",
              first_number, FormatSize(memory.total_bytes));
}

// Homes are uneven if the largest has so many times the slots of the smallest.
constexpr double kUnevenHomes = 1.5;

// Files are read best from their start, so waves keep their order unless links would stand idle.
bool AreHomesUneven(const JobBlocks& slots) {
  if (!slots.all_stored() || slots.homes().empty()) return false;
  const auto size_of = [](const JobBlocks::Home& home) { return home.slots.size(); };
  const auto [least, most] = std::ranges::minmax(slots.homes() | std::views::transform(size_of));
  return most > kUnevenHomes * least;
}

}  // namespace

RunPlanner::RunPlanner(Fleet fleet, JobWorkers& job_workers, Attempts& attempts, JobBlocks& slots,
                       BlockSupply& supply, const pb::ExchangeJob& job, const Sizing& sizing)
    : fleet_(fleet),
      job_workers_(&job_workers),
      attempts_(&attempts),
      slots_(&slots),
      supply_(&supply),
      job_(job.id()),
      sizing_(sizing),
      fixed_bytes_(PartitionBytesFixed(job)),
      waves_(job.waves()),
      cells_(job.cells()),
      table_(slots.size(), waves_),
      placer_(fleet, job_workers, slots, supply, table_, job, sizing),
      window_(std::max(waves_.count(), 1U), /*scatters=*/AreHomesUneven(slots)),
      was_ready_(std::max(waves_.count(), 1U)),
      opened_(was_ready_.size()) {
  if (job.has_waves()) {
    outlook_.emplace(fleet.membership, job_workers, slots, supply);
    // Each one that came later would have them all sent again. In this order, that of the slots,
    // the lists of runs are the shortest.
    for (const auto& [id, member] : fleet.membership.members()) {
      if (job_workers.IsSelected(id)) attempts.job_update().NumberOf(member.peer());
    }
  } else {
    window_.Adopt(0);
    Open(0, /*adopted=*/true);
  }
}

void RunPlanner::Adopt(const Member& worker, const pb::JobSurvey& survey) {
  const auto keep = [&](SlotRange range, bool done) {
    if (const uint32_t wave = WaveOf(waves_, range.begin); window_.Adopt(wave)) {
      Open(wave, /*adopted=*/true);
    }
    Add(range, worker.id(), done);
  };
  // A worker that is asked for a run that it has reports on its blocks again.
  for (const pb::SlotRange& run : survey.runs()) keep(SlotsOf(run), slots_->audited());
  for (const pb::TaskId& task : survey.running()) {
    if (task.kind() == pb::TaskId::PARTITION) keep(SlotsOf(task), false);
  }
}

// Does nothing if the range overlaps a run.
void RunPlanner::Add(SlotRange range, WorkerId worker, bool done) {
  if (!table_.Add({.slots = range,
                   .worker = worker,
                   .bytes = placer_.RunBytes(range),
                   .load = DetailsOf(WaveOf(waves_, range.begin)).slot_load * range.size(),
                   .placed = fleet_.host.Now(),
                   .done = done})) {
    return;
  }
  if (!incarnations_.contains(worker)) {
    incarnations_[worker] = fleet_.membership.Find(worker)->heartbeat.incarnation();
    (*job_workers_)[worker].given_runs = true;
  }
  to_dispatch_.push_back(worker);
}

bool RunPlanner::Turn(std::vector<uint8_t> needed, PlacesLacking places_lacking) {
  if (!places_lacking_ || orders_in_details_ != attempts_->orders_begun()) details_.clear();
  orders_in_details_ = attempts_->orders_begun();
  places_lacking_ = std::move(places_lacking);
  if (lacks_room()) return false;  // It would seem to have room once the wave had closed.
  for (const uint32_t wave : window_.open())
    was_ready_[wave] = was_ready_[wave] || table_.IsReady(wave);
  // A mixture's job needs a report on each block, even if no task needs its records any more.
  const auto lacks_reports = [this](uint32_t wave) { return !audited() && !was_ready_[wave]; };
  for (uint32_t wave = 0; wave < needed.size(); ++wave) needed[wave] |= lacks_reports(wave) ? 1 : 0;
  std::vector<uint8_t> stays = needed;
  for (const uint32_t wave : WavesSpent()) stays[wave] = lacks_reports(wave) ? 1 : 0;
  const std::vector<uint32_t> closed = window_.Close(stays, awaited_);
  for (const uint32_t wave : closed) Close(wave);
  for (const uint32_t wave : window_.Open(needed, WavesToOpen(), awaited_)) {
    Open(wave, /*adopted=*/false);
  }
  has_waves_to_open_ = std::ranges::count(needed, 1) > std::ssize(window_.open());
  return !closed.empty();
}

// The open waves that some tasks have missed, and that are to open again for those now. That is so
// once no other task pulls the wave, or once only a few have long held it open. Those then get the
// rest of it from the new runs.
std::vector<uint32_t> RunPlanner::WavesSpent() const {
  std::set<uint64_t> missed;
  for (const Attempt* attempt : attempts_->Orders()) {
    missed.insert(attempt->status.lists_missed().begin(), attempt->status.lists_missed().end());
  }
  std::vector<uint32_t> spent;
  for (const auto [wave, version] : attempts_->job_update().versions()) {
    if (!missed.contains(version)) continue;
    const bool is_old = table_.IsReady(wave) && fleet_.host.Now() - opened_[wave] > kDeadAfter;
    const uint32_t places_max = is_old ? cells_ / kLaggardsShare : 0;
    uint32_t places = 0;
    for (const Attempt* attempt : attempts_->Orders()) {
      const pb::TaskStatus& status = attempt->status;
      const bool pulls_it = std::cmp_less(wave, status.lacks_wave_size()) &&
                            status.lacks_wave(static_cast<int>(wave)) &&
                            job_workers_->Reachable(attempt->worker) &&
                            std::ranges::count(status.lists_missed(), version) == 0;
      places += pulls_it ? attempt->places().size() : 0;
      if (places > places_max) break;
    }
    if (places <= places_max) spent.push_back(wave);
  }
  return spent;
}

// As many as fill the senders' queues. A very long queue counts only in part, or a few slow senders
// would leave the others without work.
size_t RunPlanner::WavesToOpen() const {
  const double waves_wanted = sizing_.partition_tasks_at_once + kStripesInHand + 1;
  // A block that is being copied from its source keeps no link busy.
  double queued =
      table_.slots_in_gaps() - std::min(table_.slots_in_gaps(), supply_->copies().slots_awaited());
  for (const auto& [worker, incarnation] : incarnations_) {
    queued +=
        std::min(placer_.SlotsQueued(WorkerId(worker)), 2 * waves_wanted * waves_.stripe_slots());
  }
  // Workers that have joined need queues too, if shorter ones.
  const double wave_slots = std::max(1.0 * slots_->size() / waves_.count(),
                                     0.75 * waves_.stripe_slots() * incarnations_.size());
  const auto lacking =
      static_cast<size_t>(std::max(waves_wanted - (queued / wave_slots) + 0.5, 0.0));
  const size_t open_max = std::max<size_t>(
      sizing_.waves_open, sizing_.memory.HeapBytes() / 16 /
                              (kListedRunBytes * std::max<size_t>(incarnations_.size(), 1)));
  const size_t open = window_.open().size();
  return open == 0 ? std::max<size_t>(lacking, 1)
                   : std::min(lacking, open_max - std::min(open, open_max));
}

void RunPlanner::Open(uint32_t wave, bool adopted) {
  table_.Open(wave);
  attempts_->job_update().Open(wave, adopted);
  opened_[wave] = fleet_.host.Now();
  new_waves_.insert(wave);
  gaps_to_fill_ = true;
}

void RunPlanner::Close(uint32_t wave) {
  for (const SlotRange gap : table_.Gaps(wave)) {
    if (outlook_) outlook_->Watch(gap);
    supply_->Forget(gap);
    gaps_to_fill_ = true;
  }
  for (const PlannedRun& run : table_.Close(wave)) {
    if (run.done) continue;
    attempts_->Cancel(PartitionOn(run.worker, run.slots));
    supply_->Forget(run.slots);
    to_dispatch_.push_back(run.worker);
  }
  if (places_lacking_(wave).empty()) table_.ForgetBorders(wave);
  attempts_->job_update().Close(wave);
  details_.erase(wave);
}

void RunPlanner::Dispatch() {
  if (std::exchange(gaps_to_fill_, false)) FillGaps();
  for (const uint32_t wave : window_.open()) {
    const bool is_due = waves_.count() > 0 ? !placer_.has_paused() : table_.IsReady(wave);
    if (is_due && !table_.ListHolds(wave)) Publish(wave);
  }
  for (size_t starts = 0; !to_dispatch_.empty() && starts < kStartsInARound;) {
    starts += StartTask(to_dispatch_.front()) ? 1 : 0;
    to_dispatch_.pop_front();
  }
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
  placer_.BeginRound();
  for (const uint32_t wave : window_.open()) {
    if (placer_.has_paused()) break;
    const bool is_new = new_waves_.erase(wave) > 0;
    const std::vector<SlotRange> gaps = table_.Gaps(wave);
    if (gaps.empty()) continue;
    for (const auto& [stretch, worker] : placer_.Place(gaps, is_new, DetailsOf(wave).slot_load)) {
      for (const SlotRange run : CutRuns(stretch, most, fixed_bytes_, to_cut)) {
        Add(run, worker, false);
      }
    }
  }
  if (outlook_) outlook_->Ask();
  supply_->EndRound();
  awaited_ = supply_->WavesAwaited();
  gaps_to_fill_ = placer_.has_paused() || (outlook_ && outlook_->is_looking());
}

// A run for most places is made for all, which is quicker. So is one for none: it is made for the
// reports on its blocks, or before the job's turn.
const RunPlanner::Details& RunPlanner::DetailsOf(uint32_t wave) {
  const auto [entry, is_new] = details_.try_emplace(wave);
  if (!is_new || !places_lacking_) return entry->second;
  pb::RunTask details;
  const std::vector<CellRange> lacking = places_lacking_(wave);
  uint32_t places = 0;
  for (const CellRange range : lacking) places += range.size();
  if (places <= cells_ / 4 * 3) SetWanted(details, lacking);
  pb::RunTask pace;
  if (places > 0) {
    const uint64_t stripes = sizing_.partition_tasks_at_once + kStripesInHand;
    pace.set_unsent_bytes_max(
        ShareStart(slots_->bytes(), stripes * waves_.stripe_slots(), slots_->size()) + 1);
  }
  const double share = details.wanted_steps().empty() ? 1 : 1.0 * places / cells_;
  return entry->second = {.task = details.SerializeAsString(),
                          .pace = pace.SerializeAsString(),
                          .slot_load = std::max(share, kScanLoad)};
}

// One more than fit, so that the next is ready when memory is. In waves a worker has its whole
// queue, and so need not wait for the driver.
bool RunPlanner::StartTask(WorkerId worker) {
  const uint32_t more = waves_.count() > 0 ? kTasksQueuedMax : 0;
  if ((*job_workers_)[worker].tasks[pb::TaskId::PARTITION] > sizing_.partition_tasks_at_once + more)
    return false;
  const std::optional<SlotRange> range = table_.TakeNext(worker);
  if (!range) return false;
  std::string task = slots_->Describe(fleet_.membership, *range, worker);
  if (waves_.count() == 0) {
    pb::RunTask details;
    details.set_run_bytes_to_follow(table_.BytesQueued(worker));
    details.set_awaited(attempts_->Count(pb::TaskId::ORDER) > 0);
    details.AppendToString(&task);
  } else {
    const Details& details = DetailsOf(WaveOf(waves_, range->begin));
    task += details.task;
    // Those that have its pieces will not pull them, so such a run would seem unsent for ever.
    if (!table_.WasMade(range->begin)) task += details.pace;
  }
  RequireFitsHeap(task.size(), slots_->first_number(range->begin), sizing_.memory);
  attempts_->Start(PartitionOn(worker, *range), std::move(task));
  return true;
}

void RunPlanner::Publish(uint32_t wave) {
  table_.NoteListed(wave);
  JobUpdate& job_update = attempts_->job_update();
  std::vector<ListedRun> runs;
  for (const PlannedRun& run : table_.RunsOf(wave)) {
    runs.push_back({.source = job_update.NumberOf(fleet_.membership.Find(run.worker)->peer()),
                    .slots = run.slots});
  }
  job_update.List(wave, std::move(runs));
  attempts_->AnnounceList();
}

void RunPlanner::Ended(const Attempt& attempt) {
  supply_->NoteEnded(attempt);
  if (attempt.failure || !slots_->NoteAppearances(attempt.slots(), attempt.status)) {
    Drop(attempt.slots());
  } else {
    table_.Finish(attempt.slots());
    to_dispatch_.push_back(attempt.worker);
  }
}

bool RunPlanner::AwaitsInput() const {
  if (complete()) return false;
  if (supply_->longest_wait() > kRestAfterFailure || supply_->any_file_fails()) return true;
  // A mount may also be too slow without ever failing a read.
  return std::ranges::any_of(attempts_->UnderWay(), [this](const Attempt* attempt) {
    if (attempt->kind != pb::TaskId::PARTITION) return false;
    const uint32_t slot = attempt->slots().begin + attempt->status.blocks_read();
    return slot < attempt->slots().end && slots_->in_place(slot) &&
           attempt->status.seconds() > Seconds(kTaskIdleMax);
  });
}

// Another holder of its blocks makes a run again without sending a byte, and pullers keep the
// pieces that they have. So a late run just moves. Each time it waits twice as long first, in case
// it would be late anywhere.
bool RunPlanner::ShouldMove(const PlannedRun& run) const {
  // While there is other work, a short stall of a sender costs less than making its runs again.
  if (run.done && has_waves_to_open_ && job_workers_->LateFor(run.worker) < kDeadAfter)
    return false;
  if (!job_workers_->IsLate(run.worker)) return false;
  const Duration waited =
      std::min(job_workers_->LateFor(run.worker), fleet_.host.Now() - run.placed);
  return waited >= kLateMargin * ((1 << table_.Moves(run.slots.begin)) - 1) &&
         placer_.HasBetterThan(run.worker, run.slots);
}

// Those of workers that are out of reach, late or restarted.
std::set<SlotRange> RunPlanner::FindStranded() {
  boost::unordered::erase_if(incarnations_, [this](const auto& one) {
    const WorkerId worker(one.first);
    return !job_workers_->Reachable(worker) ||
           fleet_.membership.Find(worker)->heartbeat.incarnation() != one.second;
  });
  std::set<SlotRange> stranded;
  for (const PlannedRun& run : table_.runs()) {
    if (!incarnations_.contains(run.worker) || ShouldMove(run)) {
      stranded.insert(run.slots);
    } else if (fleet_.membership.Find(run.worker)->stuck() ||
               job_workers_->cut_off().contains(run.worker)) {
      supply_->Recheck(run.slots);  // It can move once healing or the source has given it a holder.
      gaps_to_fill_ = true;         // That begins the search.
    }
  }
  return stranded;
}

// An earlier list may have named another worker, or the same one before it made the run again.
bool RunPlanner::IsAsListed(const pb::MissingRun& missing) const {
  const uint32_t wave = WaveOf(waves_, missing.begin());
  return table_.Has(SlotsOf(missing)) && table_.ListHolds(wave) &&
         attempts_->job_update().versions().at(wave) == missing.list_version();
}

void RunPlanner::Review() {
  std::set<SlotRange> lost;
  if (job_workers_->troubled()) {
    lost = FindStranded();
    if (outlook_) outlook_->Review();
  }
  const size_t stranded = lost.size();
  for (const Attempt* attempt : attempts_->Orders()) {
    for (const pb::MissingRun& missing : attempt->status.runs_missing()) {
      if (!IsAsListed(missing)) continue;
      // In waves a run is also missing until its task has begun. A worker that has it does nothing.
      if (waves_.count() == 0) {
        lost.insert(SlotsOf(missing));
      } else if (const std::optional<WorkerId> worker = table_.Redo(SlotsOf(missing))) {
        details_.erase(WaveOf(waves_, missing.begin()));
        to_dispatch_.push_back(*worker);
      }
    }
  }
  for (const SlotRange range : lost) Drop(range);
  if (!lost.empty()) {
    fleet_.host.Log("runs_given_up", "job {:016x}: {}, of which {} were missing", job_, lost.size(),
                    lost.size() - stranded);
  }
  gaps_to_fill_ |=
      table_.has_gaps() || supply_->awaits_any() || (outlook_ && outlook_->is_looking());
}

void RunPlanner::Drop(SlotRange range) {
  const WorkerId worker = table_.Drop(range);
  placer_.TakeBack(range, worker);
  details_.erase(WaveOf(waves_, range.begin));
  // A run that fares no better on a second holder may follow a list that healing has outdated.
  if (table_.Moves(range.begin) > 1) supply_->Recheck(range);
  attempts_->Cancel(PartitionOn(worker, range));
  to_dispatch_.push_back(worker);
  gaps_to_fill_ = true;
}

}  // namespace eshuf
