// Whether a metadata host's name in --coordinators still leads to this machine.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "app/launch/node.h"
#include "app/launch/settings.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

enum class Reached : uint8_t {
  kThisNode,
  kAnother,
  kNobody,
  kUntold,  // Nobody, but a host of another release could not be asked, as during an upgrade.
};

// Whom the other metadata hosts reach by this node's name. `coordinator_runs` is said of this node.
Task<Reached> WhomOthersReach(Host& host, const Settings& settings, std::string secret,
                              bool coordinator_runs);

class OwnName {
 public:
  // For a metadata host.
  OwnName(Host& host, const LaunchFolder& folder, NodeOptions options, Settings settings,
          std::string secret);

  // No value while the name has no address, as when DNS is down. This machine may be alone in
  // taking the name for its own, as by its /etc/hosts, so the last word of the other metadata hosts
  // counts for more. Once another disk has joined etcd under the name, only their word counts.
  Task<std::optional<bool>> LeadsHere(bool coordinator_runs);

 private:
  Task<bool> AnotherDiskHasJoined();

  Host* host_;
  NodeOptions options_;
  Settings settings_;
  std::string secret_;
  std::filesystem::path etcd_data_;
  bool overruled_ = false;
};

}  // namespace eshuf
