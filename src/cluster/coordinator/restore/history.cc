#include "cluster/coordinator/restore/history.h"

#include <algorithm>

namespace eshuf {

bool Holds(const pb::History& history, const pb::Milestone& seen) {
  if (seen.generation() != history.generation()) return seen.generation() < history.generation();
  if (seen.step() == 0) return true;
  const auto& milestones = history.milestones();
  const auto own = std::ranges::find(milestones, seen.run(), &pb::Milestone::run);
  if (own != milestones.end() && own->step() >= seen.step()) return true;
  return milestones.size() == kRunsRemembered && seen.step() < milestones[0].step();
}

pb::Milestone LatestOf(const pb::History& history, uint64_t cluster) {
  pb::Milestone latest;
  if (!history.milestones().empty()) latest = *history.milestones().rbegin();
  latest.set_generation(history.generation());
  if (latest.generation() != 0 || latest.step() != 0) latest.set_cluster(cluster);
  return latest;
}

void AddMilestone(pb::History& history, uint64_t run) {
  const uint64_t step = LatestOf(history, 0).step() + 1;
  auto& milestones = *history.mutable_milestones();
  auto replaced = std::ranges::find(milestones, run, &pb::Milestone::run);
  if (replaced == milestones.end() && milestones.size() == kRunsRemembered) {
    replaced = milestones.begin();
  }
  if (replaced != milestones.end()) milestones.erase(replaced);
  pb::Milestone& added = *milestones.Add();
  added.set_step(step);
  added.set_run(run);
}

}  // namespace eshuf
