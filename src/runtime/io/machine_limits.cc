#include "runtime/io/machine_limits.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr uint64_t kNoLimit = UINT64_MAX;

uint64_t AvailableBytes(const std::string& root) {
  std::ifstream meminfo(root + "/proc/meminfo");
  std::string word;
  while (meminfo >> word && word != "MemAvailable:") {
  }
  uint64_t kib = 0;
  return meminfo >> kib ? kib * kKiB : kGiB;
}

// A group is also held to the limits of those above it. A quota of CPU time is followed by its
// period, and counts in cores.
uint64_t LeastLimit(const std::string& mount, std::filesystem::path group,
                    const std::string& file_name) {
  uint64_t least = kNoLimit;
  while (true) {
    std::ifstream file(mount + (group / file_name).string());
    if (uint64_t limit = 0, period = 0; file >> limit) {
      least = std::min(least, file >> period ? DivideUp(limit, period) : limit);
    }
    if (!group.has_relative_path()) return least;
    group = group.parent_path();
  }
}

// Each line is ID:CONTROLLERS:GROUP, where version 2 of cgroups names no controllers.
uint64_t CgroupLimit(const std::string& root, std::string_view resource) {
  std::ifstream groups(root + "/proc/self/cgroup");
  const std::string mount = root + "/sys/fs/cgroup";
  uint64_t least = kNoLimit;
  for (std::string id, controllers, group; std::getline(groups, id, ':') &&
                                           std::getline(groups, controllers, ':') &&
                                           std::getline(groups, group);) {
    if (controllers.empty()) {
      least = std::min(least, LeastLimit(mount, group, std::string(resource) + ".max"));
      // Above this one a process is not killed, but slowed almost to a halt.
      if (resource == "memory") least = std::min(least, LeastLimit(mount, group, "memory.high"));
    } else if (controllers == "memory" && resource == "memory") {
      least = std::min(least, LeastLimit(mount + "/memory", group, "memory.limit_in_bytes"));
    } else if ((controllers == "cpu" || controllers == "cpu,cpuacct") && resource == "cpu") {
      const uint64_t quota = LeastLimit(mount + "/cpu", group, "cpu.cfs_quota_us");
      const uint64_t period = LeastLimit(mount + "/cpu", group, "cpu.cfs_period_us");
      if (quota != kNoLimit && period != kNoLimit) least = std::min(least, DivideUp(quota, period));
    }
  }
  return least;
}

uint64_t ProcessLimit(int resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

}  // namespace

uint64_t MemoryAvailable(const std::string& root) {
  return std::min(AvailableBytes(root), CgroupLimit(root, "memory"));
}

uint64_t MemoryAllowed(const std::string& root) {
  return std::min({MemoryAvailable(root), ProcessLimit(RLIMIT_AS), ProcessLimit(RLIMIT_DATA)});
}

uint64_t MemoryOwned(const std::string& root) {
  const uint64_t installed = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min(installed, CgroupLimit(root, "memory"));
}

uint64_t DescriptorsAllowed() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_max;
}

void LimitOwnMemory([[maybe_unused]] uint64_t bytes) {
#ifndef ESHUF_SANITIZED
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  limit.rlim_cur = bytes;
  if (setrlimit(RLIMIT_DATA, &limit) != 0) throw SystemError(errno, "limiting memory to --memory");
#endif
}

unsigned CoresAllowed(const std::string& root) {
  cpu_set_t cores;
  const int count =
      sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
  return std::min<uint64_t>(count, CgroupLimit(root, "cpu"));
}

}  // namespace eshuf
