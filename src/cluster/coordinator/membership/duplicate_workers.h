// The processes that a coordinator refuses: those that claim the id of a live worker, as one does
// whose folder is a copy, and those that claim its name.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "cluster/coordinator/membership/member.h"
#include "cluster/protocol/membership.pb.h"
#include "runtime/io/host.h"

namespace eshuf {

struct DuplicateWorker {
  bool only_by_name = false;
  std::string description;
  std::string machine;
  Duration first_heard{};  // Both times are counted in the membership's ticks.
  Duration heard{};
};

class DuplicateWorkers {
 public:
  explicit DuplicateWorkers(Host& host) : host_(&host) {}

  // The reply that refuses the heartbeat, if it is a duplicate's. `known` has its id, or is null.
  std::optional<pb::HeartbeatReply> Refusal(const pb::Heartbeat& heartbeat, const Member* known,
                                            const Members& members, Duration now);
  void DropSilent(Duration now);

  // By their incarnations.
  [[nodiscard]] const std::map<uint64_t, DuplicateWorker>& all() const { return all_; }

 private:
  Host* host_;
  std::map<uint64_t, DuplicateWorker> all_;
};

}  // namespace eshuf
