#include "cluster/worker/exchange/order/puller.h"

#include <algorithm>
#include <memory>
#include <ranges>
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
constexpr Duration kWideWindowTime = 150ms;

// A task in waves that has stood still for so long may be waiting for work that needs its memory,
// such as reading a lost block from its source again.
constexpr Duration kStandstillMax = 5s;

// How many pulls from other workers must have ended, at most, to tell what is usual.
constexpr size_t kPullsToCompare = 8;

// After a few lost packets TCP waits for seconds. A new connection starts afresh.
constexpr Duration kReconnectAfter = 1s;
constexpr size_t kPullsForEachRepeat = 50;

constexpr int kUsualPullsInAStall = 5;

// In waves, a pull makes way for another once it has taken as long as so many usual ones.
constexpr int kUsualPullsInWindow = 2;

uint64_t SlotsIn(const std::vector<SlotRange>& runs) {
  uint64_t slots = 0;
  for (const SlotRange run : runs) slots += run.size();
  return slots;
}

}  // namespace

Puller::Puller(TaskContext& task, PullQueue& queue, Intake& intake)
    : task_(&task),
      host_(&task.worker.host),
      job_(&task.state.job),
      intake_(&intake),
      queue_(&queue),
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

size_t Puller::Width() const {
  const WorkerContext& worker = task_->worker;
  // A link is shared by streams, and a copy's source may be any worker.
  if (worker.coordinators.RescuesGoOn()) return 1;
  if (job_->has_waves()) {
    // A second attempt has small pieces, but needs as many as the task beside it.
    const uint64_t pieces = worker.memory.WavePullWindowBytes() / worker.counters.piece_bytes;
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
  queue_->PutAllBack();
  JobState& state = task_->state;
  const Counted puller(task_->worker.counters.pullers);
  const Counted wave_puller(task_->worker.counters.wave_pullers, job_->has_waves() ? 1 : 0);
  const Counted piece(task_->worker.counters.piece_bytes, job_->has_waves() ? PieceBytes() : 0);
  End end = End::kDone;
  while (!intake_->failed() && queue_->slots_received() < job_->slots()) {
    if (MustLetGo()) end = End::kLetsGo;
    if (state.sources.changes() != changes_followed_ && !FollowSources()) end = End::kStartsOver;
    if (end != End::kDone) break;
    FollowWaves();
    const double unused = StartPulls();
    const Instant now = host_->Now();
    if (now - reported_ >= kReviewInterval) Report();
    co_await WaitAtMost(*host_, state.news, kReviewInterval);
    pb::TaskStatus& status = task_->status;
    // A pause of this worker's own is no idle time.
    const Duration waited = std::min(host_->Now() - now, kReviewInterval);
    if (job_->has_waves())
      status.set_seconds_idle(status.seconds_idle() + (unused * Seconds(waited)));
  }
  sources_.clear();
  missed_.clear();
  if (end == End::kDone) Report();
  co_return end;
}

bool Puller::MustLetGo() const {
  const Duration still = host_->Now() - moved_;
  if (!job_->has_waves()) return still > kLateMargin && task_->memory.IsNeededForRun();
  return still > kStandstillMax + task_->state.slack && task_->worker.work.shuts_out_any();
}

std::list<Puller::Source>::iterator Puller::Drop(std::list<Source>::iterator source) {
  const WorkerId id(source->peer.id());
  const auto [first, end] = waves_taken_.equal_range(id);
  waves_taken_.erase(
      std::find_if(first, end, [&](const auto& one) { return one.second == source->wave; }));
  queue_->Release(id);
  return sources_.erase(source);
}

size_t Puller::DropSources(const std::function<bool(Source&)>& unwanted) {
  const size_t before = sources_.size();
  for (auto source = sources_.begin(); source != sources_.end();) {
    source = unwanted(*source) ? Drop(source) : std::next(source);
  }
  return before - sources_.size();
}

bool Puller::FollowSources() {
  const SourceList& list = task_->state.sources;
  if (!queue_->FollowList()) return false;
  Duration longest{};
  std::erase_if(missed_, [&](const auto& one) { return list.VersionOf(one.first) != one.second; });
  const size_t given_up = DropSources([&](Source& source) {
    const uint64_t version = list.VersionOf(source.wave);
    if (version == 0 || std::exchange(source.list_version, version) == version) return false;
    if (!source.busy() || source.failed) return true;
    if (const std::optional<Lot> lot = list.LotOf(source.wave, source.number)) {
      source.runs = queue_->RunsWanted(*lot);
      if (list.id(*lot) == source.peer.id() && std::ranges::includes(source.runs, source.asking))
        return false;
    }
    if (!source.awaits_runs) longest = std::max(longest, host_->Now() - source.asked);
    return true;
  });
  wasted_ += longest;
  changes_followed_ = list.changes();
  sources_total_ = list.lots_max();
  if (given_up > 0) Report();
  return true;
}

// A pull goes on although its wave is no longer ready, since its own runs may still exist.
void Puller::FollowWaves() {
  const auto is_gone = [this](const Source& one) {
    return !one.busy() && !one.runs.empty() &&
           (task_->state.sources.VersionOf(one.wave) == 0 || missed_.contains(one.wave));
  };
  if (DropSources(is_gone) > 0) Report();
}

// Each source gets no more than its share of the pulls, or they would gather at the slowest and
// leave other links idle. Returns the end if there is nothing to ask for.
std::list<Puller::Source>::iterator Puller::TakeUpNext(size_t width) {
  const SourceList& list = task_->state.sources;
  const std::optional<Lot> lot = queue_->TakeLot([&](Lot next) {
    const auto [first, end] = waves_taken_.equal_range(list.id(next));
    size_t pulls = 0;
    for (const auto& [id, wave] : std::ranges::subrange(first, end))
      pulls += wave == next.wave ? width : 1;
    return pulls < std::max<size_t>(width / sources_total_, 1);
  });
  if (!lot) return sources_.end();
  const auto source = sources_.emplace(sources_.end(), *host_);
  source->peer = list.peer(*lot);
  source->number = list.NumberOf(*lot);
  source->wave = lot->wave;
  waves_taken_.emplace(list.id(*lot), lot->wave);
  source->list_version = list.VersionOf(lot->wave);
  source->runs = queue_->RunsWanted(*lot);
  return source;
}

std::vector<SlotRange> Puller::NextPull(const Source& source) const {
  std::vector<SlotRange> runs;
  for (uint64_t slots = 0; const SlotRange run : source.runs) {
    slots += run.size();
    const bool full =
        runs.size() >= runs_at_once_ || BytesExpected(slots) > intake_->PullBytesMax();
    if (full && !runs.empty()) break;
    runs.push_back(run);
  }
  return runs;
}

// While few have ended. If none has, those whose bytes are still arriving tell.
Duration Puller::UsualPullAtLeast(Instant now) const {
  if (pulls_done_ > 0) return pull_time_ / pulls_done_;
  const auto arrives = [](const Source& one) { return one.share_arrived != nullptr; };
  const bool most_arrive =
      2 * std::ranges::count_if(sources_, arrives) > std::ranges::count_if(sources_, &Source::busy);
  return most_arrive ? now - begun_ : 0s;
}

// Pulls vary widely, so three times their mean counts as usual, and more for one that asks for
// more. If all sources are slow, moving their runs only cuts off the pulls, so each gets as long as
// has been lost that way.
bool Puller::IsLate(const Source& source, Instant now) const {
  if (!source.busy() || now - source.asked <= wasted_ + task_->state.slack) return false;
  if (source.awaits_runs) return now - source.asked > LateAfter(kRunWait);
  if (pulls_done_ < std::clamp<size_t>(sources_total_ / 2, 2, kPullsToCompare)) {
    return !source.answering && now - source.asked > LateAfter(kLateMargin) &&
           now - source.asked > LateAfter(UsualPullAtLeast(now));
  }
  const Duration mean = std::max<Duration>(pull_time_ / pulls_done_,
                                           pull_time_ * SlotsIn(source.asking) / slots_pulled_);
  return now - source.asked > LateAfter(3 * mean);
}

// The window is for bytes that are arriving. So a pull that is late makes way for another, and in
// waves so does one that is merely slow.
bool Puller::IsInWindow(const Source& source, Instant now) const {
  if (!source.busy() || source.failed || source.awaits_runs) return false;
  if (!job_->has_waves() || pulls_done_ < kPullsToCompare) return !IsLate(source, now);
  return now - source.asked <=
         std::max<Duration>(kUsualPullsInWindow * recent_pull_time_, kReviewInterval);
}

bool Puller::HasStalled(const Source& source, Instant now) const {
  const Duration waited = now - source.asked;
  if (!source.busy() || waited <= kReconnectAfter || !IsLate(source, now)) return false;
  if (!job_->has_waves() || pulls_done_ < kPullsToCompare) return !source.answering;
  return source.peer.id() != task_->worker.id && waited > kUsualPullsInAStall * recent_pull_time_;
}

void Puller::Ask(Source& source) {
  source.pull.Cancel();
  if (!source.awaits_runs) {
    task_->worker.counters.pulls.Add(task_->extra || source.failed || source.asked_again);
  }
  source.asking = NextPull(source);
  source.answering = false;
  source.pull.Spawn(PullFrom(source));
}

// Returns the part of the window that stays unused for want of runs.
double Puller::StartPulls() {
  const Instant now = host_->Now();
  const size_t width = Width();
  size_t in_window = 0;
  size_t unanswered = 0;  // Among those.
  size_t slow = 0;        // Outside the window, but arriving.
  DropSources([](const Source& source) { return source.runs.empty() && !source.busy(); });
  for (Source& source : sources_) {
    if (HasStalled(source, now) && asked_again_ <= 1 + (pulls_done_ / kPullsForEachRepeat) &&
        !std::exchange(source.asked_again, true)) {
      ++asked_again_;
      Ask(source);
    }
    const bool counts = IsInWindow(source, now);
    in_window += counts ? 1 : 0;
    unanswered += counts && !source.answering ? 1 : 0;
    slow += !counts && source.busy() && source.answering ? 1 : 0;
  }
  bool has_room = true;
  const auto is_open = [&] {
    return has_room && in_window < width && in_window + slow < width + kPullsMax;
  };
  for (auto entry = sources_.begin();;) {
    if (entry == sources_.end() && is_open()) entry = TakeUpNext(width);
    if (entry == sources_.end()) break;
    if (entry->runs.empty() && !entry->busy()) {
      entry = Drop(entry);
      continue;
    }
    Source& source = *entry++;
    if (source.busy() || now < source.retry_at) continue;
    if (!source.awaits_runs) {
      if (!is_open()) continue;
      has_room = intake_->Admits(BytesExpected(SlotsIn(NextPull(source))), unanswered);
      if (!has_room) continue;
      in_window += source.failed ? 0 : 1;
      unanswered += source.failed ? 0 : 1;
    }
    source.asked = now;
    Ask(source);
  }
  if (!is_open()) return 0;
  const auto wanted = static_cast<double>(std::min(width, sources_total_));
  return std::max(1 - (static_cast<double>(in_window + slow) / wanted), 0.0);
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
  for (const auto [wave, version] : missed_) status.add_lists_missed(version);
  double slots_arriving = 0;
  for (const Source& source : sources_) {
    if (source.share_arrived) {
      slots_arriving += source.share_arrived() * static_cast<double>(SlotsIn(source.asking));
    }
    if (source.lacks_runs) {
      for (const SlotRange run : source.asking) {
        pb::MissingRun& missing = *status.add_runs_missing();
        SetRange(missing, run);
        missing.set_list_version(source.list_version);
      }
    } else if (source.failed || IsLate(source, reported_)) {
      status.add_stuck_on(source.peer.id());
    }
  }
  status.set_fraction_arriving(
      static_cast<float>(kFractionPulled * slots_arriving / std::max(job_->slots(), 1U)));
  // A pause of this worker's own does not count.
  ReportBrokenLinks(std::min(reported_ - before, kLateMargin));
}

// A pull ends when its runs move, so the waits for one source add up until it answers.
void Puller::ReportBrokenLinks(Duration passed) {
  std::set<WorkerId> awaited;
  for (const Source& source : sources_) {
    if (source.awaits_answer) awaited.emplace(source.peer.id());
  }
  // With only one other source, no pull may ever end to show what is usual.
  Duration patience = sources_total_ <= 2 ? kPullPatience : Duration::max();
  if (pulls_done_ > 0) {
    patience = std::max<Duration>(kDeadAfter, kUsualPullsInAStall * pull_time_ / pulls_done_);
  }
  // A pair of machines can stall for seconds, and in waves that costs nothing while others deliver.
  if (job_->has_waves() && reported_ - moved_ < kRunWait)
    passed = passed * (kDeadAfter / 1ms) / (kPullPatience / 1ms);
  task_->status.clear_cut_off_from();
  for (const WorkerId source : awaited) {
    const Duration waited = unanswered_for_[source] += passed;
    if (waited - task_->state.slack > patience) task_->status.add_cut_off_from(source);
  }
}

void Puller::NoteAnswer(Source& source) {
  source.awaits_answer = false;
  unanswered_for_.erase(WorkerId(source.peer.id()));
}

Task<> Puller::PullFrom(Source& source) {
  const Result<> received = co_await Try(Receive(source));
  source.failed = !received.ok();
  if (!received.Is(ErrorKind::kUnavailable)) NoteAnswer(source);
  source.lacks_runs = received.Is(ErrorKind::kNotFound) || received.Is(ErrorKind::kCorrupt);
  if (!received.ok()) {
    // A source drops a puller that takes its frames too slowly, and the whole pull is then lost.
    if (source.answering)
      runs_at_once_ = std::min(runs_at_once_, DivideUp(source.asking.size(), 2));
    source.retry_at = host_->Now() + kPauseBeforeRetry;
  }
  task_->state.news.NotifyAll();
}

// The intake has the pieces now, so nothing may be awaited before this.
void Puller::NoteReceived(Source& source, uint64_t bytes) {
  moved_ = host_->Now();
  pb::TaskStatus& status = task_->status;
  status.set_bytes_pulled(status.bytes_pulled() + bytes);
  for (const SlotRange run : source.asking) queue_->NoteReceived(run);
  if (job_->has_waves() && !queue_->Lacks(source.wave)) {
    status.set_lacks_wave(static_cast<int>(source.wave), false);
    task_->TellDriver();
  }
  std::erase_if(source.runs,
                [&](SlotRange run) { return std::ranges::binary_search(source.asking, run); });
  if (source.peer.id() == task_->worker.id) return;
  const Duration took = moved_ - source.asked;
  ++pulls_done_;
  slots_pulled_ += SlotsIn(source.asking);
  pull_time_ += took;
  const auto weight = static_cast<int64_t>(std::min(pulls_done_, 4 * kPullsToCompare));
  recent_pull_time_ += (took - recent_pull_time_) / weight;
}

void Puller::NoteNoData(Source& source, pb::PullReply::Runs runs) {
  source.awaits_runs = runs == pb::PullReply::COMING;
  if (runs != pb::PullReply::LACK_PLACES) return;
  if (task_->state.sources.VersionOf(source.wave) != source.list_version) return;
  if (missed_.emplace(source.wave, source.list_version).second) task_->TellDriver();
  queue_->SetAside(source.wave);
}

// False unless the runs are in this worker's memory, and there is room. A pull may be cancelled at
// any time, so it must not wait for a disk.
Task<bool> Puller::CopyOwn(Source& source, pb::Pull request) {
  JobState& state = task_->state;
  if (source.awaits_runs || PrepareReply(state, request).runs() != pb::PullReply::READY)
    co_return false;
  PieceReader pieces(state.plan, CellsOf(request));
  for (const pb::SlotRange& run : request.runs()) {
    const SlotRange slots = SlotsOf(run);
    if (std::ranges::any_of(*state.runs.Get(slots), &RunPart::on_disk)) co_return false;
    pieces.Add(state.runs.Get(slots));
  }
  const auto copy = [&](std::span<char> room) {
    source.answering = true;
    return host_->Offload([&pieces, room] { pieces.Read(room, /*past_cache=*/true); });
  };
  const uint64_t bytes = pieces.Locate();
  if (!co_await intake_->Take(bytes, copy)) co_return false;
  source.asking.resize(request.runs_size());
  NoteReceived(source, bytes);
  Acknowledge(state, request);
  co_return true;
}

Task<> Puller::Receive(Source& source) {
  pb::Pull request;
  request.set_job(task_->state.job.id());
  SetRange(request, task_->places);
  for (const SlotRange run : source.asking) SetRange(*request.add_runs(), run);
  request.set_wave_opened(task_->state.sources.Opened(source.wave).value_or(0));
  request.set_only_await(source.awaits_runs);
  if (source.peer.id() == task_->worker.id) {
    if (co_await CopyOwn(source, request)) co_return;
  }
  source.awaits_answer = source.peer.id() != task_->worker.id;
  RpcClient::Call call =
      co_await task_->worker.rpc.Open(source.peer, kPullPatience + task_->state.slack);
  co_await call->Send(request);
  pb::PullReply reply;
  co_await call->Receive(reply);
  NoteAnswer(source);
  if (request.only_await() || reply.runs() != pb::PullReply::READY) {
    NoteNoData(source, reply.runs());
    co_return call.Finish();
  }
  CHECK(reply.runs_left() < source.asking.size());
  source.asking.resize(source.asking.size() - reply.runs_left());
  source.answering = true;
  source.share_arrived = [&, before = call->wire_bytes_received()] {
    const uint64_t arrived = std::min(call->wire_bytes_received() - before, reply.bytes());
    return static_cast<double>(arrived) / static_cast<double>(reply.bytes() + 1);
  };
  const auto end = [](Source* ended) { ended->share_arrived = nullptr; };
  std::unique_ptr<Source, decltype(end)> arrives(&source, end);
  co_await intake_->Receive(call.channel(), reply.bytes());
  arrives.reset();
  NoteReceived(source, reply.bytes());
  const pb::Empty acknowledgement;
  if (job_->has_waves()) {
    if (!(co_await Try(call->Send(acknowledgement))).ok()) co_return;
  }
  call.Finish();
}

}  // namespace eshuf
