#include "cluster/coordinator/driver/attempts.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <ranges>

#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"

namespace eshuf {

Attempts::Attempts(Fleet fleet, JobWorkers& job_workers, const pb::ExchangeJob& job, Signal& news)
    : fleet_(fleet),
      job_workers_(&job_workers),
      job_id_(job.id()),
      waves_(job.waves().count()),
      news_(&news),
      setting_{.fleet = fleet,
               .job_workers = &job_workers,
               .job_update = JobUpdate(job),
               .traits = fleet.host.traits(),
               .in_waves = job.has_waves(),
               .on_status = std::bind_front(&Attempts::NoteStatus, this),
               .on_end = std::bind_front(&Attempts::NoteEnd, this)},
      given_out_{std::vector<bool>(job.slots()), std::vector<bool>(job.cells())} {}

void Attempts::Start(AttemptId id, std::string details, Scheduler::TaskSlot task_slot) {
  const auto [added, is_new] = entries_.try_emplace(id);
  CHECK(is_new);
  Entry& entry = added->second;
  entry.task_slot = std::move(task_slot);
  static_cast<AttemptId&>(entry.attempt) = id;
  entry.attempt.places_end = id.range.end;
  entry.attempt.begun = entry.attempt.moved = fleet_.host.Now();
  for (uint32_t unit = id.range.begin; unit < id.range.end; ++unit) {
    entry.attempt.extra |= given_out_.at(id.kind).at(unit);
    given_out_.at(id.kind).at(unit) = true;
  }
  ++(*job_workers_)[id.worker].tasks.at(id.kind);
  ++counts_.at(id.kind);
  if (id.kind == pb::TaskId::ORDER) {
    orders_.reset();
    ++orders_begun_;
  }
  long_polls_.try_emplace(id.worker, setting_, id.worker)
      .first->second.Add(entry.attempt, std::move(details));
}

void Attempts::NoteStatus(Attempt& attempt, pb::TaskStatus& status) {
  const Instant now = fleet_.host.Now();
  if (status.stuck_on().empty() || status.fraction() > attempt.status.fraction())
    attempt.moved = now;
  if (status.seconds() == 0) attempt.started.reset();
  if (status.seconds() > 0 && !attempt.started) {
    attempt.started = now - std::chrono::duration_cast<Duration>(1s * status.seconds());
  }
  UnpackWavesLacked(status, waves_);
  attempt.status.Swap(&status);
  attempt.heard = now;
  if (const uint32_t kind = attempt.status.failure_kind(); kind != 0) {
    attempt.failure = Error(static_cast<ErrorKind>(kind), "{}", attempt.status.failure());
  } else if (!attempt.status.done()) {
    NoteWaves(attempt);
  }
}

void Attempts::NoteWaves(Attempt& attempt) {
  const auto lacked = static_cast<uint32_t>(std::ranges::count(attempt.status.lacks_wave(), true));
  if (std::exchange(attempt.waves_lacked, lacked) == lacked) return;
  news_->NotifyAll();
}

void Attempts::NoteEnd(const Attempt& attempt) {
  ended_.push_back(attempt);
  news_->NotifyAll();
}

Attempt Attempts::Remove(AttemptId id) {
  auto entry = entries_.extract(id);
  long_polls_.at(id.worker).Remove(entry.mapped().attempt);
  --(*job_workers_)[id.worker].tasks.at(id.kind);
  --counts_.at(id.kind);
  if (id.kind == pb::TaskId::ORDER) orders_.reset();
  return std::move(entry.mapped().attempt);
}

void Attempts::Cancel(AttemptId id) {
  if (!Has(id)) return;
  Remove(id);
  std::erase(ended_, id);
  // If it is lost, the worker drops the task a little later by itself.
  pb::CancelTask request;
  request.set_job(job_id_);
  id.WriteTo(*request.mutable_id());
  fleet_.rpc.Tell(fleet_.membership.Find(id.worker)->peer(), request, kTaskCallTimeout);
}

void Attempts::Narrow(AttemptId id, uint32_t end) {
  Attempt& attempt = entries_.at(id).attempt;
  CHECK(id.cells().begin <= end && end < attempt.places_end);
  attempt.places_end = end;
  long_polls_.at(id.worker).Poke();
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
  for (auto& [worker, long_poll] : long_polls_) long_poll.NoteNewList();
}

}  // namespace eshuf
