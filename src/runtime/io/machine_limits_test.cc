#include "runtime/io/machine_limits.h"

#include <gtest/gtest.h>

#include "runtime/base/test_folder.h"

namespace eshuf {
namespace {

TEST(Machine, MemoryAndCoresAreHeldToTheTightestGroupAbove) {
  TestFolder root;
  root.Write("proc/meminfo", "MemTotal: 9000 kB\nMemAvailable: 8000 kB\n");
  root.Write("proc/self/cgroup", "4:memory:/old\n0::/jobs/mine\n");
  root.Write("sys/fs/cgroup/jobs/mine/memory.max", "max\n");
  EXPECT_EQ(MemoryAllowed(root.Path()), 8000 * 1024);
  root.Write("sys/fs/cgroup/jobs/memory.max", "5000000\n");
  EXPECT_EQ(MemoryAllowed(root.Path()), 5'000'000);
  root.Write("sys/fs/cgroup/jobs/mine/memory.high", "4000000\n");
  EXPECT_EQ(MemoryOwned(root.Path()), 4'000'000);
  root.Write("sys/fs/cgroup/memory/memory.limit_in_bytes", "3000000\n");
  EXPECT_EQ(MemoryAllowed(root.Path()), 3'000'000);
  EXPECT_EQ(MemoryOwned(root.Path()), 3'000'000);
  root.Write("sys/fs/cgroup/jobs/mine/cpu.max", "max 100000\n");
  root.Write("sys/fs/cgroup/jobs/cpu.max", "50000 100000\n");
  EXPECT_EQ(CoresAllowed(root.Path()), 1);
  root.Write("proc/self/cgroup", "3:cpu,cpuacct:/old\n");
  root.Write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  root.Write("sys/fs/cgroup/cpu/old/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(CoresAllowed(root.Path()), CoresAllowed(root.Path() + "/nothing"));
  root.Write("sys/fs/cgroup/cpu/old/cpu.cfs_quota_us", "100000\n");
  EXPECT_EQ(CoresAllowed(root.Path()), 1);
}

}  // namespace
}  // namespace eshuf
