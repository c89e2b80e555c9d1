#include "cluster/coordinator/driver/attempts.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <set>

#include "cluster/coordinator/driver/pacing.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

constexpr int kCallFailuresMax = 2;

pb::TaskId TaskIdOf(const AttemptId& attempt) {
  pb::TaskId id;
  id.set_kind(attempt.kind);
  SetRange(id, attempt.range);
  return id;
}

void NoteStatus(Attempt& attempt, pb::TaskStatus status, Instant now) {
  if (status.stuck_on().empty() || status.fraction() > attempt.status.fraction())
    attempt.moved = now;
  if (status.fraction() > attempt.status.fraction()) attempt.gained = now;
  if (status.seconds() == 0) attempt.started.reset();
  if (status.seconds() > 0 && !attempt.started) {
    attempt.started = now - std::chrono::duration_cast<Duration>(1s * status.seconds());
  }
  attempt.status = std::move(status);
  attempt.heard = now;
  if (const uint32_t kind = attempt.status.failure_kind(); kind != 0) {
    attempt.failure = Error(static_cast<ErrorKind>(kind), "{}", attempt.status.failure());
  }
}

}  // namespace

Attempts::Attempts(Fleet fleet, Crew& crew, const pb::ExchangeJob& job, Signal& news)
    : fleet_(fleet),
      crew_(&crew),
      job_id_(job.id()),
      traits_(fleet.host.traits()),
      news_(&news),
      bulletin_(job),
      in_waves_(job.has_waves()),
      given_out_{std::vector<bool>(job.slots()), std::vector<bool>(job.cells())} {}

// A request that the kernel has taken may still be on its way, and nothing shows how far it is.
Duration Attempts::PatienceFor(size_t request_bytes) const {
  constexpr uint64_t kSlowestBytesPerSecond = 4 * kKiB;
  return kTaskCallPatience + fleet_.roster.slack() +
         (Duration(1s) * request_bytes / kSlowestBytesPerSecond);
}

void Attempts::Start(AttemptId id, std::string details, Scheduler::Seat seat) {
  CHECK(!Has(id));
  Entry& entry = entries_[id];
  entry.seat = std::move(seat);
  static_cast<AttemptId&>(entry.attempt) = id;
  entry.calls = std::make_unique<TaskGroup>(fleet_.host);
  entry.attempt.begun = entry.attempt.moved = entry.attempt.gained = fleet_.host.Now();
  for (uint32_t unit = id.range.begin; unit < id.range.end; ++unit) {
    entry.attempt.extra |= given_out_.at(id.kind).at(unit);
    given_out_.at(id.kind).at(unit) = true;
  }
  WorkerState& worker = (*crew_)[id.worker];
  if (worker.tasks.at(id.kind)++ == 0) worker.owes_since.at(id.kind) = entry.attempt.begun;
  ++counts_.at(id.kind);
  if (id.kind == pb::TaskId::ORDER) {
    ++wave_news_;
    orders_.reset();
  }
  entry.calls->Spawn(WithTraits(fleet_.host, traits_, Follow(entry.attempt, std::move(details))));
}

// A worker that holds a question hears nothing new, so then it is the driver that waits.
bool Attempts::AwaitsWaves(const Attempt& attempt) const {
  return attempt.waves_lacked > 0 &&
         std::ranges::none_of(bulletin_.versions(), [&](const auto& list) {
           return attempt.status.lacks_wave().at(static_cast<int>(list.first));
         });
}

void Attempts::NoteWaves(Attempt& attempt) {
  const auto lacked = static_cast<uint32_t>(std::ranges::count(attempt.status.lacks_wave(), true));
  const bool is_stuck = !attempt.status.stuck_on().empty() &&
                        attempt.heard - attempt.gained > kDeadAfter + fleet_.roster.slack();
  if (std::exchange(attempt.follows_waves, lacked > 0 && !is_stuck) && !attempt.follows_waves) {
    (*crew_)[attempt.worker].owes_since[pb::TaskId::ORDER] =
        is_stuck ? attempt.gained : attempt.heard;
  }
  if (std::exchange(attempt.waves_lacked, lacked) == lacked) return;
  ++wave_news_;
  news_->NotifyAll();
}

Task<> Attempts::Send(Channel& channel, WorkerState& worker, pb::RunTask& request,
                      std::string_view details) {
  request.set_slack_ms(fleet_.roster.slack() / 1ms);
  const bool pulls = worker.tasks[pb::TaskId::ORDER] > 0;
  const uint64_t serial = bulletin_.serial();
  const SharedBytes shared =
      bulletin_.Since(pulls ? std::exchange(worker.told_serial, serial) : serial);
  const std::string with_details = details.empty() ? "" : std::string(shared.view).append(details);
  channel.set_patience(PatienceFor(shared.view.size() + details.size()));
  co_await channel.SendMerged(request, details.empty() ? shared.view : with_details);
}

// Keeps one connection throughout, also while it pauses.
Task<> Attempts::AskUntilEnded(Attempt& attempt, const std::string& details, CallState& calls) {
  WorkerState& worker = (*crew_)[attempt.worker];
  pb::RunTask request;
  *request.mutable_id() = TaskIdOf(attempt);
  request.set_extra(attempt.extra);
  RpcClient::Call call =
      co_await fleet_.rpc.Open(fleet_.roster.Find(attempt.worker)->peer(), PatienceFor(0));
  while (true) {
    request.set_only_ask(calls.known);
    request.set_answer_at_once(AwaitsWaves(attempt));
    calls.asked = fleet_.host.Now();
    co_await Send(call.channel(), worker, request, calls.known ? std::string_view() : details);
    pb::TaskStatus status;
    co_await call->Receive(status);

    calls = {.known = !status.unknown()};
    const Instant now = worker.answered.emplace(fleet_.host.Now());
    if (attempt.kind == pb::TaskId::ORDER && !status.has_lists()) worker.told_serial = 0;
    NoteStatus(attempt, std::move(status), now);
    if (attempt.status.done() || attempt.failure) break;
    NoteWaves(attempt);
    while (AwaitsWaves(attempt) && fleet_.host.Now() < now + kStatusWait) {
      co_await WaitAtMost(fleet_.host, wave_listed_, now + kStatusWait - fleet_.host.Now());
    }
    const Duration pause = in_waves_ ? 0s : PauseAfter(attempt.kind, attempt.status, size());
    if (pause > 0s) co_await fleet_.host.Sleep(pause);
  }
  call.Finish();
}

// A call that times out says only that the worker is slow, which is for Lateness to judge, or that
// it takes no connections, which is for the roster.
Task<> Attempts::Follow(Attempt& attempt, std::string details) {
  for (CallState calls; !attempt.failure;) {
    calls.asked = fleet_.host.Now();
    const Result<> asked = co_await Try(AskUntilEnded(attempt, details, calls));
    if (asked.ok()) break;
    if (fleet_.host.Now() - calls.asked >= kTaskCallPatience && crew_->Answers(attempt.worker)) {
      fleet_.roster.Doubt(attempt.worker);
      continue;
    }
    fleet_.rpc.CloseIdle(fleet_.roster.Find(attempt.worker)->peer());
    attempt.unreachable = ++calls.failures == kCallFailuresMax;
    if (attempt.unreachable) attempt.failure = asked.error();
  }
  ended_.push_back(attempt);
  news_->NotifyAll();
}

Attempt Attempts::Remove(AttemptId id) {
  auto entry = entries_.extract(id);
  entry.mapped().calls.reset();
  --(*crew_)[id.worker].tasks.at(id.kind);
  --counts_.at(id.kind);
  if (id.kind == pb::TaskId::ORDER) {
    ++wave_news_;
    orders_.reset();
  }
  return std::move(entry.mapped().attempt);
}

void Attempts::Cancel(AttemptId id) {
  if (!Has(id)) return;
  Remove(id);
  std::erase(ended_, id);
  // If it is lost, the worker drops the task a little later by itself.
  pb::CancelTask request;
  request.set_job(job_id_);
  *request.mutable_id() = TaskIdOf(id);
  fleet_.rpc.Tell(fleet_.roster.Find(id.worker)->peer(), request, kTaskCallPatience);
}

std::optional<Attempt> Attempts::TakeEnded() {
  if (ended_.empty()) return std::nullopt;
  const AttemptId id = ended_.front();
  ended_.pop_front();
  return Remove(id);
}

std::vector<const Attempt*> Attempts::UnderWay() {
  std::vector<const Attempt*> all;
  all.reserve(entries_.size());
  for (const auto& [id, entry] : entries_ | std::views::take(Count(pb::TaskId::PARTITION))) {
    all.push_back(&entry.attempt);
  }
  std::ranges::copy(Orders(), std::back_inserter(all));
  return all;
}

std::span<const Attempt* const> Attempts::Orders() {
  if (!orders_) {
    std::vector<const Attempt*>& orders = orders_.emplace();
    const auto first = entries_.lower_bound({.kind = pb::TaskId::ORDER});
    for (const auto& [id, entry] : std::ranges::subrange(first, entries_.end())) {
      orders.push_back(&entry.attempt);
    }
  }
  return *orders_;
}

std::vector<AttemptId> Attempts::Within(TaskKind kind, TaskRange range) const {
  std::vector<AttemptId> ids;
  const auto end = entries_.lower_bound({.kind = kind, .range = {.begin = range.end}});
  for (auto entry = entries_.lower_bound({.kind = kind, .range = {.begin = range.begin}});
       entry != end; ++entry) {
    ids.push_back(entry->first);
  }
  return ids;
}

void Attempts::AnnounceList() {
  wave_listed_.NotifyAll();
  if (in_waves_) return;
  // Calls under way would bring it only after their wait.
  std::set<WorkerId> pullers;
  for (const Attempt* attempt : Orders()) pullers.insert(attempt->worker);
  for (const WorkerId worker : pullers) notices_.Spawn(SendLists(worker));
}

Task<> Attempts::SendLists(WorkerId worker) {
  pb::RunTask request;
  request.set_only_ask(true);
  Result<RpcClient::Call> call =
      co_await Try(fleet_.rpc.Open(fleet_.roster.Find(worker)->peer(), kTaskCallPatience));
  pb::TaskStatus no_task;
  if (call.ok() &&
      (co_await Try(Send(call.value().channel(), (*crew_)[worker], request, {}))).ok() &&
      (co_await Try(call.value()->Receive(no_task))).ok()) {
    call.value().Finish();
  }
}

}  // namespace eshuf
