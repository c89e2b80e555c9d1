#include "cluster/coordinator/api/export/shard_queues.h"

#include <gtest/gtest.h>

namespace eshuf {
namespace {

TEST(ShardQueues, AWorkerTakesItsOwnAndThenHelpsTheBusiest) {
  ShardQueues queues;
  for (uint64_t shard = 0; const uint64_t holder : {1, 1, 1, 2, 3})
    queues.Add(WorkerId(holder), shard++);
  EXPECT_EQ(queues.TakeFor(WorkerId(2)), 3);
  EXPECT_EQ(queues.TakeFor(WorkerId(2)), 2);
  EXPECT_EQ(queues.TakeFor(WorkerId(1)), 0);
  EXPECT_EQ(queues.TakeFor(WorkerId(3)), 4);
  EXPECT_EQ(queues.TakeFor(WorkerId(9)), 1);
  EXPECT_EQ(queues.TakeFor(WorkerId(1)), std::nullopt);
}

}  // namespace
}  // namespace eshuf
