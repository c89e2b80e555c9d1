#include "cluster/coordinator/heal/rebuild/rebuilder.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/heal/rebuild/remake.h"
#include "cluster/coordinator/heal/rebuild/slow_holders.h"
#include "cluster/coordinator/holdings/holding.h"
#include "cluster/coordinator/holdings/search.h"
#include "cluster/coordinator/http/gatekeeper.h"
#include "cluster/coordinator/replicas/claim.h"
#include "cluster/coordinator/source/withdrawn_roots.h"
#include "cluster/protocol/timing.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr Duration kFailureRemembered = 10 * kFaultMemory;
constexpr size_t kCauseBytesMax = 2000;

// Long enough for an export, whose workers each rest after a failure before they ask again.
constexpr Duration kRefusalLasts = 3 * kRestAfterFailure;
static_assert(2 * kFastPoll < kTrustFor);  // A refusal stays in force from one check to the next.

// A trainer takes longer to get through so many than a rebuild does.
constexpr size_t kSegmentsAhead = 9;

// A reader that waits for a sole holder is heard from every 2 s at least.
constexpr Duration kWatchInterval = 4 * kSlowPoll;

// At each coordinator. A round takes as much of its memory as a job does.
constexpr size_t kWantedRoundsMax = 16;

// A round ahead of a reader takes about this share of the segments. A smaller one would mostly
// compute keys, and a larger one would be long in the way of the next reader that waits.
constexpr uint64_t kRoundsInAnEpoch = 400;

// Keys are claimed under these, with the job's id. A drain waits for all under "healing/rebuild/".
constexpr const char* kReadersKeys = "healing/rebuild/readers/";
constexpr const char* kWantedKeys = "healing/rebuild/readers/wanted/";
constexpr const char* kAheadKeys = "healing/rebuild/readers/ahead/";
constexpr const char* kSlowKeys = "healing/rebuild/slow/";
constexpr const char* kScanKeys = "healing/rebuild/scan/";

Task<> TakeTurn(Semaphore& turns, Semaphore::Permit& turn) { turn = co_await turns.Acquire(); }

Task<> UntilSet(Host& host, const bool& flag) {
  while (!flag) co_await host.Sleep(kFastPoll);
}

Task<int64_t> RootsRevision(MetaStore& meta) {
  co_return (co_await meta.Get(keys::Of(keys::kRootsSet))).value_or(MetaEntry()).revision;
}

// Whether each holder is gone for good, or has said that it lacks the segment and not changed
// since.
bool NoHolderMayReturn(const Membership& membership, const pb::Segment& segment,
                       const Denials& denials, Instant asked) {
  const auto denied_by = denials.find(segment.begin());
  if (denied_by == denials.end()) return false;
  return std::ranges::all_of(HoldersOf(segment.blob()), [&](WorkerId id) {
    return membership.IsGone(id) || (denied_by->second.contains(id) && membership.IsLive(id) &&
                                     membership.Find(id)->steady_since <= asked);
  });
}

}  // namespace

Rebuilder::Rebuilder(CoordinatorContext& coordinator)
    : coordinator_(&coordinator),
      host_(&coordinator.host),
      meta_(&coordinator.catalog.meta),
      wanted_rounds_(kWantedRoundsMax),
      tasks_(coordinator.host) {}

void Rebuilder::Urge(JobId job, const pb::Segment& segment) {
  Demand& demand = DemandFor(job);
  demand.wanted.insert(segment.begin());
  demand.waited_for = true;
  const auto refusal = refusals_.find(job);
  if (refusal != refusals_.end() && host_->Now() < refusal->second.roots_checked + kTrustFor &&
      NoHolderMayReturn(coordinator_->fleet.membership, segment, refusal->second.lost,
                        refusal->second.asked)) {
    throw Error(ErrorKind::kConflict, "records of this epoch are lost: {}", refusal->second.cause);
  }
}

// Looking ahead must not turn a short round into a whole scan, for which the reader would then
// wait.
void Rebuilder::NoteReader(JobId job, const PackedEpoch& epoch, size_t index) {
  const ReaderPlace place{.segment = index, .noted = host_->Now()};
  SegmentList lost;
  for (const size_t end = std::min(index + kSegmentsAhead, epoch.size()); index < end; ++index) {
    pb::Segment segment = epoch.item(index);
    if (SoleHolder(coordinator_->fleet.membership, segment) != nullptr) {
      const auto [entry, is_new] = at_sole_holders_.insert_or_assign(job, place);
      if (is_new) Start(Priority::kInteractive, WatchSoleHolders(job, entry->second));
    }
    if (!SeemsLost(coordinator_->fleet.membership, segment)) continue;
    lost.push_back(std::move(segment));
    if (lost.size() > 1 && CostsAScan(epoch, lost)) return;
    DemandFor(job).wanted.insert(lost.back().begin());
  }
}

void Rebuilder::UrgeDocument(JobId job) { DemandFor(job).waited_for = true; }

bool Rebuilder::IsRebuilding(JobId job) const {
  const auto demand = demands_.find(job);
  const auto failed = failures_.find(job);
  return demand != demands_.end() && demand->second.rebuilding &&
         (failed == failures_.end() || host_->Now() - failed->second.at > kFailureRemembered ||
          failed->second.at < coordinator_->reread_progressed);
}

std::string Rebuilder::FailureOf(JobId job) const {
  const auto failed = failures_.find(job);
  if (failed == failures_.end() || host_->Now() - failed->second.at > kFailureRemembered) return "";
  return failed->second.cause;
}

// The work is not that of the request that has started it, and does not take its place in lines.
void Rebuilder::Start(Priority priority, Task<> work) {
  tasks_.Spawn(WithTraits(*host_, {.priority = priority}, std::move(work)));
}

Rebuilder::Demand& Rebuilder::DemandFor(JobId job) {
  const auto [entry, is_new] = demands_.try_emplace(job);
  if (is_new) Start(Priority::kInteractive, Serve(job, entry->second));
  return entry->second;
}

Task<> Rebuilder::Serve(JobId job, Demand& demand) {
  do {
    const Instant asked = host_->Now();
    const Result<> served = co_await Try(RebuildWanted(job, demand));
    if (served.Is(ErrorKind::kNotFound) && demand.rebuilding) {
      refusals_[job] = {.lost = demand.lost,
                        .cause = served.error().what(),
                        .asked = asked,
                        .until = host_->Now() + kRefusalLasts,
                        .roots_revision = demand.roots_revision,
                        .roots_checked = asked};
      if (!std::exchange(checks_refusals_, true)) Start(Priority::kInteractive, CheckRefusals());
    }
    if (!served.ok()) {
      demand = {};
      co_await NoteFailure(job, served.error());
    }
    co_await host_->Sleep(served.ok() ? kFastPoll : kRestAfterFailure);
  } while (!demand.wanted.empty());
  demands_.erase(job);
}

// `team set` waits for kTrustFor, so no reader is refused for a root that has been given back.
Task<> Rebuilder::CheckRefusals() {
  while (!refusals_.empty()) {
    const Instant asked = host_->Now();
    Result<int64_t> revision = co_await Try(RootsRevision(*meta_));
    std::erase_if(refusals_, [&](const auto& old) { return old.second.until < host_->Now(); });
    for (auto& [job, refusal] : refusals_) {
      if (revision.ok() && revision.value() == refusal.roots_revision)
        refusal.roots_checked = asked;
    }
    co_await host_->Sleep(kFastPoll);
  }
  checks_refusals_ = false;
}

// If another coordinator is at work on this epoch, that may well be for the same segments.
Task<> Rebuilder::RebuildWanted(JobId job, Demand& demand) {
  const Epoch epoch = co_await Open(job);
  SegmentList lost;
  demand.lost.clear();
  if (epoch.document) {
    lost = co_await ConfirmWanted(*epoch.document, demand);
    demand.rebuilding = !lost.empty();
  } else {
    demand.wanted.clear();
    demand.rebuilding = co_await IsLost(coordinator_->fleet, epoch.job.document());
  }
  if (!demand.rebuilding) co_return;
  demand.roots_revision = co_await RootsRevision(*meta_);

  Semaphore::Permit early_turn;
  if (!demand.waited_for) {
    co_await Race(*host_, TakeTurn(early_round_, early_turn), UntilSet(*host_, demand.waited_for));
  }
  const std::string key = kWantedKeys + IdText(job);
  Semaphore::Permit turn = co_await wanted_rounds_.Acquire();
  const bool heavy = epoch.job.large() && (!epoch.document || CostsAScan(*epoch.document, lost));
  Task<> remake =
      AtPriority(*host_, heavy ? Priority::kBatch : host_->priority(), Remake(epoch, lost));
  if (!co_await WhileClaiming(*host_, *meta_, key, std::move(remake))) {
    turn.reset();
    co_return co_await UntilUnclaimed(key, kFastPoll);
  }
  for (const pb::Segment& segment : lost) demand.wanted.erase(segment.begin());
  demand.waited_for = false;
  if (!lost.empty() && looking_ahead_.insert(job).second) {
    Start(Priority::kBatch, LookAhead(job, lost.back().end()));
  }
}

// The wanted segments that are lost, and after them all other lost ones if that costs little more.
Task<SegmentList> Rebuilder::ConfirmWanted(const PackedEpoch& epoch, Demand& demand) {
  const auto indexes = std::views::iota(size_t{0}, epoch.size());
  const auto first_cell = [&](size_t index) { return epoch.item(index).begin(); };
  SegmentList suspects;
  for (const uint32_t cell : std::exchange(demand.wanted, {})) {
    const auto found = std::ranges::lower_bound(indexes, cell, {}, first_cell);
    if (found != indexes.end() && first_cell(*found) == cell)
      suspects.push_back(epoch.item(*found));
  }
  SegmentList lost = co_await ConfirmLosses(*coordinator_, std::move(suspects), &demand.lost);
  std::set<uint32_t> confirmed;
  for (const pb::Segment& segment : lost) confirmed.insert(segment.begin());
  demand.wanted.insert(confirmed.begin(), confirmed.end());
  if (!CostsAScan(epoch, lost)) co_return lost;

  SegmentList others = SeemingLosses(coordinator_->fleet.membership, epoch, lost.front().begin());
  std::erase_if(others,
                [&](const pb::Segment& other) { return confirmed.contains(other.begin()); });
  for (pb::Segment& other :
       co_await ConfirmLosses(*coordinator_, std::move(others), &demand.lost)) {
    lost.push_back(std::move(other));
  }
  co_return lost;
}

Task<> Rebuilder::LookAhead(JobId job, uint32_t cell) {
  (void)co_await Try(
      WhileClaiming(*host_, *meta_, kAheadKeys + IdText(job), RebuildAhead(job, cell)));
  looking_ahead_.erase(job);
}

Task<> Rebuilder::RebuildAhead(JobId job, uint32_t cell) {
  while (true) {
    const Semaphore::Permit turn = co_await round_ahead_.Acquire();
    co_await UntilUnclaimed(kWantedKeys, kPauseBeforeRetry);
    const Epoch epoch = co_await Open(job);
    if (!epoch.document) co_return;
    SegmentList next = SeemingLosses(coordinator_->fleet.membership, *epoch.document, cell);
    if (next.empty()) co_return;
    next.resize(std::min(next.size(), DivideUp(epoch.document->size(), kRoundsInAnEpoch)));
    cell = next.back().end();
    next = co_await ConfirmLosses(*coordinator_, std::move(next));
    co_await (next.empty() ? host_->Sleep(kFastPoll) : Remake(epoch, std::move(next)));
  }
}

Task<> Rebuilder::WatchSoleHolders(JobId job, const ReaderPlace& place) {
  while (true) {
    co_await host_->Sleep(kWatchInterval);
    if (host_->Now() - place.noted > kWatchInterval * 2 / 3) break;
    (void)co_await Try(RebuildSlowlyHeld(job, place.segment));
  }
  at_sole_holders_.erase(job);
}

// Readers get their records without it, so a failure is no news for them, and it makes way for
// those who do not.
Task<> Rebuilder::RebuildSlowlyHeld(JobId job, size_t segment) {
  const Epoch epoch = co_await Open(job);
  if (!epoch.document) co_return;
  const size_t end = std::min(segment + kSegmentsAhead, epoch.document->size());
  const SegmentList held =
      co_await FindSlowlyHeld(coordinator_->fleet, *epoch.document, segment, end);
  if (held.empty()) co_return;
  bool yielded = false;
  Task<> remake = Race(*host_, Remake(epoch, held), UntilAReaderWaits(yielded));
  co_await WhileClaiming(*host_, *meta_, kSlowKeys + IdText(job),
                         AtPriority(*host_, Priority::kBatch, std::move(remake)));
}

Task<> Rebuilder::Restore(JobId job) {
  const Semaphore::Permit turn = co_await scan_.Acquire();
  for (bool yielded = true; std::exchange(yielded, false);) {
    co_await UntilUnclaimed(kReadersKeys, kPauseBeforeRetry);
    co_await AtPriority(*host_, Priority::kBackground, RebuildAll(job, yielded));
  }
}

Task<bool> Rebuilder::AReaderWaits() {
  Result<MetaListing> rounds = co_await Try(meta_->List(kWantedKeys, 0));
  co_return rounds.ok() && !rounds.value().entries.empty();
}

Task<> Rebuilder::UntilAReaderWaits(bool& waits) {
  while (!waits) {
    co_await host_->Sleep(kPauseBeforeRetry);
    waits = co_await AReaderWaits();
  }
}

Task<> Rebuilder::RebuildAll(JobId job, bool& yielded) {
  const Epoch epoch = co_await Open(job);
  if (!epoch.document) {
    // No reader can be served any sooner, so theirs is the same work.
    if (!co_await IsLost(coordinator_->fleet, epoch.job.document())) co_return;
    co_await WhileClaiming(*host_, *meta_, kWantedKeys + IdText(job), Remake(epoch, {}));
    co_return;
  }
  const Survey survey = co_await Survey::Take(coordinator_->fleet, BlobList(epoch.document));
  SegmentList lost;
  co_await host_->Offload([&] {
    for (const pb::Segment& segment : epoch.document->items()) {
      const pb::Blob& blob = segment.blob();
      if (blob.holders_size() > 0 && !survey.Of(blob).readable()) lost.push_back(segment);
    }
  });
  if (lost.empty()) co_return;
  co_await WhileClaiming(*host_, *meta_, kScanKeys + IdText(job),
                         Race(*host_, Remake(epoch, std::move(lost)), UntilAReaderWaits(yielded)));
}

Task<Rebuilder::Epoch> Rebuilder::Open(JobId job) {
  for (bool searched = false;; searched = true) {
    const StoredJob stored = RequireCommitted(job, co_await coordinator_->catalog.jobs.Get(job));
    auto document = co_await Try(coordinator_->documents.Epoch(stored->document()));
    if (document.ok()) co_return Epoch{.job = stored.record, .document = document.value()};
    if (searched) co_return Epoch{.job = stored.record};
    const Holding holding{Holding::kEpoch, job};
    (void)co_await Try(FindMovedBlobs(*coordinator_, holding));
  }
}

Task<> Rebuilder::Remake(Epoch epoch, SegmentList lost) {
  ShuffleSpec spec = co_await SpecForRemaking(*coordinator_, epoch.job);
  if (epoch.document) spec.cells = epoch.document->rest().cells();
  Task<> withdrawal = UntilRootWithdrawn(*coordinator_, epoch.job, spec.datasets);
  Task<> remake = epoch.document
                      ? RemakeSegments(*coordinator_, std::move(spec), std::move(lost))
                      : RemakeEpoch(*coordinator_, std::move(spec), epoch.job.document());
  co_await Race(*host_, std::move(remake), std::move(withdrawal));
  failures_.erase(JobId(epoch.job.id()));
  refusals_.erase(JobId(epoch.job.id()));
}

Task<> Rebuilder::UntilUnclaimed(std::string prefix, Duration pause) {
  while (!(co_await meta_->List(prefix, 0)).entries.empty()) co_await host_->Sleep(pause);
}

Task<> Rebuilder::NoteFailure(JobId job, Error error) {
  const Instant now = host_->Now();
  std::erase_if(failures_,
                [now](const auto& old) { return now - old.second.at > kFailureRemembered; });
  failures_[job] = {.at = now, .cause = std::string(error.what()).substr(0, kCauseBytesMax)};
  const Holding epoch{Holding::kEpoch, job};
  if (co_await IsRemoved(*coordinator_, epoch)) co_return;
  host_->Log("rebuild_failed", "job {}: {}", IdText(job), error.what());
}

}  // namespace eshuf
