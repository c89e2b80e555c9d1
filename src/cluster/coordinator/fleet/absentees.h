// The workers that are silent and still count. Whatever only they hold is waited for, however long.
#pragma once

#include <map>
#include <span>
#include <string>

#include "cluster/coordinator/fleet/roster.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

// As of its making. A worker stops counting when it is drained or forgotten, or comes back with an
// empty disk.
class Absentees {
 public:
  explicit Absentees(const Roster& roster);

  [[nodiscard]] bool HasAny(std::span<const WorkerId> workers) const;

  // The names of those among `workers`, for people.
  [[nodiscard]] std::string Names(std::span<const WorkerId> workers) const;

 private:
  std::map<WorkerId, std::string> names_;
};

}  // namespace eshuf
