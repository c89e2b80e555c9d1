#include "app/launch/forced_start.h"

#include <set>

#include "cluster/protocol/forced_start.pb.h"
#include "runtime/base/task_group.h"
#include "runtime/net/pass.h"
#include "runtime/net/rpc.h"

namespace eshuf {
namespace {

constexpr Duration kTimeout = 3 * kPingTimeout;

Task<> Tell(RpcClient& rpc, std::string base, uint64_t id, std::set<std::string>& told) {
  pb::Peer coordinator;
  coordinator.set_address(AddressAt(base, kRpcPort));
  pb::ForcedStarts start;
  start.add_ids(id);
  if ((co_await Try(rpc.Ask<pb::ForcedStarts>(coordinator, start, kTimeout))).ok()) {
    told.insert(base);
  }
}

}  // namespace

Task<> AnnounceForcedStart(Host& host, const Settings& settings, std::string secret,
                           std::span<const MemberView> members, uint64_t id) {
  RpcClient rpc(host, MakeClusterPass(secret));
  const std::vector<std::string>& all = settings.coordinators;
  std::set<std::string> told;
  co_await ForEach(host, all.size(), all.size(),
                   [&](size_t i) { return Tell(rpc, all[i], id, told); });
  for (size_t i = 0; i < all.size(); ++i) {
    const bool is_away = i < members.size() && members[i].state == MemberState::kAway;
    if (told.contains(all[i]) || (is_away && !told.empty())) continue;
    throw Error(ErrorKind::kUnavailable,
                "a forced start closes the teams, and the coordinator at {} has not noted that",
                all[i]);
  }
}

}  // namespace eshuf
