#include "app/launch/etcd_hosts.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "app/launch/etcd_voters.h"
#include "cluster/coordinator/meta/etcd_timing.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

using nlohmann::json;

// etcd's flags keep commas and equal signs for themselves.
constexpr char kBeforeList = '@';
constexpr char kBetweenHosts = '+';

Task<> RequireSameHostsAt(EtcdGateway& etcd, const Settings& settings, size_t member) {
  const std::string& base = settings.etcd[member];
  const std::string url = EtcdUrl(base, kEtcdClientPort);
  if (std::cmp_equal(member, settings.named_host)) co_return;
  Result<json> listed =
      co_await Try(etcd.Ask(url, "cluster/member/list", json::object(), kEtcdProbeTimeout));
  if (!listed.ok() || listed.value()["members"].size() < 2) co_return;
  const std::string theirs = HostListOfMember(listed.value()["members"], base);
  if (theirs.empty() || theirs == HostListOf(settings.etcd)) co_return;
  if (!co_await EtcdMemberVotes(etcd, url)) co_return;
  throw Error(ErrorKind::kConflict,
              "--coordinators is {} here, but the cluster at {} has {}, which cannot change. To "
              "move to other metadata hosts, restore a backup onto them",
              fmt::join(settings.etcd, ","), base, theirs);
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

std::string HostListOf(std::vector<std::string> bases) {
  std::ranges::sort(bases);
  return fmt::to_string(fmt::join(bases, ","));
}

std::string EtcdMemberName(const std::string& peer_url, const std::vector<std::string>& bases) {
  std::string list = HostListOf(bases);
  std::ranges::replace(list, ',', kBetweenHosts);
  return peer_url.substr(peer_url.rfind('/') + 1) + kBeforeList + list;
}

std::string HostListOfMember(const json& members, const std::string& base) {
  const auto member = std::ranges::find(members, EtcdUrl(base, kEtcdPeerPort), PeerUrlOf);
  const std::string name = member == members.end() ? "" : member->value("name", "");
  const size_t mark = name.find(kBeforeList);
  std::string list = mark == std::string::npos ? "" : name.substr(mark + 1);
  std::ranges::replace(list, kBetweenHosts, ',');
  return list;
}

Task<> RequireSameHosts(Host& host, EtcdAccess& etcd, const Settings& settings) {
  co_await ForEach(host, settings.etcd.size(), settings.etcd.size(), [&](size_t member) {
    return RequireSameHostsAt(etcd.gateway, settings, member);
  });
}

Task<> KeepRemovingUnlistedMembers(Host& host, EtcdGateway& etcd, std::vector<std::string> bases) {
  for (;; co_await host.Sleep(kUpkeepPeriod)) {
    std::ignore = co_await Try(RemoveUnlistedMember(host, etcd, bases));
  }
}

}  // namespace eshuf
