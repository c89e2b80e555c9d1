#include "cluster/worker/exchange/order/puller.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"
#include "cluster/worker/exchange/pull_answer.h"
#include "runtime/base/counted.h"

namespace eshuf {
namespace {

constexpr size_t kPullsMin = 2;
constexpr size_t kLargeWorkerPullsMin =
    6;  // Fewer often meet at one source, and leave others idle.
constexpr size_t kPullsMax = 24;
constexpr size_t kWidePullsMax = 48;
constexpr size_t kSmallPullsMax = 96;
constexpr size_t kWavePullsMin = 16;  // Of all tasks on a large worker.
constexpr uint64_t kNarrowBytesMax = 2 * kMiB;

// The window widens only to what arrives in this time, so that a slow link's queue stays short.
constexpr FixedDuration kWideWindowTime = 150ms;

// A task in waves that has stood still for so long may be waiting for work that needs its memory,
// such as reading a lost block from its source again.
constexpr Duration kStandstillMax = 2 * kDeadAfter;

// How many pulls from other workers must have ended, at most, to tell what is usual.
constexpr size_t kPullsToCompare = 8;

// After a few lost packets TCP waits for seconds. A new connection starts afresh.
constexpr FixedDuration kReconnectAfter = 1s;
constexpr size_t kPullsForEachRepeat = 50;

constexpr int kUsualPullsInAStall = 5;

// In waves, a pull makes way for another once it has taken as long as so many usual ones.
constexpr int kUsualPullsInWindow = 2;

// In waves a pull takes a source's runs of several waves, up to about so many bytes or runs.
constexpr uint64_t kPullBytesAmple = 128 * kKiB;
constexpr size_t kRunsInAPullMax = 64;

// A slow source is asked for less, so that its pulls leave the window to the quick ones.
constexpr uint64_t kSlowPullBytesAmple = kPullBytesAmple / 3;

// Each open pull is a connection. Beside the window, one source in so many may be stalling.
constexpr uint64_t kOpenPullsMin = kSmallPullsMax + kPullsMax;
constexpr uint64_t kSourcesForEachStall = 16;

uint64_t SlotsIn(const std::vector<SlotRange>& runs) {
  uint64_t slots = 0;
  for (const SlotRange run : runs) slots += run.size();
  return slots;
}

}  // namespace

bool Puller::Window::is_open() const {
  return !is_blocked && taken < width && taken + slow < width + kPullsMax;
}

Puller::Puller(TaskContext& task, PullQueue& queue, Intake& intake)
    : task_(&task),
      host_(&task.worker.host),
      job_(&task.state.job),
      intake_(&intake),
      queue_(&queue),
      number_(task.state.open_pulls.NewTask()),
      begun_(host_->Now()),
      moved_(begun_) {
  if (!job_->has_waves()) return;
  for (uint32_t wave = 0; wave < job_->waves().count(); ++wave) {
    task.status.add_lacks_wave(queue_->Lacks(wave));
  }
  task.TellDriver();
}

uint64_t Puller::BytesExpected(uint64_t slots) const {
  return ShareStart(intake_->bytes_expected(), slots, job_->slots()) + 1;
}

uint64_t Puller::PieceBytes() const { return BytesExpected(job_->waves().stripe_slots()); }

size_t Puller::PiecesIn(const std::vector<SlotRange>& runs) const {
  return job_->has_waves() ? std::max<size_t>(SlotsIn(runs) / job_->waves().stripe_slots(), 1) : 1;
}

// It has less than half of what a first task gets of a stripe.
bool Puller::IsThin(const std::vector<SlotRange>& runs) const {
  const pb::Waves& waves = job_->waves();
  return 2 * SlotsIn(runs) * task_->places.size() * waves.tasks() <
             uint64_t{waves.stripe_slots()} * job_->cells() &&
         2 * BytesExpected(SlotsIn(runs)) < kPullBytesAmple;
}

size_t Puller::Width() const {
  const WorkerContext& worker = task_->worker;
  if (job_->has_waves()) {
    // An heir needs as many pieces as the task beside it. They widen the window, since a worker
    // that has been given more is a quicker one.
    const uint64_t pieces =
        worker.memory.WavePullWindowBytes() / std::max(worker.counters.piece_bytes, PieceBytes());
    const bool is_large = worker.memory.AmpleBytes() > 0;
    const uint64_t pullers = worker.counters.wave_pullers;
    const size_t most = kSmallPullsMax / (is_large ? DivideUp(pullers, 3) : pullers);
    const size_t own = worker.memory.WavePullWindowBytes() / PieceBytes() / (2 * pullers);
    const size_t width = std::clamp(std::max(pieces, own), kWavePullsMin / pullers, most);
    const bool shares = worker.coordinators.MustMakeWay() || worker.counters.fetches > 0;
    // Those use a narrower window, so each counts for half.
    const uint64_t of_other_jobs = worker.counters.pullers - pullers;
    return std::max(2 * width / (2 + of_other_jobs) / (shares ? 2 : 1), kPullsMin);
  }
  const uint64_t piece_bytes = (BytesExpected(job_->slots()) / sources_total_) + 1;
  const uint64_t pieces = std::min(worker.memory.PullWindowBytes(), kNarrowBytesMax) / piece_bytes;
  const size_t least = worker.memory.AmpleBytes() > 0 ? kLargeWorkerPullsMin : kPullsMin;
  // A small task's time is its number of round trips, and it is soon over.
  if (IsSmallTask(worker.memory, task_->granted_bytes)) {
    return std::clamp(pieces, least, kSmallPullsMax);
  }
  const uint64_t pullers = worker.counters.pullers;
  const size_t narrow = std::clamp(pieces / pullers, least, kPullsMax);
  // What large tasks have in flight is the queue that every step of a small job stands in.
  if (worker.coordinators.MustMakeWay()) return DivideUp(narrow, 2);
  const uint64_t pieces_max = worker.memory.PullWindowBytesMax(worker.link_users) / piece_bytes;
  const uint64_t soon_in = pulls_done_ * kWideWindowTime / (host_->Now() - begun_ + 1ms);
  return std::max(narrow, std::min({soon_in, pieces_max / pullers, kWidePullsMax}));
}

Task<Puller::End> Puller::Run() {
  JobState& state = task_->state;
  const Counted puller(task_->worker.counters.pullers);
  const Counted wave_puller(task_->worker.counters.wave_pullers, job_->has_waves() ? 1 : 0);
  const Counted piece(task_->worker.counters.piece_bytes,
                      job_->has_waves() && !task_->extra ? PieceBytes() : 0);
  End end = End::kDone;
  while (!intake_->failed() && queue_->slots_received() < job_->slots()) {
    if (MustLetGo()) end = End::kLetsGo;
    if (state.sources.changes() != changes_followed_ && !FollowSources()) end = End::kStartsOver;
    if (end != End::kDone) break;
    const double unused = StartPulls();
    const Instant now = host_->Now();
    if (now - reported_ >= kReviewInterval) Report();
    co_await WaitAtMost(*host_, state.news, kReviewInterval);
    // A pause of this worker's own is no idle time.
    if (job_->has_waves()) NoteIdle(unused, std::min(host_->Now() - now, kReviewInterval));
  }
  pulls_.clear();
  queue_->PutAllBack();
  if (end == End::kDone) Report();
  co_return end;
}

bool Puller::MustLetGo() const {
  const Duration still = host_->Now() - moved_;
  if (!job_->has_waves()) return still > kLateMargin && task_->memory.IsNeededForRun();
  return still > kStandstillMax + task_->state.slack && task_->worker.work.shuts_out_any();
}

// That a pull was only held shows when it is answered, and is then made up for.
void Puller::NoteIdle(double unused, Duration waited) {
  const double held = std::min(seconds_held_, (1 - unused) * Seconds(waited));
  seconds_held_ = std::min(seconds_held_ - held, Seconds(kRunWait));
  task_->status.set_seconds_idle(task_->status.seconds_idle() + (unused * Seconds(waited)) + held);
}

void Puller::PutBack(Pull& pull) {
  for (const SlotRange run : std::exchange(pull.runs, {})) queue_->SetAsked(run, false);
  pull.list_versions.clear();
  queue_->LineUp(pull.source);
}

size_t Puller::DropPulls(const std::function<bool(const Pull&)>& unwanted) {
  return pulls_.remove_if([&](Pull& pull) {
    if (!unwanted(pull)) return false;
    PutBack(pull);
    return true;
  });
}

// A call goes on although its wave has closed, since its runs may still exist. A new list may mean
// that a run has been made again, so what has failed begins afresh.
bool Puller::IsStillListed(const Pull& pull) const {
  const SourceList& list = task_->state.sources;
  for (size_t index = 0; index < pull.runs.size(); ++index) {
    const uint32_t wave = WaveOf(job_->waves(), pull.runs[index].begin);
    const uint64_t version = list.VersionOf(wave);
    if (version == 0 ? pull.busy() : version == pull.list_versions[index]) continue;
    if (!pull.busy() || pull.failed ||
        std::ranges::count(list.RunsOf(wave, pull.source), pull.runs[index]) == 0 ||
        list.id(pull.source) != pull.peer.id()) {
      return false;
    }
  }
  return true;
}

bool Puller::FollowSources() {
  const SourceList& list = task_->state.sources;
  if (!queue_->FollowList()) return false;
  Duration longest{};
  const size_t given_up = DropPulls([&](const Pull& pull) {
    if (IsStillListed(pull)) return false;
    if (pull.busy() && !pull.failed) longest = std::max(longest, host_->Now() - pull.asked);
    return true;
  });
  wasted_ += longest;
  changes_followed_ = list.changes();
  sources_total_ = list.sources_max();
  if (given_up > 0) Report();
  return true;
}

// Each source gets no more than its share of the pulls, or they would gather at the slowest and
// leave other links idle.
bool Puller::TakeTurn(uint32_t source, size_t width) {
  return !job_->has_waves() ||
         task_->state.open_pulls.TakeTurn(task_->state.sources.id(source), number_,
                                          std::max<size_t>(width / sources_total_, 1));
}

std::vector<SlotRange> Puller::RunsToAskFor(uint32_t source) const {
  const uint64_t ample_bytes = times_.IsSlow(source) ? kSlowPullBytesAmple : kPullBytesAmple;
  return queue_->RunsWanted(source, [&](size_t runs, uint32_t slots, SlotRange next) {
    const uint64_t bytes = BytesExpected(slots + next.size());
    // Only a wide job rounds up. Among few sources, large pulls from slow ones fill the window.
    const uint64_t counted = sources_total_ > kWidePullsMax ? BytesExpected(slots) : bytes;
    const bool is_ample = job_->has_waves() && slots >= job_->waves().stripe_slots() &&
                          (counted >= ample_bytes || runs >= kRunsInAPullMax);
    return !is_ample && runs < runs_at_once_ && bytes <= intake_->PullBytesMax();
  });
}

// While few have ended. If none has, those whose bytes are still arriving tell.
Duration Puller::UsualPullAtLeast(Instant now) const {
  if (pulls_done_ > 0) return pull_time_ / pulls_done_;
  const auto arrives = [](const Pull& one) { return one.share_arrived != nullptr; };
  const bool most_arrive =
      2 * std::ranges::count_if(pulls_, arrives) > std::ranges::count_if(pulls_, &Pull::busy);
  return most_arrive ? now - begun_ : 0s;
}

// Pulls vary widely, so three times their mean counts as usual, and more for one that asks for
// more. If all sources are slow, moving their runs only cuts off the pulls, so each gets as long as
// has been lost that way.
bool Puller::IsLate(const Pull& pull, Instant now) const {
  if (pull.yields == Yield::kHere || (pull.lacks_room && job_->has_waves())) return false;
  const bool may_be_held = job_->has_waves() && !pull.answering;
  const Duration waited = now - pull.asked - (may_be_held ? kRunWait : 0s);
  if (!pull.busy() || waited <= wasted_ + task_->state.slack) return false;
  if (pulls_done_ < std::clamp<size_t>(sources_total_ / 2, 2, kPullsToCompare)) {
    return !pull.answering && waited > LateAfter(kLateMargin) &&
           waited > LateAfter(UsualPullAtLeast(now));
  }
  const Duration mean =
      std::max<Duration>(pull_time_ / pulls_done_, pull_time_ * SlotsIn(pull.runs) / slots_pulled_);
  return waited > LateAfter(3 * mean);
}

// A pull makes way for another once it is late, and in waves already when it is slow.
Duration Puller::TimeInWindow() const {
  if (!job_->has_waves() || pulls_done_ < kPullsToCompare) return Duration::max();
  return std::max<Duration>(kUsualPullsInWindow * recent_pull_time_, kReviewInterval);
}

// In waves a stall costs nothing while other sources deliver, and a new connection costs much.
bool Puller::HasStalled(const Pull& pull, Instant now) const {
  if (now - pull.asked <= kReconnectAfter || !IsLate(pull, now)) return false;
  if (!job_->has_waves()) return !pull.answering;
  return pull.peer.id() != task_->worker.id && now - moved_ > kLateMargin &&
         (!pull.answering || (pulls_done_ >= kPullsToCompare &&
                              now - pull.asked > kUsualPullsInAStall * recent_pull_time_));
}

Puller::Window Puller::MeasureWindow() const {
  const Instant now = host_->Now();
  const Duration time_in_window = TimeInWindow();
  Window window{.width = Width()};
  for (const Pull& pull : pulls_) {
    if (!pull.busy() || pull.failed) continue;
    const bool is_late = IsLate(pull, now);
    const bool is_in_window = pull.yields == Yield::kNo
                                  ? !is_late && now - pull.asked <= time_in_window
                                  : pull.yields == Yield::kHere;
    if (is_in_window) {
      window.taken += PiecesIn(pull.runs);
    } else if (pull.answering || pull.yields == Yield::kAtSource || !job_->has_waves()) {
      ++window.slow;
    }
    window.unanswered += pull.answering || is_late ? 0 : 1;
  }
  return window;
}

// Takes room for a pull. If there is none, the window is blocked.
bool Puller::Admit(const std::vector<SlotRange>& runs, Window& window) {
  const bool must_wait = job_->has_waves() &&
                         !task_->state.open_pulls.HasRoom(
                             IsThin(runs), kOpenPullsMin + (sources_total_ / kSourcesForEachStall));
  window.is_blocked =
      must_wait || !intake_->Admits(BytesExpected(SlotsIn(runs)), window.unanswered);
  if (window.is_blocked) return false;
  window.taken += PiecesIn(runs);
  ++window.unanswered;
  return true;
}

void Puller::Ask(Pull& pull, std::vector<SlotRange> runs) {
  const SourceList& list = task_->state.sources;
  task_->worker.counters.pulls.Add(task_->extra || pull.failed || pull.asked_again);
  for (const SlotRange run : runs) {
    queue_->SetAsked(run, true);
    pull.list_versions.push_back(list.VersionOf(WaveOf(job_->waves(), run.begin)));
  }
  pull.runs = std::move(runs);
  pull.answering = pull.lacks_room = pull.is_unpaid = false;
  pull.yields = Yield::kNo;
  pull.call.Spawn(
      Call(pull, std::make_unique<OpenPulls::Pull>(task_->state.open_pulls, number_,
                                                   WorkerId(pull.peer.id()), IsThin(pull.runs))));
}

// A pull that has failed takes no room in the window, so that a dead source does not stop the rest.
void Puller::AskAgain(const Window& window) {
  const Instant now = host_->Now();
  for (Pull& pull : pulls_) {
    if (pull.busy()) {
      const bool may_repeat =
          !pull.asked_again && asked_again_ <= 1 + (pulls_done_ / kPullsForEachRepeat);
      if (!may_repeat || pull.runs.empty() || !HasStalled(pull, now)) continue;
      pull.asked_again = true;
      ++asked_again_;
      pull.call.Cancel();
    } else if (now >= pull.retry_at && pull.source < task_->state.sources.sources() &&
               TakeTurn(pull.source, window.width) &&
               intake_->Admits(BytesExpected(SlotsIn(pull.runs)), window.unanswered)) {
      pull.asked = now;
    } else {
      continue;
    }
    PutBack(pull);
    std::vector<SlotRange> runs = RunsToAskFor(pull.source);
    if (!runs.empty()) Ask(pull, std::move(runs));
  }
}

// Returns the part of the window that stays unused for want of runs.
double Puller::StartPulls() {
  DropPulls([](const Pull& pull) { return !pull.busy() && (!pull.failed || pull.runs.empty()); });
  if (task_->worker.link_in.IsFullOfRescues()) {
    DropPulls([](const Pull& pull) { return pull.busy() && pull.is_unpaid; });
  }
  Window window = MeasureWindow();
  AskAgain(window);
  const auto is_free = [&](uint32_t source) {
    const auto forbids_a_second = [&](const Pull& pull) {
      return pull.source == source && (!job_->has_waves() || pull.failed);
    };
    return std::ranges::none_of(pulls_, forbids_a_second) && TakeTurn(source, window.width);
  };
  while (window.is_open()) {
    std::optional<uint32_t> source = queue_->TakeSource(is_free);
    if (!source) source = queue_->TakeSource(is_free);  // One that it has just passed over.
    if (!source) break;
    std::vector<SlotRange> runs = RunsToAskFor(*source);
    if (runs.empty()) continue;
    const bool is_admitted = Admit(runs, window);
    if (!is_admitted || job_->has_waves()) queue_->LineUp(*source);
    if (!is_admitted) break;
    Pull& pull = pulls_.emplace_back(*host_);
    pull.peer = task_->state.sources.peer(*source);
    pull.source = *source;
    pull.asked = host_->Now();
    Ask(pull, std::move(runs));
  }
  if (!window.is_open()) return 0;
  const auto wanted = static_cast<double>(std::min(window.width, sources_total_));
  return std::max(1 - (static_cast<double>(window.taken + window.slow) / wanted), 0.0);
}

void Puller::Report() {
  const Instant before = std::exchange(reported_, host_->Now());
  pb::TaskStatus& status = task_->status;
  status.set_fraction(kFractionPulled *
                      (1.0 * queue_->slots_received() / std::max(job_->slots(), 1U)));
  intake_->Report(status);
  status.clear_stuck_on();
  status.clear_runs_missing();
  status.clear_lists_missed();
  for (const auto [wave, version] : queue_->set_aside()) status.add_lists_missed(version);
  double slots_arriving = 0;
  double bytes_arriving = 0;
  for (const Pull& pull : pulls_) {
    const double share = pull.share_arrived ? pull.share_arrived() : 0;
    slots_arriving += share * static_cast<double>(SlotsIn(pull.runs));
    bytes_arriving += share * static_cast<double>(pull.bytes);
    if (pull.lacks_runs) {
      for (size_t index = 0; index < pull.runs.size(); ++index) {
        pb::MissingRun& missing = *status.add_runs_missing();
        SetRange(missing, pull.runs[index]);
        missing.set_list_version(pull.list_versions[index]);
      }
    } else if (pull.failed || IsLate(pull, reported_)) {
      status.add_stuck_on(pull.peer.id());
    }
  }
  status.set_bytes_arriving(static_cast<uint64_t>(bytes_arriving));
  status.set_fraction_arriving(
      static_cast<float>(kFractionPulled * slots_arriving / std::max(job_->slots(), 1U)));
  // A pause of this worker's own does not count.
  ReportBrokenLinks(std::min(reported_ - before, kLateMargin));
}

// A pull ends when its runs move, so the waits for one source add up until it answers.
void Puller::ReportBrokenLinks(Duration passed) {
  std::set<WorkerId> awaited;
  for (const Pull& pull : pulls_) {
    if (pull.awaits_answer) awaited.emplace(pull.peer.id());
  }
  // With only one other source, no pull may ever end to show what is usual.
  Duration timeout = sources_total_ <= 2 ? kPullTimeout : Duration::max();
  if (pulls_done_ > 0) {
    timeout = std::max<Duration>(kDeadAfter, kUsualPullsInAStall * pull_time_ / pulls_done_);
  }
  // A pair of machines can stall for seconds, and in waves that costs nothing while others deliver.
  if (job_->has_waves() && reported_ - moved_ < kRunWait)
    passed = passed * (kDeadAfter / 1ms) / (kPullTimeout / 1ms);
  task_->status.clear_cut_off_from();
  for (const WorkerId source : awaited) {
    const Duration waited = unanswered_for_[source] += passed;
    if (waited - task_->state.slack > timeout) task_->status.add_cut_off_from(source);
  }
}

void Puller::NoteAnswer(Pull& pull) {
  pull.awaits_answer = false;
  unanswered_for_.erase(WorkerId(pull.peer.id()));
}

// Leaves the pull with the runs whose data follows.
void Puller::NoteReply(Pull& pull, const pb::PullReply& reply) {
  const Duration held = 1ms * reply.held_ms();
  pull.asked += held;
  seconds_held_ += Seconds(std::min(held, TimeInWindow())) *
                   static_cast<double>(PiecesIn(pull.runs)) /
                   static_cast<double>(std::max(std::min(Width(), sources_total_), pulls_.size()));
  const std::vector<SlotRange> runs = std::exchange(pull.runs, {});
  const std::vector<uint64_t> versions = std::exchange(pull.list_versions, {});
  for (size_t index = 0; index < runs.size(); ++index) {
    const pb::PullReply::Run state = reply.runs(static_cast<int>(index));
    if (state == pb::PullReply::READY) {
      pull.runs.push_back(runs[index]);
      pull.list_versions.push_back(versions[index]);
      continue;
    }
    queue_->SetAsked(runs[index], false);
    const uint32_t wave = WaveOf(job_->waves(), runs[index].begin);
    if (state == pb::PullReply::LACKS_PLACES &&
        task_->state.sources.VersionOf(wave) == versions[index]) {
      queue_->SetAside(wave);
    }
  }
}

// The intake has the pieces now, so nothing may be awaited before this.
void Puller::NoteReceived(Pull& pull, uint64_t bytes) {
  moved_ = host_->Now();
  pb::TaskStatus& status = task_->status;
  status.set_bytes_pulled(status.bytes_pulled() + bytes);
  for (const SlotRange run : pull.runs) {
    queue_->NoteReceived(run);
    const uint32_t wave = WaveOf(job_->waves(), run.begin);
    if (!job_->has_waves() || queue_->Lacks(wave)) continue;
    status.set_lacks_wave(static_cast<int>(wave), false);
    task_->TellDriver();
  }
  if (pull.peer.id() != task_->worker.id) {
    const Duration took = moved_ - pull.asked;
    ++pulls_done_;
    slots_pulled_ += SlotsIn(pull.runs);
    pull_time_ += took;
    times_.Note(pull.source, Seconds(took));
    const auto weight = static_cast<int64_t>(std::min(pulls_done_, 4 * kPullsToCompare));
    recent_pull_time_ += (took - recent_pull_time_) / weight;
  }
  PutBack(pull);
}

Task<> Puller::Call(Pull& pull, std::unique_ptr<OpenPulls::Pull> open) {
  const Result<> received = co_await Try(Receive(pull));
  open.reset();
  pull.failed = !received.ok();
  if (!received.Is(ErrorKind::kUnavailable)) NoteAnswer(pull);
  pull.lacks_runs = received.Is(ErrorKind::kNotFound) || received.Is(ErrorKind::kCorrupt);
  if (!received.ok()) {
    // A source drops a puller that takes its frames too slowly, and the whole pull is then lost.
    if (pull.answering && !pull.runs.empty())
      runs_at_once_ = std::min(runs_at_once_, DivideUp(pull.runs.size(), 2));
    pull.retry_at = host_->Now() + kPauseBeforeRetry;
  }
  task_->state.news.NotifyAll();
}

// False unless some of the runs are in this worker's memory, none is on its disk, and there is
// room. A pull may be cancelled at any time, so it must not wait for a disk.
Task<bool> Puller::CopyOwn(Pull& pull, const pb::Pull& request) {
  JobState& state = task_->state;
  const pb::PullReply reply = PrepareReply(state, request);
  const std::vector<SlotRange> ready = RunsReady(request, reply);
  if (ready.empty() || (!job_->has_waves() && ready != pull.runs)) co_return false;
  PieceReader pieces(state.plan, CellsOf(request));
  for (const SlotRange run : ready) {
    if (std::ranges::any_of(*state.runs.Get(run), &RunPart::on_disk)) co_return false;
    pieces.Add(state.runs.Get(run));
  }
  const auto copy = [&](std::span<char> room) {
    pull.answering = true;
    return host_->Offload([&pieces, room] { pieces.Read(room, /*past_cache=*/true); });
  };
  const uint64_t bytes = pieces.Locate();
  if (!co_await intake_->Take(bytes, copy)) co_return false;
  NoteReply(pull, reply);
  NoteReceived(pull, bytes);
  for (const SlotRange run : ready) state.runs.Acknowledge(run, CellsOf(request));
  co_return true;
}

// The wait for the healer's copies is not the source's fault, and so does not make the pull late.
Task<> Puller::YieldHere(Pull& pull, LinkShare::Transfer& transfer) {
  pull.yields = Yield::kHere;
  pull.awaits_answer = false;
  co_await transfer.AwaitTurn();
  pull.yields = Yield::kNo;
  pull.asked = host_->Now();
}

// The pull's time runs only once the next notice is due.
void Puller::NoteYieldAtSource(Pull& pull) {
  pull.yields = Yield::kAtSource;
  pull.asked = host_->Now() + kYieldNoticePeriod;
  unanswered_for_.erase(WorkerId(pull.peer.id()));
}

Task<> Puller::Receive(Pull& pull) {
  pb::Pull request;
  request.set_job(task_->state.job.id());
  SetRange(request, task_->places);
  for (const SlotRange run : pull.runs) {
    SetRange(*request.add_runs(), run);
    if (!job_->has_waves()) continue;
    request.add_opened(task_->state.sources.Opened(WaveOf(job_->waves(), run.begin)).value_or(0));
  }
  if (pull.peer.id() == task_->worker.id) {
    if (co_await CopyOwn(pull, request)) co_return;
  }
  std::optional<LinkShare::Transfer> transfer;
  if (pull.peer.id() != task_->worker.id) {
    request.set_bytes_expected(BytesExpected(SlotsIn(pull.runs)));
    transfer.emplace(task_->worker.link_in, LinkClassOfJob(*host_), request.bytes_expected());
    if (!transfer->has_begun()) co_await YieldHere(pull, *transfer);
    pull.is_unpaid =
        LinkClassOfJob(*host_) == pb::LINK_JOB && !task_->worker.link_in.IsFullOfRescues();
  }
  pull.awaits_answer = transfer.has_value();
  RpcClient::Call call =
      co_await task_->worker.rpc.Open(pull.peer, kPullTimeout + task_->state.slack);
  co_await call->Send(request);
  pb::PullReply reply;
  for (co_await call->Receive(reply); reply.yields(); co_await call->Receive(reply)) {
    transfer.reset();  // Other sources may have a free link.
    NoteYieldAtSource(pull);
  }
  if (std::exchange(pull.yields, Yield::kNo) == Yield::kAtSource) pull.asked = host_->Now();
  NoteAnswer(pull);
  if (reply.missing()) {
    call.Finish();
    throw Error(ErrorKind::kNotFound, "the run is not there");
  }
  if (reply.runs_size() != request.runs_size()) {
    throw Error(ErrorKind::kUnavailable, "a source's answer does not fit the pull");
  }
  NoteReply(pull, reply);
  if (pull.runs.empty()) co_return call.Finish();
  pull.answering = true;
  pull.bytes = reply.bytes();
  pull.share_arrived = [&, before = call->wire_bytes_received()] {
    const uint64_t arrived = std::min(call->wire_bytes_received() - before, reply.bytes());
    return static_cast<double>(arrived) / static_cast<double>(reply.bytes() + 1);
  };
  const auto end = [](Pull* ended) { ended->share_arrived = nullptr; };
  std::unique_ptr<Pull, decltype(end)> arrives(&pull, end);
  const auto receive = [&](std::span<char> room) { return call->ReceiveData(room); };
  pull.lacks_room = !co_await intake_->Take(reply.bytes(), receive);
  if (pull.lacks_room) co_await intake_->Receive(call.channel(), reply.bytes());
  arrives.reset();
  NoteReceived(pull, reply.bytes());
  const pb::Empty acknowledgement;
  if (job_->has_waves() || reply.shares_link()) co_await call->Send(acknowledgement);
  call.Finish();
}

}  // namespace eshuf
