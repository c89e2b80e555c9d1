#include "app/launch/etcd_hosts.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <utility>

#include "app/launch/etcd_voters.h"
#include "cluster/coordinator/meta/etcd_timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

using nlohmann::json;

// Adds the list of hosts that the member has, if it is in a quorum of several.
Task<> AskForHosts(EtcdGateway& etcd, const Settings& settings, size_t member,
                   std::map<std::string, std::string>& base_by_list) {
  const std::string& base = settings.etcd[member];
  const std::string url = EtcdUrl(base, kEtcdClientPort);
  if (std::cmp_equal(member, settings.named_host)) co_return;
  Result<json> listed =
      co_await Try(etcd.Ask(url, "cluster/member/list", json::object(), kEtcdProbeTimeout));
  if (!listed.ok() || listed.value()["members"].size() < 2) co_return;
  const std::string theirs = HostListOfMember(listed.value()["members"], base);
  if (!theirs.empty() && co_await EtcdMemberVotes(etcd, url)) base_by_list[theirs] = base;
}

Task<> RemoveUnlistedMember(Host& host, EtcdGateway& etcd, const std::vector<std::string>& bases) {
  const json members = (co_await etcd.Read("cluster/member/list", json::object()))["members"];
  const std::vector<std::string> urls = EtcdUrls(bases, kEtcdPeerPort);
  const auto unlisted = std::ranges::find_if(members, [&](const json& member) {
    return std::ranges::count(urls, PeerUrlOf(member)) == 0;
  });
  if (unlisted == members.end()) co_return;
  for (const std::string& base : bases) {
    if (HostListOfMember(members, base) != HostListOf(bases)) co_return;
    if (!co_await EtcdMemberVotes(etcd, EtcdUrl(base, kEtcdClientPort))) co_return;
  }
  co_await etcd.Write("cluster/member/remove", {{"ID", unlisted->at("ID")}});
  host.Log("etcd_removed", "{} is not in --coordinators", PeerUrlOf(*unlisted));
  co_await SettleEtcdMembers(etcd);
}

}  // namespace

std::string HostListOfMember(const json& members, const std::string& base) {
  const auto member = std::ranges::find(members, EtcdUrl(base, kEtcdPeerPort), PeerUrlOf);
  return member == members.end() ? "" : HostListInName(member->value("name", ""));
}

Task<> RequireSameHosts(Host& host, EtcdAccess& etcd, const Settings& settings) {
  std::map<std::string, std::string> base_by_list;
  co_await ForEach(host, settings.etcd.size(), settings.etcd.size(), [&](size_t member) {
    return AskForHosts(etcd.gateway, settings, member, base_by_list);
  });
  if (base_by_list.empty() || base_by_list.contains(HostListOf(settings.etcd))) co_return;
  const auto& [theirs, base] = *base_by_list.begin();
  throw Error(ErrorKind::kConflict,
              "--coordinators is {} here, but the cluster at {} has {}, which cannot change. To "
              "move to other metadata hosts, restore a backup onto them",
              fmt::join(settings.etcd, ","), base, theirs);
}

Task<> KeepRemovingUnlistedMembers(Host& host, EtcdGateway& etcd, std::vector<std::string> bases) {
  for (;; co_await host.Sleep(kUpkeepPeriod)) {
    std::ignore = co_await Try(RemoveUnlistedMember(host, etcd, bases));
  }
}

}  // namespace eshuf
