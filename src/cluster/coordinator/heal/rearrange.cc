#include "cluster/coordinator/heal/rearrange.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

namespace eshuf {
namespace {

// One pass regroups at most one block in so many, since a copy is on two disks until the pass ends.
constexpr size_t kBlocksForEachRegrouped = 8;

// This bounds the memory of a pass. The next one sees to the rest.
constexpr size_t kBlobsInAPass = 2'000'000;

// The copy at home; then those that are not on suspects; then unlisted ones, so that a worker that
// returns gets back what it had; and then those on the workers that store least. But each rack has
// one before any has two.
std::vector<WorkerId> BestCopies(const pb::Blob& blob, std::vector<WorkerId> good, WorkerId home,
                                 const Sight& sight, const Membership& membership,
                                 Balance& balance) {
  const size_t wanted = sight.counts.wanted;
  std::ranges::sort(good, {}, [&](WorkerId worker) {
    return std::tuple(worker != home, membership.Find(worker)->suspect, Lists(blob, worker),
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

uint64_t HashOfPlace(const pb::Blob& blob, const Balance::Stored& stored) {
  size_t hash = boost::hash_unordered_range(blob.holders().begin(), blob.holders().end());
  const HolderSets::Ids good(stored.holders.begin(), stored.holders.end());
  boost::hash_unordered_range(hash, good.begin(), good.end());
  boost::hash_combine(hash, uint64_t{stored.home});
  return hash;
}

struct Mover {
  // Once a worker has come or gone, a repair may be waiting for this to end.
  Task<> Move(pb::Blob blob, Balance::Move move) {
    if (membership.generation() != generation) co_return;
    std::vector<WorkerId> holders(blob.holders().begin(), blob.holders().end());
    if (!co_await copier.CopyTo(blob, holders, *move.to, urgency, batch)) co_return;
    std::ranges::replace(holders, move.from, move.to->id());
    NoteChange(blob, holders, changes);
    ++moved;
  }

  // A survey reads only the end of each copy. One that has been out of the cluster's sight is read
  // whole, and re-replicated, before it displaces another. If that fails, the listed ones stay.
  Task<> Trim(pb::Blob blob, std::vector<WorkerId> keepers, std::vector<WorkerId> good) {
    for (const WorkerId keeper : keepers) {
      const Member& member = *membership.Find(keeper);
      if (Lists(blob, keeper) && !member.was_shaken) continue;
      if (membership.generation() == generation &&
          co_await copier.CopyTo(blob, good, member, Urgency::kEvening, batch))
        continue;
      co_return NoteChange(blob, std::span(good).first(keepers.size()), changes);
    }
    NoteChange(blob, keepers, changes);
  }

  const Membership& membership;
  Copier& copier;
  Urgency urgency;
  CopyBatch batch;
  uint64_t generation = membership.generation();
  HolderChanges changes;
  uint64_t moved = 0;
};

}  // namespace

Task<uint64_t> Rearrange(CoordinatorContext& coordinator, Copier& copier, const Sight& sight,
                         Balance& balance, Rearrangement wanted) {
  Mover mover{.membership = coordinator.fleet.membership,
              .copier = copier,
              .urgency = wanted.vacates ? Urgency::kMakingRoom : Urgency::kEvening,
              .batch = {coordinator.host, std::move(wanted.must_stop)}};
  std::deque<std::pair<size_t, Balance::Move>> proposed;
  std::deque<std::pair<size_t, std::vector<WorkerId>>> surplus;
  // Where a blob cannot move, a larger one is not tried. The next pass tries again if any has
  // moved.
  boost::unordered_flat_map<uint64_t, uint64_t> least_in_vain;
  const auto consider = [&](const pb::Blob& blob, size_t number, WorkerId home) {
    if (proposed.size() + surplus.size() == kBlobsInAPass) return;
    const Balance::Stored stored{blob.size(), sight.survey.Of(blob).good, home, sight.set_size()};
    const std::vector<WorkerId>& good = stored.holders;
    const bool listed_are_good = std::cmp_equal(CountListed(blob, good), blob.holders_size());
    if (listed_are_good && good.size() > sight.counts.wanted) {
      surplus.emplace_back(number, BestCopies(blob, good, home, sight, mover.membership, balance));
      return;
    }
    uint64_t& in_vain =
        least_in_vain.try_emplace(HashOfPlace(blob, stored), UINT64_MAX).first->second;
    if (blob.size() >= in_vain) return;
    if (const auto move = ProposeMove(blob, stored, sight, wanted, balance)) {
      balance.Shift(move->from, move->to->id(), blob.size());
      proposed.emplace_back(number, *move);
      wanted.regroups &= proposed.size() * kBlocksForEachRegrouped < sight.inventory.blobs.size();
    } else {
      in_vain = blob.size();
    }
  };
  co_await sight.inventory.blobs.ForEachInSteps(coordinator.host, consider);
  const auto rearrange = [&](size_t index) {
    if (index < surplus.size()) {
      auto& [number, keepers] = surplus[index];
      const pb::Blob blob = sight.inventory.blobs.At(number);
      return mover.Trim(blob, std::move(keepers), sight.survey.Of(blob).good);
    }
    const auto& [number, move] = proposed[index - surplus.size()];
    return mover.Move(sight.inventory.blobs.At(number), move);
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
