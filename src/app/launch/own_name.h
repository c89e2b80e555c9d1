// Whether a metadata host's name in --coordinators still leads to this machine.
#pragma once

#include <optional>
#include <string>

#include "app/launch/node.h"
#include "app/launch/settings.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

class OwnName {
 public:
  // For a metadata host.
  OwnName(Host& host, NodeOptions options, Settings settings, std::string secret);

  // No value while the name has no address, as when DNS is down. This machine may be alone in
  // taking the name for its own, as by its /etc/hosts, so the last word of the other metadata hosts
  // counts for more. `coordinator_runs` is said of this node.
  Task<std::optional<bool>> LeadsHere(bool coordinator_runs);

 private:
  Task<std::optional<bool>> AsOthersSee(bool coordinator_runs);

  Host* host_;
  NodeOptions options_;
  Settings settings_;
  std::string secret_;
  bool overruled_ = false;
};

}  // namespace eshuf
