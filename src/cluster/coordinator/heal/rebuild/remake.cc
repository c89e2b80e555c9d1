#include "cluster/coordinator/heal/rebuild/remake.h"

#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/driver/rebuild.h"
#include "cluster/coordinator/holdings/holding.h"
#include "cluster/coordinator/holdings/search.h"
#include "cluster/coordinator/jobs/job_run.h"
#include "cluster/coordinator/room/keeper.h"
#include "cluster/coordinator/source/reread.h"
#include "cluster/coordinator/source/stretches.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/timing.h"
#include "records/format/manifest.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr Duration kRemovalCheckInterval = 2 * kSlowPoll;

// Each listing stores the epoch's document anew, so segments that come close together share one.
constexpr Duration kListingInterval = kSlowPoll / 2;

// A removed job's dataset may go too. Its rebuild would then wait for the blocks, and keep its
// runs.
Task<> UntilRemoved(CoordinatorContext& coordinator, JobId job) {
  const Holding epoch{Holding::kEpoch, job};
  do {
    co_await coordinator.host.Sleep(kRemovalCheckInterval);
  } while (!co_await IsRemoved(coordinator, epoch));
}

// The places of the blocks of which the survey has found no copy.
Task<std::vector<uint32_t>> Unreadable(Host& host, const PackedDataset& dataset,
                                       const Survey& survey) {
  const auto is_lost = [](const BlobGroup&, const Copies& copies) { return !copies.readable(); };
  const size_t keys = dataset.rest().keys_size();
  std::vector<uint32_t> blocks;
  for (const size_t number : co_await survey.BlobsWhere(host, is_lost)) {
    if (number >= keys) blocks.push_back(number - keys);
  }
  std::ranges::sort(blocks);
  co_return blocks;
}

// The places of the blocks for which no live worker is listed.
Task<std::vector<uint32_t>> OutOfReach(Fleet fleet, std::shared_ptr<const PackedDataset> dataset) {
  const auto has_shown = [](const Member& /*member*/) { return true; };
  const Survey listed = co_await Survey::Recall(fleet, BlobList(dataset), has_shown);
  co_return co_await Unreadable(fleet.host, *dataset, listed);
}

// Has each block listed for a live worker, by a search or from the source. False if that had to
// change a dataset's document.
Task<bool> BringWithinReach(CoordinatorContext& coordinator, const pb::JobRecord& job,
                            const ShuffleSpec& spec, bool searched) {
  bool as_it_was = true;
  for (uint32_t place = 0; const pb::JobRecord::Input& input : job.datasets()) {
    const auto& dataset = spec.datasets[place++];
    const auto lacking = co_await OutOfReach(coordinator.fleet, dataset);
    if (lacking.empty()) continue;
    as_it_was = false;
    const BlocksWanted wanted{.places = lacking};
    const Result<> read =
        co_await Try(RereadForShuffle(coordinator, OwnerId(input.id()), dataset, wanted));
    if (read.Is(ErrorKind::kNotFound) || read.Is(ErrorKind::kUnavailable)) read.ThrowIfFailed();
    if (searched) {
      const std::string_view cause = read.ok() ? "" : read.error().what();
      throw Error(ErrorKind::kUnavailable, "a part of dataset {} is out of reach{}{}", input.name(),
                  cause.empty() ? "" : ", and ", cause);
    }
    co_await FindMovedBlobs(coordinator, {Holding::kDataset, OwnerId(input.id())});
  }
  co_return as_it_was;
}

// Segments of recoded blocks must not share their names with those of before. See
// pb::JobRecord::recoding.
Task<uint32_t> CellsForCoding(Jobs& jobs, JobId id, uint64_t recoding) {
  StoredJob job = RequireCommitted(id, co_await jobs.Get(id));
  if (job->recoding() == recoding) co_return job->cells();
  job.record.set_recoding(recoding);
  job.record.set_cells(job->cells() + 1);
  if (co_await jobs.Replace(job)) co_return job->cells();
  throw Error(ErrorKind::kUnavailable, "the job's record has changed");
}

// How many of the first segments have room together with their runs. One is always tried.
size_t NextRound(std::span<const pb::Segment> lost, uint64_t free_bytes) {
  size_t count = 0;
  for (uint64_t bytes = 0; count < lost.size(); ++count) {
    bytes += lost[count].blob().size();
    if (count > 0 && bytes > RoundOfRebuild(free_bytes)) break;
  }
  return count;
}

class SegmentRemaker {
 public:
  SegmentRemaker(CoordinatorContext& coordinator, ShuffleSpec spec, SegmentList lost)
      : coordinator_(&coordinator), spec_(std::move(spec)), lost_(std::move(lost)) {}

  Task<> Run() {
    TaskGroup both(coordinator_->host);
    both.Spawn(Make());
    both.Spawn(List());
    co_await both.Join();
  }

 private:
  Task<> Make() {
    std::map<uint32_t, const pb::Blob*> by_cell;
    for (const pb::Segment& segment : lost_) by_cell[segment.begin()] = &segment.blob();
    const auto note = [&](const pb::Segment& made) {
      NoteRemade(*by_cell.at(made.begin()), made, WorkerId(made.blob().holders(0)), unlisted_);
      made_.NotifyAll();
    };
    for (std::span<const pb::Segment> left = lost_; !left.empty();) {
      const size_t count = NextRound(left, coordinator_->room.free_bytes());
      co_await Rebuild(coordinator_->fleet, spec_, left.first(count), note);
      left = left.subspan(count);
      if (!left.empty()) co_await UntilRunsAreGone();
    }
    done_ = true;
    made_.NotifyAll();
    ended_.NotifyAll();
  }

  Task<> UntilRunsAreGone() {
    co_await UntilDisksAreHeard(coordinator_->host, coordinator_->fleet.membership);
    coordinator_->room.Review();
  }

  // A reader is quicker than the membership, which may still want the document on the lost workers.
  Task<> Publish(Holding epoch, HolderChanges changes) {
    Host& host = coordinator_->host;
    for (const Instant last = host.Now() + (2 * kDeadAfter);; co_await host.Sleep(kLateMargin)) {
      const Result<> published = co_await Try(PublishHolders(*coordinator_, epoch, changes));
      if (published.Is(ErrorKind::kUnavailable) && host.Now() < last) continue;
      co_return published.ThrowIfFailed();
    }
  }

  Task<> List() {
    const Holding epoch{Holding::kEpoch, spec_.job};
    while (!done_ || !unlisted_.empty()) {
      if (unlisted_.empty()) {
        co_await made_.Wait();
        continue;
      }
      co_await Publish(epoch, std::exchange(unlisted_, {}));
      if (!done_) co_await WaitAtMost(coordinator_->host, ended_, kListingInterval);
    }
  }

  CoordinatorContext* coordinator_;
  ShuffleSpec spec_;
  SegmentList lost_;
  HolderChanges unlisted_;
  bool done_ = false;
  Signal made_;
  Signal ended_;
};

// If the document was only out of reach, replacing it would break reads under way for nothing.
Task<> PublishUnlessFound(CoordinatorContext& coordinator, pb::Blob lost, pb::Epoch epoch) {
  if (!co_await IsLost(coordinator.fleet, lost)) co_return;
  const Holding holding{Holding::kEpoch, OwnerId(lost.owner())};
  const PackedEpoch made(std::exchange(epoch, {}));
  const pb::Blob saved = co_await SaveDocument(coordinator.fleet, holding.owner, made.bytes(), 1);
  co_await ReplaceDocument(coordinator, holding, lost, saved, {});
}

}  // namespace

Task<ShuffleSpec> SpecForRemaking(CoordinatorContext& coordinator, const pb::JobRecord& job) {
  if (coordinator.fleet.membership.Usable().empty()) {
    throw Error(ErrorKind::kUnavailable, "no worker is live");
  }
  for (bool searched = false;; searched = true) {
    ShuffleSpec spec = co_await SpecOf(coordinator, job, JobStart());
    spec.resumed = false;
    if (co_await BringWithinReach(coordinator, job, spec, searched)) co_return spec;
  }
}

Task<> RemakeSegments(CoordinatorContext& coordinator, ShuffleSpec spec, SegmentList lost) {
  Host& host = coordinator.host;
  const JobId job = spec.job;
  const size_t count = lost.size();
  const Instant began = host.Now();
  host.Log("rebuild_begun", "job {}: {} segments", IdText(job), count);
  SegmentRemaker remaker(coordinator, std::move(spec), std::move(lost));
  co_await Race(host, remaker.Run(), UntilRemoved(coordinator, job));
  host.Log("rebuild_done", "job {}: {} segments in {:.3f} s", IdText(job), count,
           Seconds(host.Now() - began));
}

Task<> RemakeEpoch(CoordinatorContext& coordinator, ShuffleSpec spec, pb::Blob lost) {
  Host& host = coordinator.host;
  const JobId job = spec.job;
  // This takes a whole shuffle, so it is worth asking the holders first.
  for (const auto& dataset : spec.datasets) {
    if (HasSource(dataset->rest())) continue;
    const Survey survey = co_await Survey::Take(coordinator.fleet, BlobList(dataset));
    const std::vector<uint32_t> lacking = co_await Unreadable(host, *dataset, survey);
    if (lacking.empty()) continue;
    throw Error(ErrorKind::kUnavailable, "no worker has {} of its datasets",
                dataset->item(lacking.front()).blob().name());
  }
  spec.cells = co_await CellsForCoding(coordinator.catalog.jobs, job, RecodingOf(spec.datasets));
  host.Log("rebuild_begun", "job {}: all, since its document is lost", IdText(job));
  ShuffleProgress progress;
  const auto publish = [&, fits = spec.fits_shard_names](pb::Epoch epoch) {
    if (fits) FitShardNames(*epoch.mutable_format(), epoch.shards_size());
    return PublishUnlessFound(coordinator, lost, std::move(epoch));
  };
  co_await Race(host, Shuffle(coordinator.fleet, std::move(spec), progress, publish),
                UntilRemoved(coordinator, job));
  host.Log("rebuild_done", "job {}: all", IdText(job));
}

}  // namespace eshuf
