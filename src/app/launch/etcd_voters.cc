#include "app/launch/etcd_voters.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "cluster/coordinator/meta/etcd_timing.h"
#include "runtime/base/base64.h"

namespace eshuf {
namespace {

using nlohmann::json;

Task<> PromoteOnce(Host& host, EtcdGateway& etcd) {
  json listed = co_await etcd.Read("cluster/member/list", json::object());
  for (const json& member : listed["members"]) {
    // A learner gets its client URL into the list once it runs; etcd checks that it has caught up.
    if (!member.value("isLearner", false) || !member.contains("clientURLs")) continue;
    co_await etcd.Write("cluster/member/promote", {{"ID", member.at("ID")}});
    std::ignore = co_await Try(SettleEtcdMembers(etcd));
    host.WriteLog("etcd_promoted", PeerUrlOf(member));
  }
}

}  // namespace

std::string PeerUrlOf(const json& member) { return member.at("peerURLs").at(0); }

std::vector<std::string> PeerUrlsOf(const json& members) {
  std::vector<std::string> urls(members.size());
  std::ranges::transform(members, urls.begin(), PeerUrlOf);
  return urls;
}

// Deleting what does not exist adds an entry to the log, and changes nothing else.
Task<> SettleEtcdMembers(EtcdGateway& etcd) {
  json nothing{{"key", Base64("nothing")}};
  co_await etcd.Write("kv/deleterange", std::move(nothing));
}

Task<> PromoteEtcdLearners(Host& host, EtcdGateway& etcd) {
  while (true) {
    static_cast<void>(co_await Try(PromoteOnce(host, etcd)));  // The next round tries again.
    co_await host.Sleep(kPauseBeforeRetry);
  }
}

// A learner refuses linearizable reads.
Task<bool> EtcdMemberVotes(EtcdGateway& etcd, std::string client_url) {
  co_return (co_await Try(etcd.ConfirmQuorum(std::move(client_url), kEtcdProbeTimeout))).ok();
}

}  // namespace eshuf
