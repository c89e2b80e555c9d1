#include "cluster/coordinator/jobs/dispatcher.h"

#include <algorithm>

#include "cluster/coordinator/catalog/job_slots.h"
#include "cluster/coordinator/jobs/awaited_input.h"
#include "cluster/coordinator/jobs/job_run.h"
#include "cluster/coordinator/jobs/timing.h"
#include "cluster/coordinator/room/keeper.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/timing.h"
#include "records/order/mixture.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

using Record = pb::JobRecord;

constexpr size_t kJustEndedMax = 64;

// Of the records in one transaction. A job of thousands of datasets then still fits beside them.
constexpr size_t kClaimBytesAmple = 64 * kKiB;

constexpr Metric kEnded{"eshuf_jobs_ended_total", "state", "Jobs that were ended here."};
constexpr Metric kEndedBytes{"eshuf_ended_bytes_total", "state", "Record bytes of those jobs."};

// Between two looks for an awaited input, since each may ask all workers.
constexpr Duration kWatchPause = kSlowPoll;
constexpr FixedDuration kWatchPauseForEach = 50ms;

bool StandsAside(const Record& job) {
  return job.state() == Record::QUEUED && job.has_awaited() && !job.awaited().is_back();
}

void DropRuns(Fleet fleet, JobId job, uint32_t cells_below) {
  pb::DropRuns request;
  request.set_job(job);
  request.set_cells_below(cells_below);
  for (const auto& [worker, member] : fleet.membership.members()) {
    if (member.live) fleet.rpc.Tell(member.peer(), request, kTaskCallTimeout);
  }
}

// No value if the job is no longer as it was seen.
Task<> ReadJob(Jobs& jobs, const Record& seen, std::optional<StoredJob>& job) {
  job = co_await jobs.Get(seen.team(), JobId(seen.id()));
  if (job && (job->record.state() != seen.state() || job->record.attempts() != seen.attempts())) {
    job.reset();
  }
}

}  // namespace

Dispatcher::Dispatcher(CoordinatorContext& coordinator, Board& board, Presence& presence)
    : coordinator_(&coordinator), board_(&board), presence_(&presence) {
  coordinator.server.Handle(*this, &Dispatcher::WatchHere);
}

const Capacity& Dispatcher::capacity() {
  const std::pair now(board_->looks(), coordinator_->fleet.membership.generation());
  if (std::exchange(capacity_measured_at_, now) != now) {
    capacity_ =
        MeasureCapacity(coordinator_->fleet.membership, coordinator_->options.DocumentCopies());
  }
  capacity_.copies_to_resume = resuming_.CopiesByJob();
  const RoomKeeper& room = coordinator_->room;
  capacity_.rebuilds = {.is_known = room.is_known(),
                        .headroom = room.headroom(),
                        .owed = room.owed(),
                        .passing = room.Passing(),
                        .claim_of = std::bind_front(&RoomKeeper::ClaimOf, &room),
                        .rivals = std::max(board_->coordinators().size(), 1UL) - 1};
  return capacity_;
}

// Each line has slots of its own, but all share the disks.
std::vector<Verdict> Dispatcher::JudgeAmongAll(JobQueue queue) {
  // Measuring the capacity looks at every worker.
  if (std::ranges::count(queue, Record::RUNNING, &Record::state) == std::ssize(queue)) return {};
  const auto promised_to = [](JobQueue jobs) {
    uint64_t bytes = 0;
    for (const Record* job : jobs) bytes += job->state() == Record::RUNNING ? job->disk_bytes() : 0;
    return bytes;
  };
  const std::vector<const Record*> all = AllJobs();
  for (const Record* job : all) {
    if (job->state() == Record::RUNNING) coordinator_->room.NoteRunning(*job);
  }
  Capacity left = capacity();
  left.disk_promised_bytes = promised_to(all) - promised_to(queue);
  std::vector<Verdict> verdicts = Judge(queue, left);
  if (std::ranges::count(verdicts, Verdict::kNoDiskForRebuilds, &Verdict::kind) > 0)
    coordinator_->room.Hurry();
  return verdicts;
}

bool Dispatcher::IsMine(JobId job) const {
  const auto found = board_->jobs().find(job);
  return found != board_->jobs().end() && found->second.driver() == presence_->self();
}

std::vector<const Record*> Dispatcher::AllJobs() const {
  std::vector<const Record*> jobs;
  for (const auto& [id, job] : board_->jobs()) {
    if (!StandsAside(job)) jobs.push_back(&job);
  }
  for (const Arrival& arrival : arrivals_) {
    if (!board_->jobs().contains(JobId(arrival.job.id()))) jobs.push_back(&arrival.job);
  }
  return jobs;
}

// Of the jobs that run beside this one, or soon will. Its own team's queue mostly waits for it.
uint64_t Dispatcher::BytesBesides(const Record& job) const {
  uint64_t bytes = 0;
  for (const Record* other : AllJobs()) {
    const bool waits = other->team() == job.team() && other->state() == Record::QUEUED;
    if (other->id() != job.id() && !waits) bytes += BytesAsStored(*other);
  }
  return bytes;
}

std::vector<const Record*> Dispatcher::LargeQueue() const {
  std::vector<const Record*> queue = AllJobs();
  std::erase_if(queue, [](const Record* job) { return !job->large(); });
  return queue;
}

std::vector<const Record*> Dispatcher::SmallQueue(uint64_t coordinator) const {
  std::vector<const Record*> queue = AllJobs();
  std::erase_if(queue,
                [&](const Record* job) { return job->large() || HeirOf(*job) != coordinator; });
  return queue;
}

std::vector<uint64_t> Dispatcher::FitCoordinators() const {
  std::vector<uint64_t> fit;
  for (const auto& [incarnation, record] : board_->coordinators()) {
    if (presence_->IsFit(incarnation)) fit.push_back(incarnation);
  }
  return fit;
}

// Its driver, or else the one of the fit coordinators that all agree on without a word. For a large
// job that is the last, since the first does the chores.
uint64_t Dispatcher::HeirOf(const Record& job) const {
  const bool stays = !job.large() || job.state() == Record::RUNNING;
  if (stays && presence_->IsFit(job.driver())) return job.driver();
  const std::vector<uint64_t> fit = FitCoordinators();
  if (fit.empty()) return job.driver();
  return job.large() ? fit.back() : fit[job.id() % fit.size()];
}

Task<std::optional<StoredJob>> Dispatcher::Submit(JobRequest request, const pb::TeamRecord& team,
                                                  MetaTransaction quota) {
  Arrival arrival{.job = std::move(request.job)};
  Record& job = arrival.job;
  co_await coordinator_->fleet.membership.Settled();
  job.set_large(IsLarge(capacity(), std::max(job.input_bytes(), BytesAsStored(job))));
  if (job.large()) co_await board_->Refresh();
  job.set_disk_bytes(
      PeakDiskBytes(job, coordinator_->fleet.membership.CopiesPossible(job.copies())));
  // A refusal is final, so it must not rest on heartbeats from before the request.
  if (!WhyNeverFits(job, request.inputs).empty()) {
    co_await UntilDisksAreHeard(coordinator_->host, coordinator_->fleet.membership);
    coordinator_->room.Review();
    capacity_measured_at_.reset();
  }
  CheckRoom(job, request.inputs, team);
  if (team.jobs_max() == 0) {
    co_await ClaimJobSlot(coordinator_->host, coordinator_->catalog.meta, job.team(), quota);
  }
  const auto is_cache = [](const StoredDataset& input) { return input->contents().cached(); };
  if (std::ranges::none_of(request.inputs, is_cache)) coordinator_->room.NoteUsesNoCache(job);
  Place(job);
  arrivals_.push_back(arrival);
  auto stored = co_await coordinator_->catalog.jobs.Create(job, request.inputs, std::move(quota));
  if (stored) Adopt(*stored, std::move(request.inputs));
  co_return stored;
}

uint64_t Dispatcher::DiskBytesOf(const std::vector<StoredDataset>& inputs) const {
  return InputDiskBytes(inputs, coordinator_->fleet.membership.CopiesPossible(
                                    coordinator_->options.DocumentCopies()));
}

// Empty if it may fit some day. The survivors of a loss hold at least one copy of its input.
std::string Dispatcher::WhyNeverFits(const Record& job, const std::vector<StoredDataset>& inputs) {
  const Capacity& now = capacity();
  if (now.workers == 0 || !now.is_all_known) return "";
  if (job.disk_bytes() + DiskBytesOf(inputs) > now.disk_total_bytes) {
    return fmt::format(
        "it needs {} of disk besides the {} that its input takes, and the workers have {} in all",
        FormatSize(job.disk_bytes()), FormatSize(DiskBytesOf(inputs)),
        FormatSize(now.disk_total_bytes));
  }
  const RoomClaim claim = RoomClaim::OfEpoch(EpochDiskBytes(job), job.copies(), 0);
  const int64_t left =
      now.rebuilds.headroom.LeftIfEmpty(claim) - static_cast<int64_t>(InputDiskBytes(inputs, 1));
  if (left >= 0 || !now.is_whole) return "";
  return fmt::format(
      "to hold its input and rebuild its epoch, the workers that a loss would leave need {} more "
      "disk",
      FormatSize(-left));
}

void Dispatcher::CheckRoom(const Record& job, const std::vector<StoredDataset>& inputs,
                           const pb::TeamRecord& team) {
  if (const std::string why = WhyNeverFits(job, inputs); !why.empty()) {
    throw Error(ErrorKind::kInvalid, "the job can never fit: {}", why);
  }
  // The board lags, but refuses most of those that would find no slot, and without a read.
  const auto of_team = [&job](const Record* other) { return other->team() == job.team(); };
  if (team.jobs_max() == 0 &&
      std::cmp_greater_equal(std::ranges::count_if(AllJobs(), of_team), kJobSlots)) {
    throw Error(ErrorKind::kExhausted, "team {} is at its quota of {} queued or running jobs",
                job.team(), kJobSlots);
  }
}

void Dispatcher::Place(Record& job) {
  job.set_driver(presence_->self());
  std::vector<const Record*> queue = job.large() ? LargeQueue() : SmallQueue(presence_->self());
  job.set_turn(NextTurn(queue, job));
  if (job.large() || !presence_->IsFit(presence_->self())) return;
  queue.push_back(&job);
  for (const Verdict& verdict : JudgeAmongAll(queue)) {
    if (verdict.job == &job && verdict.kind == Verdict::kStart && !verdict.is_contested)
      MarkRunning(job);
  }
}

void Dispatcher::MarkRunning(Record& job) const {
  if (job.attempts() == 0) {
    const uint64_t records = job.has_mix() ? MixedRecordsPlausibleMax(job.mix()) : job.records();
    job.set_cells(ChooseCells(coordinator_->fleet.membership, records, BytesAsStored(job)));
  }
  job.set_state(Record::RUNNING);
  job.set_driver(presence_->self());
  job.set_attempts(job.attempts() + 1);
  if (job.has_awaited()) job.mutable_awaited()->set_is_back(true);
}

void Dispatcher::Adopt(const StoredJob& job, std::vector<StoredDataset> inputs) {
  board_->Note(job.record);
  if (job->state() != Record::RUNNING) return;
  coordinator_->room.NoteRunning(job.record);
  DrivenJob& driven = driven_.try_emplace(JobId(job->id()), coordinator_->host).first->second;
  driven.task.Spawn(Drive(job, std::move(inputs), driven));
}

Task<> Dispatcher::Run() {
  for (;;) {
    const Instant since = coordinator_->host.Now();
    co_await WaitAtMost(coordinator_->host, board_->changed(), kBlindDrivingMax);
    if (coordinator_->host.Now() - since >= kBlindDrivingMax) {
      driven_.clear();
      continue;
    }
    reasons_.clear();
    for (const auto& [id, job] : board_->jobs()) {
      if (job.state() == Record::RUNNING) coordinator_->room.NoteRunning(job);
    }
    std::erase_if(driven_, [this](const auto& entry) {
      const DrivenJob& driven = entry.second;
      if (driven.task.running() == 0) return true;
      // The board may show a job's end before the driver hears the answer to its own write.
      if (!driven.claimed || driven.progress.ending || IsMine(entry.first)) return false;
      // Nobody takes over a job that was cancelled, and its tasks hold memory that the next needs.
      if (!board_->jobs().contains(entry.first))
        DropRuns(coordinator_->fleet, entry.first, UINT32_MAX);
      return true;
    });
    if (presence_->IsFit(presence_->self())) {
      Dispatch();
    } else {
      last_unfit_ = coordinator_->host.Now();
    }
  }
}

void Dispatcher::Dispatch() {
  const bool takes_over = coordinator_->host.Now() - last_unfit_ >= kNewcomerWait;
  for (const auto& [id, job] : board_->jobs()) {
    if (job.state() != Record::RUNNING || HeirOf(job) != presence_->self()) continue;
    if (takes_over || IsMine(id)) Start(job);
  }
  std::vector<const Record*> mine = AllJobs();
  std::erase_if(mine, [&](const Record* job) {
    return TimesOutOfRoom(*job) == 0 || (!job->large() && HeirOf(*job) != presence_->self());
  });
  resuming_.Follow(mine);
  StartLarge();
  StartSmall();
  ClearAfterThoseThatGaveWay();
  WatchAwaitedInputs();
}

std::vector<const Record*> Dispatcher::JobsAside() const {
  std::vector<const Record*> jobs;
  for (const auto& [id, job] : board_->jobs()) {
    if (StandsAside(job) && HeirOf(job) == presence_->self()) jobs.push_back(&job);
  }
  std::ranges::sort(jobs, {}, [](const Record* job) { return std::pair(job->turn(), job->id()); });
  return jobs;
}

Dispatcher::InputKey Dispatcher::KeyOf(const pb::AwaitedInput& awaited) {
  return {awaited.has_quota() ? awaited.quota().job() : awaited.dataset_id(), awaited.part_case(),
          awaited.block()};
}

void Dispatcher::WatchAwaitedInputs() {
  std::set<InputKey> wanted;
  for (const Record* job : JobsAside()) {
    const InputKey key = *wanted.insert(KeyOf(job->awaited())).first;
    TaskGroup& watch = input_watches_.try_emplace(key, coordinator_->host).first->second;
    if (watch.running() == 0) watch.Spawn(RecallOnceBack(job->awaited()));
  }
  std::erase_if(input_watches_, [&](const auto& watch) {
    return !wanted.contains(watch.first) && watch.second.running() == 0;
  });
}

// Any other failure, such as a root that was withdrawn, is for the jobs' drivers to tell.
Task<> Dispatcher::RecallOnceBack(pb::AwaitedInput awaited) {
  for (bool was_away = false;; was_away = true) {
    co_await coordinator_->host.Sleep(kWatchPause + (kWatchPauseForEach * input_watches_.size()));
    auto away = co_await Try(IsStillAway(*coordinator_, awaited));
    std::vector<Record> waiting;
    for (const Record* job : JobsAside()) {
      if (KeyOf(job->awaited()) == KeyOf(awaited)) waiting.push_back(*job);
    }
    if (waiting.empty()) co_return;
    if (away.ok() ? away.value() : away.Is(ErrorKind::kUnavailable)) continue;
    for (const Record& job : waiting) {
      if (!(co_await Try(Recall(job, was_away))).ok()) break;
    }
    co_return;
  }
}

// With a new turn, or jobs whose input comes and goes would always be ahead of the others.
Task<> Dispatcher::Recall(Record seen, bool was_away) {
  std::optional<StoredJob> job;
  co_await ReadJob(coordinator_->catalog.jobs, seen, job);
  if (!job || !StandsAside(job->record)) co_return;
  job->record.mutable_awaited()->set_is_back(true);
  if (was_away) job->record.mutable_awaited()->clear_io_errors();
  job->record.set_turn(NextTurn(seen.large() ? LargeQueue() : SmallQueue(HeirOf(seen)), seen));
  job = co_await coordinator_->catalog.jobs.Update(*std::move(job));
  if (job) board_->Note(job->record);
}

// Workers are told again whenever the job or the membership changes, since any of them may miss it.
void Dispatcher::ClearAfterThoseThatGaveWay() {
  const Fleet fleet = coordinator_->fleet;
  const auto cleared = std::exchange(cleared_, {});
  for (const auto& [id, job] : board_->jobs()) {
    if (job.gave_way() == 0 || HeirOf(job) != presence_->self()) continue;
    const std::tuple occasion(id, job.gave_way(), job.attempts(), fleet.membership.generation());
    cleared_.insert(occasion);
    if (cleared.contains(occasion)) continue;
    DropRuns(fleet, id, job.cells());
  }
}

// Where room is scarce, coordinators take turns. Each first reads the catalog, since the last one's
// jobs may have come and gone between two looks at the board.
void Dispatcher::StartSmall() {
  std::vector<Record> contested;
  for (const Verdict& verdict : JudgeAmongAll(SmallQueue(presence_->self()))) {
    if (verdict.kind != Verdict::kStart || IsUnderWay(JobId(verdict.job->id()))) continue;
    if (verdict.is_contested) {
      contested.push_back(*verdict.job);
    } else {
      Start(*verdict.job);
    }
  }
  if (contested.empty() || !being_admitted_.empty() ||
      !coordinator_->room.HasSeenAdmissions(board_->admissions_revision())) {
    return;
  }
  being_admitted_ = std::move(contested);
  admitting_.Spawn(Admit(board_->Admission()));
}

// All that fit start in one transaction. One by one, each would wait for several answers of etcd,
// and so for several turns of a loop that the running jobs keep busy.
void Dispatcher::StartLarge() {
  if (!being_admitted_.empty()) return;
  for (const Verdict& verdict : JudgeAmongAll(LargeQueue())) {
    if (verdict.kind != Verdict::kStart || IsUnderWay(JobId(verdict.job->id()))) continue;
    being_admitted_.push_back(*verdict.job);
  }
  if (being_admitted_.empty()) return;
  const std::pair offer(JobId(being_admitted_.front().id()), HeirOf(being_admitted_.front()));
  if (offer.second == presence_->self()) {
    admitting_.Spawn(Admit(board_->Admission()));
    return;
  }
  being_admitted_.clear();
  if (std::exchange(last_offer_, offer) != offer) presence_->Nudge(offer.second);
}

bool Dispatcher::IsUnderWay(JobId id) const {
  const auto is_it = [id](const Record& job) { return job.id() == id; };
  return driven_.contains(id) || std::ranges::any_of(being_admitted_, is_it) ||
         std::ranges::any_of(arrivals_, is_it, &Arrival::job);
}

void Dispatcher::Start(const Record& job) {
  if (IsUnderWay(JobId(job.id()))) return;
  DrivenJob& driven = driven_.try_emplace(JobId(job.id()), coordinator_->host).first->second;
  driven.task.Spawn(ClaimAndDrive(job, driven));
}

// Marks as running those that are still as they were seen, or the first of them. Large and
// contested jobs that were queued need the board's `admission`.
Task<std::vector<StoredJob>> Dispatcher::Claim(std::vector<Record> seen,
                                               MetaTransaction admission) {
  Jobs& jobs = coordinator_->catalog.jobs;
  std::vector<std::optional<StoredJob>> found(seen.size());
  const auto read = [&](size_t index) { return ReadJob(jobs, seen[index], found[index]); };
  co_await ForEach(coordinator_->host, seen.size(), seen.size(), read);
  std::vector<StoredJob> claimed;
  for (size_t record_bytes = 0; std::optional<StoredJob> & job : found) {
    if (!job || record_bytes > kClaimBytesAmple) continue;
    record_bytes += job->record.ByteSizeLong();
    MarkRunning(claimed.emplace_back(std::move(*job)).record);
  }
  if (!claimed.empty() && !co_await jobs.UpdateAll(claimed, std::move(admission))) claimed.clear();
  co_return claimed;
}

// It never throws.
Task<std::vector<StoredJob>> Dispatcher::TryToClaim(std::vector<Record> seen,
                                                    MetaTransaction admission) {
  auto claimed = co_await Try(Claim(std::move(seen), admission));
  if (!claimed.ok()) co_await coordinator_->host.Sleep(kBoardPeriod);
  if (!admission.puts.empty() || !claimed.ok() || claimed.value().empty()) board_->Nudge();
  co_return claimed.ok() ? std::move(claimed.value()) : std::vector<StoredJob>();
}

Task<> Dispatcher::Admit(MetaTransaction admission) {
  for (const StoredJob& job : co_await TryToClaim(being_admitted_, admission)) Adopt(job, {});
  being_admitted_.clear();
}

Task<> Dispatcher::ClaimAndDrive(Record seen, DrivenJob& driven) {
  const std::vector<StoredJob> claimed =
      co_await TryToClaim(std::vector(1, seen), MetaTransaction());
  if (claimed.empty()) co_return;
  board_->Note(claimed.front().record);
  coordinator_->room.NoteRunning(claimed.front().record);
  co_await Drive(claimed.front(), std::vector<StoredDataset>(), driven);
}

Task<> Dispatcher::Drive(StoredJob job, std::vector<StoredDataset> inputs, DrivenJob& driven) {
  Host& host = coordinator_->host;
  const JobId id(job->id());
  driven.claimed = true;
  host.Log("job_started", "job {} of team {}, {}, attempt {}", IdText(id), job->team(),
           FormatSize(job->bytes()), job->attempts());
  JobStart start{.inputs = std::move(inputs),
                 .crowded = IsLarge(capacity(), BytesBesides(job.record))};
  const Priority priority = PriorityOf(job.record, AllJobs());
  const auto ended = co_await AtPriority(
      host, priority,
      DriveJob(*coordinator_, *presence_, std::move(job), std::move(start), driven.progress));
  if (!ended) {
    board_->NoteGone(id);
    co_return;
  }
  board_->Note(ended->record);
  if (!IsActive(ended->record) && ended->record.state() != Record::CANCELLED) {
    CountEnd(ended->record);
    if (just_ended_.size() == kJustEndedMax) just_ended_.pop_back();
    just_ended_.push_front(*ended);
  }
  host.Log("job_left", "job {} is {} after {:.3f} s {}", IdText(id),
           IsActive(ended->record) ? "unfinished" : StateName(ended->record),
           Seconds(host.Now() - driven.began), ended->record.error());
}

void Dispatcher::CountEnd(const Record& job) {
  const std::string state(StateName(job));
  coordinator_->counters.NoteTeam(job.team(), job.team_id());
  coordinator_->counters.Add(kEnded, job.team(), state, 1);
  coordinator_->counters.Add(kEndedBytes, job.team(), state, static_cast<double>(job.bytes()));
}

const StoredJob* Dispatcher::JustEnded(JobId job) const {
  const auto found = std::ranges::find(just_ended_, job, [](auto& ended) { return ended->id(); });
  return found == just_ended_.end() ? nullptr : &*found;
}

Task<> Dispatcher::UntilNotMine(JobId job) {
  while (IsMine(job)) co_await board_->changed().Wait();
}

Task<pb::JobProgress> Dispatcher::WatchHere(const pb::WatchJob& watch) {
  Host& host = coordinator_->host;
  co_await Race(host, UntilNotMine(JobId(watch.job())),
                host.Sleep(watch.wait_milliseconds() * 1ms));
  pb::JobProgress progress;
  if (const auto found = driven_.find(JobId(watch.job())); found != driven_.end()) {
    const DrivenJob& driven = found->second;
    progress.set_phase(driven.progress.phase);
    progress.set_fraction(driven.progress.fraction);
    progress.set_waiting_for(driven.progress.waiting_for);
    if (progress.waiting_for().empty()) progress.set_waiting_for(driven.progress.likely_cause);
    progress.mutable_let_go()->Add(driven.progress.let_go.begin(), driven.progress.let_go.end());
    if (driven.progress.pace) *progress.mutable_pace() = *driven.progress.pace;
    progress.set_seconds(Seconds(host.Now() - driven.began));
  }
  co_return progress;
}

Task<pb::JobProgress> Dispatcher::Watch(const Record& job, Duration wait) {
  pb::WatchJob watch;
  watch.set_job(job.id());
  watch.set_wait_milliseconds(wait / 1ms);
  if (job.driver() == presence_->self()) co_return co_await WatchHere(watch);
  const std::optional<pb::Peer> peer = presence_->PeerOf(job.driver());
  if (!peer) co_return pb::JobProgress();
  auto progress =
      co_await Try(coordinator_->fleet.rpc.Ask<pb::JobProgress>(*peer, watch, wait + kPingTimeout));
  co_return progress.ok() ? progress.value() : pb::JobProgress();
}

std::vector<std::pair<const Record*, std::string>> Dispatcher::Phases() const {
  std::vector<std::pair<const Record*, std::string>> phases;
  for (const auto& [id, job] : board_->jobs()) {
    if (HeirOf(job) != presence_->self()) continue;
    const auto driven = driven_.find(id);
    phases.emplace_back(&job, driven == driven_.end() ? "queued" : driven->second.progress.phase);
  }
  return phases;
}

std::string Dispatcher::WhyQueued(JobId job) {
  const auto known = board_->jobs().find(job);
  if (known != board_->jobs().end() && StandsAside(known->second)) {
    return known->second.awaited().what();
  }
  if (known != board_->jobs().end() && known->second.state() == Record::QUEUED &&
      !reasons_.contains(job)) {
    const Record& record = known->second;
    for (const Verdict& verdict :
         JudgeAmongAll(record.large() ? LargeQueue() : SmallQueue(HeirOf(record)))) {
      reasons_[JobId(verdict.job->id())] = Explain(verdict, capacity());
    }
  }
  return reasons_.contains(job) ? reasons_.at(job) : "a coordinator to take it on";
}

}  // namespace eshuf
