#include "cluster/coordinator/membership/headcount.h"

#include <gtest/gtest.h>

#include <array>
#include <string>
#include <vector>

namespace eshuf {
namespace {

constexpr Condition kWell{.live = true};
constexpr Condition kSilent{};
constexpr Condition kLongGone{.expected = false};
constexpr Condition kReadOnly{.live = true, .disk = DiskState::kFails};
constexpr Condition kLeaving{.live = true, .duty = Duty::kLeaves};
constexpr Condition kRetired{.duty = Duty::kDrained};
constexpr Condition kAway{.duty = Duty::kMaintained};

TEST(Headcount, GivesTheCopiesOfThreeThatAreOwedPossibleAndWritable) {
  struct Case {
    std::vector<Condition> machines;
    std::array<uint32_t, 3> copies;
  };
  const std::vector<Case> cases{
      {{}, {1, 1, 1}},
      {{kWell, kWell}, {2, 2, 2}},
      {{kWell, kWell, kWell, kSilent}, {3, 3, 3}},
      {{kWell, kWell, kSilent}, {3, 2, 2}},
      {{kWell, kWell, kAway}, {3, 2, 2}},
      {{kWell, kWell, kLeaving}, {3, 2, 2}},
      {{kWell, kLeaving, kLeaving}, {3, 1, 2}},
      {{kWell, kLeaving, kSilent, kSilent, kSilent}, {3, 3, 3}},
      {{kWell, kWell, kRetired}, {2, 2, 2}},
      {{kWell, kWell, kReadOnly}, {3, 3, 2}},
      {{kWell, kSilent, kSilent}, {3, 3, 3}},
      {{kWell, kLongGone, kLongGone}, {3, 1, 1}},
  };
  for (size_t index = 0; const auto& [machines, copies] : cases) {
    std::vector<Member> members(2 * machines.size());
    std::vector<const Member*> counted;
    for (Member& member : members) {
      static_cast<Condition&>(member) = machines[counted.size() / 2];
      member.heartbeat.set_machine(std::to_string(counted.size() / 2));
      counted.push_back(&member);
    }
    const Headcount count = Headcount::Of(counted, {});
    EXPECT_EQ((std::array{count.CopiesOwed(3), count.CopiesPossible(3), count.CopiesWritable(3)}),
              copies)
        << "case " << index;
    ++index;
  }
}

}  // namespace
}  // namespace eshuf
