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

  // No value while that is not known, as when DNS is down. `coordinator_runs` is said of this node.
  Task<std::optional<bool>> LeadsHere(bool coordinator_runs);

 private:
  Task<std::optional<bool>> AsOthersSee(bool coordinator_runs);

  Host* host_;
  NodeOptions options_;
  Settings settings_;
  std::string secret_;
};

}  // namespace eshuf
