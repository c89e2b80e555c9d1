#include "cluster/coordinator/membership/duplicate_workers.h"

#include <algorithm>
#include <ranges>

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

// Otherwise the first must have ended, since the second has taken over its lock.
bool CanRunTogether(const pb::Heartbeat& first, const pb::Heartbeat& second) {
  return first.name() != second.name() || first.folder() != second.folder();
}

// Only a process that has just started may take a name from a live worker. Two that run under one
// would otherwise replace each other at every heartbeat, and count as one machine.
bool HasLostItsName(const Member& known, const pb::Heartbeat& heartbeat, const Members& members) {
  return !known.live && known.heartbeat.incarnation() == heartbeat.incarnation() &&
         std::ranges::any_of(members | std::views::values, [&](const Member& other) {
           return other.live && other.name() == heartbeat.name();
         });
}

std::string Describe(const pb::Heartbeat& heartbeat, const Member* known, bool only_by_name) {
  const bool is_other =
      known != nullptr && known->heartbeat.incarnation() != heartbeat.incarnation();
  const std::string cause = only_by_name ? "has the name of another worker"
                                         : fmt::format("had the id of {} when it started",
                                                       is_other ? known->name() : "another worker");
  return fmt::format("{} in {}, which {}", heartbeat.name(), heartbeat.folder(), cause);
}

}  // namespace

// A worker that has only moved is let in once its last run is missed.
std::optional<pb::HeartbeatReply> DuplicateWorkers::Refusal(const pb::Heartbeat& heartbeat,
                                                            const Member* known,
                                                            const Members& members, Duration now) {
  const bool by_id = heartbeat.is_duplicate() || (known != nullptr && known->live &&
                                                  CanRunTogether(known->heartbeat, heartbeat));
  if (!by_id && (known == nullptr || !HasLostItsName(*known, heartbeat, members))) {
    all_.erase(heartbeat.incarnation());
    return std::nullopt;
  }
  const auto [entry, is_new] = all_.try_emplace(heartbeat.incarnation());
  DuplicateWorker& duplicate = entry->second;
  if (is_new) {
    duplicate = {.only_by_name = !by_id,
                 .description = Describe(heartbeat, known, !by_id),
                 .machine = heartbeat.machine(),
                 .first_heard = now};
    host_->Log("worker_refused", "{}", duplicate.description);
  }
  duplicate.heard = now;
  pb::HeartbeatReply reply;
  reply.set_refusal(duplicate.description);
  reply.set_is_duplicate(by_id && now - duplicate.first_heard > 2 * kDeadAfter);
  return reply;
}

void DuplicateWorkers::DropSilent(Duration now) {
  std::erase_if(all_,
                [now](const auto& duplicate) { return now - duplicate.second.heard > kDeadAfter; });
}

}  // namespace eshuf
