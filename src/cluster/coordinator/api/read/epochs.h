// A coordinator's view of committed epochs, for those who read them.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/heal/rebuild/rebuilder.h"
#include "cluster/protocol/ids.h"
#include "cluster/reader/fresh_answers.h"
#include "cluster/reader/layout.h"
#include "runtime/base/task.h"

namespace eshuf {

// What follows from an epoch's document alone. It is worked out once for all readers.
struct EpochOutline {
  explicit EpochOutline(const PackedEpoch& epoch);

  EpochLayout layout;  // The layout's segments have only their counts.
  std::set<WorkerId> holders;

  // For each segment, which of its holders has had no turn for longest. Ranks read a few dozen
  // segments at once, and by chance one worker would get several times its share of those.
  std::vector<uint8_t> turns;
};

struct ManifestText {
  std::string json;
  uint32_t crc = 0;
};

struct CommittedEpoch {
  pb::JobRecord job;
  std::shared_ptr<const PackedEpoch> document;
  std::shared_ptr<const EpochOutline> outline;
  const EpochLayout* layout;  // The outline's.

  // With that holder first whom all ranks should ask, so that only one disk reads the segment.
  [[nodiscard]] pb::Segment SegmentForRanks(int index) const;
};

// Throws kInvalid unless its records are documents of tokens.
uint64_t RequireTokenBytes(const CommittedEpoch& epoch);

// Calls throw kUnavailable while the epoch's document cannot be had.
class CommittedEpochs {
 public:
  CommittedEpochs(CoordinatorContext& coordinator, Rebuilder& rebuilder)
      : coordinator_(&coordinator), rebuilder_(&rebuilder) {}

  // The job that the call's first argument names. Throws as Jobs::FindCommitted does.
  Task<CommittedEpoch> Find(const ApiCall& call);

  // The same for a request that all ranks of a training run send. In a crowd it may wait a little.
  Task<CommittedEpoch> FindForRank(const ApiCall& call);

  // For workers and signed addresses. Throws kNotFound or kConflict unless the job was committed
  // at some moment during this call.
  Task<CommittedEpoch> Get(JobId job);

  // As Get, but it does not need the epoch's document.
  Task<pb::JobRecord> Record(JobId job);

  // A manifest can be megabytes long, so requests at about the same time share one.
  Task<std::shared_ptr<const ManifestText>> ManifestOf(const CommittedEpoch& epoch);

  // What a rank needs to know of the manifest, in a size that does not grow with the shards. See
  // docs/internals/readers.md.
  Task<std::string> SummaryOf(const CommittedEpoch& epoch);

  // In the order of the job's records.
  Task<std::vector<std::shared_ptr<const PackedDataset>>> Datasets(const pb::JobRecord& job);

 private:
  struct KeptOutline {
    Semaphore making{1};
    std::shared_ptr<const EpochOutline> outline;
    std::weak_ptr<const ManifestText> manifest;
    std::string summary;
  };

  // By the hash of a token, and the job's id.
  using JobsOfCallers = FreshAnswers<std::pair<std::string, std::string>, StoredJob>;

  Task<CommittedEpoch> FindIn(JobsOfCallers& jobs, const ApiCall& call);
  Task<CommittedEpoch> Open(pb::JobRecord job);

  CoordinatorContext* coordinator_;
  Rebuilder* rebuilder_;
  FreshAnswers<JobId, std::optional<StoredJob>> jobs_{coordinator_->host};
  JobsOfCallers jobs_of_callers_{coordinator_->host};
  JobsOfCallers jobs_of_ranks_{coordinator_->host, kPaceOfRanks};
  std::map<std::weak_ptr<const PackedEpoch>, KeptOutline, std::owner_less<>> outlines_;
  std::deque<std::shared_ptr<const ManifestText>> recent_manifests_;
};

}  // namespace eshuf
