#include "cluster/coordinator/replicas/copy_count.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <utility>

namespace eshuf {
namespace {

// No excuse leaves a blob with fewer live copies.
constexpr size_t kLiveCopiesMin = 2;

// Whether no copy is made in the place of an absent holder, given the `copies` counted so far.
bool IsAwaited(const CopyHolder& holder, std::span<const CopyHolder> holders, const Copies& copies,
               CopyCounts counts) {
  // A worker that is being drained may have only seconds left.
  const auto leaves = [](const CopyHolder& one) {
    return one.drains && one.state == CopyHolder::kHasIt;
  };
  if (std::ranges::any_of(holders, leaves)) return false;
  if (counts.irreplaceable && counts.losses_pile_up && copies.readable() && !holder.is_heard &&
      holder.excuse != CopyHolder::kMaintained) {
    return false;
  }
  if (holder.state == CopyHolder::kRestarting) return !holder.drains || !copies.readable();
  if (holder.excuse == CopyHolder::kJobsRun) return copies.good.size() >= kLiveCopiesMin;
  // A drain ends only once all copies are live, so it would wait for the maintenance to end.
  const bool moves = !copies.other.empty() || std::ranges::any_of(holders, &CopyHolder::drains);
  if (holder.excuse == CopyHolder::kNone || copies.good.empty() || moves) return false;
  return copies.good.size() >= kLiveCopiesMin ||
         copies.away.size() + kLiveCopiesMin < counts.possible;
}

}  // namespace

std::vector<WorkerId> Copies::Readable() const {
  std::vector<WorkerId> workers = good;
  workers.insert(workers.end(), other.begin(), other.end());
  return workers;
}

// A copy that is away stands for one that is owed, but takes the place of none that is possible.
size_t CopyCounts::Missing(const Copies& copies) const {
  size_t live_min = copies.other.empty() ? 0 : 1;
  if (irreplaceable && copies.readable() && copies.away_but_heard == 0) live_min = kLiveCopiesMin;
  const size_t live = std::max(owed - std::min(owed, copies.away.size()), live_min);
  const size_t goal = std::min(live, possible);
  return goal - std::min(goal, copies.good.size());
}

Copies CountCopies(std::span<const CopyHolder> holders, CopyCounts counts) {
  Copies copies;
  copies.good.reserve(holders.size());
  boost::container::small_flat_set<uint64_t, 8> machines;
  boost::container::small_vector<const CopyHolder*, 8> absent;
  for (const CopyHolder& holder : holders) {
    if (holder.state != CopyHolder::kHasIt) {
      absent.push_back(&holder);
      continue;
    }
    const bool is_good = !holder.drains && machines.insert(holder.machine).second;
    (is_good ? copies.good : copies.other).push_back(holder.id);
  }
  // So that the order of the list makes no difference.
  std::ranges::sort(absent, {},
                    [](const CopyHolder* one) { return std::pair(one->state, one->id); });
  for (const CopyHolder* const holder : absent) {
    const bool is_away =
        IsAwaited(*holder, holders, copies, counts) && machines.insert(holder->machine).second;
    (is_away ? copies.away : copies.gone).push_back(holder->id);
    if (is_away && holder->is_heard) ++copies.away_but_heard;
  }
  return copies;
}

}  // namespace eshuf
