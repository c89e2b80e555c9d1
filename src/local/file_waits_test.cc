#include "local/file_waits.h"

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

namespace eshuf {
namespace {

constexpr std::chrono::milliseconds kNap(5);

TEST(FileWaits, SleepLeavesTimeToSpareOnlyWithinCalls) {
  FileWaits waits;
  std::this_thread::sleep_for(kNap);
  EXPECT_FALSE(waits.LeaveTimeToSpare());

  // However long a busy machine took for the above, the calls outweigh it in the end.
  for (int naps = 0; !waits.LeaveTimeToSpare(); ++naps) {
    ASSERT_LT(naps, 10'000);
    const FileWaits::Call call(waits);
    std::this_thread::sleep_for(kNap);
  }
}

}  // namespace
}  // namespace eshuf
