#include "cluster/coordinator/driver/awaited_blocks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace eshuf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using WaitKey = AwaitedBlocks::WaitKey;

WaitKey HeldBy(uint64_t worker) { return {.holders = {WorkerId(worker)}}; }

AwaitedBlocks InThreeWaves() {
  pb::Waves waves;
  waves.set_count(3);
  waves.set_stripe_slots(1);
  return {6, waves};
}

void LetPass(AwaitedBlocks& blocks, Duration time) {
  for (auto& [key, group] : blocks.groups()) group.wait.in_all += time;
}

TEST(AwaitedBlocks, ABlockThatIsMissedLaterHasItsOwnWait) {
  AwaitedBlocks blocks = InThreeWaves();
  blocks.Add(0, HeldBy(1), Instant());
  blocks.Add(3, HeldBy(1), Instant());
  EXPECT_EQ(blocks.groups().size(), 1);
  EXPECT_THAT(blocks.WavesAwaitedFor(1s), IsEmpty());
  LetPass(blocks, 2s);
  for (const uint32_t slot : {0, 1}) blocks.Add(slot, HeldBy(1), Instant() + 2s);
  EXPECT_EQ(blocks.size(), 3);
  EXPECT_THAT(blocks.WavesAwaitedFor(1s), ElementsAre(1, 0, 0));
}

TEST(AwaitedBlocks, ThoseThatTurnUpLeaveTheOthersWaiting) {
  AwaitedBlocks blocks = InThreeWaves();
  for (const uint32_t slot : {0, 1, 2}) blocks.Add(slot, HeldBy(1), Instant());
  LetPass(blocks, 2s);
  blocks.Regroup([](uint32_t slot) { return HeldBy(slot == 1 ? 2 : 1); });
  blocks.EraseIf([](const WaitKey& wait_key) { return wait_key == HeldBy(2); });
  EXPECT_EQ(blocks.size(), 2);
  EXPECT_THAT(blocks.WavesAwaitedFor(1s), ElementsAre(1, 0, 1));
  blocks.Add(1, HeldBy(2), Instant() + 2s);
  EXPECT_EQ(blocks.size(), 3);
}

}  // namespace
}  // namespace eshuf
