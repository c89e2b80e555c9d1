// One worker, as a coordinator knows it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/coordinator/membership/condition.h"
#include "cluster/coordinator/membership/disk_stalls.h"
#include "cluster/coordinator/membership/sites.h"
#include "cluster/coordinator/membership/stalls.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/membership.pb.h"
#include "cluster/protocol/score.h"
#include "runtime/io/address.h"
#include "runtime/io/host.h"

namespace eshuf {

// A worker that is heard, but has left a call unanswered. See reach.h.
struct Doubted {
  int64_t last_tick = 0;  // The tick of the worker's last heartbeat.
  bool unreachable = false;
};

// The fields here are observations, and the inherited Condition is the verdict on them. The
// membership renews that verdict at each tick, and whenever it notes something.
struct Member : Condition {
  pb::Heartbeat heartbeat;  // The latest, but with the machine and rack that it counts as in.
  Site site;                // The machine and rack as the worker gave them.
  Instant first_heard;
  Instant heard;
  int64_t silent_ticks = 0;
  Score score;
  Score stall_seconds;  // Observed::stall, which fades as a score does.
  Stalls long_stalls;
  DiskStalls disk_stalls;
  Condition for_jobs;                // The verdict if long stalls count too. See Fleet::is_for_job.
  bool ousted = true;                // As in Observed.
  bool replaced = false;             // Struck off the registry: forgotten, or another has its name.
  bool gave_notice = false;          // The worker's node is about to stop this process.
  int64_t notice_tick = 0;           // When the node last repeated its notice.
  Instant steady_since;              // Live, and in the same state, since then.
  bool heard_while_drained = false;  // Also true if the drain is older than this coordinator.
  bool was_shaken = false;           // The worker's state has been seen to change.
  std::optional<Instant>
      no_report_since;  // The worker was asked for its blobs, and has not answered.
  std::optional<Instant>
      missed_since;  // The worker is heard again, but has yet to answer or to stay.
  std::optional<Doubted> doubted;

  [[nodiscard]] WorkerId id() const { return WorkerId(heartbeat.peer().id()); }
  [[nodiscard]] const std::string& name() const { return heartbeat.name(); }
  [[nodiscard]] const pb::Peer& peer() const { return heartbeat.peer(); }
  [[nodiscard]] std::string_view host() const { return HostOf(peer().address()); }

  // Such a worker's copies are only sources, though it may list and give them from the page cache.
  [[nodiscard]] bool FailedItsTest() const {
    return heartbeat.disk_unwritable() || disk_stalls.hangs();
  }

  // See sites.h. A machine in no rack is a rack of its own.
  [[nodiscard]] const std::string& machine() const { return heartbeat.machine(); }
  [[nodiscard]] const std::string& rack() const {
    return heartbeat.rack().empty() ? machine() : heartbeat.rack();
  }

  [[nodiscard]] const std::string& FirstName() const {
    return heartbeat.first_name().empty() ? name() : heartbeat.first_name();
  }
};

using Members = std::map<WorkerId, Member>;

}  // namespace eshuf
