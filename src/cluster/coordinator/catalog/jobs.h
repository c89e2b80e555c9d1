// Jobs. Every change is one compare-and-swap on the job's record, so whoever holds an old revision
// of it can change nothing.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/datasets.h"
#include "cluster/coordinator/catalog/events.h"
#include "cluster/coordinator/catalog/owners.h"
#include "cluster/coordinator/catalog/records.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"

namespace eshuf {

using StoredJob = Stored<pb::JobRecord>;

// So that a job and all that refers to it change in one transaction.
inline constexpr size_t kJobDatasetsMax = 3000;
static_assert(kJobDatasetsMax + kBatchEntries <= MetaTransaction::kOperationsMax);

inline bool IsActive(const pb::JobRecord& job) {
  return job.state() == pb::JobRecord::QUEUED || job.state() == pb::JobRecord::RUNNING;
}
inline bool IsAborted(const pb::JobRecord& job) {
  return job.state() == pb::JobRecord::FAILED || job.state() == pb::JobRecord::CANCELLED;
}

// Under keys::kExpiries, in place of the time of a job that is to expire and has none yet.
inline constexpr int64_t kExpiryUnset = INT64_MAX;

// Counts the time for which an ended job is kept from `unix_seconds`, unless it is kept for ever.
void SetExpiry(pb::JobRecord& job, int64_t unix_seconds);

// "queued", "running", "committed", "failed" or "cancelled".
std::string_view StateName(const pb::JobRecord& job);

// The job without its datasets and seed, as the board has it.
pb::JobRecord InBrief(pb::JobRecord job);

// Is revoked where a backup may hold the job, and its finished id would not tell a restore of its
// end.
std::string HashOfEnd(JobId job);

// Begins the name of a run that its user did not name.
inline constexpr std::string_view kDefaultRunPrefix = "auto:";

inline bool HasNamedRun(const pb::JobRecord& job) {
  return !job.run().empty() && !job.run().starts_with(kDefaultRunPrefix);
}

inline constexpr const char* kBeyondKeepLast = "beyond --keep-last";  // A cause of removal.

// For the audit trail. `verb` is such as "removed".
Event JobEvent(Actor by, const pb::JobRecord& job, std::string_view verb,
               std::string_view why = {});

class Jobs {
 public:
  Jobs(MetaStore& meta, Owners& owners, Events& events)
      : meta_(&meta), owners_(&owners), events_(&events) {}

  // Whoever's it is. Knowing its team saves a read.
  Task<std::optional<StoredJob>> Get(JobId id);
  Task<std::optional<StoredJob>> Get(const std::string& team, JobId id);

  // By the id that users see. Throws kNotFound unless the caller may see it.
  Task<StoredJob> Find(const Principal& caller, std::string id);

  // As Find, but throws kConflict unless it is committed.
  Task<StoredJob> FindCommitted(const Principal& caller, std::string id);

  // The job that was made for the same request, unless it failed, or was cancelled or removed.
  Task<std::optional<StoredJob>> FindSame(const pb::JobRecord& request);

  // Of one team, or of all if `team` is empty.
  Task<std::vector<StoredJob>> List(const std::string& team);

  // Gives `job` an id, and then stores it, together with `transaction`. No value if a condition of
  // that fails, one of its datasets has changed, or the same request has been stored meanwhile.
  // The id is recorded as the answer to the attempt that the transaction names, if any.
  Task<std::optional<StoredJob>> Create(pb::JobRecord& job,
                                        const std::vector<StoredDataset>& inputs,
                                        MetaTransaction transaction);

  // Stores a change, together with `transaction`, and keeps up all that follows from the job's
  // state: an aborted job's space is freed, unless it `keeps_blobs`. No value if the record has
  // changed since.
  Task<std::optional<StoredJob>> Update(StoredJob changed, MetaTransaction transaction = {});

  // Updates several jobs that stay active, in one transaction. False if any has changed.
  Task<bool> UpdateAll(std::span<StoredJob> changed, MetaTransaction transaction);

  // Update, for a change to the document pointer or the sharing.
  Task<bool> Replace(StoredJob changed, MetaTransaction note = {});

  // In any state. False if the record has changed since. Records an answer, as Create does.
  Task<bool> Remove(StoredJob job, Actor by = {}, std::string why = {});

  struct FreedRoom {
    uint64_t bytes = 0;
    MetaTransaction claim;  // Fails if another commit has taken any of that room meanwhile.
  };

  // Of the epochs that keep_last removes because this job commits, and would not otherwise.
  Task<FreedRoom> RoomFreedBy(pb::JobRecord job);

  struct Replaced {
    std::vector<JobId> older;  // The jobs that keep_last removes once the job has committed.
    std::vector<JobId> twins;  // Jobs of the same epoch, with other exclusions or amounts.
  };

  // The epochs of its run that a job takes the place of. The job need not have been stored.
  Task<Replaced> ReplacedBy(pb::JobRecord job);

  // Removes the epochs that keep_last has made too old, among those whose keys are under `prefix`,
  // which is "catalog/series/HASH/". Moves the keys that an earlier release put elsewhere.
  // `announce` is awaited after each removal.
  Task<> TrimSeries(std::string prefix, std::function<Task<>(JobId)> announce = {});

 private:
  MetaStore* meta_;
  Owners* owners_;
  Events* events_;
};

// Throws kNotFound or kConflict.
StoredJob RequireCommitted(JobId id, std::optional<StoredJob> job);

}  // namespace eshuf
