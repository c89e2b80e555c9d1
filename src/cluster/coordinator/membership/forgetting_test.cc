#include "cluster/coordinator/membership/forgetting.h"

#include <gtest/gtest.h>

#include <vector>

namespace eshuf {
namespace {

TEST(Forgetting, WaitsItsTimeAndNeverLowersTheCopiesOwed) {
  struct Case {
    const char* what;
    Absentee absentee;
    bool forgotten;
  };
  const std::vector<Case> cases{
      {"gone", {.silence = 1h, .machines_writable = 3}, true},
      {"not for long", {.silence = 59min, .machines_writable = 3}, false},
      {"one of three", {.silence = 24h, .machines_writable = 2}, false},
      {"a disk of one of two",
       {.silence = 1h, .machine_writes = true, .machines_writable = 2},
       true},
      {"retired",
       {.worker = {.duty = Duty::kDrained}, .silence = 1h, .machines_writable = 2},
       true},
      {"left", {.silence = 1min, .gave_notice = true, .machines_writable = 3}, true},
      {"restarts", {.silence = 30s, .gave_notice = true, .machines_writable = 3}, false},
      {"one of three left", {.silence = 24h, .gave_notice = true, .machines_writable = 2}, false},
      {"in maintenance",
       {.worker = {.duty = Duty::kMaintained}, .silence = 2h, .machines_writable = 3},
       false},
      {"behind a firewall",
       {.worker = {.reach = Reach::kUnreachable}, .silence = 2h, .machines_writable = 3},
       false},
      {"mute",
       {.worker = {.reach = Reach::kNoBlobReport, .live = true},
        .silence = 2h,
        .machines_writable = 3},
       false},
  };
  for (const auto& [what, absentee, forgotten] : cases) {
    EXPECT_EQ(MayForget(absentee, 1h, 3), forgotten) << what;
  }
}

}  // namespace
}  // namespace eshuf
