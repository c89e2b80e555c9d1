#include "cluster/coordinator/replicas/copy_count.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <set>
#include <vector>

namespace eshuf {
namespace {

using enum CopyHolder::State;
using enum CopyHolder::Excuse;

// One that has been replaced is gone, and has no excuse.
constexpr std::array<CopyHolder, 10> kFates{{
    {},
    {.drains = true},
    {.state = kRestarting},
    {.state = kRestarting, .drains = true},
    {.state = kRestarting, .excuse = kMaintained},
    {.state = kGone},
    {.state = kGone, .drains = true},
    {.state = kGone, .excuse = kJobsRun},
    {.state = kGone, .excuse = kMaintained},
    {.state = kGone, .excuse = kMaintained, .drains = true},
}};

size_t LiveMachines(const std::vector<CopyHolder>& holders) {
  std::set<uint64_t> machines;
  for (const CopyHolder& one : holders) {
    if (one.state == kHasIt && !one.drains) machines.insert(one.machine);
  }
  return machines.size();
}

// Makes the copies that the count asks for, on `free` other machines, and checks what that leaves.
void HealAndCheck(std::vector<CopyHolder> holders, size_t wanted, size_t free) {
  std::set<uint64_t> owing;
  for (const CopyHolder& one : holders) {
    if (!one.drains) owing.insert(one.machine);
  }
  const size_t live = LiveMachines(holders);
  const CopyCounts counts{.wanted = wanted,
                          .owed = std::min(wanted, owing.size() + free),
                          .possible = std::min(wanted, live + free)};
  const Copies before = CountCopies(holders, counts);
  ASSERT_EQ(before.good.size(), live);
  ASSERT_EQ(before.Readable().size() + before.away.size() + before.gone.size(), holders.size());
  if (!before.readable()) return;
  const size_t missing = counts.Missing(before);
  ASSERT_LE(missing, free);
  const auto any = [&](auto value, auto field) {
    return std::ranges::count(holders, value, field) > 0;
  };
  size_t least = counts.possible;
  if (any(kJobsRun, &CopyHolder::excuse) ||
      (any(kMaintained, &CopyHolder::excuse) && !any(true, &CopyHolder::drains))) {
    least = 2;
  }
  if (any(kRestarting, &CopyHolder::state)) least = 1;
  ASSERT_GE(live + missing, std::min(least, counts.possible));
  ASSERT_LE(live + missing, std::max(live, wanted));
  for (uint64_t made = 100; made < 100 + missing; ++made) {
    holders.push_back({.id = WorkerId(made), .machine = made});
  }
  ASSERT_EQ(counts.Missing(CountCopies(holders, counts)), 0);
}

// Of a cache or an epoch without spares one copy is wanted, and of all other blobs N or N + 1.
TEST(CountCopies, LeavesEnoughLiveCopiesWhateverBecomesOfUpToFourHolders) {
  for (size_t count = 1, mixes = kFates.size(); count <= 4; ++count, mixes *= kFates.size()) {
    for (size_t mix = 0; mix < 2 * mixes; ++mix) {
      std::vector<CopyHolder> holders;
      for (size_t rest = mix; holders.size() < count; rest /= kFates.size()) {
        CopyHolder& holder = holders.emplace_back(kFates[rest % kFates.size()]);
        holder.id = WorkerId(holder.machine = holders.size());
      }
      if (mix >= mixes) holders.back().machine = holders.front().machine;
      for (size_t shape = 0; shape < 16; ++shape) {
        ASSERT_NO_FATAL_FAILURE(HealAndCheck(holders, 1 + (shape / 4), shape % 4))
            << count << " holders, mix " << mix << ", shape " << shape;
      }
    }
  }
}

TEST(CountCopies, AnIrreplaceableBlobsLastCopyWaitsOnlyForHoldersThatAreHeard) {
  std::array<CopyHolder, 3> holders;
  for (uint64_t index = 1; index < holders.size(); ++index) {
    holders[index] = {.id = WorkerId(index), .machine = index, .state = kRestarting};
  }
  CopyCounts counts{.wanted = 3, .owed = 3, .possible = 3};
  const auto missing = [&] { return counts.Missing(CountCopies(holders, counts)); };
  EXPECT_EQ(missing(), 0);
  counts.irreplaceable = true;
  EXPECT_EQ(missing(), 1);
  counts.losses_pile_up = true;
  EXPECT_EQ(missing(), 2);
  holders[1].is_heard = holders[2].is_heard = true;
  EXPECT_EQ(missing(), 0);
}

}  // namespace
}  // namespace eshuf
