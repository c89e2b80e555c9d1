#include "cluster/coordinator/membership/disks.h"

#include <gtest/gtest.h>

#include <cstdint>
#include <string>

#include "cluster/protocol/ids.h"

namespace eshuf {
namespace {

pb::Heartbeat HeartbeatOf(WorkerId worker, uint64_t free, uint64_t device = 1,
                          const std::string& host = "a") {
  pb::Heartbeat heartbeat;
  heartbeat.mutable_peer()->set_id(worker);
  heartbeat.mutable_peer()->set_address(host + ":" + std::to_string(worker));
  heartbeat.set_memory_bytes(1'000'000);
  heartbeat.set_disk_device(device);
  heartbeat.set_disk_total_bytes(1000);
  heartbeat.set_disk_free_bytes(free);
  return heartbeat;
}

TEST(Disks, OnlyWorkersOnOneFileSystemOfOneHostShareTheirRoom) {
  Disks disks;
  for (const auto& heartbeat :
       {HeartbeatOf(WorkerId(1), 1000), HeartbeatOf(WorkerId(2), 1000),
        HeartbeatOf(WorkerId(3), 1000, 2), HeartbeatOf(WorkerId(4), 1000, 1, "b")}) {
    disks.Hear(heartbeat);
  }
  disks.Charge(WorkerId(1), 600);
  EXPECT_FALSE(disks.HasRoom(WorkerId(2), 600, DiskUse::kWork));
  EXPECT_TRUE(disks.HasRoom(WorkerId(3), 600, DiskUse::kWork));
  EXPECT_TRUE(disks.HasRoom(WorkerId(4), 600, DiskUse::kWork));
}

TEST(Disks, BytesThatAreChargedAndThenWrittenCountOnce) {
  Disks disks;
  disks.Hear(HeartbeatOf(WorkerId(1), 1000));
  disks.Charge(WorkerId(1), 400);
  for (const uint64_t free : {1000, 600}) {
    disks.Hear(HeartbeatOf(WorkerId(1), free));
    EXPECT_TRUE(disks.HasRoom(WorkerId(1), 599, DiskUse::kWork));
    EXPECT_FALSE(disks.HasRoom(WorkerId(1), 600, DiskUse::kWork));
  }
}

TEST(Disks, ADiskThatRefusedAWriteIsTriedAgainLater) {
  Disks disks;
  disks.Hear(HeartbeatOf(WorkerId(1), 1000));
  disks.NoteFull(WorkerId(1));
  disks.Age();
  EXPECT_FALSE(disks.HasRoom(WorkerId(1), 1, DiskUse::kWork));
  disks.Age();
  EXPECT_TRUE(disks.HasRoom(WorkerId(1), 999, DiskUse::kWork));
}

TEST(Disks, FurtherCopiesLeaveTheReserveAndRecycledFilesCountAsFree) {
  Disks disks;
  pb::Heartbeat heartbeat = HeartbeatOf(WorkerId(1), 20);
  heartbeat.set_disk_recycled_bytes(40);
  disks.Hear(heartbeat);
  disks.Hear(heartbeat);
  EXPECT_TRUE(disks.HasRoom(WorkerId(1), 59, DiskUse::kWork));
  EXPECT_TRUE(disks.HasRoom(WorkerId(1), 9, DiskUse::kStore));
  EXPECT_FALSE(disks.HasRoom(WorkerId(1), 10, DiskUse::kStore));
}

}  // namespace
}  // namespace eshuf
