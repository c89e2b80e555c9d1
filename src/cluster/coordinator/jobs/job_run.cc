#include "cluster/coordinator/jobs/job_run.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>

#include "cluster/coordinator/catalog/job_rights.h"
#include "cluster/coordinator/catalog/lists.h"
#include "cluster/coordinator/documents/steps.h"
#include "cluster/coordinator/driver/job_coding.h"
#include "cluster/coordinator/holdings/search.h"
#include "cluster/coordinator/jobs/awaited_input.h"
#include "cluster/coordinator/jobs/commit_rule.h"
#include "cluster/coordinator/jobs/job_figures.h"
#include "cluster/coordinator/jobs/key_check.h"
#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/coordinator/membership/hanging_disks.h"
#include "cluster/coordinator/replicas/overdue.h"
#include "cluster/coordinator/replicas/room_for_copies.h"
#include "cluster/coordinator/replicas/survey.h"
#include "cluster/coordinator/restore/removed_jobs.h"
#include "cluster/coordinator/source/open_cache.h"
#include "cluster/coordinator/source/reread.h"
#include "cluster/coordinator/source/stretches.h"
#include "cluster/coordinator/source/withdrawn_roots.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/timing.h"
#include "records/files/posix_files.h"
#include "records/format/manifest.h"
#include "records/order/mixture.h"
#include "runtime/base/counted.h"

namespace eshuf {
namespace {

using Record = pb::JobRecord;

constexpr uint32_t kIoErrorsMax = 4;
constexpr size_t kInputsAtOnce = 4;
constexpr size_t kErrorBytesMax = 4000;

constexpr std::string_view kNeedsIndex =
    ". It cannot be read from its source again without that, which no backup holds. If the disks "
    "of "
    "the workers and the metadata hosts are lost for good, remove the dataset, add it again and "
    "repeat its jobs";

Task<> LoadInput(CoordinatorContext& coordinator, const Record::Input& input,
                 const StoredDataset& dataset, std::shared_ptr<const PackedDataset>& loaded) {
  auto document = co_await Try(FindDocument(coordinator, dataset));
  if (!document.ok()) {
    throw Error(
        document.error().kind(), "the index of dataset {}: {}{}", input.name(),
        document.error().what(),
        dataset->contents().has_source() && !document.Is(ErrorKind::kInvalid) ? kNeedsIndex : "");
  }
  co_await RequireRoots(coordinator, dataset.record, *document.value());
  loaded = std::move(document.value());
}

Task<std::shared_ptr<const PackedDataset>> LatestDocument(CoordinatorContext& coordinator,
                                                          OwnerId id) {
  StoredDataset dataset = co_await coordinator.catalog.datasets.Get(id);
  co_return co_await FindDocument(coordinator, std::move(dataset));
}

Task<ShuffleSpec> CheckedSpecOf(CoordinatorContext& coordinator, const Record& job, JobStart start,
                                bool has_rights) {
  if (!has_rights) co_await RequireRights(coordinator.catalog.meta, job);
  ShuffleSpec spec = co_await SpecOf(coordinator, job, std::move(start));
  co_await RequireDistinctKeys(coordinator.fleet, spec.datasets);
  co_return spec;
}

Task<> RequireRootsOfAll(CoordinatorContext& coordinator, const Record& job,
                         const ShuffleSpec& spec) {
  for (int index = 0; const auto& document : spec.datasets) {
    const OwnerId id(job.datasets(index++).id());
    if (!document->any_in_place()) continue;
    const StoredDataset dataset = co_await coordinator.catalog.datasets.Get(id);
    co_await RequireRoots(coordinator, dataset.record, *document);
  }
}

// Throws kExhausted if the machines that are heard would do, but for their full disks.
Task<pb::Blob> SaveEpoch(CoordinatorContext& coordinator, JobId job, const PackedEpoch& epoch,
                         uint32_t at_least) {
  const uint32_t copies = coordinator.options.DocumentCopies();
  Result<pb::Blob> saved =
      co_await Try(SaveDocument(coordinator.fleet.ForJob(), job, epoch.bytes(), copies, at_least));
  if (saved.ok()) co_return saved.value();
  const bool for_room = LacksRoomForCopies(coordinator.fleet.membership, copies,
                                           epoch.bytes().size(), DiskUse::kWork);
  throw Error(for_room ? ErrorKind::kExhausted : saved.error().kind(), "{}", saved.error().what());
}

// Back in line with its old turn. With one cell more, nothing that it has made is of use any
// longer, and it can be deleted.
void GiveWay(Record& job) {
  job.set_state(Record::QUEUED);
  job.set_gave_way(job.gave_way() + 1);
  job.set_cells(job.cells() + 1);
}

// The count begins anew whenever the files' folder has given nothing. So I/O errors that come back
// each time are not those of a mount whose server is away.
uint32_t IoErrorsInARow(const Record& job, const pb::AwaitedInput& awaited) {
  return posix::IsIoError(awaited.what()) ? job.awaited().io_errors() + 1 : 0;
}

void StandAside(Record& job, const pb::AwaitedInput& awaited) {
  const uint32_t io_errors = IoErrorsInARow(job, awaited);
  GiveWay(job);
  job.set_input_waits(job.input_waits() + 1);
  *job.mutable_awaited() = awaited;
  job.mutable_awaited()->set_io_errors(io_errors);
  job.mutable_awaited()->set_dataset_id(job.datasets(static_cast<int>(awaited.dataset())).id());
  job.mutable_awaited()->set_what(awaited.what().substr(0, kErrorBytesMax));
}

// How much a mixture takes is known only once it has been shuffled.
void ReplaceEstimates(const PackedEpoch& epoch, uint64_t coded_bytes, Record& job) {
  job.set_shards(epoch.rest().shards_size());
  job.set_records(0);
  job.set_bytes(0);
  job.set_coded_bytes(coded_bytes);
  for (int index = 0; const pb::Amount& amount : epoch.rest().amounts()) {
    *job.mutable_datasets(index++)->mutable_amount() = amount;
    job.set_records(job.records() + amount.records());
    job.set_bytes(job.bytes() + amount.bytes());
  }
}

class JobDriver {
 public:
  JobDriver(CoordinatorContext& coordinator, const Presence& presence, StoredJob job,
            ShuffleProgress& progress)
      : coordinator_(&coordinator),
        host_(&coordinator.host),
        presence_(&presence),
        progress_(&progress),
        job_(job.record),
        stored_(std::move(job)),
        began_(host_->Now()) {}

  Task<std::optional<StoredJob>> Run(JobStart start) {
    const Result<> committed =
        co_await Try(Race(*host_, ShuffleAndCommit(std::move(start)), ExplainStandstills()));
    // After a conflict the job stays as it is, for the next driver. A worker may know of one.
    if (committed.ok() || committed.Is(ErrorKind::kConflict)) co_return stored_;
    const std::string cause =
        progress_->awaited ? progress_->awaited->what() : committed.error().what();
    const std::optional<pb::AwaitedInput> awaited = progress_->awaited;
    if (awaited && IoErrorsInARow(job_, *awaited) < kIoErrorsMax) {
      host_->Log("job_stands_aside", "job {} waits for {}", IdText(job_.id()), awaited->what());
      co_await Store([&](Record& job) { StandAside(job, *awaited); });
    } else if (committed.Is(ErrorKind::kExhausted)) {
      host_->Log("job_gives_way", "job {}: {}", IdText(job_.id()), cause);
      co_await Store(GiveWay);
    } else {
      const auto fail = [&](Record& job) { job.set_error(cause.substr(0, kErrorBytesMax)); };
      co_await End(Record::FAILED, fail);
    }
    co_return stored_;
  }

 private:
  using Conditions = std::vector<MetaTransaction::Condition>;
  using Change = std::function<void(Record&)>;

  struct Judgement {
    uint32_t copies = 1;      // More if its datasets cannot stand in for the epoch.
    uint64_t generation = 0;  // Of the membership.
  };

  template <typename T>
  Task<T> Persist(std::function<Task<T>()> attempt, Duration for_workers = kJobDocumentTimeout) {
    for (Instant began = host_->Now();;) {
      Result<T> outcome = co_await Try(attempt());
      Duration timeout = outcome.Is(ErrorKind::kUnavailable) ? for_workers : 0s;
      if (outcome.Is(ErrorKind::kExhausted)) timeout = kRoomTimeout;
      if (outcome.Is(ErrorKind::kNotFound)) timeout = kJobSearchTimeout;
      const Duration waited = host_->Now() - std::max(began, lacked_machines_at_);
      if (outcome.Is(ErrorKind::kUnavailable) && waited >= index_timeout_) {
        auto awaited = co_await Try(FindAwaitedIndex(*coordinator_, job_));
        if (awaited.ok()) progress_->awaited = awaited.value();
      }
      if (waited >= timeout || progress_->awaited) {
        progress_->waiting_for.clear();
        co_return static_cast<T>(std::move(outcome.value()));
      }
      progress_->waiting_for = outcome.error().what();
      co_await host_->Sleep(kPauseBeforeRetry);
      // No job fails for an outage of the metadata store, however long.
      if (!(co_await Try(coordinator_->catalog.Ping())).ok()) began = host_->Now();
    }
  }

  // It ends only by being cancelled.
  Task<> ExplainStandstills() {
    while (true) {
      const double fraction = progress_->fraction;
      co_await host_->Sleep(kDeadAfter);
      const bool moves = progress_->fraction != fraction;
      const Membership& membership = coordinator_->fleet.membership;
      progress_->likely_cause = DisksThatHang(membership, moves);
      if (moves || !progress_->likely_cause.empty()) continue;
      if (counts_copies_ > 0) {
        progress_->likely_cause = "the copies of its datasets to be counted and made up";
      } else if (host_->priority() != Priority::kInteractive &&
                 LossesNeedAllLinks(membership, {})) {
        progress_->likely_cause = "the healer's copies, since machines keep vanishing";
      }
    }
  }

  // A closed team's own jobs are not started. Those that borrow its datasets stand aside.
  Task<> RequireOpenInputs() {
    const auto find = [&] { return FindClosedInput(coordinator_->catalog, job_); };
    progress_->awaited = co_await Persist<std::optional<pb::AwaitedInput>>(find, Duration::max());
    if (progress_->awaited) throw Error(ErrorKind::kUnavailable, "a dataset's team is closed");
  }

  Task<> ShuffleAndCommit(JobStart start) {
    CoordinatorContext& coordinator = *coordinator_;
    may_be_revived_ = may_be_revived_ && start.inputs.empty();  // Or it was submitted just now.
    usual_rights_ = co_await ReadUsualRights(*host_, coordinator.catalog.meta, job_);
    bool has_rights = usual_rights_.has_value();
    if (!has_rights) co_await RequireOpenInputs();
    const uint64_t generation = coordinator.fleet.membership.generation();
    co_await coordinator.fleet.membership.DrainsKnown();
    std::vector<StoredDataset> inputs = start.inputs;
    // A second try reads the datasets again, since their documents or their keys may have moved.
    const auto load = [&] {
      return CheckedSpecOf(coordinator, job_,
                           {.inputs = std::exchange(start.inputs, {}), .crowded = start.crowded},
                           std::exchange(has_rights, false));
    };
    ShuffleSpec spec = co_await Persist<ShuffleSpec>(load);
    if (!co_await AdoptCoding(RecodingOf(spec.datasets))) co_return;
    index_timeout_ = kJobDocumentTimeout;
    TaskGroup preparing(*host_);
    preparing.Spawn(PrepareForCommit(coordinator, job_));
    spec.copy_goal = [&](size_t segments) {
      exchanged_in_ = coordinator.fleet.membership.generation();
      const auto judge = [&, segments] {
        if (coordinator.fleet.membership.generation() != generation) inputs.clear();
        return JudgeCopies(inputs, segments);
      };
      return Persist<CopyGoal>(judge);
    };
    co_await Race(*host_,
                  Shuffle(coordinator.fleet, spec, *progress_,
                          std::bind_front(&JobDriver::Commit, this, std::cref(spec))),
                  UntilRootWithdrawn(coordinator, job_, spec.datasets));
  }

  // Runs and segments of blocks that have been recoded since must not meet new ones, nor share
  // their names. False if the job has given way for that, or is no longer this coordinator's.
  Task<bool> AdoptCoding(uint64_t recoding) {
    if (recoding == job_.recoding()) co_return true;
    const auto adopt = [&](Record& job) {
      job.set_recoding(recoding);
      if (job_.attempts() > 1) GiveWay(job);
    };
    co_await Store(adopt);
    co_return job_.attempts() <= 1 && stored_ && stored_->record.attempts() == job_.attempts();
  }

  // Waits, however long, while too few machines take data.
  Task<CopyGoal> JudgeCopies(std::vector<StoredDataset> inputs, size_t segments) {
    const Membership& membership = coordinator_->fleet.membership;
    const Counted counting(counts_copies_);
    for (;; inputs.clear()) {
      const uint64_t generation = membership.generation();
      const CopyGoal goal = co_await CopiesBeforeCommit(*coordinator_, job_, inputs, segments);
      judged_ = {.copies = goal.needed, .generation = generation};
      const Headcount count = membership.HeadcountForJobs();
      const uint32_t machines =
          std::max(goal.needed, count.CopiesWritable(coordinator_->options.DocumentCopies()));
      progress_->waiting_for = count.writable < machines ? membership.WaitFor(machines) : "";
      if (progress_->waiting_for.empty()) co_return goal;
      co_await host_->Sleep(kTaskPauseMax);
      lacked_machines_at_ = host_->Now();
    }
  }

  // The segments' copies were made as `met` asked. If those no longer do, this throws kConflict,
  // and the next driver adds to them.
  Task<pb::Blob> Save(std::shared_ptr<const PackedEpoch> epoch, Judgement met) {
    const Fleet fleet = coordinator_->fleet.ForJob();
    if (fleet.membership.generation() != judged_.generation)
      co_await JudgeCopies({}, epoch->size());
    const pb::Blob document =
        co_await SaveEpoch(*coordinator_, JobId(job_.id()), *epoch, judged_.copies);
    if (fleet.membership.generation() == met.generation) co_return document;
    co_await JudgeCopies({}, epoch->size());
    BlobList blobs(epoch);
    blobs.Append(BlobList(document));
    if (judged_.copies <= met.copies &&
        (co_await RedundancyOf(fleet, document, std::move(blobs))).good >= judged_.copies) {
      co_return document;
    }
    host_->Log("job_lacks_copies", "job {} has lost machines at its commit", IdText(job_.id()));
    throw Error(ErrorKind::kConflict, "the epoch has too few copies");
  }

  // Stores the list of segments, and points the job at it with one compare-and-swap.
  Task<> Commit(const ShuffleSpec& spec, pb::Epoch made) {
    if (judged_.copies > 1) EmbedDictionaries(spec.datasets, made);
    if (spec.fits_shard_names) FitShardNames(*made.mutable_format(), made.shards_size());
    const BytesMoved moved(made);
    std::shared_ptr<const PackedEpoch> epoch;
    uint64_t coded_bytes = 0;
    co_await OffloadIfMany(*host_, made.segments_size() + made.shards_size(), [&] {
      for (const pb::Segment& segment : made.segments()) coded_bytes += segment.digest().bytes();
      epoch = std::make_shared<const PackedEpoch>(std::exchange(made, {}));
    });
    const Judgement met{.copies = judged_.copies, .generation = exchanged_in_};
    const auto save = [&] { return Save(epoch, met); };
    const pb::Blob document = co_await Persist<pb::Blob>(save, Duration::max());
    coordinator_->documents.Remember(document, epoch);
    const bool has_source = std::ranges::any_of(
        spec.datasets, [](const auto& dataset) { return HasSource(dataset->rest()); });
    if (has_source) co_await coordinator_->documents.mirrors().Keep(document, /*vital=*/false);
    const auto check_roots = [&] { return RequireRootsOfAll(*coordinator_, job_, spec); };
    co_await Persist<void>(check_roots, Duration::max());
    const auto ask_workers = [&] { return RemoveIfItHadEnded(*coordinator_, JobId(job_.id())); };
    if (may_be_revived_) co_await Persist<void>(ask_workers, Duration::max());
    const auto point = [&](Record& job) {
      job.set_has_source(has_source);
      *job.mutable_document() = document;
      moved.Note(job);
      if (job.has_mix()) ReplaceEstimates(*epoch, coded_bytes, job);
    };
    co_await End(Record::COMMITTED, point);
  }

  Task<> End(Record::State state, Change add_outcome) {
    const Instant now = host_->Now();
    const auto end = [&](Record& job) {
      MarkEnded(job, state, *presence_);
      job.set_run_seconds(Seconds(now - began_));
      NotePhases(*progress_, began_, now, job);
      add_outcome(job);
    };
    progress_->ending = true;
    co_await Store(end);
  }

  // For what the epoch has beyond its estimate. Without room it throws, and the job stands aside.
  Task<MetaTransaction> ChargeExcess(uint64_t bytes) {
    if (bytes <= job_.bytes() || job_.team() == kAdminTeam) co_return MetaTransaction();
    Jobs::FreedRoom freed = co_await coordinator_->catalog.jobs.RoomFreedBy(job_);
    const uint64_t paid = job_.bytes() + freed.bytes;
    if (bytes <= paid) co_return std::move(freed.claim);
    pb::AwaitedInput awaited;
    pb::AwaitedInput::Quota& need = *awaited.mutable_quota();
    need.set_team(job_.team());
    need.set_job(job_.id());
    need.set_more_bytes(bytes - paid);
    Result<MetaTransaction> guard = co_await Try(RequireQuota(*coordinator_, need));
    if (guard.Is(ErrorKind::kExhausted)) {
      awaited.set_what(fmt::format("room for more than its estimate: {}", guard.error().what()));
      progress_->awaited = awaited;
    }
    std::ranges::move(guard.value().conditions, std::back_inserter(freed.claim.conditions));
    std::ranges::move(guard.value().puts, std::back_inserter(freed.claim.puts));
    co_return std::move(freed.claim);
  }

  // Only the first try at a commit spares the reads.
  Task<Conditions> RightsToCommit() {
    if (auto usual = std::exchange(usual_rights_, std::nullopt)) co_return *std::move(usual);
    MetaStore& meta = coordinator_->catalog.meta;
    Conditions conditions = co_await RequireOpenTeams(meta, job_);
    std::ranges::move(co_await RequireRights(meta, job_), std::back_inserter(conditions));
    co_return conditions;
  }

  // A commit throws kDenied if a right that the job needs has been withdrawn.
  Task<std::optional<StoredJob>> Update(StoredJob changed) {
    Catalog& catalog = coordinator_->catalog;
    MetaTransaction guard;
    if (changed->state() == Record::COMMITTED) {
      const Conditions rights = co_await RightsToCommit();
      guard = co_await ChargeExcess(changed->bytes());
      guard.conditions.insert(guard.conditions.end(), rights.begin(), rights.end());
    }
    co_return co_await catalog.jobs.Update(std::move(changed), std::move(guard));
  }

  // Changes the job unless it is no longer this coordinator's to change. A write without an answer
  // may have been applied. Writing again at the same revision is safe, and if that is refused, the
  // record says what happened.
  Task<> Store(Change change) {
    Jobs& jobs = coordinator_->catalog.jobs;
    while (stored_ && stored_->record.state() == Record::RUNNING &&
           stored_->record.driver() == presence_->self()) {
      StoredJob changed = *stored_;
      changed.record.set_copies(job_.copies());
      changed.record.set_disk_bytes(job_.disk_bytes());
      change(changed.record);
      const bool commits = changed->state() == Record::COMMITTED;
      auto updated = co_await Try(Update(std::move(changed)));
      const bool lacks_quota = commits && updated.Is(ErrorKind::kExhausted) && progress_->awaited;
      if (updated.Is(ErrorKind::kDenied) || lacks_quota) throw Error(updated.error());
      if (updated.ok() && updated.value()) {
        stored_ = updated.value();
        co_return;
      }
      auto current = co_await Try(jobs.Get(job_.team(), JobId(job_.id())));
      if (current.ok()) stored_ = current.value();
      if (!updated.ok() || !current.ok()) {
        progress_->waiting_for = "the metadata store";
        co_await host_->Sleep(kPauseBeforeRetry);
      }
    }
  }

  CoordinatorContext* coordinator_;
  Host* host_;
  const Presence* presence_;
  ShuffleProgress* progress_;
  Record job_;                       // As it was claimed, but see CopiesBeforeCommit.
  std::optional<StoredJob> stored_;  // As it was last seen. No value once it has been removed.
  Instant began_;
  Duration index_timeout_ = 2 * kDeadAfter;  // It grows once there is work to lose.
  std::optional<Conditions> usual_rights_;   // As they were read at the start.
  bool may_be_revived_ = true;
  Judgement judged_;
  uint64_t counts_copies_ = 0;  // 1 during JudgeCopies.
  uint64_t exchanged_in_ = 0;   // The membership's generation when the last segment had been made.
  Instant lacked_machines_at_ = began_;  // That wait counts against no timeout.
};

}  // namespace

Task<ShuffleSpec> SpecOf(CoordinatorContext& coordinator, Record job, JobStart start) {
  ShuffleSpec spec{.job = JobId(job.id()),
                   .team = job.team(),
                   .seed = job.seed(),
                   .epoch = job.epoch(),
                   .mix = job.mix(),
                   .shards = job.default_shards() ? std::nullopt : std::optional(job.shards()),
                   .fits_shard_names = job.fits_shard_names(),
                   .for_export = job.for_export(),
                   .cells = job.cells(),
                   .attempt = job.attempts(),
                   // An attempt that gave way has left nothing of use.
                   .resumed = job.attempts() > 1 + job.gave_way(),
                   .crowded = start.crowded};
  spec.age = 1s * std::max<int64_t>(coordinator.host.UnixSeconds() - job.submitted(), 0);
  if (job.state() == Record::COMMITTED && IsWorthCounting(spec.mix)) spec.records = job.records();
  spec.long_lists = co_await GetLists(coordinator.host, coordinator.catalog.meta, job);
  if (start.inputs.empty()) start.inputs = co_await DatasetsOf(coordinator, job);
  spec.guards_against_losses = std::ranges::any_of(start.inputs, [](const StoredDataset& one) {
    return one->contents().cached() || one->contents().in_place();
  });
  for (const Record::Input& input : job.datasets()) spec.names.push_back(input.name());
  spec.datasets.resize(job.datasets_size());
  co_await ForEach(coordinator.host, spec.datasets.size(), kInputsAtOnce, [&](size_t index) {
    return LoadInput(coordinator, job.datasets(static_cast<int>(index)), start.inputs[index],
                     spec.datasets[index]);
  });
  spec.reread = [&coordinator, inputs = job.datasets(), documents = spec.datasets](
                    uint32_t place, BlocksWanted blocks) {
    const OwnerId dataset(inputs[static_cast<int>(place)].id());
    return RereadForShuffle(coordinator, dataset, documents[place], std::move(blocks));
  };
  for (size_t place = 0; place < spec.datasets.size(); ++place) {
    const OwnerId dataset(job.datasets(static_cast<int>(place)).id());
    spec.caches.push_back(start.inputs[place]->contents().cached()
                              ? OpenCacheSource(coordinator, dataset, spec.datasets[place])
                              : nullptr);
  }
  spec.find_document = [&coordinator, inputs = job.datasets()](uint32_t place) {
    return LatestDocument(coordinator, OwnerId(inputs[static_cast<int>(place)].id()));
  };
  co_return spec;
}

void MarkEnded(Record& job, Record::State state, const Presence& presence) {
  job.set_state(state);
  job.clear_awaited();
  job.set_ended(presence.LatestTime());
  if (presence.EarliestTime() != 0) SetExpiry(job, job.ended());
}

Task<std::optional<StoredJob>> DriveJob(CoordinatorContext& coordinator, const Presence& presence,
                                        StoredJob job, JobStart start, ShuffleProgress& progress) {
  JobDriver driver(coordinator, presence, std::move(job), progress);
  co_return co_await driver.Run(std::move(start));
}

}  // namespace eshuf
