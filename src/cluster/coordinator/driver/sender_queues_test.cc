#include "cluster/coordinator/driver/sender_queues.h"

#include <gtest/gtest.h>

#include <array>

namespace eshuf {
namespace {

constexpr WorkerId kOne(1);
constexpr WorkerId kOther(2);
constexpr uint32_t kStripeSlots = 10;

// After twenty waves, in each of which the first has sent so many stripes, and the other one.
SenderQueues After(double stripes_sent, double stripes_queued) {
  SenderQueues queues(kStripeSlots);
  for (int wave = 0; wave <= 20; ++wave) {
    queues.Measure(std::array<SenderQueues::Report, 2>{
        {{.worker = kOne,
          .queued = stripes_queued * kStripeSlots,
          .sent = wave * stripes_sent * kStripeSlots},
         {.worker = kOther, .queued = 4.0 * kStripeSlots, .sent = 1.0 * wave * kStripeSlots}}});
  }
  return queues;
}

TEST(SenderQueues, EqualSendersMayBeAStripeApart) {
  EXPECT_FALSE(After(1, 5).IsClearlyQuicker(kOther, kOne));
  EXPECT_TRUE(After(1, 6).IsClearlyQuicker(kOther, kOne));
}

TEST(SenderQueues, TheSameQueueIsTooLongForASlowSenderAndTooShortForAQuickOne) {
  EXPECT_TRUE(After(0.5, 4).IsBehind(kOne));
  EXPECT_TRUE(After(0.5, 4).IsClearlyQuicker(kOther, kOne));
  EXPECT_TRUE(After(2, 4).IsClearlyQuicker(kOne, kOther));
}

TEST(SenderQueues, ASenderThatHasStoodStillIsTriedWithOneStripe) {
  SenderQueues queues = After(0, 0);
  EXPECT_FALSE(queues.IsBehind(kOne));
  queues.Give(kOne, kStripeSlots);
  EXPECT_TRUE(queues.IsClearlyQuicker(kOther, kOne));
}

}  // namespace
}  // namespace eshuf
