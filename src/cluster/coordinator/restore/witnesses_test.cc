#include "cluster/coordinator/restore/witnesses.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <bit>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// A set of machines with one worker each: bit i stands for the worker i.
using Bits = uint32_t;

MachineOfWorker Workers(Bits bits) {
  MachineOfWorker workers;
  for (uint64_t i = 0; bits >> i != 0; ++i) {
    if ((bits >> i & 1) != 0) workers.emplace(i, std::to_string(i));
  }
  return workers;
}

FormerCluster BackupOf(Bits bits) {
  FormerCluster backup{.machines = static_cast<uint64_t>(std::popcount(bits))};
  for (const auto& [id, machine] : Workers(bits)) {
    pb::Register::Worker& worker = *backup.workers.add_workers();
    worker.set_id(id);
    worker.set_machine(machine);
  }
  return backup;
}

template <typename Rule, typename... Arguments>
bool Allows(Rule rule, const Arguments&... arguments) {
  try {
    rule(arguments...);
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool IsConfirmed(const pb::BackedUpWorkers& backups, Bits present, Bits told) {
  std::set<std::string> recorded;
  for (const auto& [id, machine] : Workers(told)) recorded.insert(machine);
  return Allows(RequireWitnessOfEachBackup, backups, Workers(present), recorded);
}

TEST(Witnesses, AWithdrawalIsConfirmedExactlyIfNoRestoreCanMissIt) {
  constexpr Bits kAll = 0b111'1111;
  for (Bits first = 1; first <= kAll; first = 2 * first + 1) {
    for (Bits second = first; second <= kAll; second = 2 * second + 1) {
      const auto backups = WithBackup(WithBackup({}, BackupOf(first)), BackupOf(second));
      for (Bits told = 0; told <= kAll; ++told) {
        const MachineOfWorker others = Workers(kAll & ~told);
        const bool missed = Allows(RequireMostMachines, others, BackupOf(first)) ||
                            Allows(RequireMostMachines, others, BackupOf(second));
        ASSERT_NE(IsConfirmed(backups, kAll, told), missed)
            << first << ' ' << second << ' ' << told;
      }
    }
  }
}

TEST(Witnesses, ABackupThatCountsNoMachinesNeedsOne) {
  EXPECT_THAT([] { RequireMostMachines({}, {}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("only 0 of 1 do; start them")));
  EXPECT_TRUE(Allows(RequireMostMachines, Workers(0b1), FormerCluster()));
}

TEST(Witnesses, AWithdrawalDoesNotWaitForMachinesThatHaveLeft) {
  const auto backups = WithBackup({}, BackupOf(0b111));
  EXPECT_FALSE(IsConfirmed(backups, 0b111'110, 0b111'000));
  EXPECT_TRUE(IsConfirmed(backups, 0b111'100, 0b111'000));
}

TEST(Witnesses, NewMachinesTakeThePlaceOfFormerOnesOnlyOnTheOperatorsWord) {
  FormerCluster former = BackupOf(0b111);
  EXPECT_FALSE(Allows(RequireMostMachines, Workers(0b11'001), former));
  former.recounted = true;
  EXPECT_TRUE(Allows(RequireMostMachines, Workers(0b11'001), former));
  former.machines = 5;
  EXPECT_FALSE(Allows(RequireMostMachines, Workers(0b11'001), former));
}

TEST(Witnesses, ABackupMayCountMachinesThatWereNotYetRegistered) {
  FormerCluster former = BackupOf(0b1);
  former.machines = 3;
  EXPECT_TRUE(Allows(RequireMostMachines, Workers(0b111), former));
  EXPECT_FALSE(Allows(RequireMostMachines, Workers(0b1110), former));
  EXPECT_FALSE(IsConfirmed(WithBackup({}, former), 0b111, 0b110));
}

TEST(Witnesses, TheListOfBackupsKeepsItsStoredForm) {
  EXPECT_EQ(Hex(WithBackup(WithBackup({}, BackupOf(0b10)), BackupOf(0b1110)).SerializeAsString()),
            "0a0c0a0801000000000000001001"
            "0a140a10020000000000000003000000000000001003");
}

TEST(Witnesses, TheListOfBackupsDoesNotGrowWhileMachinesComeAndGo) {
  pb::BackedUpWorkers backups;
  for (int turn = 0; turn < 20; ++turn) backups = WithBackup(backups, BackupOf(0b111U << turn));
  EXPECT_EQ(backups.cohorts_size(), 3);
  EXPECT_THAT(backups.cohorts(0).workers(), testing::ElementsAre(19));
  EXPECT_EQ(WithBackup(backups, BackupOf(0b111U << 19)).SerializeAsString(),
            backups.SerializeAsString());
}

}  // namespace
}  // namespace eshuf
