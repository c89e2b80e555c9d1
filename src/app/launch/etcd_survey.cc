#include "app/launch/etcd_survey.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "app/launch/etcd_hosts.h"
#include "app/launch/etcd_voters.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/meta/etcd_timing.h"
#include "runtime/base/base64.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

using nlohmann::json;

MemberView WaitingView(const json& reply, const std::string& hosts) {
  const json& end = reply["log_end"];
  return {.state = MemberState::kWaiting,
          .cluster = reply.value("cluster", uint64_t{0}),
          .other_hosts = reply.value("hosts", hosts) != hosts,
          .log = end.is_null() ? std::nullopt : std::optional(LogEnd{end.at(0), end.at(1)}),
          .founding = reply.value("founding", uint64_t{0}),
          .may_vote_empty = reply.at("may_vote_empty"),
          .about_to_vote = reply.value("about_to_vote", false)};
}

uint64_t ClusterOf(const HttpResponse& response) {
  const std::string_view hex = HeaderOf(response.headers, "x-etcd-cluster-id");
  uint64_t cluster = 0;
  std::from_chars(hex.begin(), hex.end(), cluster, 16);
  return cluster;
}

}  // namespace

json WaitingReply(const MemberView& self, const Settings& settings,
                  const std::set<std::string>& milestones) {
  return {{"log_end", self.log ? json::array({self.log->term, self.log->index}) : json()},
          {"cluster", self.cluster},
          {"hosts", HostListOf(settings.etcd)},
          {"milestones", milestones},
          {"founding", self.founding},
          {"may_vote_empty", self.may_vote_empty},
          {"about_to_vote", self.about_to_vote}};
}

Task<> EtcdSurvey::Update() {
  last_failure_ = "all have answered";
  learner_urls_.clear();
  co_await ForEach(*host_, members_.size(), members_.size(),
                   [this](size_t member) { return Probe(member); });
  for (size_t member = 0; member < members_.size(); ++member) {
    members_[member].learner =
        members_[member].state == MemberState::kLeaderless &&
        learner_urls_.contains(EtcdUrl(settings_->etcd[member], kEtcdPeerPort));
  }
}

std::set<std::string> EtcdSurvey::Milestones() const {
  std::set<std::string> all;
  for (const auto& [member, its] : milestones_) all.insert(its.begin(), its.end());
  return all;
}

Task<> EtcdSurvey::Probe(size_t member) {
  if (member == self_) co_return;
  Result<MemberView> view = co_await Try(ViewOf(member));
  if (!view.ok()) last_failure_ = view.error().what();
  members_[member] = view.ok() ? view.value() : MemberView{};
}

Task<MemberView> EtcdSurvey::ViewOf(size_t member) {
  const HttpResponse response = co_await AskForMembers(member);
  const json reply = json::parse(response.body, nullptr, false);
  const std::string hosts = HostListOf(settings_->etcd);
  if (reply.contains("log_end")) {
    const MemberView view = WaitingView(reply, hosts);
    if (!view.other_hosts) milestones_[member] = reply.value("milestones", std::set<std::string>());
    co_return view;
  }
  const json listed = reply.is_array() ? reply : json::array();
  for (const json& each : listed) {
    if (each.value("isLearner", false)) learner_urls_.insert(PeerUrlOf(each));
  }
  const std::string named = HostListOfMember(listed, settings_->etcd[member]);
  MemberView view{.state = MemberState::kLeaderless,
                  .cluster = ClusterOf(response),
                  .other_hosts = !named.empty() && named != hosts};
  const std::string client_url = EtcdUrl(settings_->etcd[member], kEtcdClientPort);
  if (co_await EtcdMemberVotes(etcd_->gateway, client_url)) {
    view.state = MemberState::kInQuorum;
    // The first list may be from while etcd replayed its log, and found one member after another.
    const json members = json::parse((co_await AskForMembers(member)).body, nullptr, false);
    const std::string theirs =
        members.is_array() ? HostListOfMember(members, settings_->etcd[member]) : "";
    // A cluster with several hosts never has fewer than two members.
    view.other_hosts = members.size() == 1 || (!theirs.empty() && theirs != hosts);
    if (IsStranger(view, members_[self_])) view.restored = co_await HasRestored(client_url);
  }
  co_return view;
}

// A disk that was in use after that restore may hold the cluster that the operator went back to.
// A wrong clock can only make this member wait, or follow a cluster that an operator has
// restored.
Task<bool> EtcdSurvey::HasRestored(std::string client_url) {
  json range{{"key", Base64(keys::kRestoreTime)}};
  const json found = co_await etcd_->gateway.Ask(std::move(client_url), "kv/range",
                                                 std::move(range), kEtcdProbeTimeout);
  if (!found.contains("kvs")) co_return false;
  const std::string ended = FromBase64(found["kvs"].at(0).value("value", ""));
  co_return std::cmp_less_equal(ReadEtcdLogTime(folder_ / "data"),
                                ParseWholeNumber(ended).value_or(0));
}

Task<HttpResponse> EtcdSurvey::AskForMembers(size_t member) {
  return etcd_->http.Send(EtcdUrl(settings_->etcd.at(member), kEtcdPeerPort),
                          {.method = "GET", .path = "/members"}, kEtcdProbeTimeout);
}

}  // namespace eshuf
