#include "cluster/coordinator/heal/send_order.h"

#include <gmock/gmock.h>

#include <cstdint>
#include <vector>

namespace eshuf {
namespace {

using testing::ElementsAre;

class SendOrderTest : public testing::Test {
 protected:
  void Add(size_t index, const std::vector<uint64_t>& ids) {
    const std::vector<WorkerId> holders(ids.begin(), ids.end());
    order_.Add({.index = index, .level = ids.size()}, holders);
  }

  std::vector<size_t> TakeAll(uint64_t source) {
    std::vector<size_t> taken;
    while (order_.NextLevel(WorkerId(source))) taken.push_back(order_.Take(WorkerId(source)).index);
    return taken;
  }

  SendOrder order_;
};

TEST_F(SendOrderTest, LastCopiesGoFirstAndThenTheLargestGroup) {
  Add(0, {1, 2});
  for (const size_t index : {1, 2, 3}) Add(index, {3, 1});
  Add(4, {1});
  EXPECT_THAT(TakeAll(1), ElementsAre(4, 1, 2, 0, 3));
}

TEST_F(SendOrderTest, OnlyOneHolderGetsAnItemAlsoOfAGroupThatWasEmpty) {
  Add(0, {1, 2});
  EXPECT_THAT(TakeAll(1), ElementsAre(0));
  Add(1, {2, 1});
  EXPECT_THAT(TakeAll(2), ElementsAre(1));
  EXPECT_THAT(TakeAll(1), ElementsAre());
}

}  // namespace
}  // namespace eshuf
