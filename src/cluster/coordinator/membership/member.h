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
  int64_t last_tick = 0;  // Of its last heartbeat.
  bool unreachable = false;
};

// Its Condition is the verdict on the rest, which is what has been observed. The roster renews it
// at each of its ticks, and whenever it notes something.
struct Member : Condition {
  pb::Heartbeat heartbeat;  // The latest, but with the machine and rack that it counts as in.
  Site site;                // As it gave them.
  Instant first_heard;
  Instant heard;
  int64_t silent_ticks = 0;
  Score score;
  Score stall_seconds;  // As in Observed. It fades in the same way.
  Stalls long_stalls;
  DiskStalls disk_stalls;
  Condition for_jobs;     // The verdict if those count. See Fleet::is_for_job.
  bool ousted = true;     // As in Observed.
  bool replaced = false;  // It is no longer in the register: another has its name, or it is gone.
  bool gave_notice = false;           // Its node is about to stop this run of it.
  int64_t notice_tick = 0;            // When it last said so.
  Instant steady_since;               // It has been live, and in the same state, from then on.
  bool heard_while_drained = false;   // Or it may have been, before this coordinator began.
  bool was_shaken = false;            // Its state has been seen to change.
  std::optional<Instant> mute_since;  // It has not said which blobs it has, though it was asked.
  std::optional<Instant>
      missed_since;  // It has been heard again, but has yet to answer or to stay.
  std::optional<Doubted> doubted;

  [[nodiscard]] WorkerId id() const { return WorkerId(heartbeat.peer().id()); }
  [[nodiscard]] const std::string& name() const { return heartbeat.name(); }
  [[nodiscard]] const pb::Peer& peer() const { return heartbeat.peer(); }
  [[nodiscard]] std::string_view host() const { return HostOf(peer().address()); }

  // Its copies are then only sources, though it may still list and give them from the page cache.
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
