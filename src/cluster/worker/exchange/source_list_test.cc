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

TEST(SourceList, HoldsWhatItsMessageDoes) {
  pb::RunSources message;
  message.set_version(7);
  AddSource(message, WorkerId(11), "a:1", {{0, 2}, {5, 9}});
  AddSource(message, WorkerId(12), "longer:22", {{2, 5}});
  const SourceList list(message, 9);
  EXPECT_EQ(list.version(), 7);
  ASSERT_EQ(list.size(), 2);
  EXPECT_EQ(list.peer(0).address(), "a:1");
  EXPECT_EQ(list.peer(1).address(), "longer:22");
  EXPECT_EQ(list.peer(1).id(), 12);
  EXPECT_THAT(list.runs(0), ElementsAre(SlotRange{0, 2}, SlotRange{5, 9}));
  EXPECT_THAT(list.runs(1), ElementsAre(SlotRange{2, 5}));
  EXPECT_EQ(SourceList().size(), 0);
}

TEST(SourceList, RefusesARunThatIsEmptyOrOutsideTheSlots) {
  for (const SlotRange run : {SlotRange{3, 3}, SlotRange{4, 3}, SlotRange{8, 10}}) {
    pb::RunSources message;
    AddSource(message, WorkerId(11), "a:1", {run});
    EXPECT_THROW(SourceList(message, 9), Error);
  }
}

}  // namespace
}  // namespace eshuf
