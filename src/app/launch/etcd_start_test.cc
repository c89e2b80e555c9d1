#include "app/launch/etcd_start.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace eshuf {
namespace {

using enum EtcdStart;

constexpr MemberView kAway{.state = MemberState::kAway};
constexpr MemberView kBlank{.state = MemberState::kWaiting};
constexpr MemberView kReadyToFound{.state = MemberState::kWaiting, .founding = 7};
constexpr MemberView kLeaderless{.state = MemberState::kLeaderless};
constexpr MemberView kInQuorum{.state = MemberState::kInQuorum};

MemberView WithLog(uint64_t index) {
  return {.state = MemberState::kWaiting, .log = LogEnd{2, index}};
}

// For the first of the members.
EtcdStart Choose(const std::vector<MemberView>& members, Duration waited = {}) {
  return ChooseEtcdStart(members, 0, waited);
}

TEST(EtcdStart, NoDiskIsTrustedWhileOthersHaveAQuorum) {
  EXPECT_EQ(Choose({WithLog(9), kInQuorum, kInQuorum}), kRejoin);
  EXPECT_EQ(Choose({WithLog(9), kAway, kInQuorum}, 1h), kRejoin);
  EXPECT_EQ(Choose({kBlank, kBlank, kInQuorum, kAway, kAway}), kRejoin);
}

TEST(EtcdStart, ClusterIsFoundedOnlyWhenEveryMemberIsKnownToBeNew) {
  const MemberView barely_started{.state = MemberState::kWaiting, .log = LogEnd{1, 3}};
  EXPECT_TRUE(AllAreNew(std::vector{kBlank, kReadyToFound, barely_started}));
  for (const MemberView& other : {kAway, WithLog(9), kLeaderless}) {
    EXPECT_FALSE(AllAreNew(std::vector{kBlank, kBlank, other}));
    EXPECT_EQ(Choose({kBlank, kBlank, other}, 1h), kWait);
  }
}

TEST(EtcdStart, FounderLetsTheOthersSeeItWaiting) {
  EXPECT_EQ(Choose({kReadyToFound, kReadyToFound, kBlank}), kWait);
  EXPECT_EQ(Choose({kReadyToFound, kReadyToFound, kAway}), kFound);
  EXPECT_EQ(Choose({kReadyToFound, kLeaderless, kBlank}), kFound);
}

TEST(EtcdStart, MemberThatIsCutOffWaitsForEver) {
  EXPECT_EQ(Choose({WithLog(9), kAway, kAway}, 1h), kWait);
  EXPECT_EQ(Choose({WithLog(9), kLeaderless, kAway, kAway, kAway}, 1h), kWait);
}

TEST(EtcdStart, LastMemberWaitsAWhileForTheOthersElection) {
  EXPECT_EQ(Choose({WithLog(9), kLeaderless, kLeaderless}), kWait);
  EXPECT_EQ(Choose({WithLog(9), kLeaderless, kLeaderless}, kQuorumWait), kResume);
}

TEST(EtcdStart, BareMajorityResumesOnlyWhenToldTo) {
  MemberView told = WithLog(9);
  told.may_resume_anyway = true;
  for (const MemberView& other : {WithLog(9), kLeaderless}) {
    EXPECT_EQ(Choose({WithLog(9), other, kAway}, 1h), kWait);
    EXPECT_EQ(Choose({WithLog(9), other, other, kAway, kAway}, 1h), kWait);
    EXPECT_EQ(Choose({told, other, kAway}), kResume);
  }
  EXPECT_EQ(Choose({told, kAway, kAway}, 1h), kWait);
}

// The fifth and two old disks may have been the majority that had the latest writes.
TEST(EtcdStart, FourOfFiveWaitForTheFifthAndThenStartWithTheLongestLogAmongThree) {
  std::vector members{WithLog(1), WithLog(1), WithLog(1), WithLog(1), kAway};
  for (const MemberView& fourth : {kBlank, kLeaderless, WithLog(1)}) {
    members[3] = fourth;
    EXPECT_EQ(Choose(members, 1h), kWait);
  }
  members[4] = WithLog(9);
  std::vector<EtcdStart> choices(5);
  for (size_t self = 0; self < 5; ++self) choices[self] = ChooseEtcdStart(members, self, {});
  EXPECT_EQ(choices, (std::vector{kResume, kResume, kWait, kWait, kResume}));
}

TEST(EtcdStart, EmptyMemberVotesOnlyWhenToldToAndThereIsNoOtherWay) {
  const MemberView told{.state = MemberState::kWaiting, .may_vote_empty = true};
  EXPECT_EQ(Choose({told, told, kLeaderless}), kVoteEmpty);
  EXPECT_EQ(ChooseEtcdStart(std::vector{told, told, kLeaderless}, 1, 1h), kWait);
  for (const MemberView& other : {kAway, WithLog(1), kLeaderless}) {
    EXPECT_EQ(Choose({told, other, kLeaderless}, 1h), kWait);
  }
}

TEST(EtcdStart, OfTwoEmptyMembersThatAreToldAtOnceOnlyOneVotes) {
  const MemberView told{.state = MemberState::kWaiting, .may_vote_empty = true};
  MemberView ahead = told;
  ahead.about_to_vote = true;
  EXPECT_EQ(Choose({told, ahead, kLeaderless}, 1h), kWait);
  EXPECT_EQ(Choose({ahead, told, kLeaderless}), kVoteEmpty);
  EXPECT_EQ(Choose({told, {.state = MemberState::kLeaderless, .learner = true}, kLeaderless}),
            kVoteEmpty);
}

TEST(EtcdStart, FoundersAgreeOnTheNumberThatTheFirstDrew) {
  EXPECT_EQ(FoundingOf(std::vector{kBlank, kBlank, kBlank}, 0, 5), 5);
  EXPECT_EQ(FoundingOf(std::vector{kBlank, kBlank, kBlank}, 1, 5), 0);
  EXPECT_EQ(FoundingOf(std::vector{kBlank, kBlank, kReadyToFound}, 0, 5), 7);
  EXPECT_EQ(FoundingOf(std::vector{kBlank, kReadyToFound, kAway}, 0, 5), 0);
  const MemberView other_number{.state = MemberState::kWaiting, .founding = 8};
  EXPECT_EQ(Choose({kReadyToFound, kReadyToFound, other_number}), kWait);
  EXPECT_EQ(FoundingOf(std::vector{kReadyToFound, kReadyToFound, other_number}, 2, 5), 7);
}

MemberView Of(uint64_t cluster, MemberView member) {
  member.cluster = cluster;
  return member;
}

TEST(EtcdStart, NoDiskIsGivenUpForAnotherClusterUnlessThatWasRestored) {
  const MemberView own = Of(1, WithLog(9));
  MemberView stranger = Of(2, kInQuorum);
  EXPECT_EQ(Choose({own, stranger, stranger}, 1h), kWait);
  EXPECT_EQ(Choose({own, own, stranger}), kResume);
  EXPECT_EQ(Choose({own, Of(1, kInQuorum), stranger}), kRejoin);
  EXPECT_EQ(Choose({kBlank, stranger, stranger}), kRejoin);
  stranger.restored = true;
  EXPECT_EQ(Choose({own, stranger, stranger}), kRejoin);
  stranger.other_hosts = true;
  EXPECT_EQ(Choose({own, stranger, kAway}, 1h), kWait);
  EXPECT_EQ(Choose({kBlank, stranger, kAway}, 1h), kWait);
}

TEST(EtcdStart, ALongerLogOfAnotherClusterCountsForNothing) {
  const std::vector members{Of(1, WithLog(9)), Of(2, WithLog(1)), Of(2, WithLog(2))};
  EXPECT_EQ(ChooseEtcdStart(members, 0, 1h), kWait);
  EXPECT_EQ(ChooseEtcdStart(members, 1, {}), kResume);
  EXPECT_EQ(ChooseEtcdStart(members, 2, {}), kResume);
}

// Lets one member after another decide, and returns the logs of those that started.
std::vector<uint64_t> Resume(const std::vector<uint64_t>& logs, bool see_each_other_start) {
  std::vector<MemberView> members(logs.size());
  std::ranges::transform(logs, members.begin(), WithLog);
  std::vector<uint64_t> started;
  for (size_t self = 0; self < logs.size(); ++self) {
    if (ChooseEtcdStart(members, self, {}) != kResume) continue;
    started.push_back(logs[self]);
    if (see_each_other_start) members[self] = kLeaderless;
  }
  return started;
}

TEST(EtcdStart, AfterAllHaveStoppedNoMajorityCanFormWithoutALongestLog) {
  for (int code = 0; code < 3 * 3 * 3 * 3 * 3; ++code) {
    std::vector<uint64_t> five;
    for (int digits = code; five.size() < 5; digits /= 3) five.push_back(digits % 3);
    for (const size_t count : {1, 2, 3, 5}) {
      const std::vector<uint64_t> logs(five.begin(), five.begin() + count);
      for (const bool see_each_other_start : {false, true}) {
        const std::vector<uint64_t> started = Resume(logs, see_each_other_start);
        const size_t behind = started.size() - std::ranges::count(started, std::ranges::max(logs));
        EXPECT_GT(started.size(), count / 2) << testing::PrintToString(logs);
        EXPECT_LE(behind, count / 2) << testing::PrintToString(logs);
      }
    }
  }
}

}  // namespace
}  // namespace eshuf
