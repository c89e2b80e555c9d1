#include "cluster/coordinator/heal/mend.h"

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// One pass regroups at most one block in so many, since a copy is on two disks until the pass ends.
constexpr size_t kBlocksForEachRegrouped = 8;

// Once so many blobs have been mended they are listed, which bounds the memory that it takes.
constexpr size_t kBlobsInARound = 1'000'000;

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
    holders = Joined(holders, copies.other);
  }
  return Joined(Joined(holders, copies.away), copies.gone);
}

// Of the next copy of a blob with so many good ones.
Urgency UrgencyOf(size_t good, Urgency ordinary) {
  if (ordinary != Urgency::kDataset) return good == 0 ? Urgency::kLeavingSegment : ordinary;
  if (good == 0) return Urgency::kLeavingBlock;
  return good == 1 ? Urgency::kLastCopy : ordinary;
}

struct Mender {
  // Gives the blob its next copy if it has just `level` good ones, and at the last level all.
  Task<> MendBlob(size_t number, size_t level, bool is_last_level) {
    if (batch.called_off() || changes.size() >= kBlobsInARound) co_return;
    const pb::Blob blob = sight.survey.BlobAt(number);
    Copies copies = sight.survey.Of(blob);
    only_spares &= std::ranges::equal(copies.good, blob.holders());
    if (const auto earlier = changes.find(blob.name()); earlier != changes.end()) {
      for (const WorkerId worker : earlier->second.added) {
        if (std::ranges::count(copies.Readable(), worker) == 0) copies.good.push_back(worker);
      }
    }
    if (copies.good.size() < level) co_return;  // An earlier level has tried in vain.
    NoteChange(blob, ToList(blob, copies, sight.counts), changes);
    while (sight.counts.Missing(copies) > 0 && (is_last_level || copies.good.size() == level)) {
      const std::optional<WorkerId> worker =
          co_await copier.Copy(blob, copies.Readable(), Joined(copies.good, copies.away),
                               UrgencyOf(level, urgency), sight.set_size(), &batch);
      if (!worker) break;
      copies.good.push_back(*worker);
      NoteChange(blob, ToList(blob, copies, sight.counts), changes);
      ++copies_made;
      // The last one counts as missing until the next survey has found it listed.
      if (left.copies_missing > 1) --left.copies_missing;
      left.bytes_missing -= std::min(left.bytes_missing, blob.size());
    }
  }

  Copier& copier;
  const Sight& sight;
  Urgency urgency;
  Shortfall& left;
  CopyBatch batch;
  HolderChanges changes;
  uint64_t copies_made = 0;
  bool only_spares = sight.holding.kind == Holding::kEpoch;  // No listed copy was lost.
};

// The copy at home; then those that are not on suspects; then unlisted ones, so that a worker that
// returns gets back what it had; and then those on the workers that store least. But each rack has
// one before any has two.
std::vector<WorkerId> BestCopies(const pb::Blob& blob, std::vector<WorkerId> good, WorkerId home,
                                 const Sight& sight, const Roster& roster, Balance& balance) {
  const size_t wanted = sight.counts.wanted;
  std::ranges::sort(good, {}, [&](WorkerId worker) {
    return std::tuple(worker != home, roster.Find(worker)->suspect, Lists(blob, worker),
                      balance.Excess(worker));
  });
  const std::vector<Location> locations = sight.survey.LocationsOf(good);
  std::map<WorkerId, std::pair<size_t, size_t>> ranks;
  for (size_t rank = 0; rank < good.size(); ++rank) {
    ranks[good[rank]] = {CountInRack(std::span(locations).first(rank), locations[rank].rack), rank};
  }
  std::ranges::sort(good, {}, [&](WorkerId worker) { return ranks[worker]; });
  for (size_t rank = 0; const WorkerId worker : good) {
    balance.Shift(Lists(blob, worker) ? worker : WorkerId(), rank++ < wanted ? worker : WorkerId(),
                  blob.size());
  }
  good.resize(wanted);
  return good;
}

std::optional<Balance::Move> ProposeMove(const pb::Blob& blob, const Balance::Stored& stored,
                                         const Sight& sight, const Rearrangement& wanted,
                                         Balance& balance) {
  const std::vector<WorkerId>& good = stored.holders;
  if (CountListed(blob, good) != good.size()) return std::nullopt;
  if (wanted.vacates) return balance.Vacate(stored);
  // Any room for a blob that lacks a copy should take one.
  if (std::cmp_not_equal(good.size(), blob.holders_size()) || good.size() < sight.counts.possible)
    return std::nullopt;
  std::optional<Balance::Move> move;
  if (sight.CanSpread(good)) move = balance.Spread(stored);
  if (!move && wanted.moves != Moves::kNone) move = balance.EvenOut(stored, wanted.moves);
  if (!move && wanted.regroups) move = balance.Regroup(stored);
  return move;
}

struct Mover {
  // Once a worker has come or gone, a repair may be waiting for this to end.
  Task<> Move(const pb::Blob& blob, Balance::Move move) {
    if (roster.generation() != generation) co_return;
    std::vector<WorkerId> holders(blob.holders().begin(), blob.holders().end());
    if (!co_await copier.CopyTo(blob, holders, *move.to, urgency, batch)) co_return;
    std::ranges::replace(holders, move.from, move.to->id());
    NoteChange(blob, holders, changes);
    ++moved;
  }

  // A survey reads only the end of each copy. One that has been out of the cluster's sight is read
  // whole, and mended, before it displaces another. If that fails, the listed ones stay.
  Task<> Trim(const pb::Blob& blob, std::vector<WorkerId> keepers, std::vector<WorkerId> good) {
    for (const WorkerId keeper : keepers) {
      const Member& member = *roster.Find(keeper);
      if (Lists(blob, keeper) && !member.was_shaken) continue;
      if (roster.generation() == generation &&
          co_await copier.CopyTo(blob, good, member, Urgency::kEvening, batch))
        continue;
      co_return NoteChange(blob, std::span(good).first(keepers.size()), changes);
    }
    NoteChange(blob, keepers, changes);
  }

  const Roster& roster;
  Copier& copier;
  Urgency urgency;
  CopyBatch batch;
  uint64_t generation = roster.generation();
  HolderChanges changes;
  uint64_t moved = 0;
};

}  // namespace

Task<Mended> Mend(CoordinatorContext& coordinator, Copier& copier, const Sight& sight,
                  const HealingPlan& plan, Urgency urgency, Rivals rivals, Shortfall& left) {
  Mender mender{.copier = copier,
                .sight = sight,
                .urgency = urgency,
                .left = left,
                .batch = {coordinator.host, rivals.fleet_has_changed}};
  const bool can_save =
      coordinator.fleet.roster.MachinesWritable() >= sight.document_counts.possible;
  Mended mended;
  std::vector<size_t> blobs;
  for (size_t level = 0; level < plan.to_mend.size() && !mended.put_off; ++level) {
    // Nothing is done for copies that are only away.
    const auto is_due = [&](const BlobGroup& group, const Copies& copies) {
      return LevelOf(group.blob, copies, sight.counts) == level &&
             (sight.counts.Missing(copies) > 0 ||
              !std::ranges::is_permutation(ToList(group.blob, copies, sight.counts),
                                           HoldersOf(group.blob)));
    };
    if (plan.to_mend[level] > 0) {
      const std::vector<size_t> due = co_await sight.survey.BlobsWhere(coordinator.host, is_due);
      blobs.insert(blobs.end(), due.begin(), due.end());
    }
    if (blobs.empty()) continue;
    // What has been rescued from draining workers is listed at once, in a document that stays.
    const bool has_rescued = (level == 1 && mender.copies_made > 0) ||
                             (level > 0 && plan.document_is_leaving && can_save);
    if (has_rescued || rivals.wait_before(UrgencyOf(level, urgency))) {
      mended.put_off = UrgencyOf(level, urgency);
      break;
    }
    const auto mend = [&](size_t index) {
      return mender.MendBlob(blobs[index], level, level + 1 == plan.to_mend.size());
    };
    co_await copier.Run(mender.batch, blobs.size(), mend);
    if (mender.changes.size() >= kBlobsInARound) mended.put_off = UrgencyOf(level, urgency);
    if (mender.batch.called_off()) mended.put_off = UrgencyOf(0, urgency);
  }
  if (can_save) mender.changes.insert(plan.to_save.begin(), plan.to_save.end());
  if (mender.changes.empty()) co_return mended;
  co_await PublishHolders(coordinator, sight.holding, std::move(mender.changes),
                          sight.inventory.pointers);
  const std::string_view event = mender.only_spares ? "spares_made" : "repaired";
  coordinator.host.Log(mender.copies_made == 0 ? "holders_listed" : event, "{}: {} new copies",
                       IdText(sight.holding.owner), mender.copies_made);
  mended.changed = true;
  co_return mended;
}

Task<uint64_t> Rearrange(CoordinatorContext& coordinator, Copier& copier, const Sight& sight,
                         Balance& balance, Rearrangement wanted) {
  Mover mover{.roster = coordinator.fleet.roster,
              .copier = copier,
              .urgency = wanted.vacates ? Urgency::kMakingRoom : Urgency::kEvening,
              .batch = {coordinator.host, std::move(wanted.fleet_has_changed)}};
  std::vector<std::pair<pb::Blob, Balance::Move>> proposed;
  std::vector<std::pair<pb::Blob, std::vector<WorkerId>>> surplus;
  const auto consider = [&](const pb::Blob& blob, WorkerId home) {
    const Balance::Stored stored{blob.size(), sight.survey.Of(blob).good, home, sight.set_size()};
    const std::vector<WorkerId>& good = stored.holders;
    const bool listed_are_good = std::cmp_equal(CountListed(blob, good), blob.holders_size());
    if (listed_are_good && good.size() > sight.counts.wanted) {
      surplus.emplace_back(blob, BestCopies(blob, good, home, sight, mover.roster, balance));
    } else if (const auto move = ProposeMove(blob, stored, sight, wanted, balance)) {
      balance.Shift(move->from, move->to->id(), blob.size());
      proposed.emplace_back(blob, *move);
      wanted.regroups &= proposed.size() * kBlocksForEachRegrouped < sight.inventory.blobs.size();
    }
  };
  co_await sight.inventory.blobs.ForEachInSteps(coordinator.host, consider);
  const auto rearrange = [&](size_t index) {
    if (index < surplus.size()) {
      const auto& [blob, keepers] = surplus[index];
      return mover.Trim(blob, keepers, sight.survey.Of(blob).good);
    }
    const auto& [blob, move] = proposed[index - surplus.size()];
    return mover.Move(blob, move);
  };
  co_await copier.Run(mover.batch, surplus.size() + proposed.size(), rearrange);
  for (const Pointer& pointer : sight.inventory.pointers) {
    const pb::Blob& document = pointer.document;
    std::vector<WorkerId> good = sight.survey.Of(document).good;
    good.resize(CountListed(document, good));
    if (!sight.CanSpread(good)) continue;
    mover.changes[document.name()];
    ++mover.moved;
  }
  if (!mover.changes.empty()) {
    co_await PublishHolders(coordinator, sight.holding, std::move(mover.changes),
                            sight.inventory.pointers);
  }
  co_return mover.moved;
}

}  // namespace eshuf
