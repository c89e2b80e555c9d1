#include "cluster/coordinator/membership/disk_stalls.h"

#include <gtest/gtest.h>

namespace eshuf {
namespace {

Duration StallUntilItHangs(DiskStalls& stalls, bool stands_out, bool large_jobs_run) {
  Duration length{};
  for (; !stalls.hangs() && length < 1h; length += 1s) {
    stalls.Note(1s, /*stalls=*/true, stands_out, large_jobs_run);
  }
  return length;
}

TEST(DiskStalls, AHangTakesLongerToTellBesideJobsAndOtherStalls) {
  const auto needed = [](bool stands_out, bool large_jobs_run) {
    DiskStalls stalls;
    return StallUntilItHangs(stalls, stands_out, large_jobs_run);
  };
  EXPECT_EQ(needed(true, false), 15s);
  EXPECT_EQ(needed(true, true), 1min);
  EXPECT_EQ(needed(false, false), 5min);
}

TEST(DiskStalls, AHangLastsUntilTheStallEnds) {
  DiskStalls stalls;
  StallUntilItHangs(stalls, /*stands_out=*/true, /*large_jobs_run=*/false);
  stalls.Note(1s, /*stalls=*/true, /*stands_out=*/false, /*large_jobs_run=*/true);
  EXPECT_TRUE(stalls.hangs());
  stalls.Note(1s, /*stalls=*/false, /*stands_out=*/false, /*large_jobs_run=*/true);
  EXPECT_FALSE(stalls.hangs());
}

}  // namespace
}  // namespace eshuf
