#include "runtime/base/memory.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

using testing::ElementsAre;

constexpr size_t kCapacityBytes = 64 * kKiB;

class MemoryPoolTest : public testing::Test {
 protected:
  // Holder `id` keeps its grant, filled with its id, until it is dropped.
  void Ask(char id, Task<MemoryPool::Grant> taking) {
    holders_.try_emplace(id, queue_).first->second.Spawn(Hold(id, std::move(taking)));
    Settle();
  }

  void Ask(char id, size_t bytes, uint64_t rank = 0) { Ask(id, pool_.Take(bytes, rank)); }

  void Drop(char id) {
    holders_.erase(id);
    held_.erase(id);
    Settle();
  }

  void Settle() {
    while (queue_.RunOne()) {
    }
  }

  Task<> Hold(char id, Task<MemoryPool::Grant> taking) {
    Result<MemoryPool::Grant> grant = co_await Try(std::move(taking));
    served_ += grant.ok() ? id : '!';
    std::ranges::fill(held_[id] = grant.value().bytes(), id);
    co_await never_.Wait();
  }

  RunQueue queue_;
  MemoryPool pool_{kCapacityBytes};
  Signal never_;
  std::string served_;
  std::map<char, std::span<char>> held_;
  std::map<char, TaskGroup> holders_;
};

TEST_F(MemoryPoolTest, ServesByRankAndThenByArrival) {
  Ask('a', kCapacityBytes);
  Ask('b', 1, 2);
  Ask('c', 1, 1);
  Ask('d', 1, 1);
  EXPECT_TRUE(pool_.contended());
  Drop('a');
  EXPECT_EQ(served_, "acdb");
  EXPECT_FALSE(pool_.contended());
}

TEST_F(MemoryPoolTest, ALastingGrantWaitsForItsPlaceWhichNobodyElseGetsMeanwhile) {
  constexpr size_t kQuarter = kCapacityBytes / 4;
  Ask('a', kQuarter);
  const char* const bottom = held_['a'].data();
  Ask('b', pool_.TakeLasting(2 * kQuarter, kCapacityBytes));
  Ask('c', kQuarter);
  EXPECT_EQ(served_, "a");
  Drop('a');
  EXPECT_EQ(served_, "abc");
  EXPECT_EQ(held_['b'].data(), bottom);
}

TEST_F(MemoryPoolTest, ThoseThatDoNotFitBesideALastingGrantTakeLessOrHoldUpNobody) {
  constexpr size_t kQuarter = kCapacityBytes / 4;
  Ask('a', pool_.TakeLasting(2 * kQuarter, 3 * kQuarter));
  Ask('b', pool_.TakeLasting(2 * kQuarter, 3 * kQuarter));
  Ask('c', 3 * kQuarter);
  Ask('d', pool_.Take(3 * kQuarter, 0, 3 * kQuarter, 1));
  EXPECT_EQ(served_, "ad");
  EXPECT_EQ(held_['d'].size(), kQuarter);
  EXPECT_TRUE(pool_.shuts_out_any());
  Drop('d');
  Drop('a');
  EXPECT_EQ(served_, "adc");
  EXPECT_FALSE(pool_.shuts_out_any());
  Drop('c');
  EXPECT_EQ(served_, "adcb");
}

TEST_F(MemoryPoolTest, BorrowedMemoryIsWantedBackOnlyByThoseItKeepsWaiting) {
  constexpr size_t kQuarter = kCapacityBytes / 4;
  Ask('a', pool_.TakeLasting(kQuarter, kCapacityBytes));
  const auto high = pool_.TryBorrow(kQuarter, kQuarter);
  auto low = pool_.TryBorrow(kQuarter, kQuarter);
  if (!high || !low) FAIL();
  EXPECT_FALSE(pool_.TryBorrow(1, kQuarter));
  EXPECT_FALSE(pool_.WantsBack(low->bytes()));
  Ask('b', 2 * kQuarter);
  EXPECT_TRUE(pool_.WantsBack(low->bytes()));
  EXPECT_FALSE(pool_.WantsBack(high->bytes()));
  low.reset();
  EXPECT_FALSE(pool_.TryBorrow(1, 0));
}

TEST_F(MemoryPoolTest, ALastingRequestThatIsCancelledGivesUpItsPlace) {
  Ask('a', 1);
  Ask('b', pool_.TakeLasting(kCapacityBytes, kCapacityBytes));
  Ask('c', 1);
  Drop('b');
  EXPECT_EQ(served_, "ac");
}

TEST_F(MemoryPoolTest, SmallRequestsWaitBehindALargeOneUntilItIsCancelled) {
  Ask('a', 1);
  Ask('b', kCapacityBytes);
  Ask('c', 1);
  EXPECT_EQ(served_, "a");
  Drop('b');
  EXPECT_EQ(served_, "ac");
}

TEST_F(MemoryPoolTest, TheTopIsFreeHoweverManyWaitToStayBelowIt) {
  for (const char id : {'a', 'b', 'c'}) Ask(id, pool_.Take(30 * kKiB, 0, 56 * kKiB));
  Ask('s', pool_.TakeFromTop(8 * kKiB));
  EXPECT_EQ(served_, "as");
}

TEST_F(MemoryPoolTest, AStreamFromTheTopDoesNotStarveALargeRequest) {
  for (char id = 'a'; id <= 'h'; ++id) Ask(id, pool_.TakeFromTop(8 * kKiB));
  Ask('L', 56 * kKiB);
  for (char id = 'a'; id <= 'h'; ++id) {
    Ask(static_cast<char>(id + 8), pool_.TakeFromTop(8 * kKiB));
    Drop(id);
  }
  EXPECT_EQ(served_, "abcdefghiL");
}

TEST_F(MemoryPoolTest, AStreamFromTheBottomDoesNotStarveTheTop) {
  for (char id = 'a'; id <= 'h'; ++id) Ask(id, 8 * kKiB);
  Ask('T', pool_.TakeFromTop(16 * kKiB));
  EXPECT_TRUE(pool_.contended());
  for (char id = 'a'; id <= 'h'; ++id) {
    Ask(static_cast<char>(id + 8), 8 * kKiB);
    Drop(id);
  }
  EXPECT_EQ(served_, "abcdefghijklmnT");
}

TEST_F(MemoryPoolTest, RefusesMoreThanItsCapacityInsteadOfWaitingForEver) {
  Ask('a', kCapacityBytes + 1);
  EXPECT_EQ(served_, "!");
}

TEST_F(MemoryPoolTest, GrantsNeverOverlapAndAllComeBack) {
  constexpr char kHolders = 16;
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int step = 0; step < 2000; ++step) {
    const auto id = static_cast<char>(random() % kHolders);
    Drop(id);
    const size_t bytes = random() % (kCapacityBytes / 4);
    Ask(id, random() % 2 == 0 ? pool_.Take(bytes, random() % 3) : pool_.TakeFromTop(bytes));
    for (const auto& [holder, bytes] : held_) {
      ASSERT_EQ(View(bytes), std::string(bytes.size(), holder)) << "step " << step;
      ASSERT_EQ(reinterpret_cast<uintptr_t>(bytes.data()) % 64, 0);
    }
  }
  for (char id = 0; id < kHolders; ++id) Drop(id);
  Ask('z', kCapacityBytes);
  EXPECT_EQ(held_['z'].size(), kCapacityBytes);
}

TEST(Carve, KeepsWhatIsLeftAligned) {
  const Pages pages(64);
  std::span<char> memory = pages.bytes();
  EXPECT_THAT(Carve<uint16_t>(memory, 3), ElementsAre(0, 0, 0));
  EXPECT_EQ(memory.data(), pages.bytes().data() + 16);
  EXPECT_EQ(memory.size(), 48);
}

}  // namespace
}  // namespace eshuf
