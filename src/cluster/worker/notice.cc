#include "cluster/worker/notice.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/notice_timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

struct Verdict {
  std::string awaited;
  bool keeps_data = false;

  void Log(Host& host) const {
    if (!awaited.empty()) {
      host.Log("node_draining", "waiting for {}", awaited);
    } else if (keeps_data) {
      host.Log("node_in_maintenance", "its workers can be stopped, but their disks are needed");
    } else {
      host.Log("node_drained", "its workers can be stopped");
    }
  }
  bool operator==(const Verdict&) const = default;
};

}  // namespace

NoticeGiver::NoticeGiver(RpcClient& rpc, LeavingNode node, Duration limit)
    : rpc_(&rpc),
      host_(&rpc.host()),
      node_(std::move(node)),
      limit_(limit),
      state_(limit > 0s ? pb::NodeStatus::RUNNING : pb::NodeStatus::PLAIN),
      calls_(node_.coordinators.size()),
      refusing_(calls_.size()) {}

Task<> NoticeGiver::FollowHosts() {
  return ForEach(*host_, calls_.size(), calls_.size(),
                 [this](size_t index) { return Follow(index); });
}

Task<> NoticeGiver::Follow(size_t index) {
  while (true) {
    co_await Call(index, kNodeCallTimeout);
    const LastCall& call = calls_[index];
    const bool is_quiet =
        call.answered && call.reply.stop() == 0 && state_ != pb::NodeStatus::LEAVING;
    co_await host_->Sleep(is_quiet ? kQuietNodeInterval : kHeartbeatInterval);
  }
}

Task<> NoticeGiver::Call(size_t index, Duration timeout) {
  pb::Peer coordinator;
  coordinator.set_address(node_.coordinators[index]);
  pb::NodeStatus status;
  status.mutable_workers()->Assign(node_.workers.begin(), node_.workers.end());
  if (node_.own_coordinator) status.set_metadata_host(node_.coordinators[*node_.own_coordinator]);
  status.set_state(ClusterStops() ? pb::NodeStatus::PLAIN : state_);
  status.set_stop_heard(calls_[index].reply.stop());
  const Instant began = host_->Now();
  auto reply = co_await Try(rpc_->Ask<pb::NodeStatusReply>(coordinator, status, timeout));
  calls_[index] = {began, reply.ok() ? reply.value() : pb::NodeStatusReply(), reply.ok()};
  // One coordinator alone may be the one that has gone to another cluster.
  refusing_[index] = calls_[index].reply.refuses_folder();
  if (refusing_[index] && std::ranges::count(refusing_, false) > 0) calls_[index].reply.Clear();
  if (calls_[index].reply.stop() != 0) {
    if (!ClusterStops()) host_->Log("cluster_stopping", "SIGTERM is a plain stop for ten minutes");
    plain_stop_until_ = std::max(plain_stop_until_, began + kPlainStopWithin);
  }
  replied_.NotifyAll();
}

Task<> NoticeGiver::Give() {
  if (limit_ == 0s) co_return;
  state_ = pb::NodeStatus::LEAVING;
  if (node_.own_coordinator && !ClusterStops())
    host_->Log("node_leaving", "a metadata host stays until no other node drains");
  for (LastCall& call : calls_) call.began.reset();
  TaskGroup following(*host_);
  following.Spawn(FollowHosts());
  co_await WaitAtMost(*host_, UntilFree(), limit_);
  following.Cancel();
  if (ClusterStops()) {
    host_->Log("node_stopping", "without a drain, since `eshuf cluster stop` has said so");
  } else if (!is_drained_) {
    host_->Log("drain_given_up", "its time is up");
  }
  // The last call frees the metadata hosts that stay for this node.
  state_ = pb::NodeStatus::PLAIN;
  co_await ForEach(*host_, calls_.size(), calls_.size(),
                   [this](size_t index) { return Call(index, kHeartbeatInterval); });
}

// A metadata host also stays for the drains of other nodes, which may need its etcd. Its own drain
// is judged anew meanwhile, since a maintenance can end, and a paused node's notice lapses.
Task<> NoticeGiver::UntilFree() {
  for (std::optional<Verdict> shown;; co_await replied_.Wait()) {
    const std::optional<size_t> own = node_.own_coordinator;
    if (ClusterStops()) {
      // The command may still be waiting for this host's coordinator to reach other nodes.
      if (own && calls_[*own].reply.stop() != 0) continue;
      co_return;
    }
    const std::string awaited = co_await WhatIsAwaited();
    is_drained_ = awaited.empty();
    const Verdict verdict{awaited, is_in_maintenance_};
    if (!node_.workers.empty() && std::exchange(shown, verdict) != verdict) verdict.Log(*host_);
    if (is_drained_ && (!own || RecentReply(calls_[*own]).host_is_free())) co_return;
  }
}

Task<std::string> NoticeGiver::WhatIsAwaited() {
  if (node_.workers.empty()) co_return "";
  std::vector<std::string> waits;
  bool keeps_data = false;
  for (const LastCall& call : calls_) {
    const pb::NodeStatusReply reply = RecentReply(call);
    if (reply.has_waits_for()) waits.push_back(reply.waits_for());
    keeps_data |= reply.keeps_data();
  }
  if (!waits.empty()) {
    // One coordinator's verdict that the workers are drained, the empty text, is enough.
    const std::string wait = std::ranges::min(waits);
    is_in_maintenance_ = wait.empty() && keeps_data;
    co_return wait;
  }
  // The other hosts may have left on the same verdict, and then no new one can come.
  if (is_in_maintenance_) co_return "";
  if (std::ranges::any_of(calls_, [](const LastCall& call) { return !call.began; }))
    co_return "the next check";
  if (!co_await node_.holds_data()) co_return "";
  co_return "a coordinator to answer. SIGINT stops the node as it is";
}

pb::NodeStatusReply NoticeGiver::RecentReply(const LastCall& call) const {
  const bool is_recent = call.began && host_->Now() - *call.began <= kNodeRoundsMax;
  return is_recent ? call.reply : pb::NodeStatusReply();
}

}  // namespace eshuf
