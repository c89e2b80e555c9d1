// What `eshuf node` does between SIGTERM and its stop. A node that drains stays until its workers
// are drained or its time is up. Only the operator can excuse the drain, by a maintenance or by
// `eshuf cluster stop`: nothing is inferred from what other nodes do.
#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/notice.pb.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/net/rpc.h"

namespace eshuf {

struct LeavingNode {
  std::vector<std::string> coordinators;  // The RPC addresses of all.
  std::optional<size_t> own_coordinator;  // Among those, if the node is a metadata host.
  std::vector<std::string> workers;
  std::function<Task<bool>()> holds_data;
};

class NoticeGiver {
 public:
  // `limit` is --drain-on-term. With 0, the node stops at once.
  NoticeGiver(RpcClient& rpc, LeavingNode node, Duration limit);

  // Reports to the coordinators, and hears of `eshuf cluster stop`. Cancel it at SIGTERM.
  Task<> FollowHosts();

  // Called at SIGTERM. Returns when the node is to stop.
  Task<> Give();

 private:
  struct LastCall {
    std::optional<Instant> began;
    pb::NodeStatusReply reply;  // Empty if the call failed.
    bool answered = false;
  };

  Task<> Follow(size_t index);
  Task<> Call(size_t index, Duration timeout);
  Task<> UntilFree();
  Task<std::string> WhatIsAwaited();

  // Empty if the reply is too old, as after a pause of this node.
  [[nodiscard]] pb::NodeStatusReply RecentReply(const LastCall& call) const;
  [[nodiscard]] bool ClusterStops() const { return host_->Now() < plain_stop_until_; }

  RpcClient* rpc_;
  Host* host_;
  LeavingNode node_;
  Duration limit_;
  pb::NodeStatus::State state_;
  std::vector<LastCall> calls_;  // To each coordinator.
  std::vector<bool> refusing_;   // Whether each takes a folder of this node for a stranger's.
  Instant plain_stop_until_ = Instant::min();
  bool is_drained_ = node_.workers.empty();
  bool is_in_maintenance_ = false;  // By the last verdict since SIGTERM.
  Signal replied_;
};

}  // namespace eshuf
