#include "cluster/coordinator/jobs/resuming.h"

#include <algorithm>
#include <optional>
#include <set>

#include "cluster/coordinator/jobs/commit_rule.h"

namespace eshuf {
namespace {

constexpr Duration kWeighingPause = 3 * kSlowPoll;

// Disks may tell of room that is of no use: it is in pieces too small, or a quota forbids it.
Duration RestAfter(uint32_t give_ways) { return std::min(give_ways / 4, 30U) * 1s; }

// The board's record of a job lacks its datasets.
Task<uint32_t> CopiesFor(CoordinatorContext& coordinator, JobId id) {
  const std::optional<StoredJob> job = co_await coordinator.catalog.jobs.Get(id);
  if (!job) co_return 1;
  co_return co_await CopiesNeededNow(coordinator, job->record);
}

}  // namespace

void Resuming::Follow(JobQueue jobs) {
  std::set<std::pair<uint64_t, uint32_t>> waiting;
  for (const pb::JobRecord* job : jobs) {
    if (job->state() != pb::JobRecord::QUEUED || TimesOutOfRoom(*job) == 0) continue;
    const auto key = *waiting.emplace(job->id(), job->gave_way()).first;
    const auto [watch, is_new] = watches_.try_emplace(key, coordinator_->host);
    if (is_new) watch->second.task.Spawn(KeepWeighing(*job, watch->second.copies));
  }
  std::erase_if(watches_, [&](const auto& watch) { return !waiting.contains(watch.first); });
}

std::map<uint64_t, uint32_t> Resuming::CopiesByJob() const {
  std::map<uint64_t, uint32_t> copies;
  for (const auto& [key, watch] : watches_) copies[key.first] = watch.copies;
  return copies;
}

// A job whose datasets cannot be weighed starts, and finds out what is wrong with them.
Task<> Resuming::KeepWeighing(pb::JobRecord job, uint32_t& copies) {
  for (Duration pause = RestAfter(TimesOutOfRoom(job));; pause = kWeighingPause) {
    co_await coordinator_->host.Sleep(pause);
    Result<uint32_t> needed = co_await Try(CopiesFor(*coordinator_, JobId(job.id())));
    copies = needed.ok() ? needed.value() : 1;
  }
}

}  // namespace eshuf
