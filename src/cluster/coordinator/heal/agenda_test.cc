#include "cluster/coordinator/heal/agenda.h"

#include <gmock/gmock.h>

#include <memory>
#include <vector>

#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

using testing::ElementsAre;

// During a drain, the look at epoch 1 has made way for others.
class AgendaTest : public testing::Test {
 protected:
  AgendaTest() {
    Add(Holding::kEpoch, 1);
    ChangeHolders(1);
    const Holding epoch = host_->Run(agenda_.Begin(HealingLane::kSmall));
    agenda_.Find(epoch)->put_off = Urgency::kSmallEpoch;
    agenda_.AskForLook(epoch);
    agenda_.End(epoch);
  }

  void Add(Holding::Kind kind, uint64_t id) { agenda_.Note({kind, OwnerId(id)}, {}); }

  // Each call changes other workers.
  void ChangeHolders(size_t count, bool is_pressing = true) {
    HolderNews news{.is_pressing = is_pressing};
    while (news.changed.size() < count) news.changed.emplace(++last_worker_);
    agenda_.Reconsider([&news](Holding, const Finding&) { return news; });
  }

  std::vector<uint64_t> LookAtAll() {
    std::vector<uint64_t> ids;
    while (agenda_.looks_due() > 0) {
      const Holding holding = host_->Run(agenda_.Begin(HealingLane::kSmall));
      agenda_.End(holding);
      ids.push_back(holding.owner);
    }
    return ids;
  }

  std::unique_ptr<RealHost> host_ = RealHost::Make();
  Agenda agenda_;
  uint64_t last_worker_ = 0;
};

TEST_F(AgendaTest, NewEpochsDoNotPutOffTheCopiesOfOlderOnes) {
  Add(Holding::kEpoch, 2);
  EXPECT_FALSE(agenda_.WaitsBefore(HealingLane::kSmall, Urgency::kSmallEpoch));
  EXPECT_THAT(LookAtAll(), ElementsAre(1, 2));
}

TEST_F(AgendaTest, NewDatasetsPutOffOnlyTheCopiesOfEpochs) {
  Add(Holding::kDataset, 2);
  EXPECT_FALSE(agenda_.WaitsBefore(HealingLane::kSmall, Urgency::kDataset));
  EXPECT_THAT(LookAtAll(), ElementsAre(2, 1));
}

TEST_F(AgendaTest, AHoldingMayBeUrgentFromAChangeOfTheWorkersUntilItsNextLook) {
  ChangeHolders(1);
  EXPECT_TRUE(agenda_.WaitsBefore(HealingLane::kSmall, Urgency::kDataset));
  Add(Holding::kDataset, 2);
  ChangeHolders(1);
  EXPECT_TRUE(agenda_.WaitsBefore(HealingLane::kSmall, Urgency::kLastCopy));
  EXPECT_THAT(LookAtAll(), ElementsAre(2, 1));
  for (const auto& [holding, finding] : agenda_.all()) agenda_.AskForLook(holding);
  EXPECT_FALSE(agenda_.WaitsBefore(HealingLane::kSmall, Urgency::kDataset));
}

TEST_F(AgendaTest, AHoldingIsAsUrgentAsTheCopiesThatItMayHaveLost) {
  const Holding dataset{Holding::kDataset, OwnerId(2)};
  Add(dataset.kind, dataset.owner);
  agenda_.Find(dataset)->fewest_copies = 3;
  ChangeHolders(0);
  EXPECT_EQ(agenda_.UrgencyOf(dataset), Urgency::kDataset);
  for (const Urgency urgency : {Urgency::kDrain, Urgency::kLastCopy, Urgency::kLeavingBlock}) {
    ChangeHolders(1);
    EXPECT_EQ(agenda_.UrgencyOf(dataset), urgency);
  }
}

TEST_F(AgendaTest, EpochsThatMayHaveLostASpareDoNotPutOffEachOthersRepairs) {
  agenda_.Find({Holding::kEpoch, OwnerId(1)})->fewest_copies = 2;
  const auto same_worker = [](Holding, const Finding&) { return HolderNews{{WorkerId(9)}}; };
  agenda_.Reconsider(same_worker);  // It falls silent, and then its grace ends.
  agenda_.Reconsider(same_worker);
  EXPECT_FALSE(agenda_.WaitsBefore(HealingLane::kSmall, Urgency::kSegment));
  EXPECT_TRUE(agenda_.WaitsBefore(HealingLane::kSmall, Urgency::kSmallEpoch));
}

TEST_F(AgendaTest, AnEpochThatCannotBeRebuiltMayBeDownToItsLastCopy) {
  const Holding epoch{Holding::kEpoch, OwnerId(1)};
  agenda_.Find(epoch)->fewest_copies = 2;
  agenda_.Find(epoch)->is_irreplaceable = true;
  ChangeHolders(1, /*is_pressing=*/false);
  EXPECT_EQ(agenda_.UrgencyOf(epoch), Urgency::kLastSegment);
}

TEST_F(AgendaTest, ChangesThatKeepComingPassOverNoHolding) {
  for (const uint64_t id : {2, 3, 4}) Add(Holding::kDataset, id);
  std::vector<uint64_t> ids;
  while (ids.size() < 4) {
    ChangeHolders(1);
    const Holding holding = host_->Run(agenda_.Begin(HealingLane::kSmall));
    agenda_.End(holding);
    ids.push_back(holding.owner);
  }
  EXPECT_THAT(ids, ElementsAre(2, 3, 4, 2));
}

}  // namespace
}  // namespace eshuf
