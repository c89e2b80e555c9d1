// The workers that are silent and still count. Whatever only they hold is waited for, however long.
// A disk that fails its own test is silent too: its errors say nothing about any one blob.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>

#include "cluster/coordinator/membership/membership.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

// A snapshot. A worker stops counting when it is drained or forgotten, or comes back with an empty
// disk. But only the drain of a silent worker gives up its blobs at once. A worker that was heard
// during its drain may be rebooting, so its blobs are awaited for kAbsenceMax.
class Absentees {
 public:
  enum class WantedFor : uint8_t { kBlobs, kTasks };

  explicit Absentees(const Membership& membership, WantedFor wanted_for = WantedFor::kBlobs);

  [[nodiscard]] bool HasAny(std::span<const WorkerId> workers) const;

  // The names of those among `workers`, for people.
  [[nodiscard]] std::string Names(std::span<const WorkerId> workers) const;

 private:
  std::map<WorkerId, std::string> names_;
};

}  // namespace eshuf
