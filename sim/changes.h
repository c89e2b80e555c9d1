// Exclusions and sequels for a scenario's jobs.
#pragma once

#include <algorithm>
#include <cstdint>

#include "sim/dice.h"
#include "sim/scenario.h"

namespace eshuf::sim {

inline Scenario WithChangedRuns(Scenario scenario, uint64_t seed) {
  Dice dice(seed);
  for (JobPlan& job : scenario.jobs) {
    if (dice.Percent(15)) job.excluded = dice.OneOf({5U, 300U, 990U});
    const auto stays = [&](size_t dataset) { return !scenario.datasets[dataset].removed_early; };
    if (job.fate != JobPlan::Fate::kKept || !std::ranges::all_of(job.datasets, stays)) continue;
    if (!dice.Percent(20)) continue;
    job.stopped_at = dice.OneOf({0U, 10U, 333U, 700U, 1000U});
    job.sequel_repeats.resize(dice.Percent(50) ? job.datasets.size() : 0);
    for (uint64_t& repeat : job.sequel_repeats) repeat = dice.OneOf({30U, 400U, 1000U, 2250U});
  }
  return scenario;
}

}  // namespace eshuf::sim
