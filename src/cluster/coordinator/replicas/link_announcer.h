// Tells the workers of a machine about the copies on the link that they share, so that all of them
// hold their jobs back. A machine with one worker needs no telling.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/protocol/link_class.pb.h"
#include "runtime/base/counted.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class LinkAnnouncer {
 public:
  // A copy is announced for as long as this lives, which must not be longer than the announcer.
  class Copy {
   public:
    Copy(LinkAnnouncer& announcer, const Member& source, const Member& destination,
         pb::LinkClass link_class);

   private:
    std::optional<Counted> out_;
    std::optional<Counted> in_;
  };

  using CopiesByClass = std::array<uint64_t, pb::LinkClass_ARRAYSIZE>;

  explicit LinkAnnouncer(Fleet fleet) : fleet_(fleet) {}

  const std::vector<const Member*>& WorkersOn(const std::string& machine);  // The live ones.
  bool SharesItsLink(const Member& worker) { return WorkersOn(worker.machine()).size() > 1; }

 private:
  struct Link {
    CopiesByClass in{};
    CopiesByClass out{};
  };

  Link& LinkOf(const std::string& machine);
  Task<> Announce(std::string machine);

  Fleet fleet_;
  std::optional<uint64_t> listed_in_;                          // The generation of the membership.
  std::map<std::string, std::vector<const Member*>> workers_;  // By machine. So is the next.
  std::map<std::string, Link> links_;                          // Each has a task below.
  TaskGroup tasks_{fleet_.host};
};

}  // namespace eshuf
