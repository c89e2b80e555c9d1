#include "app/launch/forced_start.h"

#include <algorithm>
#include <set>
#include <vector>

#include "cluster/protocol/forced_start.pb.h"
#include "cluster/store/folder_identity.h"
#include "runtime/base/task_group.h"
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
                           std::span<const MemberView> members, size_t self, uint64_t id) {
  const std::vector<std::string>& all = settings.coordinators;
  std::vector<std::string> addresses;
  addresses.reserve(all.size());
  for (const std::string& base : all) addresses.push_back(AddressAt(base, kRpcPort));
  RpcClient rpc(host, MakePassForHosts(secret, addresses));
  std::set<std::string> told;
  co_await ForEach(host, all.size(), all.size(),
                   [&](size_t i) { return Tell(rpc, all[i], id, told); });
  for (const std::string& base : all) {
    const size_t i = std::ranges::find(settings.etcd, base) - settings.etcd.begin();
    const bool is_away = i < members.size() && (members[i].state == MemberState::kAway ||
                                                IsStranger(members[i], members[self]));
    if (told.contains(base) || (is_away && !told.empty())) continue;
    throw Error(ErrorKind::kUnavailable,
                "a forced start closes the teams, and the coordinator at {} has not noted that",
                base);
  }
}

}  // namespace eshuf
