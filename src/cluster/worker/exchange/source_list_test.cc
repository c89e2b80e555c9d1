#include "cluster/worker/exchange/source_list.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <initializer_list>

#include "cluster/protocol/ids.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using testing::ElementsAre;

void AddSource(pb::RunSources& message, WorkerId id, const char* address,
               std::initializer_list<SlotRange> runs) {
  pb::RunSources::Source& source = *message.add_sources();
  source.mutable_peer()->set_id(id);
  source.mutable_peer()->set_address(address);
  for (const SlotRange run : runs) SetRange(*source.add_runs(), run);
}

pb::ExchangeJob JobOf(uint32_t slots, uint32_t waves = 0, uint32_t stripe_slots = 0) {
  pb::ExchangeJob job;
  job.set_slots(slots);
  if (waves == 0) return job;
  job.mutable_waves()->set_count(waves);
  job.mutable_waves()->set_stripe_slots(stripe_slots);
  return job;
}

TEST(SourceList, HoldsWhatItsMessageDoes) {
  pb::RunSources message;
  message.set_version(7);
  AddSource(message, WorkerId(11), "a:1", {{0, 2}, {5, 9}});
  AddSource(message, WorkerId(12), "longer:22", {{2, 5}});
  const SourceList list(message, JobOf(9));
  EXPECT_EQ(list.version(), 7);
  ASSERT_EQ(list.lots().size(), 2);
  EXPECT_EQ(list.peer(0).address(), "a:1");
  EXPECT_EQ(list.peer(1).address(), "longer:22");
  EXPECT_EQ(list.peer(1).id(), 12);
  EXPECT_THAT(list.runs(0), ElementsAre(SlotRange{0, 2}, SlotRange{5, 9}));
  EXPECT_THAT(list.runs(1), ElementsAre(SlotRange{2, 5}));
  EXPECT_EQ(SourceList().lots().size(), 0);
}

TEST(SourceList, GivesEachWaveALotOfEachSourceThatHasRunsOfIt) {
  pb::RunSources message;
  AddSource(message, WorkerId(11), "a:1", {{0, 2}, {4, 5}, {5, 6}, {8, 10}});
  AddSource(message, WorkerId(12), "b:2", {{12, 13}});
  const SourceList list(message, JobOf(13, 4, 2));
  EXPECT_EQ(list.LotsOf(0), (LotRange{0, 1}));
  EXPECT_EQ(list.LotsOf(1).size(), 0);
  EXPECT_EQ(list.LotsOf(2), (LotRange{1, 3}));
  EXPECT_EQ(list.LotsOf(3).size(), 0);
  EXPECT_THAT(list.runs(0), ElementsAre(SlotRange{0, 2}, SlotRange{8, 10}));
  EXPECT_THAT(list.runs(1), ElementsAre(SlotRange{4, 5}, SlotRange{5, 6}));
  EXPECT_EQ(list.peer(1).address(), "a:1");
  EXPECT_EQ(list.peer(2).address(), "b:2");
}

TEST(SourceList, RefusesARunThatIsEmptyOrOutsideTheSlotsOrInTwoWaves) {
  for (const SlotRange run :
       {SlotRange{3, 3}, SlotRange{4, 3}, SlotRange{8, 10}, SlotRange{3, 5}}) {
    pb::RunSources message;
    AddSource(message, WorkerId(11), "a:1", {run});
    EXPECT_THROW(SourceList(message, JobOf(9, 2, 4)), Error);
  }
}

}  // namespace
}  // namespace eshuf
