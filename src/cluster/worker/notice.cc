#include "cluster/worker/notice.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <optional>
#include <utility>

#include "cluster/protocol/limits.h"
#include "cluster/protocol/membership.pb.h"
#include "cluster/protocol/notice_timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// So that the other nodes hear that the cluster stops before the coordinators do stop.
constexpr int kRoundsInVain = 4;

using Replies = std::vector<std::optional<pb::NoticeReply>>;

Task<> Tell(RpcClient& rpc, std::string address, const pb::Notice& notice,
            std::optional<pb::NoticeReply>& reply, Instant& not_refused) {
  pb::Peer coordinator;
  coordinator.set_address(std::move(address));
  auto answer = co_await Try(rpc.Ask<pb::NoticeReply>(coordinator, notice, kNoticePatience));
  if (answer.ok()) reply = std::move(answer.value());
  if (answer.ok() || !boost::icontains(answer.error().what(), "connection refused"))
    not_refused = rpc.host().Now();
}

}  // namespace

Task<> GiveNotice(RpcClient& rpc, std::vector<std::string> coordinators,
                  std::vector<std::string> workers) {
  Host& host = rpc.host();
  pb::Notice notice;
  notice.mutable_workers()->Assign(workers.begin(), workers.end());
  std::string shown;
  int rounds_in_vain = 0;
  Instant not_refused = host.Now();
  for (Instant answered = host.Now();
       host.Now() - answered < kNoticeSilenceMax && host.Now() - not_refused < kNoticeRefusalMax;
       co_await host.Sleep(kHeartbeatInterval)) {
    Replies replies(coordinators.size());
    co_await ForEach(host, replies.size(), replies.size(), [&](size_t index) {
      return Tell(rpc, coordinators[index], notice, replies[index], not_refused);
    });
    std::erase(replies, std::nullopt);
    if (replies.empty() && rounds_in_vain == 0) continue;
    answered = host.Now();
    // A coordinator that is cut off also hears nobody, so all must agree.
    std::erase_if(replies, [](const auto& reply) { return reply->in_vain(); });
    if (replies.empty()) {
      if (++rounds_in_vain < kRoundsInVain) continue;
      host.Log("drain_given_up", "the whole cluster is stopping");
      co_return;
    }
    rounds_in_vain = 0;
    if (std::ranges::any_of(replies, [](const auto& one) { return one->waits_for().empty(); })) {
      host.Log("node_drained", "its workers can be stopped");
      co_return;
    }
    if (std::exchange(shown, replies.front()->waits_for()) != shown) {
      host.Log("node_draining", "waiting for {}", shown);
    }
  }
  host.Log("drain_given_up", "no coordinator answers");
}

}  // namespace eshuf
