#include "cluster/coordinator/heal/mend.h"

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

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

struct Mender {
  Task<> MendBlob(const std::string& serialized) {
    pb::Blob blob;
    CHECK(blob.ParseFromString(serialized));
    Copies copies = sight.survey.Of(blob);
    only_spares &= std::ranges::equal(copies.good, blob.holders());
    while (sight.counts.Missing(copies) > 0) {
      const std::vector<WorkerId> sources = copies.Readable();
      const bool is_last =
          urgency == Urgency::kDataset && sources.size() == 1 && sight.counts.wanted > 1;
      const std::optional<WorkerId> worker = co_await copier.Copy(
          blob, sources, Joined(copies.good, copies.away), is_last ? Urgency::kLastCopy : urgency);
      if (!worker) break;
      copies.good.push_back(*worker);
      ++copies_made;
      // The last one counts as missing until the next survey has found it listed.
      if (left.copies_missing > 1) --left.copies_missing;
      left.bytes_missing -= std::min(left.bytes_missing, blob.size());
    }
    NoteChange(blob, ToList(blob, copies, sight.counts), changes);
  }

  Copier& copier;
  const Sight& sight;
  Urgency urgency;
  Shortfall& left;
  HolderChanges changes;
  uint64_t copies_made = 0;
  bool only_spares = sight.holding.kind == Holding::kEpoch;  // No listed copy was lost.
};

// The copy at home; then unlisted ones, so that a worker that returns gets back what it had; and
// then those on the workers that store least.
std::vector<WorkerId> BestCopies(const pb::Blob& blob, std::vector<WorkerId> good, WorkerId home,
                                 size_t wanted, Balance& balance) {
  std::ranges::sort(good, {}, [&](WorkerId worker) {
    return std::tuple(worker != home, Lists(blob, worker), balance.Excess(worker));
  });
  for (size_t rank = 0; const WorkerId worker : good) {
    balance.Shift(Lists(blob, worker) ? worker : WorkerId(), rank++ < wanted ? worker : WorkerId(),
                  blob.size());
  }
  good.resize(wanted);
  return good;
}

struct Mover {
  // Once a worker has come or gone, a repair may be waiting for this to end.
  Task<> Move(const pb::Blob& blob, Balance::Move move) {
    if (roster.generation() != generation) co_return;
    std::vector<WorkerId> holders(blob.holders().begin(), blob.holders().end());
    if (!co_await copier.CopyTo(blob, holders, *move.to)) co_return;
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
      if (roster.generation() == generation && co_await copier.CopyTo(blob, good, member)) continue;
      co_return NoteChange(blob, std::span(good).first(keepers.size()), changes);
    }
    NoteChange(blob, keepers, changes);
  }

  const Roster& roster;
  Copier& copier;
  uint64_t generation = roster.generation();
  HolderChanges changes;
  uint64_t moved = 0;
};

}  // namespace

Task<bool> Mend(CoordinatorContext& coordinator, Copier& copier, const Sight& sight,
                const HealingPlan& plan, Urgency urgency, Shortfall& left) {
  Mender mender{.copier = copier, .sight = sight, .urgency = urgency, .left = left};
  co_await ForEach(coordinator.host, plan.to_mend.size(), copier.Width(),
                   [&](size_t index) { return mender.MendBlob(plan.to_mend[index]); });
  if (coordinator.fleet.roster.MachinesWritable() >= sight.document_counts.possible) {
    mender.changes.insert(plan.to_save.begin(), plan.to_save.end());
  }
  if (mender.changes.empty()) co_return false;
  co_await PublishHolders(coordinator, sight.holding, std::move(mender.changes),
                          sight.inventory.pointers);
  const std::string_view event = mender.only_spares ? "spares_made" : "repaired";
  coordinator.host.Log(mender.copies_made == 0 ? "holders_listed" : event, "{}: {} new copies",
                       IdText(sight.holding.owner), mender.copies_made);
  co_return true;
}

Task<uint64_t> Rearrange(CoordinatorContext& coordinator, Copier& copier, const Sight& sight,
                         Balance& balance, Moves moves) {
  Mover mover{.roster = coordinator.fleet.roster, .copier = copier};
  std::vector<std::pair<pb::Blob, Balance::Move>> proposed;
  std::vector<std::pair<pb::Blob, std::vector<WorkerId>>> surplus;
  const auto consider = [&](const pb::Blob& blob, WorkerId home) {
    const std::vector<WorkerId> good = sight.survey.Of(blob).good;
    const auto is_good = [&](WorkerId holder) { return std::ranges::count(good, holder) > 0; };
    if (!std::ranges::all_of(HoldersOf(blob), is_good)) return;
    if (good.size() > sight.counts.wanted) {
      surplus.emplace_back(blob, BestCopies(blob, good, home, sight.counts.wanted, balance));
      return;
    }
    if (moves == Moves::kNone || std::cmp_not_equal(good.size(), blob.holders_size())) return;
    if (good.size() < sight.counts.possible) return;  // Any room for it should take a copy.
    const WorkerId fixed = moves == Moves::kAllButHomes ? home : WorkerId();
    if (const auto move = balance.Propose(blob.size(), good, fixed)) {
      balance.Shift(move->from, move->to->id(), blob.size());
      proposed.emplace_back(blob, *move);
    }
  };
  co_await sight.inventory.blobs.ForEachInSteps(coordinator.host, consider);
  co_await ForEach(coordinator.host, surplus.size(), copier.Width(), [&](size_t index) {
    const auto& [blob, keepers] = surplus[index];
    return mover.Trim(blob, keepers, sight.survey.Of(blob).good);
  });
  co_await ForEach(coordinator.host, proposed.size(), copier.Width(), [&](size_t index) {
    return mover.Move(proposed[index].first, proposed[index].second);
  });
  if (!mover.changes.empty()) {
    co_await PublishHolders(coordinator, sight.holding, std::move(mover.changes),
                            sight.inventory.pointers);
  }
  co_return mover.moved;
}

}  // namespace eshuf
