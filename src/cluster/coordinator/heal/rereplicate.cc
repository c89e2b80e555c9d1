#include "cluster/coordinator/heal/rereplicate.h"

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/documents/steps.h"
#include "cluster/coordinator/replicas/overdue.h"

namespace eshuf {
namespace {

// Once so many blobs have been re-replicated they are listed, which bounds the memory that it
// takes.
constexpr size_t kBlobsInARound = 3'000'000;

// A call costs the coordinator ten times what one more blob in it does. Calls grow only while each
// worker is left with many, so that all links stay busy to the end.
constexpr size_t kBlobsInACallMax = 8;
constexpr size_t kCallsForEachWorkerMin = 128;
constexpr uint64_t kBytesInACallMax = 512 * kMiB;

// If the holders change faster than a document is saved, every so many plans wait for their save.
constexpr int kPlansUnlistedMax = 3;

constexpr Duration kDrainWaits = 3 * kSlowPoll;  // For the saving of an outdated document.

std::vector<WorkerId> Joined(std::vector<WorkerId> workers, const std::vector<WorkerId>& more) {
  workers.insert(workers.end(), more.begin(), more.end());
  return workers;
}

// Whatever may still be of use stays listed until there are enough copies without it.
std::vector<WorkerId> ToList(const pb::Blob& blob, const Copies& copies, CopyCounts counts) {
  std::vector<WorkerId> holders;
  for (const WorkerId worker : copies.good) {
    if (holders.size() < counts.wanted || Lists(blob, worker)) holders.push_back(worker);
  }
  if (holders.size() >= counts.wanted) return holders;
  if (holders.size() < std::max(counts.possible, counts.owed) || !copies.away.empty()) {
    holders = Joined(holders, OthersReliedOn(blob, copies, counts));
  }
  return Joined(Joined(holders, copies.away), copies.gone);
}

// Of the next copy of a blob with so many good ones.
Urgency UrgencyOf(size_t good, Urgency ordinary) {
  if (ordinary == Urgency::kLeavingCache) return ordinary;
  if (ordinary > Urgency::kDataset) return good == 0 ? Urgency::kLeavingSegment : ordinary;
  if (good == 0) return Urgency::kLeavingBlock;
  return good == 1 ? Urgency::kLastCopy : ordinary;
}

// To race with the saving of the documents, which is given a second for each MiB first.
Task<> UntilADrainWaits(Fleet fleet, const Sight& sight, const Rivals& rivals, bool& waits) {
  Host& host = fleet.host;
  uint64_t bytes = 0;
  for (const Pointer& pointer : sight.inventory.pointers) bytes += pointer.document.size();
  co_await host.Sleep(1s * (bytes / kMiB));
  while (!rivals.holders_have_changed()) co_await host.Sleep(kReviewInterval);
  const Instant since = host.Now();
  co_await host.Sleep(kDrainWaits);
  while (fleet.membership.last_drain_began() <= since - kRestartMax)
    co_await host.Sleep(kReviewInterval);
  waits = true;
}

class Rereplicator {
 public:
  Rereplicator(CoordinatorContext& coordinator, Copier& copier, const Sight& sight, Urgency urgency,
               const std::set<WorkerId>& drains, CopyBatch& batch, Shortfall& left)
      : fleet_(coordinator.fleet),
        copier_(&copier),
        sight_(&sight),
        urgency_(urgency),
        drains_(&drains),
        batch_(&batch),
        left_(&left) {}

  // Takes on the blobs that have so many good copies, but for those whose others are only away.
  Task<> TakeOn(size_t level) {
    const CopyCounts counts = sight_->counts;
    const auto is_due = [&](const BlobGroup& group, const Copies& copies) {
      return LevelOf(group.blob, copies, counts) == level && IsInScope(group.blob, copies) &&
             (counts.Missing(copies) > 0 ||
              !std::ranges::is_permutation(ToList(group.blob, copies, counts),
                                           HoldersOf(group.blob)));
    };
    std::vector<size_t>& due = numbers_[level];
    due = co_await sight_->survey.BlobsWhere(fleet_.host, is_due);
    const size_t calls =
        kCallsForEachWorkerMin * std::max<size_t>(fleet_.membership.members().size(), 1);
    const size_t most = std::clamp<size_t>(due.size() / calls, 1, kBlobsInACallMax);
    co_await OffloadInSteps(fleet_.host, due.size(), [&](size_t begin, size_t end) {
      while (begin < end) {
        bundles_.push_back(
            {FirstAlike(std::span(due).subspan(begin, std::min(most, end - begin)))});
        begin += bundles_.back().numbers.size();
      }
    });
    std::fill(open_.begin() + static_cast<ptrdiff_t>(level), open_.end(), bundles_.size());
  }

  // Raises all blobs by one level after another, as far as `may_begin` lets it.
  Task<> Raise(std::function<bool(size_t level)> may_begin) {
    const auto step = [&](size_t level, size_t index) {
      if (levels_begun_ == level && may_begin(level)) ++levels_begun_;
      return RaiseBundle(bundles_[index], level);
    };
    while (levels_begun_ < kLevels && open_[levels_begun_] == 0) ++levels_begun_;
    co_await copier_->Run(*batch_, std::vector(open_.begin(), open_.end()), step);
  }

  // The lowest that some blob has yet to be raised from. kLevels if there is none.
  [[nodiscard]] size_t level() const {
    return std::ranges::find_if(open_, [](size_t count) { return count > 0; }) - open_.begin();
  }

  // Of the blobs that have been begun, or of all that were taken on.
  Task<HolderChanges> Changes(bool of_all) {
    HolderChanges changes;
    co_await OffloadInSteps(fleet_.host, bundles_.size(), [&](size_t begin, size_t end) {
      for (; begin < end; ++begin) {
        if (of_all || bundles_[begin].is_begun) NoteChanges(bundles_[begin], changes);
      }
    });
    co_return changes;
  }

  [[nodiscard]] Urgency UrgencyAt(size_t level) const {
    const Urgency urgency = UrgencyOf(level, urgency_);
    return drains_->empty() ? urgency : std::min(urgency, Urgency::kDrain);
  }
  [[nodiscard]] bool has_rescued() const { return has_rescued_; }  // From draining workers.
  [[nodiscard]] bool round_is_full() const { return blobs_changed_ >= kBlobsInARound; }
  [[nodiscard]] const std::set<WorkerId>& receivers() const { return receivers_; }
  [[nodiscard]] uint64_t copies_made() const { return copies_made_; }
  [[nodiscard]] std::string_view event() const {
    if (copies_made_ == 0) return "holders_listed";
    return only_spares_ ? "spares_made" : "repaired";
  }

 private:
  // Blobs that list the same holders, and are on the same workers.
  struct Bundle {
    std::span<const size_t> numbers;
    boost::container::small_vector<WorkerId, 2> made{};
    bool is_begun = false;
    bool is_busy = false;
    uint8_t last_level = 0;  // That it has been asked to rise from.
  };

  [[nodiscard]] bool IsInScope(const pb::Blob& blob, const Copies& copies) const {
    if (drains_->empty() || UrgencyOf(copies.good.size(), urgency_) < Urgency::kDrain) return true;
    const auto drains = [this](WorkerId worker) { return drains_->contains(worker); };
    return std::ranges::any_of(HoldersOf(blob), drains) ||
           std::ranges::any_of(copies.other, drains);
  }

  [[nodiscard]] std::span<const size_t> FirstAlike(std::span<const size_t> numbers) const {
    const Survey& survey = sight_->survey;
    const pb::Blob first = survey.BlobAt(numbers.front());
    const std::vector<WorkerId> readable = survey.Of(first).Readable();
    const auto is_alike = [&](size_t number) {
      const pb::Blob blob = survey.BlobAt(number);
      return std::ranges::is_permutation(blob.holders(), first.holders()) &&
             std::ranges::is_permutation(survey.Of(blob).Readable(), readable);
    };
    if (first.size() * numbers.size() > kBytesInACallMax) return numbers.first(1);
    return {numbers.begin(), std::ranges::find_if_not(numbers.subspan(1), is_alike)};
  }

  [[nodiscard]] Copies CopiesOf(const Bundle& bundle, const pb::Blob& first) const {
    Copies copies = sight_->survey.Of(first);
    copies.good.insert(copies.good.end(), bundle.made.begin(), bundle.made.end());
    return copies;
  }

  // If the bundle is still being raised from a lower level, that step goes on to this one.
  Task<> RaiseBundle(Bundle& bundle, size_t level) {
    if (level >= levels_begun_) co_return;
    bundle.last_level = static_cast<uint8_t>(level);
    if (std::exchange(bundle.is_busy, true)) co_return;
    for (; level <= bundle.last_level && !round_is_full(); ++level) {
      if (!batch_->called_off()) co_await RereplicateBundle(bundle, level);
      if (!batch_->called_off()) --open_[level];
    }
    bundle.is_busy = false;
  }

  // Gives each blob its next copy if it has just `level` good ones, and at the last level all.
  Task<> RereplicateBundle(Bundle& bundle, size_t level) {
    std::vector<pb::Blob> blobs;
    blobs.reserve(bundle.numbers.size());
    for (const size_t number : bundle.numbers) blobs.push_back(sight_->survey.BlobAt(number));
    const Cargo cargo(blobs);
    Copies copies = CopiesOf(bundle, blobs.front());
    if (!std::exchange(bundle.is_begun, true)) {
      only_spares_ &= std::ranges::equal(copies.good, blobs.front().holders());
      if (sight_->counts.Missing(copies) == 0) blobs_changed_ += blobs.size();
    }
    if (copies.good.size() < level) co_return;  // An earlier level has tried in vain.
    while (sight_->counts.Missing(copies) > 0 &&
           (level + 1 == numbers_.size() || copies.good.size() == level)) {
      const std::optional<WorkerId> worker =
          co_await copier_->Copy(cargo, copies.Readable(), Joined(copies.good, copies.away),
                                 UrgencyAt(level), sight_->set_size(), batch_);
      if (!worker) break;
      if (bundle.made.empty()) blobs_changed_ += blobs.size();
      copies.good.push_back(*worker);
      bundle.made.push_back(*worker);
      receivers_.insert(*worker);
      copies_made_ += blobs.size();
      has_rescued_ |= level == 0;
      // The last one counts as missing until the next survey has found it listed.
      if (left_->copies_missing > blobs.size()) left_->copies_missing -= blobs.size();
      left_->bytes_missing -= std::min(left_->bytes_missing, cargo.bytes);
    }
  }

  void NoteChanges(const Bundle& bundle, HolderChanges& changes) const {
    const pb::Blob first = sight_->survey.BlobAt(bundle.numbers.front());
    NoteChange(first, ToList(first, CopiesOf(bundle, first), sight_->counts), changes);
    for (const size_t number : bundle.numbers.subspan(1)) {
      changes.Share(sight_->survey.BlobAt(number).name(), first.name());
    }
  }

  Fleet fleet_;
  Copier* copier_;
  const Sight* sight_;
  Urgency urgency_;
  const std::set<WorkerId>* drains_;  // If any, only their blobs and last copies are taken on.
  CopyBatch* batch_;
  Shortfall* left_;
  std::array<std::vector<size_t>, kLevels> numbers_;  // Of the blobs, by the level they began at.
  std::deque<Bundle> bundles_;
  std::array<size_t, kLevels> open_{};  // How many bundles have yet to be raised from each level.
  std::set<WorkerId> receivers_;
  size_t levels_begun_ = 0;
  bool has_rescued_ = false;
  uint64_t blobs_changed_ = 0;
  uint64_t copies_made_ = 0;
  bool only_spares_ = sight_->holding.kind == Holding::kEpoch;  // No listed copy was lost.
};

void AddDocuments(const Membership& membership, const Sight& sight, const HealingPlan& plan,
                  HolderChanges& changes) {
  if (membership.MachinesWritable() < sight.document_counts.possible) return;
  for (const std::string& document : plan.to_save) changes[document];
}

// If this fails, the save at the end of the plan tries again.
Task<> ListBesideCopies(CoordinatorContext& coordinator, const Sight& sight, HolderChanges changes,
                        UnlistedCopies& unlisted) {
  const Result<> listed = co_await Try(
      PublishHolders(coordinator, sight.holding, std::move(changes), sight.inventory.pointers));
  if (listed.ok()) unlisted.plans = 0;
}

// Re-replicates what the workers in `drains` are needed for, or everything if there are none.
Task<Rereplication> RereplicateFor(const std::set<WorkerId>& drains,
                                   CoordinatorContext& coordinator, Copier& copier,
                                   const Sight& sight, const HealingPlan& plan, Urgency urgency,
                                   const Rivals& rivals, Shortfall& left,
                                   UnlistedCopies& unlisted) {
  std::function<bool()> is_outdated;
  CopyBatch batch(coordinator.host, [&] { return is_outdated(); }, CopyBatch::Rest::kHandedOn);
  const std::set<WorkerId>& needed = plan.left.needed.workers;
  if (sight.set_size() > 1 && sight.survey.losses_pile_up() &&
      LossesNeedAllLinks(coordinator.fleet.membership, {needed.begin(), needed.end()})) {
    batch.Scatter();
  }
  Rereplicator rereplicator(coordinator, copier, sight, urgency, drains, batch, left);
  const bool can_save =
      coordinator.fleet.membership.MachinesWritable() >= sight.document_counts.possible;
  // What has been rescued from draining workers is listed at once, in a document that stays.
  const auto must_list = [&] {
    return rereplicator.level() > 0 &&
           (rereplicator.has_rescued() || (plan.document_is_leaving && can_save));
  };
  is_outdated = [&] {
    return must_list() || rivals.holders_have_changed() ||
           rivals.wait_before(
               std::min(rereplicator.UrgencyAt(rereplicator.level()), Urgency::kDataset));
  };
  for (size_t level = 0; level < kLevels; ++level) {
    if (plan.to_rereplicate[level] > 0) co_await rereplicator.TakeOn(level);
  }
  bool makes_way = must_list();
  TaskGroup listing(coordinator.host);
  if (unlisted.plans > 0 && left.copies_missing > 0 && !makes_way) {
    HolderChanges found = co_await rereplicator.Changes(/*of_all=*/true);
    AddDocuments(coordinator.fleet.membership, sight, plan, found);
    listing.Spawn(ListBesideCopies(coordinator, sight, std::move(found), unlisted));
  }
  co_await rereplicator.Raise([&](size_t level) {
    makes_way |= rivals.wait_before(rereplicator.UrgencyAt(level));
    return !makes_way;
  });
  Rereplication rereplication;
  if (rereplicator.level() < kLevels)
    rereplication.put_off = rereplicator.UrgencyAt(rereplicator.level());
  // A document may take long to reach a slow worker. The next look finds these copies anyway.
  if (rereplicator.level() == 0 && batch.called_off() && !plan.document_is_leaving)
    co_return rereplication;
  if (rereplication.put_off && rivals.holders_have_changed() && !must_list() && drains.empty() &&
      unlisted.plans < kPlansUnlistedMax) {
    ++unlisted.plans;
    unlisted.workers.insert(rereplicator.receivers().begin(), rereplicator.receivers().end());
    co_return rereplication;
  }
  listing.Cancel();
  HolderChanges changes = co_await rereplicator.Changes(/*of_all=*/unlisted.plans > 0);
  AddDocuments(coordinator.fleet.membership, sight, plan, changes);
  if (changes.empty()) co_return rereplication;
  bool gave_way = false;
  co_await Race(
      coordinator.host,
      PublishHolders(coordinator, sight.holding, std::move(changes), sight.inventory.pointers),
      UntilADrainWaits(coordinator.fleet, sight, rivals, gave_way));
  if (gave_way) co_return Rereplication{.put_off = UrgencyOf(0, urgency)};
  coordinator.host.Log(rereplicator.event(), "{}: {} new copies", IdText(sight.holding.owner),
                       rereplicator.copies_made());
  unlisted = {};
  rereplication.changed = true;
  rereplication.only_listed = rereplicator.copies_made() == 0;
  co_return rereplication;
}

}  // namespace

Task<Rereplication> Rereplicate(CoordinatorContext& coordinator, Copier& copier, const Sight& sight,
                                const HealingPlan& plan, Urgency urgency, Rivals rivals,
                                Shortfall& left, UnlistedCopies& unlisted) {
  std::set<WorkerId> drains = plan.left.needed.workers;
  std::erase_if(drains,
                [&](WorkerId worker) { return !coordinator.fleet.membership.Drains(worker); });
  if (!drains.empty()) {
    const Rereplication rereplication = co_await RereplicateFor(
        drains, coordinator, copier, sight, plan, urgency, rivals, left, unlisted);
    if (rereplication.changed || rereplication.put_off) co_return rereplication;
    drains.clear();
  }
  co_return co_await RereplicateFor(drains, coordinator, copier, sight, plan, urgency, rivals, left,
                                    unlisted);
}

}  // namespace eshuf
