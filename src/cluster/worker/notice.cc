#include "cluster/worker/notice.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/limits.h"
#include "cluster/protocol/notice.pb.h"
#include "cluster/protocol/notice_timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// So that the other nodes hear that the cluster stops before the coordinators do stop.
constexpr int kRoundsOfStopping = 4;

pb::Peer PeerAt(const std::string& address) {
  pb::Peer coordinator;
  coordinator.set_address(address);
  return coordinator;
}

}  // namespace

NoticeGiver::NoticeGiver(RpcClient& rpc, LeavingNode node)
    : rpc_(&rpc),
      host_(&rpc.host()),
      node_(std::move(node)),
      says_all_stop_(node_.coordinators.size()),
      drain_is_over_(node_.workers.empty()) {}

Task<> NoticeGiver::FollowMaintenance() {
  if (node_.workers.empty()) co_await Forever();
  pb::AskMaintenance question;
  question.mutable_workers()->Assign(node_.workers.begin(), node_.workers.end());
  for (size_t asked = host_->Random();;) {
    co_await host_->Sleep(kMaintenanceNewsPeriod);
    const pb::Peer coordinator = PeerAt(node_.coordinators[asked % node_.coordinators.size()]);
    auto answer = co_await Try(rpc_->Ask<pb::Maintenance>(coordinator, question, kNoticePatience));
    if (answer.ok()) {
      maintained_until_ = host_->Now() + (answer.value().seconds_left() * 1s);
    } else {
      ++asked;
    }
  }
}

Task<> NoticeGiver::Give(Duration limit) {
  co_await WaitAtMost(*host_, DrainAndStay(), limit);
  if (!drain_is_over_) host_->Log("drain_given_up", "its time is up");
}

// A metadata host also stays for the drains of other nodes, which cannot end without one.
Task<> NoticeGiver::DrainAndStay() {
  const Instant began = host_->Now();
  if (!drain_is_over_) co_await Drain();
  drain_is_over_ = true;
  if (node_.own_coordinator.empty()) co_return;
  const pb::Peer own = PeerAt(node_.own_coordinator);
  const pb::Notice for_no_worker;
  for (Instant answered = began; !ClusterStops(); co_await host_->Sleep(kHeartbeatInterval)) {
    co_await TellAll();
    auto others = co_await Try(rpc_->Ask<pb::NoticeReply>(own, for_no_worker, kNoticePatience));
    const Instant now = host_->Now();
    if (others.ok()) answered = now;
    const bool is_free =
        others.ok() ? others.value().waits_for().empty() : now - answered > kOwnCoordinatorPatience;
    if (is_free && now - began >= kStopSpread) co_return;
  }
}

Task<> NoticeGiver::Drain() {
  for (std::string shown;; co_await host_->Sleep(kHeartbeatInterval)) {
    std::optional<std::string> waits_for = co_await TellAll();
    // Workers in maintenance wait for nothing, so it has ended.
    if (waits_for && !waits_for->empty()) maintained_until_ = Instant::min();
    if (!waits_for) {
      bool is_needed = host_->Now() >= maintained_until_;
      if (is_needed) is_needed = co_await node_.holds_data();
      waits_for = is_needed ? "a coordinator to answer. SIGINT stops the node as it is" : "";
    }
    if (waits_for->empty()) co_return host_->Log("node_drained", "its workers can be stopped");
    if (ClusterStops()) co_return host_->Log("drain_given_up", "the whole cluster is stopping");
    if (std::exchange(shown, *waits_for) != shown) {
      host_->Log("node_draining", "waiting for {}", shown);
    }
  }
}

// Returns what the workers wait for, unless no coordinator answers.
Task<std::optional<std::string>> NoticeGiver::TellAll() {
  std::vector<std::optional<std::string>> waits(node_.coordinators.size());
  co_await ForEach(*host_, waits.size(), waits.size(),
                   [&](size_t index) { return Tell(index, waits[index]); });
  // Without most metadata hosts, nothing could be moved anyway. But one that is cut off hears no
  // workers, so all that answer must agree.
  bool all_stop = 2 * std::ranges::count(says_all_stop_, true) > std::ssize(waits);
  for (size_t index = 0; index < waits.size(); ++index) {
    all_stop &= !waits[index] || says_all_stop_[index];
  }
  rounds_of_stopping_ = all_stop ? rounds_of_stopping_ + 1 : 0;
  std::erase(waits, std::nullopt);
  if (waits.empty()) co_return std::nullopt;
  co_return std::ranges::min(waits);  // One word that they are drained is enough.
}

Task<> NoticeGiver::Tell(size_t coordinator, std::optional<std::string>& waits_for) {
  const pb::Peer peer = PeerAt(node_.coordinators[coordinator]);
  pb::Notice notice;
  notice.mutable_workers()->Assign(node_.workers.begin(), node_.workers.end());
  notice.set_you_stop_too(peer.address() == node_.own_coordinator);
  auto answer = co_await Try(rpc_->Ask<pb::NoticeReply>(peer, notice, kNoticePatience));
  if (!answer.ok()) co_return;
  waits_for = answer.value().waits_for();
  says_all_stop_[coordinator] = answer.value().all_stop();
}

bool NoticeGiver::ClusterStops() const { return rounds_of_stopping_ >= kRoundsOfStopping; }

}  // namespace eshuf
