// An etcd member with a damaged file may run without ever serving. Once it is ended, its next start
// copies the data from the others.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>

#include "app/launch/etcd_access.h"
#include "app/launch/settings.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// In a member's folder, it has the other members go first at its next start.
inline constexpr const char* kEtcdStalledFile = "stalled";

class EtcdStallWatch {
 public:
  EtcdStallWatch(Host& host, const LaunchFolder& folder, EtcdAccess& etcd)
      : host_(&host), folder_(&folder), etcd_(&etcd) {}

  // Kills the member, which runs from this folder, if each look for a while has found it stalled,
  // and none has ever found that process serving.
  Task<> Look(const Settings& settings, uint32_t member);

 private:
  // A sound member with much data is also silent at first, so each kill doubles the timeout.
  static constexpr Duration kFirstTimeout = 5 * kEtcdCallTimeout;

  struct Watched {
    pid_t pid = 0;
    bool has_served = false;
    Instant stalled_since;
    Duration timeout = kFirstTimeout;
  };

  Task<bool> IsStalled(const Settings& settings, uint32_t member);

  Host* host_;
  const LaunchFolder* folder_;
  EtcdAccess* etcd_;
  std::map<uint32_t, Watched> members_;
};

}  // namespace eshuf
