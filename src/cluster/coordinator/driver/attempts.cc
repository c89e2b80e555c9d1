#include "cluster/coordinator/driver/attempts.h"

#include <algorithm>
#include <set>

#include "cluster/coordinator/driver/pacing.h"
#include "cluster/protocol/run_sources.h"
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
      in_waves_(job.has_waves()) {
  open_waves_.set_serial(uint64_t{job.attempt()} << 32);
  pb::RunTask shared;
  *shared.mutable_job() = job;
  job_ = shared.SerializeAsString();
}

// A request that the kernel has taken may still be on its way, and nothing shows how far it is.
Duration Attempts::PatienceFor(size_t request_bytes) const {
  constexpr uint64_t kSlowestBytesPerSecond = 4 * kKiB;
  return kTaskCallPatience + fleet_.roster.slack() +
         (Duration(1s) * request_bytes / kSlowestBytesPerSecond);
}

void Attempts::Start(AttemptId id, const std::string& details, Scheduler::Seat seat) {
  CHECK(!Has(id));
  Entry& entry = entries_[id];
  entry.seat = std::move(seat);
  static_cast<AttemptId&>(entry.attempt) = id;
  entry.calls = std::make_unique<TaskGroup>(fleet_.host);
  entry.attempt.begun = entry.attempt.moved = entry.attempt.gained = fleet_.host.Now();
  entry.attempt.extra = !given_out_.at(id.kind).Add(id.range);
  in_order_.reset();
  WorkerState& worker = (*crew_)[id.worker];
  if (worker.tasks.at(id.kind)++ == 0) worker.owes_since.at(id.kind) = entry.attempt.begun;
  ++counts_.at(id.kind);
  if (id.kind == pb::TaskId::ORDER) ++wave_news_;
  std::string request = details.empty() ? "" : job_ + details;
  entry.calls->Spawn(WithTraits(fleet_.host, traits_, Follow(entry.attempt, std::move(request))));
}

void Attempts::SetOpenWaves(std::span<const uint32_t> open, std::span<const uint32_t> ready) {
  if (std::ranges::equal(open, open_waves_.open()) &&
      std::ranges::equal(ready, open_waves_.ready()) &&
      open_waves_.sources_version() == sources_version_) {
    return;
  }
  open_waves_.set_serial(open_waves_.serial() + 1);
  open_waves_.mutable_open()->Assign(open.begin(), open.end());
  open_waves_.mutable_ready()->Assign(ready.begin(), ready.end());
  open_waves_.set_sources_version(sources_version_);
  waves_changed_.NotifyAll();
}

// A worker that holds a question hears nothing new, so then it is the driver that waits.
bool Attempts::AwaitsWaves(const Attempt& attempt) const {
  return attempt.waves_lacked > 0 && std::ranges::none_of(open_waves_.ready(), [&](uint32_t wave) {
           return attempt.status.lacks_wave().at(static_cast<int>(wave));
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

// Keeps one connection throughout, also while it pauses.
Task<> Attempts::AskUntilEnded(Attempt& attempt, const std::string& details, CallState& calls) {
  WorkerState& worker = (*crew_)[attempt.worker];
  const bool orders = attempt.kind == pb::TaskId::ORDER;
  pb::RunTask request;
  *request.mutable_id() = TaskIdOf(attempt);
  request.set_extra(attempt.extra);
  RpcClient::Call call =
      co_await fleet_.rpc.Open(fleet_.roster.Find(attempt.worker)->peer(), PatienceFor(0));
  while (true) {
    request.set_only_ask(calls.known);
    request.set_slack_ms(fleet_.roster.slack() / 1ms);
    if (in_waves_) *request.mutable_open_waves() = open_waves_;
    request.set_answer_at_once(AwaitsWaves(attempt));
    // They can stand in for an order task's details, which are just the job.
    std::shared_ptr<const std::string> sources;
    if (orders && std::exchange(worker.sources_version, sources_version_) != sources_version_) {
      sources = sources_;
    }
    const std::string& rest = calls.known || details.empty() ? job_ : details;
    call->set_patience(PatienceFor(sources ? sources->size() : rest.size()));
    calls.asked = fleet_.host.Now();
    co_await call->SendMerged(request, sources ? *sources : rest);
    pb::TaskStatus status;
    co_await call->Receive(status);

    calls = {.known = !status.unknown()};
    const Instant now = worker.answered.emplace(fleet_.host.Now());
    if (orders) worker.sources_version = status.sources_version();
    NoteStatus(attempt, std::move(status), now);
    if (attempt.status.done() || attempt.failure) break;
    NoteWaves(attempt);
    while (AwaitsWaves(attempt) && fleet_.host.Now() < now + kStatusWait) {
      co_await WaitAtMost(fleet_.host, waves_changed_, now + kStatusWait - fleet_.host.Now());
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
  in_order_.reset();
  std::erase(ended_, id);
  --(*crew_)[id.worker].tasks.at(id.kind);
  --counts_.at(id.kind);
  if (id.kind == pb::TaskId::ORDER) ++wave_news_;
  return std::move(entry.mapped().attempt);
}

void Attempts::Cancel(AttemptId id) {
  if (!Has(id)) return;
  Remove(id);
  // If it is lost, the worker drops the task a little later by itself.
  pb::CancelTask request;
  request.set_job(job_id_);
  *request.mutable_id() = TaskIdOf(id);
  fleet_.rpc.Tell(fleet_.roster.Find(id.worker)->peer(), request, kTaskCallPatience);
}

std::optional<Attempt> Attempts::TakeEnded() {
  return ended_.empty() ? std::nullopt : std::optional(Remove(ended_.front()));
}

std::vector<const Attempt*> Attempts::UnderWay() {
  if (!in_order_) {
    in_order_.emplace().reserve(entries_.size());
    for (const auto& [id, entry] : entries_) in_order_->push_back(&entry.attempt);
  }
  return *in_order_;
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

void Attempts::Publish(pb::RunSources sources) {
  sources_version_ = fleet_.host.Random() | 1;
  sources.set_version(sources_version_);
  pb::RunTask shared;
  shared.set_sources(PackSources(std::move(sources)));
  sources_ = std::make_shared<const std::string>(job_ + shared.SerializeAsString());

  // Calls under way would bring them only after their wait.
  std::set<WorkerId> pullers;
  for (const auto& [id, entry] : entries_) {
    if (id.kind == pb::TaskId::ORDER) pullers.insert(id.worker);
  }
  for (const WorkerId worker : pullers) notices_.Spawn(SendSources(worker, sources_));
}

Task<> Attempts::SendSources(WorkerId worker, std::shared_ptr<const std::string> sources) {
  (*crew_)[worker].sources_version = sources_version_;
  pb::RunTask request;
  request.set_only_ask(true);
  request.set_slack_ms(fleet_.roster.slack() / 1ms);
  Result<RpcClient::Call> call =
      co_await Try(fleet_.rpc.Open(fleet_.roster.Find(worker)->peer(), kTaskCallPatience));
  if (in_waves_) *request.mutable_open_waves() = open_waves_;
  pb::TaskStatus no_task;
  if (call.ok() && (co_await Try(call.value()->SendMerged(request, *sources))).ok() &&
      (co_await Try(call.value()->Receive(no_task))).ok()) {
    call.value().Finish();
  }
}

}  // namespace eshuf
