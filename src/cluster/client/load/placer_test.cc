#include "cluster/client/load/placer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_refusals.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

pb::UploadGrant GrantOf(uint64_t workers, uint64_t machines) {
  pb::UploadGrant grant;
  grant.set_copies(3);
  for (uint64_t id = 0; id < workers; ++id) {
    pb::UploadGrant::Worker& worker = *grant.add_workers();
    worker.mutable_address()->mutable_peer()->set_id(id);
    worker.set_machine(std::to_string(id % machines));
  }
  return grant;
}

class PlacerTest : public testing::Test {
 protected:
  Placer MakePlacer(const pb::UploadGrant& grant, uint32_t part = 0, uint32_t parts = 1) {
    pb::UploadRequest upload;
    upload.set_dataset("data");
    upload.set_part(part);
    upload.set_parts(parts);
    Placer placer(*host_, upload);
    placer.Offer(grant);
    return placer;
  }

  // As many copies as can be had, up to `copies`. Calls to `stuck` never end.
  static pb::Blob Place(Placer& placer, int copies, std::optional<WorkerId> stuck = {}) {
    pb::Blob blob;
    blob.set_size(1000);
    while (blob.holders_size() < copies) {
      const std::optional<Placer::Choice> choice = placer.Choose(blob);
      if (!choice) break;
      if (choice->worker != stuck) placer.Settle(*choice, Result<>(std::monostate()));
      blob.add_holders(choice->worker);
    }
    return blob;
  }

 private:
  std::unique_ptr<RealHost> host_ = RealHost::Make();
};

TEST_F(PlacerTest, FirstCopiesStayOnTheClientsMachineOnlyIfOthersEvenThatOut) {
  for (const auto& [parts, copies, machines] :
       {std::tuple(4, 3, 1), std::tuple(3, 3, 4), std::tuple(4, 1, 4)}) {
    pb::UploadGrant grant = GrantOf(16, 4);
    grant.set_copies(copies);
    Placer placer = MakePlacer(grant, 0, parts);
    placer.SetOwnMachine("2");
    std::set<uint64_t> firsts;
    for (int block = 0; block < 32; ++block) {
      const pb::Blob blob = Place(placer, copies);
      EXPECT_EQ(placer.MachinesOf(blob).size(), copies);
      firsts.insert(blob.holders(0));
    }
    EXPECT_EQ(firsts.size(), 4 * machines);
    EXPECT_TRUE(firsts.contains(2));
  }
}

// Worker 4 is alone in its rack.
pb::UploadGrant GrantOfThreeRacks() {
  pb::UploadGrant grant = GrantOf(5, 5);
  for (int id = 0; id < 5; ++id) grant.mutable_workers(id)->set_rack(fmt::format("r{}", id / 2));
  return grant;
}

pb::Blob BlobOn(std::initializer_list<uint64_t> holders) {
  pb::Blob blob;
  blob.mutable_holders()->Assign(holders.begin(), holders.end());
  return blob;
}

TEST_F(PlacerTest, CopiesShareARackOnlyWhileAnotherIsSilentOrFull) {
  const pb::Blob blob = BlobOn({0, 2});
  const std::vector failed{WorkerId(4)};
  for (const auto& [error, may_share] :
       {std::pair(Error(ErrorKind::kUnavailable, "no answer"), true),
        std::pair(Error(ErrorKind::kExhausted, "No space left"), true),
        std::pair(Error(ErrorKind::kExhausted, "No space left. {}", kRoomIsKept), false)}) {
    Placer placer = MakePlacer(GrantOfThreeRacks());
    const Placer::Choice refused = placer.Choose(blob).value();
    const Placer::Choice taken = placer.Choose(blob).value();
    placer.Settle(refused, Result<>(error));
    EXPECT_EQ(placer.Choose(blob, failed).has_value(), may_share) << error.what();
    placer.Settle(taken, Result<>(std::monostate()));
    EXPECT_EQ(placer.Choose(blob, failed).value().worker, WorkerId(4));
  }
}

TEST_F(PlacerTest, ARacksOnlyWorkerIsNeeded) {
  const Placer placer = MakePlacer(GrantOfThreeRacks());
  EXPECT_TRUE(placer.IsNeeded(WorkerId(4), 3));
  EXPECT_FALSE(placer.IsNeeded(WorkerId(4), 2));
  EXPECT_FALSE(placer.IsNeeded(WorkerId(0), 3));
}

TEST_F(PlacerTest, ACopyInTheSameRackSpreadsOnlyOnceEveryRackHasOne) {
  const Placer placer = MakePlacer(GrantOfThreeRacks());
  EXPECT_FALSE(placer.Spreads(WorkerId(1), BlobOn({0, 2})));
  EXPECT_TRUE(placer.Spreads(WorkerId(4), BlobOn({0, 2})));
  EXPECT_TRUE(placer.Spreads(WorkerId(1), BlobOn({0, 2, 4})));
  EXPECT_FALSE(placer.Spreads(WorkerId(0), BlobOn({0, 2, 4})));
}

TEST_F(PlacerTest, ABlockTriesEveryOtherMachineBeforeOneThatHasFailedIt) {
  Placer placer = MakePlacer(GrantOf(32, 4));
  pb::Blob blob;
  const std::vector<WorkerId> failed{WorkerId(), WorkerId(5), WorkerId(10)};
  for (int block = 0; block < 20; ++block) {
    EXPECT_EQ(placer.Choose(blob, failed).value_or(Placer::Choice{}).worker % 4, 3);
  }
  blob.add_holders(3);
  EXPECT_TRUE(placer.Choose(blob, failed).has_value());
}

TEST_F(PlacerTest, SmallPartsThatKnowNothingOfEachOtherAreEvenTogether) {
  std::map<uint64_t, int> blocks;
  for (uint32_t part = 0; part < 50; ++part) {
    Placer placer = MakePlacer(GrantOf(100, 100), part, 50);
    for (int block = 0; block < 14; ++block) ++blocks[Place(placer, 1).holders(0)];
  }
  ASSERT_EQ(blocks.size(), 100);
  for (const auto& [worker, count] : blocks) EXPECT_NEAR(count, 7, 1);
}

TEST_F(PlacerTest, FurtherCopiesAreEvenAndScattered) {
  Placer placer = MakePlacer(GrantOf(100, 25));
  std::map<uint64_t, int> copies;
  std::map<uint64_t, int> passed_on;
  std::map<uint64_t, std::set<uint64_t>> partners;
  for (int block = 0; block < 4500; ++block) {
    const pb::Blob blob = Place(placer, 3);
    std::set<uint64_t> machines;
    for (const WorkerId holder : HoldersOf(blob)) {
      ++copies[holder];
      machines.insert(holder % 25);
      partners[holder].insert(blob.holders().begin(), blob.holders().end());
    }
    ASSERT_EQ(machines.size(), 3);
    ++passed_on[blob.holders(1)];
  }
  for (const auto& [worker, count] : passed_on) EXPECT_NEAR(count, 45, 1);
  for (const auto& [worker, count] : copies) EXPECT_NEAR(count, 135, 2);
  for (const auto& [worker, others] : partners) EXPECT_GT(others.size(), 35);
}

// 8 machines that are lost at once are 56 of the 85 million triples.
TEST_F(PlacerTest, EightOf800MachinesSeldomTakeABlockWithThem) {
  for (const uint64_t racks : {800, 40, 3}) {
    pb::UploadGrant grant = GrantOf(800, 800);
    for (uint64_t id = 0; auto& worker : *grant.mutable_workers())
      worker.set_rack(std::to_string(id++ % racks));
    Placer placer = MakePlacer(grant);
    std::set<std::set<uint64_t>> sets;
    std::map<uint64_t, int> copies;
    for (int block = 0; block < 40'000; ++block) {
      const pb::Blob blob = Place(placer, 3);
      std::set<uint64_t> in_racks;
      for (const uint64_t holder : blob.holders()) {
        in_racks.insert(holder % racks);
        ++copies[holder];
      }
      ASSERT_EQ(in_racks.size(), 3);
      sets.emplace(blob.holders().begin(), blob.holders().end());
    }
    EXPECT_LT(static_cast<double>(sets.size()) * 56 / 85'013'600, 0.005);
    const auto [least, most] = std::ranges::minmax(std::views::values(copies));
    EXPECT_GE(least, 140) << racks;
    EXPECT_LE(most, 160) << racks;
  }
}

TEST_F(PlacerTest, NeverPutsTwoCopiesOnOneMachine) {
  Placer placer = MakePlacer(GrantOf(8, 2));
  EXPECT_EQ(Place(placer, 3).holders_size(), 2);
}

TEST_F(PlacerTest, AWorkerThatDoesNotAnswerHoldsUpFewBlocks) {
  Placer placer = MakePlacer(GrantOf(10, 10));
  int held_up = 0;
  for (int block = 0; block < 1000; ++block)
    held_up += Place(placer, 1, WorkerId(3)).holders(0) == 3 ? 1 : 0;
  EXPECT_LE(held_up, 4);
}

TEST_F(PlacerTest, AWorkerThatIsNoLongerOfferedGetsNothing) {
  Placer placer = MakePlacer(GrantOf(3, 3));
  placer.Offer(GrantOf(2, 2));
  EXPECT_FALSE(placer.IsPresent(WorkerId(2)));
  for (int block = 0; block < 10; ++block) EXPECT_NE(Place(placer, 1).holders(0), 2);
}

}  // namespace
}  // namespace eshuf
