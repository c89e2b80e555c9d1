#include "cluster/coordinator/catalog/reservations.h"

#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/backup.h"
#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/catalog/counting_store.h"
#include "cluster/coordinator/catalog/quota.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

// Two coordinators, and a team with a quota of 100 bytes.
class ReservationsTest : public testing::Test {
 protected:
  ReservationsTest() {
    team_.set_name("team");
    team_.set_stored_bytes_max(100);
  }

  template <typename T>
  T Run(Task<T> task) {
    return host_->Run(std::move(task));
  }

  OwnerId Open(const std::string& name, uint32_t parts) {
    return OwnerId(Run(one_.datasets.OpenUpload("team", name, parts))->id());
  }

  Load Begin(OwnerId upload, uint32_t part) {
    const Load load{.upload = upload, .part = part, .incarnation = ++incarnations_};
    Run(one_.loads.Begin(load));
    return load;
  }

  Result<uint64_t> Reserve(Load load, uint64_t bytes) {
    return Run(Try(one_.reservations.Reserve(team_, load, bytes)));
  }

  // At the other coordinator.
  Result<> Seal(Load load, uint64_t bytes) {
    pb::PartRecord part;
    part.set_index(load.part);
    part.mutable_contents()->set_bytes(bytes);
    return Run(Try(other_.datasets.RecordPart(load.upload, part, team_, load)));
  }

  uint64_t UsedBytes() { return Run(MeasureUsage(one_, "team")).stored_bytes; }

  std::unique_ptr<RealHost> host_ = RealHost::Make();
  CountingStore store_{*host_};
  Catalog one_{*host_, store_};
  Catalog other_{*host_, store_};
  pb::TeamRecord team_;
  uint64_t incarnations_ = 0;
};

TEST_F(ReservationsTest, AReservationKeepsItsRoomFromJobsAndItsSealNeedsNoMore) {
  const Load load = Begin(Open("a", 2), 0);
  EXPECT_EQ(Reserve(load, 60).value(), 40);
  EXPECT_EQ(Reserve(load, 100).value(), 0);
  EXPECT_EQ(Reserve(load, 60).value(), 0);  // This request was overtaken.
  EXPECT_THROW(Run(CheckQuota(*host_, other_, team_, {.stored_bytes = 1})), Error);
  EXPECT_TRUE(Seal(load, 100).ok());
  EXPECT_EQ(UsedBytes(), 100);
}

TEST_F(ReservationsTest, ALoadThatWasRefusedCannotRecordItsPartOnceThereIsRoom) {
  const OwnerId upload = Open("a", 2);
  const Load first = Begin(upload, 0);
  const Load second = Begin(upload, 1);
  ASSERT_TRUE(Reserve(first, 60).ok());
  EXPECT_TRUE(Reserve(second, 60).Is(ErrorKind::kExhausted));
  EXPECT_TRUE(Seal(second, 60).Is(ErrorKind::kExhausted));
  Run(one_.loads.End(first));
  EXPECT_TRUE(Seal(second, 60).Is(ErrorKind::kNotFound));
  EXPECT_EQ(UsedBytes(), 0);
  EXPECT_TRUE(Seal(Begin(upload, 1), 100).ok());
}

TEST_F(ReservationsTest, AnEarlierLoadEndsOnlyTheLaterOnesThatNoLongerFit) {
  const OwnerId upload = Open("a", 3);
  const Load small = Begin(upload, 1);
  const Load large = Begin(upload, 1);
  const Load last = Begin(upload, 2);
  for (const auto& [load, bytes] : {std::pair(small, 20), {large, 90}, {last, 10}}) {
    ASSERT_TRUE(Reserve(load, bytes).ok());
  }
  EXPECT_EQ(Reserve(Begin(upload, 0), 70).value(), 0);
  EXPECT_TRUE(Reserve(large, 90).Is(ErrorKind::kExhausted));
  EXPECT_TRUE(Seal(small, 20).ok());
  EXPECT_TRUE(Seal(last, 10).ok());
  EXPECT_EQ(UsedBytes(), 100);
}

TEST_F(ReservationsTest, APausedLoadKeepsWhatItReservedForWhoeverResumesIt) {
  constexpr uint64_t kMB = 1'000'000;
  team_.set_stored_bytes_max(400 * kMB);
  const OwnerId upload = Open("a", 2);
  const Load stopped = Begin(upload, 1);
  ASSERT_TRUE(Reserve(stopped, 300 * kMB).ok());
  Run(one_.loads.Pause(stopped, 100 * kMB));  // Its client says too little.
  EXPECT_TRUE(Reserve(Begin(upload, 0), 101 * kMB).Is(ErrorKind::kExhausted));
  EXPECT_TRUE(Seal(Begin(upload, 1), 250 * kMB).ok());
  EXPECT_TRUE(Seal(Begin(upload, 0), 150 * kMB).ok());
  EXPECT_EQ(UsedBytes(), 400 * kMB);
}

TEST_F(ReservationsTest, NoClaimOverflowsTheCount) {
  const OwnerId upload = Open("a", 9);
  for (uint32_t part = 1; part < 9; ++part) {  // Before the team had a quota.
    ASSERT_TRUE(Run(one_.loads.Renew(Begin(upload, part), uint64_t{1} << 63)));
  }
  EXPECT_GT(UsedBytes(), 100);
  EXPECT_TRUE(Reserve(Begin(upload, 0), 100).ok());
  EXPECT_TRUE(Reserve(Begin(upload, 1), UINT64_MAX).Is(ErrorKind::kExhausted));
  EXPECT_EQ(UsedBytes(), 100);
}

TEST_F(ReservationsTest, AfterARestorePartsStillCountAndReservationsDoNot) {
  const OwnerId upload = Open("a", 3);
  ASSERT_TRUE(Seal(Begin(upload, 0), 50).ok());
  const Load lost = Begin(upload, 1);
  ASSERT_TRUE(Reserve(lost, 50).ok());
  const BackupEntries backup = BackupOf(Run(store_.List(keys::Of(keys::kAll), 0)));
  Run(DeleteEntries(store_, Run(store_.List("", 0)).entries));
  Run(Restore(store_, {.backup = "backup", .entries = backup}));
  EXPECT_TRUE(Reserve(lost, 50).Is(ErrorKind::kNotFound));
  EXPECT_TRUE(Reserve(Begin(upload, 2), 51).Is(ErrorKind::kExhausted));
  EXPECT_TRUE(Reserve(Begin(upload, 2), 50).ok());
}

// The claims come one by one, so that none shares a write with another.
TEST_F(ReservationsTest, AThousandLoadsCauseOneRecountASecond) {
  constexpr uint32_t kParts = 1000;
  team_.set_stored_bytes_max(uint64_t{10} * kParts);
  const OwnerId upload = Open("a", kParts);
  std::vector<Load> loads;
  loads.reserve(kParts);
  for (uint32_t part = 0; part < kParts; ++part) loads.push_back(Begin(upload, part));
  const int64_t began = host_->UnixSeconds();
  store_.listings = 0;
  for (const uint64_t bytes : {5, 10}) {
    for (const Load& load : loads) ASSERT_TRUE(Reserve(load, bytes).ok());
  }
  for (const Load& load : loads) ASSERT_TRUE(Seal(load, 10).ok());
  EXPECT_LE(store_.listings, 6 * (host_->UnixSeconds() - began + 1));
  EXPECT_EQ(UsedBytes(), 10 * kParts);
}

}  // namespace
}  // namespace eshuf
