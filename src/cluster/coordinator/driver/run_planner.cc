#include "cluster/coordinator/driver/run_planner.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "cluster/coordinator/fleet/absentees.h"
#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

constexpr Duration kSearchInterval = 1s;
constexpr uint8_t kMovesCounted = 8;

// Fewer may be the fault of one machine's mount.
constexpr int kFileFailuresOfAll = 3;

// While a job streams, its workers hear of new runs in this many steps.
constexpr uint32_t kListsWhileStreaming = 32;

// How long a job waits for a block without an absent holder: if every copy is known to be lost, and
// if a holder cannot read it or has been drained.
constexpr Duration kLostBlockPatience = 10s;
constexpr Duration kSilentHolderPatience = 90s;

// Only a block that eshuf 0.1.0 left in very many files can have so long a list of them.
void RequireFitsHeap(const pb::RunTask& task, WorkerMemory memory) {
  if (task.ByteSizeLong() <= memory.total_bytes / 16) return;
  throw Error(ErrorKind::kInvalid,
              "the records from number {} on lie in more files than a worker of {} can list; "
              "raise --memory",
              task.blocks(0).first_number(), FormatSize(memory.total_bytes));
}

uint64_t BytesInPlace(const JobBlocks& slots, SlotRange range) {
  uint64_t bytes = 0;
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    if (slots.in_place(slot)) bytes += slots.bytes(slot);
  }
  return bytes;
}

}  // namespace

RunPlanner::RunPlanner(Fleet fleet, Crew& crew, Attempts& attempts, JobBlocks& slots,
                       const pb::ExchangeJob& job, const Sizing& sizing)
    : fleet_(fleet),
      crew_(&crew),
      attempts_(&attempts),
      slots_(&slots),
      job_(&job),
      sizing_(sizing),
      cells_wanted_(PlanOf(job).CellsWanted()),
      fixed_bytes_(PartitionBytesFixed(job)),
      placer_(fleet, crew, slots, sizing),
      readers_(fleet, crew),
      history_(slots.size()),
      next_reader_(static_cast<uint32_t>(fleet.host.Random())),
      search_(fleet.host) {
  for (uint32_t slot = 0; slot < slots.size(); ++slot) {
    blocks_fit_scan_ &=
        2 * (fixed_bytes_ + slots.partition_bytes(slot)) <= sizing.memory.ScanBytes();
  }
}

void RunPlanner::Adopt(const Member& worker, const pb::JobSurvey& survey) {
  const auto adopt = [&](SlotRange range, bool done) {
    const auto next = runs_.lower_bound({.begin = range.end, .end = 0});
    if (next != runs_.begin() && std::prev(next)->first.end > range.begin) return;
    runs_[range] = {.worker = worker.id(),
                    .incarnation = worker.heartbeat.incarnation(),
                    .done = done,
                    .placed = fleet_.host.Now()};
    (*crew_)[worker.id()].given_runs = true;
    placer_.CountAdopted(worker.id(), range.size());
    if (done) {
      slots_done_ += range.size();
    } else {
      queued_[worker.id()].push_back(range);
      to_dispatch_.insert(worker.id());
    }
  };
  // A worker that is asked for a run that it has reports on its blocks again.
  for (const pb::SlotRange& run : survey.runs()) adopt(SlotsOf(run), slots_->witnessed());
  for (const pb::TaskId& task : survey.running()) {
    if (task.kind() == pb::TaskId::PARTITION) adopt(SlotsOf(task), false);
  }
}

void RunPlanner::Dispatch() {
  if (std::exchange(gaps_to_assign_, false)) {
    unreachable_.clear();
    lacks_room_ = false;
    RangeSet<SlotRange> covered;
    for (const auto& [range, run] : runs_) covered.Add(range);
    for (const SlotRange gap : covered.Gaps({.begin = 0, .end = slots_->size()})) Assign(gap);
    SeekUnreachable();
  }
  for (const WorkerId worker : std::exchange(to_dispatch_, {})) {
    std::deque<SlotRange>& ranges = queued_[worker];
    // One more than fit, so that the next is ready when memory is.
    while (!ranges.empty() &&
           (*crew_)[worker].tasks[pb::TaskId::PARTITION] <= sizing_.partition_tasks_at_once) {
      pb::RunTask details;
      slots_->Describe(fleet_.roster, ranges.front(), worker, details);
      details.set_run_bytes_to_follow(RunBytesOf(ranges) - RunBytesOf({ranges.front()}));
      details.set_awaited(!streams() && attempts_->Count(pb::TaskId::ORDER) > 0);
      RequireFitsHeap(details, sizing_.memory);
      attempts_->Start(PartitionOn(worker, ranges.front()), details);
      ranges.pop_front();
    }
  }
  const uint32_t step = streams() ? DivideUp(slots_->size(), kListsWhileStreaming) : slots_->size();
  const bool list_is_old = !published_ || slots_done_ != slots_published_;
  if (!ever_published_ && !complete() && slots_done_ >= step) {
    fleet_.host.Log("job_streams", "job {:016x}", job_->id());
  }
  if (complete() ? list_is_old : slots_done_ >= slots_published_ + step) Publish();
}

// About what the run of these blocks will take. A label is a little longer than a block's note of a
// size.
uint64_t RunPlanner::RunBytes(uint64_t block_bytes) const {
  return ShareStart(block_bytes + (block_bytes / 64), cells_wanted_, job_->cells());
}

uint64_t RunPlanner::RunBytesOf(const std::deque<SlotRange>& queued) const {
  uint64_t bytes = 0;
  for (const SlotRange range : queued) {
    for (uint32_t slot = range.begin; slot < range.end; ++slot) bytes += slots_->bytes(slot);
  }
  return RunBytes(bytes);
}

void RunPlanner::Assign(SlotRange gap) {
  // Blocks left in place can be read by anyone, so they are dealt out in equal stretches.
  const uint64_t stretch =
      std::max(DivideUp(BytesInPlace(*slots_, gap), std::max(crew_->Eligible().size(), 1UL)), kMiB);
  uint64_t dealt = 0;
  std::optional<uint32_t> dataset;
  std::vector<const Member*> readers;  // Of that.

  SlotRange range{.begin = gap.begin, .end = gap.begin};
  WorkerId range_worker = kNobody;
  for (uint32_t slot = gap.begin; slot < gap.end; ++slot) {
    WorkerId worker = kNobody;
    const bool in_place = slots_->in_place(slot);
    if (in_place && std::exchange(dataset, slots_->dataset(slot)) != slots_->dataset(slot)) {
      readers = readers_.Of(slots_->dataset(slot), slot);
    }
    if (in_place && readers_.AwaitsTrial(slots_->dataset(slot), slot)) {
      AddRuns(range, std::exchange(range_worker, kNobody));
      continue;
    }
    if (!in_place) {
      if (!doubted_.contains(slot)) worker = placer_.Choose(slot, range_worker);
    } else if (!readers.empty()) {
      worker = readers[(next_reader_ + (dealt / stretch)) % readers.size()]->id();
      dealt += slots_->bytes(slot);
    } else if (std::string why = readers_.RefusalOf(slots_->dataset(slot)); !why.empty()) {
      file_failure_ = std::move(why);
      silent_slot_ = slot;
    }
    const uint64_t run_bytes = RunBytes(slots_->bytes(slot));
    if (worker != kNobody) history_[slot].waited = history_[slot].missed = 0s;
    if (worker == kNobody) {
      unreachable_.push_back(slot);
    } else if (!crew_->room().Has(worker, run_bytes)) {
      worker = FindRoom(slot, range_worker, readers);
      lacks_room_ = worker == kNobody;
    }
    if (worker != kNobody) {
      placer_.Give(slot, worker);
      crew_->room().Take(worker, run_bytes);
    }
    if (worker != range_worker) {
      AddRuns(range, range_worker);
      range.begin = slot;
      range_worker = worker;
    }
    range.end = slot + 1;
  }
  AddRuns(range, range_worker);
  next_reader_ += DivideUp(dealt, stretch);
  readers_.EndRound();
}

WorkerId RunPlanner::FindRoom(uint32_t slot, WorkerId previous,
                              const std::vector<const Member*>& readers) {
  if (lacks_room_) return kNobody;
  const uint64_t run_bytes = RunBytes(slots_->bytes(slot));
  const WorkerId best = placer_.FindRoom(slot, run_bytes, previous);
  if (!slots_->in_place(slot) || std::ranges::count(readers, best, &Member::id) > 0) return best;
  for (const Member* reader : readers) {
    if (crew_->room().Has(reader->id(), run_bytes)) return reader->id();
  }
  return readers_.WitnessAmong(slots_->dataset(slot), readers);
}

// Cuts a worker's stretch of slots into as few runs as its memory allows.
void RunPlanner::AddRuns(SlotRange range, WorkerId worker) {
  if (worker == kNobody) return;
  (*crew_)[worker].given_runs = true;
  to_dispatch_.insert(worker);
  // While order tasks hold most of the memory, runs must be made in what they leave.
  const WorkerMemory memory = sizing_.memory;
  uint64_t bytes_max = sizing_.partition_bytes_max;
  if (streams()) {
    bytes_max = std::min(bytes_max, memory.ScanBytes() / 2);
  } else if (ever_published_ || placer_.thin()) {
    bytes_max = std::min(bytes_max, memory.WorkBytes() - LargeTaskBytesMax(memory));
  }
  // The list of a task's blocks lies on the heap, beside those of the tasks that wait their turn.
  const uint64_t listing_max = std::min(memory.total_bytes / 256, kMiB);
  for (SlotRange run{.end = range.begin}; run.end < range.end;) {
    run.begin = run.end;
    uint64_t listing = slots_->listing_bytes(run.end);
    uint64_t bytes = fixed_bytes_ + slots_->partition_bytes(run.end++);
    while (run.end < range.end && !history_[run.end].began_run) {
      bytes += slots_->partition_bytes(run.end);
      listing += slots_->listing_bytes(run.end);
      if (bytes > bytes_max || listing > listing_max) break;
      ++run.end;
    }
    history_[run.begin].began_run = true;
    runs_[run] = {.worker = worker,
                  .incarnation = fleet_.roster.Find(worker)->heartbeat.incarnation(),
                  .placed = fleet_.host.Now()};
    queued_[worker].push_back(run);
  }
}

// Each block has its own clock, which stands still while this coordinator does.
void RunPlanner::SeekUnreachable() {
  const Instant now = fleet_.host.Now();
  const Duration passed = std::min(now - std::exchange(sought_, now), kStatusWait);
  longest_wait_ = 0s;
  absent_slot_.reset();
  if (unreachable_.empty()) return;
  const Absentees absentees(fleet_.roster);
  for (const uint32_t slot : unreachable_) {
    SlotHistory& history = history_[slot];
    longest_wait_ = std::max(longest_wait_, history.waited += passed);
    if (slots_->in_place(slot)) continue;
    if (!absentees.HasAny(slots_->holders(slot))) {
      history.missed += passed;
      RequireHope(slot);
      continue;
    }
    history.missed = 0s;
    if (!absent_slot_ || history.waited > history_[*absent_slot_].waited) absent_slot_ = slot;
  }
  if (absent_slot_) absent_holders_ = absentees.Names(slots_->holders(*absent_slot_));
  if (search_.running() > 0 || now < next_search_) return;
  next_search_ = now + kSearchInterval;
  search_.Spawn(Search(unreachable_));
}

void RunPlanner::RequireHope(uint32_t slot) const {
  const Duration missed = history_[slot].missed;
  if (missed < kLostBlockPatience) return;
  const std::vector<WorkerId> holders = slots_->holders(slot);
  const auto may_return = [&](WorkerId holder) {
    const Member* const member = fleet_.roster.Find(holder);
    return member == nullptr || !member->replaced;
  };
  if (std::ranges::none_of(holders, may_return)) {
    throw Error(ErrorKind::kNotFound,
                "every copy of the records from number {} on is lost; add the dataset again",
                slots_->first_number(slot));
  }
  if (missed < kSilentHolderPatience) return;
  if (std::ranges::any_of(holders, std::bind_front(&Roster::IsLive, &fleet_.roster))) {
    throw Error(ErrorKind::kNotFound,
                "no copy of the records from number {} on could be read for {} s; see `eshuf "
                "health` for failing disks, and add the dataset again if they do not recover",
                slots_->first_number(slot), kSilentHolderPatience / 1s);
  }
  throw Error(ErrorKind::kNotFound,
              "the workers that held the records from number {} on have been drained or replaced; "
              "start one of them with its data, or add the dataset again",
              slots_->first_number(slot));
}

Task<> RunPlanner::Search(std::vector<uint32_t> slots) {
  const std::vector<uint32_t> readable = co_await slots_->Rediscover(fleet_, std::move(slots));
  for (const uint32_t slot : readable) doubted_.erase(slot);
}

std::optional<uint32_t> RunPlanner::InPlaceSlotThatFailed(const Attempt& attempt) const {
  if (attempt.kind != pb::TaskId::PARTITION) return std::nullopt;
  const uint32_t slot = attempt.slots().begin + attempt.status.blocks_read();
  return slot < attempt.slots().end && slots_->in_place(slot) ? std::optional(slot) : std::nullopt;
}

bool RunPlanner::TryOtherReaders(const Attempt& attempt) {
  const std::optional<uint32_t> slot = InPlaceSlotThatFailed(attempt);
  if (!slot) return false;
  readers_.NoteRefusal(slots_->dataset(*slot), *slot, attempt.worker, attempt.status.failure());
  return true;
}

// Only a block's own reading clears it. Others may be read any number of times meanwhile.
void RunPlanner::NoteFiles(const Attempt& attempt) {
  const SlotRange run = attempt.slots();
  const uint32_t end = attempt.failure ? run.begin + attempt.status.blocks_read() : run.end;
  file_failures_.erase(file_failures_.lower_bound(run.begin), file_failures_.lower_bound(end));
  if (silent_slot_ && *silent_slot_ >= run.begin && *silent_slot_ < end) silent_slot_.reset();
  if (file_failures_.empty() && !silent_slot_) file_failure_.clear();
  if (!attempt.failure || attempt.unreachable) return;
  const std::optional<uint32_t> slot = InPlaceSlotThatFailed(attempt);
  if (!slot || attempt.failure->kind() != ErrorKind::kUnavailable) return;
  file_failure_ = attempt.failure->what();
  if (++file_failures_[*slot] >= kFileFailuresOfAll) silent_slot_ = slot;
}

void RunPlanner::Ended(const Attempt& attempt) {
  NoteFiles(attempt);
  to_dispatch_.insert(attempt.worker);
  if (!attempt.failure) {
    runs_.at(attempt.slots()).done = true;
    slots_done_ += attempt.slots().size();
    slots_->NoteAppearances(attempt.slots(), attempt.status);
    gaps_to_assign_ |= readers_.NoteRead(attempt.slots());
    return;
  }
  Drop(attempt.slots());
  if (attempt.failure->kind() != ErrorKind::kNotFound) return;
  for (uint32_t slot = attempt.slots().begin; slot < attempt.slots().end; ++slot)
    doubted_.insert(slot);
}

bool RunPlanner::IsLost(const Run& run) const {
  return !crew_->Reachable(run.worker) ||
         fleet_.roster.Find(run.worker)->heartbeat.incarnation() != run.incarnation;
}

// Another holder of its blocks makes a run again without sending a byte, and pullers keep the
// pieces that they have. So a late run just moves. Each time it waits twice as long first, in case
// it would be late anywhere.
bool RunPlanner::ShouldMove(SlotRange range, const Run& run) const {
  if (crew_->LateWith(run.worker) < (run.done ? Late::kPulls : Late::kTasks)) return false;
  const Duration waited = std::min(crew_->LateFor(run.worker), fleet_.host.Now() - run.placed);
  if (waited < kLateMargin * ((1 << history_[range.begin].moves) - 1)) return false;
  const auto better = [&, rank = crew_->Rank(run.worker)](WorkerId other) {
    return crew_->Reachable(other) && crew_->Rank(other) < rank &&
           fleet_.roster.disks().HasRoom(other, RunBytes(slots_->bytes(range.begin)),
                                         DiskUse::kWork);
  };
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    if (slots_->in_place(slot) ? !crew_->IsEligible(run.worker)
                               : std::ranges::any_of(slots_->holders(slot), better)) {
      return true;
    }
  }
  return false;
}

void RunPlanner::Review() {
  std::set<SlotRange> lost;
  for (const auto& [range, run] : runs_) {
    if (!crew_->troubled()) break;
    if (IsLost(run) || ShouldMove(range, run)) lost.insert(range);
  }
  for (const Attempt* attempt : attempts_->UnderWay()) {
    if (!published_ || attempt->status.sources_version() != attempts_->sources_version()) continue;
    for (const pb::SlotRange& missing : attempt->status.runs_missing()) {
      if (runs_.contains(SlotsOf(missing))) lost.insert(SlotsOf(missing));
    }
  }
  for (const SlotRange range : lost) Drop(range);
  if (!lost.empty()) fleet_.host.Log("runs_given_up", "job {:016x}: {}", job_->id(), lost.size());
  if (!unreachable_.empty() || lacks_room_) gaps_to_assign_ = true;
}

void RunPlanner::Drop(SlotRange range) {
  const Run run = runs_.extract(range).mapped();
  if (run.done) slots_done_ -= range.size();
  for (uint32_t slot = range.begin; slot < range.end; ++slot) {
    history_[slot].moves = std::min<uint8_t>(history_[slot].moves + 1, kMovesCounted);
  }
  slots_published_ = std::min(slots_published_, slots_done_);
  std::erase(queued_[run.worker], range);
  to_dispatch_.insert(run.worker);
  attempts_->Cancel(PartitionOn(run.worker, range));
  gaps_to_assign_ = true;
  published_ = false;
}

void RunPlanner::Publish() {
  pb::RunSources sources;
  std::map<WorkerId, pb::RunSources::Source*> by_worker;
  for (const auto& [range, run] : runs_) {
    if (!run.done) continue;
    pb::RunSources::Source*& source = by_worker[run.worker];
    if (source == nullptr) {
      source = sources.add_sources();
      *source->mutable_peer() = fleet_.roster.Find(run.worker)->peer();
    }
    SetRange(*source->add_runs(), range);
  }
  source_count_ = by_worker.size();
  attempts_->Publish(std::move(sources));
  if (ever_published_ && !published_) fleet_.host.Log("runs_replaced", "job {:016x}", job_->id());
  published_ = ever_published_ = true;
  slots_published_ = slots_done_;
}

std::optional<pb::AwaitedInput> RunPlanner::AwaitedFor(Duration patience) const {
  if (silent_slot_) return slots_->Awaited(*silent_slot_, waiting_for());
  if (!absent_slot_ || history_[*absent_slot_].waited < patience) return std::nullopt;
  return slots_->Awaited(*absent_slot_, waiting_for());
}

std::string RunPlanner::waiting_for() const {
  if (silent_slot_) return file_failure_;
  if (absent_slot_) {
    return fmt::format("a worker that holds the records from number {} on: {}",
                       slots_->first_number(*absent_slot_), absent_holders_);
  }
  if (unreachable_.empty()) return "";
  if (slots_->in_place(unreachable_.front()) && !file_failure_.empty()) return file_failure_;
  return fmt::format("a worker that holds the records from number {} on",
                     slots_->first_number(unreachable_.front()));
}

}  // namespace eshuf
