// Which losses hold up copies, on three machines that have 358 MB free each.
#include <gtest/gtest.h>

#include <vector>

#include "cluster/coordinator/driver/test_fleet.h"
#include "cluster/coordinator/membership/placement_candidates.h"
#include "cluster/coordinator/room/headroom.h"
#include "cluster/coordinator/room/survivors.h"

namespace eshuf {
namespace {

// For copies to the second machine, if the first alone holds some bytes and others are lost.
uint64_t LimitOfCopies(uint64_t bytes_on_first, uint64_t lost_bytes) {
  TestFleet fleet;
  std::vector<Location> machines;
  for (const WorkerId id : {WorkerId(1), WorkerId(2), WorkerId(3)}) {
    fleet.AddWorker(id);
    machines.push_back(LocationOf(*fleet.membership.Find(id)));
  }
  ExposedData data;
  data.needed.Add(std::vector{machines[0]}, bytes_on_first, 3, 3);
  data.needed.Add(std::vector{Location{9, 9}}, lost_bytes, 3, 3);
  const Survivors survivors = SurvivorsForCopies(fleet.membership, data, 1, 0);
  return CopyLimits(survivors.losses, 0).ForOthers(machines[1]);
}

TEST(RoomForCopies, IsNoneWhileARebuildMayHideTheRoomForTheNextLoss) {
  EXPECT_GT(LimitOfCopies(300'000'000, 100'000'000), 0);
  EXPECT_EQ(LimitOfCopies(700'000'000, 100'000'000), 0);
}

TEST(RoomForCopies, IsNotLimitedByALossThatLacksRoomAnyway) {
  EXPECT_EQ(LimitOfCopies(800'000'000, 0), CopyLimits::kNone);
}

}  // namespace
}  // namespace eshuf
