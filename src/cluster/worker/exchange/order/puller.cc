#include "cluster/worker/exchange/order/puller.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

constexpr size_t kPullsMin = 2;
constexpr size_t kLargeWorkerPullsMin =
    6;  // Fewer often meet at one source, and leave others idle.
constexpr size_t kPullsMax = 24;
constexpr size_t kWidePullsMax = 48;
constexpr size_t kSmallPullsMax = 96;
constexpr uint64_t kNarrowBytesMax = 2 * kMiB;

// The window widens only to what arrives in this time, so that a slow link's queue stays short.
constexpr Duration kWideWindowTime = 150ms;

constexpr Duration kPullPatience = 15s;

// How many pulls from other workers must have ended, at most, to tell what is usual.
constexpr size_t kPullsToCompare = 8;

// After a few lost packets TCP waits for seconds. A new connection starts afresh.
constexpr Duration kReconnectAfter = 1s;
constexpr size_t kPullsForEachRepeat = 50;

uint64_t SlotsIn(const std::vector<SlotRange>& runs) {
  uint64_t slots = 0;
  for (const SlotRange run : runs) slots += run.size();
  return slots;
}

}  // namespace

Puller::Puller(TaskContext& task, CellRange range, PulledPart& part)
    : task_(&task),
      host_(&task.worker.host),
      range_(range),
      part_(&part),
      have_(task.state.job.slots()),
      rotation_(host_->Random() | 1),
      begun_(host_->Now()),
      moved_(begun_) {}

size_t Puller::Width() const {
  const WorkerContext& worker = task_->worker;
  const uint64_t piece_bytes = (part_->capacity() / sources_total_) + 1;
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

Task<bool> Puller::Run() {
  JobState& state = task_->state;
  const auto leave = [](uint64_t* pullers) { --*pullers; };
  const std::unique_ptr<uint64_t, decltype(leave)> counted(&++task_->worker.counters.pullers);
  bool goes_on = true;
  while (!part_->failed() && slots_received_ < have_.size()) {
    goes_on = (state.sources.version() == sources_version_ || FollowSources()) &&
              !(task_->memory.IsNeededForRun() && host_->Now() - moved_ > kLateMargin);
    if (!goes_on) break;
    StartPulls();
    if (host_->Now() - reported_ >= kReviewInterval) Report();
    co_await WaitAtMost(*host_, state.news, kReviewInterval);
  }
  sources_.clear();
  co_await part_->Close();
  if (goes_on) Report();
  co_return goes_on;
}

size_t Puller::SlotsReceived(SlotRange run) const {
  return std::count(have_.begin() + run.begin, have_.begin() + run.end, true);
}

std::vector<SlotRange> Puller::RunsWanted(size_t listed) const {
  std::vector<SlotRange> wanted;
  for (const SlotRange run : task_->state.sources.runs(listed)) {
    if (!have_[run.begin]) wanted.push_back(run);
  }
  return wanted;
}

// False if a run is partly in hand, which only a new driver's cuts can bring about.
bool Puller::FollowSources() {
  const SourceList& list = task_->state.sources;
  std::list<Source> kept;
  unasked_.clear();
  for (uint32_t listed = 0; listed < list.size(); ++listed) {
    for (const SlotRange run : list.runs(listed)) {
      if (slots_received_ > 0 && SlotsReceived(run) % run.size() != 0) return false;
    }
    const auto known = std::ranges::find(sources_, list.id(listed),
                                         [](const Source& source) { return source.peer.id(); });
    if (known != sources_.end() && known->busy() && !known->failed &&
        std::ranges::includes(RunsWanted(listed), known->asking)) {
      known->runs = RunsWanted(listed);
      kept.splice(kept.end(), sources_, known);
    } else {
      unasked_.push_back(listed);
    }
  }
  // Each puller has its own order, so that no source is asked by all at once.
  std::ranges::sort(unasked_, {}, [&](uint32_t listed) { return list.id(listed) * rotation_; });
  Duration longest{};
  for (const Source& dropped : sources_) {
    if (dropped.busy() && !dropped.failed)
      longest = std::max(longest, host_->Now() - dropped.asked);
  }
  wasted_ += longest;
  sources_ = std::move(kept);
  sources_version_ = list.version();
  sources_total_ = std::max<size_t>(list.size(), 1);
  return true;
}

std::list<Puller::Source>::iterator Puller::TakeUpNext() {
  const auto source = sources_.emplace(sources_.end(), *host_);
  source->peer = task_->state.sources.peer(unasked_.back());
  source->runs = RunsWanted(unasked_.back());
  unasked_.pop_back();
  return source;
}

// Pulls vary widely, so three times their mean counts as usual, and more for one that asks for
// more. If all sources are slow, moving their runs only cuts off the pulls, so each gets as long as
// has been lost that way.
bool Puller::IsLate(const Source& source, Instant now) const {
  if (!source.busy() || now - source.asked <= wasted_ + task_->state.slack) return false;
  if (pulls_done_ < std::clamp<size_t>(sources_total_ / 2, 2, kPullsToCompare)) {
    return !source.answering && now - source.asked > LateAfter(kLateMargin);
  }
  const Duration mean = std::max<Duration>(pull_time_ / pulls_done_,
                                           pull_time_ * SlotsIn(source.asking) / slots_pulled_);
  return now - source.asked > LateAfter(3 * mean);
}

void Puller::Ask(Source& source) {
  source.pull.Cancel();
  task_->worker.counters.pulls.Add(task_->extra || !source.asking.empty());
  source.asking = source.runs;
  source.asking.resize(std::min(source.asking.size(), runs_at_once_));
  source.answering = false;
  source.pull.Spawn(PullFrom(source));
}

void Puller::StartPulls() {
  const Instant now = host_->Now();
  const size_t width = Width();
  size_t on_time = 0;
  size_t busy = 0;
  for (auto entry = sources_.begin(); on_time < width && busy < width + kPullsMax;) {
    if (entry == sources_.end() && unasked_.empty()) return;
    if (entry == sources_.end()) entry = TakeUpNext();
    Source& source = *entry;
    if (source.runs.empty() && !source.busy()) {
      entry = sources_.erase(entry);
      continue;
    }
    if (!source.busy() && now >= source.retry_at) {
      source.asked = now;
      Ask(source);
    } else if (source.busy() && !source.answering && IsLate(source, now) &&
               now - source.asked > kReconnectAfter &&
               asked_again_ <= 1 + (pulls_done_ / kPullsForEachRepeat) &&
               !std::exchange(source.asked_again, true)) {
      ++asked_again_;
      Ask(source);
    }
    // Late pulls make way for others, so that a dead machine's do not stop the rest.
    busy += source.busy() ? 1 : 0;
    on_time += source.busy() && !source.failed && !IsLate(source, now) ? 1 : 0;
    ++entry;
  }
}

void Puller::Report() {
  reported_ = host_->Now();
  pb::TaskStatus& status = task_->status;
  status.set_fraction(0.9 * slots_received_ / std::max(task_->state.job.slots(), 1U));
  status.clear_stuck_on();
  status.clear_runs_missing();
  for (const Source& source : sources_) {
    if (source.lacks_runs) {
      for (const SlotRange run : source.asking) SetRange(*status.add_runs_missing(), run);
    } else if (source.failed || IsLate(source, reported_)) {
      status.add_stuck_on(source.peer.id());
    }
  }
}

Task<> Puller::PullFrom(Source& source) {
  const Result<> received = co_await Try(Receive(source));
  source.failed = !received.ok();
  source.lacks_runs = received.Is(ErrorKind::kNotFound) || received.Is(ErrorKind::kCorrupt);
  if (received.ok()) {
    moved_ = host_->Now();
    for (const SlotRange run : source.asking) {
      CHECK(SlotsReceived(run) == 0);
      std::fill_n(have_.begin() + run.begin, run.size(), true);
      slots_received_ += run.size();
    }
    std::erase_if(source.runs,
                  [&](SlotRange run) { return std::ranges::binary_search(source.asking, run); });
    if (source.peer.id() != task_->worker.id) {
      ++pulls_done_;
      slots_pulled_ += SlotsIn(source.asking);
      pull_time_ += host_->Now() - source.asked;
    }
  } else {
    // A source drops a puller that takes its frames too slowly, and the whole pull is then lost.
    if (source.answering)
      runs_at_once_ = std::min(runs_at_once_, DivideUp(source.asking.size(), 2));
    source.retry_at = host_->Now() + kPauseBeforeRetry;
  }
  task_->state.news.NotifyAll();
}

Task<> Puller::Receive(Source& source) {
  pb::Pull request;
  request.set_job(task_->state.job.id());
  SetRange(request, range_);
  for (const SlotRange run : source.asking) SetRange(*request.add_runs(), run);
  RpcClient::Call call =
      co_await task_->worker.rpc.Open(source.peer, kPullPatience + task_->state.slack);
  co_await call->Send(request);
  pb::PullReply reply;
  co_await call->Receive(reply);
  source.answering = true;
  co_await part_->Receive(call.channel(), reply.bytes());
  call.Finish();
}

}  // namespace eshuf
