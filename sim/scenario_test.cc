// Troubles that drawn seeds meet too rarely. Each is tried with many choices of victims and delays.
#include <gtest/gtest.h>

#include <algorithm>

#include "sim/simulation.h"
#include "sim/strikes.h"

namespace eshuf::sim {
namespace {

size_t KindNamed(std::string_view name) {
  return std::ranges::find(FaultKinds(), name, &FaultKind::name) - FaultKinds().begin();
}

// On five machines most blocks have a copy on the one at fault, and on some of its foes.
TEST(Scenario, AJobFindsItsWayRoundAMachineThatReachesOnlyHalfOfTheOthers) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    const Scenario scenario{
        .cluster = {.workers_per_machine = 2, .worker_memory_bytes = 22'000'000},
        .datasets = {{.seed = seed, .records = 750, .record_bytes_max = 500, .blocks = 13}},
        .jobs = {{.datasets = {0}, .seed = "1", .submit_after = 1s}},
        .faults = {{.kind = KindNamed("machine_feuding_for_good"),
                    .moment = Moment::kDatasetConfirmed,
                    .aim = seed}},
        .recovery_max = 20s};
    const Outcome outcome = Simulate(scenario, seed, false);
    EXPECT_EQ(outcome.violation, "") << "seed " << seed;
    EXPECT_TRUE(outcome.counts.contains("fault_machine_feuding_for_good"));
  }
}

}  // namespace
}  // namespace eshuf::sim
