// How a node has its workers drained before it stops.
#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "runtime/base/task.h"
#include "runtime/net/rpc.h"

namespace eshuf {

struct LeavingNode {
  std::vector<std::string> coordinators;  // The RPC addresses of all.
  std::string own_coordinator;            // One of those, if it is a metadata host.
  std::vector<std::string> workers;
  std::function<Task<bool>()> holds_data;
};

// A node never concludes from silence, or from a lack of other workers, that waiting is of no use:
// a coordinator may be restarting, and a successor may be about to join.
class NoticeGiver {
 public:
  NoticeGiver(RpcClient& rpc, LeavingNode node);

  // Until cancelled, while the node runs.
  Task<> FollowMaintenance();

  // Returns once the workers can be stopped, once the metadata hosts say that they and all workers
  // are being stopped, or after `limit`.
  Task<> Give(Duration limit);

 private:
  Task<> Drain();
  Task<> DrainAndStay();
  Task<std::optional<std::string>> TellAll();
  Task<> Tell(size_t coordinator, std::optional<std::string>& waits_for);
  [[nodiscard]] bool ClusterStops() const;

  RpcClient* rpc_;
  Host* host_;
  LeavingNode node_;
  Instant maintained_until_ = Instant::min();
  std::vector<bool> says_all_stop_;  // By each coordinator's last answer.
  int rounds_of_stopping_ = 0;
  bool drain_is_over_;
};

}  // namespace eshuf
