#include "app/launch/own_name.h"

#include <nlohmann/json.hpp>
#include <set>
#include <utility>
#include <vector>

#include "app/launch/etcd_access.h"
#include "app/launch/etcd_log.h"
#include "app/launch/etcd_voters.h"
#include "cluster/coordinator/meta/etcd_timing.h"
#include "cluster/coordinator/probes/who_answers.h"
#include "runtime/base/task_group.h"
#include "runtime/net/rpc.h"

namespace eshuf {
namespace {

using nlohmann::json;

Task<> AskPeer(Host& host, std::string secret, std::string peer, std::string address,
               std::set<uint64_t>& reached, bool& untold) {
  if (peer == address) co_return;
  Result<uint64_t> id = co_await Try(AskWhoAnswers(host, secret, peer, address));
  if (id.ok()) reached.insert(id.value());
  untold |= !id.ok() && IsOtherRelease(id.error());
}

// Only a member of a quorum is believed. Any other may have an old list.
Task<> AskForMemberId(EtcdGateway& etcd, std::string peer, std::string base,
                      std::set<std::string>& ids) {
  const std::string url = EtcdUrl(peer, kEtcdClientPort);
  if (peer == base || !co_await EtcdMemberVotes(etcd, url)) co_return;
  Result<json> listed =
      co_await Try(etcd.Ask(url, "cluster/member/list", json::object(), kEtcdProbeTimeout));
  if (!listed.ok()) co_return;
  for (const json& member : listed.value()["members"]) {
    // A member has no client URL until it has run, and till then may be this host's own rejoining.
    if (!member.contains("clientURLs")) continue;
    if (PeerUrlOf(member) == EtcdUrl(base, kEtcdPeerPort)) ids.insert(member.value("ID", ""));
  }
}

}  // namespace

// Addresses would tell nothing behind NAT, so the others say which process they reach by the name.
Task<Reached> WhomOthersReach(Host& host, const Settings& settings, std::string secret,
                              bool coordinator_runs) {
  const std::string named = AddressAt(settings.coordinators.at(settings.named_host), kRpcPort);
  const std::string local = settings.ListenAddress(named);
  RpcServer server(host, secret, 0, [&host] { return host.UnixSeconds(); });
  std::unique_ptr<Listener> listener;
  TaskGroup standing_in(host);
  if (!coordinator_runs) {
    listener = host.network().Listen(local);
    standing_in.Spawn(ServeWhoAnswers(host, server, secret));
    standing_in.Spawn(server.Serve(*listener));
  }
  const uint64_t own = co_await AskWhoAnswers(host, secret, local);
  const std::vector<std::string>& all = settings.coordinators;
  std::set<uint64_t> reached;
  bool untold = false;
  co_await ForEach(host, all.size(), all.size(), [&](size_t i) {
    return AskPeer(host, secret, AddressAt(all[i], kRpcPort), named, reached, untold);
  });
  if (reached.contains(own)) co_return Reached::kThisNode;
  if (reached.empty() && untold) co_return Reached::kUntold;
  // This node's coordinator may have restarted meanwhile.
  if (reached.empty() || co_await AskWhoAnswers(host, secret, local) != own)
    co_return Reached::kNobody;
  co_return Reached::kAnother;
}

OwnName::OwnName(Host& host, const LaunchFolder& folder, NodeOptions options, Settings settings,
                 std::string secret)
    : host_(&host),
      options_(std::move(options)),
      settings_(std::move(settings)),
      secret_(std::move(secret)),
      etcd_data_(folder.DataOf({Role::kEtcd, static_cast<uint32_t>(settings_.named_host)}) /
                 "data") {}

Task<std::optional<bool>> OwnName::LeadsHere(bool coordinator_runs) {
  NameLeads leads = NameLeads::kNowhere;
  std::ignore = co_await Try(host_->Offload([&] { leads = WhereNameLeads(options_, settings_); }));
  if (leads == NameLeads::kNowhere) co_return std::nullopt;
  if (leads == NameLeads::kElsewhere || settings_.coordinators.size() == 1) {
    overruled_ = false;
    co_return leads == NameLeads::kHere;
  }
  Result<Reached> seen =
      co_await Try(WhomOthersReach(*host_, settings_, secret_, coordinator_runs));
  const Reached reached = seen.ok() ? seen.value() : Reached::kNobody;
  if (reached == Reached::kNobody) co_return !overruled_ && !co_await AnotherDiskHasJoined();
  if (reached != Reached::kUntold) overruled_ = reached == Reached::kAnother;
  co_return !overruled_;
}

Task<bool> OwnName::AnotherDiskHasJoined() {
  uint64_t own = 0;
  std::ignore = co_await Try(host_->Offload([&] { own = ReadEtcdMemberId(etcd_data_); }));
  if (own == 0) co_return false;
  const std::vector<std::string>& all = settings_.etcd;
  EtcdAccess etcd(*host_, secret_, all);
  std::set<std::string> listed;
  co_await ForEach(*host_, all.size(), all.size(), [&](size_t i) {
    return AskForMemberId(etcd.gateway, all[i], all.at(settings_.named_host), listed);
  });
  co_return !listed.empty() && !listed.contains(std::to_string(own));
}

}  // namespace eshuf
