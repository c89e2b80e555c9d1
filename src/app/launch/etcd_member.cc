#include "app/launch/etcd_member.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>
#include <utility>

#include "app/launch/etcd_access.h"
#include "app/launch/etcd_start.h"
#include "app/launch/etcd_version.h"
#include "cluster/coordinator/meta/etcd_timing.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"
#include "runtime/io/real_host.h"
#include "runtime/net/http_server.h"

namespace eshuf {
namespace {

using nlohmann::json;
namespace fs = std::filesystem;

constexpr Duration kSurveyPause = 25ms;
constexpr Duration kRetryPause = 200ms;
constexpr Duration kLearnerTurn = 60s;

// An operator makes one of these files in a member's folder. It counts for one start.
constexpr const char* kVoteEmptyFile = "vote-empty";
constexpr const char* kResumeAnywayFile = "resume-anyway";

// An operator may write the size to which the member's file may grow into this one.
constexpr const char* kQuotaFile = "quota";

// What a waiting launcher answers on its peer port, where etcd would list its members.
json WaitingReply(const MemberView& self) {
  return {{"log_end", self.log ? json::array({self.log->term, self.log->index}) : json()},
          {"saw_all_new", self.saw_all_new},
          {"may_vote_empty", self.may_vote_empty}};
}

MemberView ViewOf(const HttpResponse& response) {
  const json reply = json::parse(response.body, nullptr, false);
  if (!reply.contains("log_end")) return {.state = MemberState::kLeaderless};
  const json& end = reply["log_end"];
  return {.state = MemberState::kWaiting,
          .log = end.is_null() ? std::nullopt : std::optional(LogEnd{end.at(0), end.at(1)}),
          .saw_all_new = reply.at("saw_all_new"),
          .may_vote_empty = reply.at("may_vote_empty")};
}

std::string PeerUrlOf(const json& member) { return member.at("peerURLs").at(0); }

std::vector<std::string> PeerUrlsOf(const json& members) {
  std::vector<std::string> urls(members.size());
  std::ranges::transform(members, urls.begin(), PeerUrlOf);
  return urls;
}

class EtcdMember {
 public:
  EtcdMember(Host& host, const Settings& settings, EtcdProgram program, std::string_view secret,
             uint32_t index, fs::path folder)
      : host_(&host),
        settings_(&settings),
        program_(std::move(program)),
        self_(index),
        base_(settings.etcd.at(index)),
        folder_(std::move(folder)),
        disk_(OpenRealDisk(folder_)),
        etcd_(host, secret, settings.etcd),
        members_(settings.etcd.size()) {
    members_[self_] = {.state = MemberState::kWaiting, .log = ReadEtcdLogEnd(folder_ / "data")};
  }

  Task<std::vector<std::string>> Prepare() {
    const TlsServerOptions tls{etcd_.credentials.identity, etcd_.credentials.authority_pem};
    const std::unique_ptr<Listener> listener = MakeTlsListener(
        host_->network().Listen(settings_->ListenAddress(AddressAt(base_, kEtcdPeerPort))), tls);
    TaskGroup answering(*host_);
    answering.Spawn(
        ServeHttp(*host_, *listener,
                  [this](const HttpRequest&, HttpReply& reply) { return Answer(reply); }, {}));
    while (true) {
      const EtcdStart start = co_await AwaitStart();
      Result<std::vector<std::string>> peer_urls = co_await Try(Enter(start));
      if (peer_urls.ok()) {
        disk_->Remove(kVoteEmptyFile);
        disk_->Remove(kResumeAnywayFile);
        Save(kEtcdVersionFile, fmt::to_string(fmt::join(program_.version, ".")));
        co_return Arguments(start == EtcdStart::kFound ? "new" : "existing", peer_urls.value());
      }
      Say("etcd_start_delayed", peer_urls.error().what());
      co_await host_->Sleep(kRetryPause);
    }
  }

 private:
  Task<> Answer(HttpReply& reply) {
    return reply.Send({.status = 503, .body = WaitingReply(members_[self_]).dump()});
  }

  void Say(std::string_view event, std::string_view detail) {
    if (std::exchange(last_said_, detail) != detail) host_->WriteLog(event, detail);
  }

  Task<EtcdStart> AwaitStart() {
    const Instant began = host_->Now();
    Instant steady_since = began;
    while (true) {
      MemberView& self = members_[self_];
      self.may_vote_empty = !self.log && fs::exists(folder_ / kVoteEmptyFile);
      self.may_resume_anyway = fs::exists(folder_ / kResumeAnywayFile);
      const size_t away_before = Away();
      co_await Survey();
      self.saw_all_new |= AllAreNew(members_);
      if (Away() != away_before) steady_since = host_->Now();
      const EtcdStart start = ChooseEtcdStart(members_, self_, host_->Now() - steady_since);
      if (start != EtcdStart::kWait) co_return start;
      const bool long_wait = host_->Now() - began > kQuorumWait / 2;
      if (long_wait) Say("etcd_waiting", WhyWaiting());
      co_await host_->Sleep(long_wait ? kRetryPause : kSurveyPause);
    }
  }

  [[nodiscard]] size_t Away() const {
    return std::ranges::count(members_, MemberState::kAway, &MemberView::state);
  }

  [[nodiscard]] std::string WhyWaiting() const {
    if (!members_[self_].log) {
      return "this disk is empty, so the other members must have a quorum, or all be up with empty "
             "disks; " +
             last_failure_;
    }
    if (Away() == 0) return "for the other members to elect a leader";
    return fmt::format(
        "for members that may hold the latest writes; {}. Start or replace them. If most are up, "
        "and no disk was rolled back, `touch {}` goes on without the rest",
        last_failure_, (folder_ / kResumeAnywayFile).string());
  }

  Task<> Survey() {
    last_failure_ = "all have answered";
    return ForEach(*host_, members_.size(), members_.size(),
                   [this](size_t member) { return Probe(member); });
  }

  Task<> Probe(size_t member) {
    if (member == self_) co_return;
    Result<HttpResponse> response = co_await Try(AskForMembers(member));
    if (!response.ok()) last_failure_ = response.error().what();
    members_[member] = response.ok() ? ViewOf(response.value()) : MemberView{};
    if (members_[member].state == MemberState::kLeaderless &&
        co_await EtcdMemberVotes(etcd_.gateway,
                                 EtcdUrl(settings_->etcd[member], kEtcdClientPort))) {
      members_[member].state = MemberState::kInQuorum;
    }
  }

  Task<HttpResponse> AskForMembers(size_t member) {
    return etcd_.http.Send(EtcdUrl(settings_->etcd.at(member), kEtcdPeerPort),
                           {.method = "GET", .path = "/members"}, kEtcdProbePatience);
  }

  [[nodiscard]] size_t FirstIn(MemberState state) const {
    return std::ranges::find(members_, state, &MemberView::state) - members_.begin();
  }

  [[nodiscard]] std::vector<std::string> RunningPeers() const {
    std::vector<std::string> bases;
    for (size_t member = 0; member < members_.size(); ++member) {
      if (members_[member].state > MemberState::kWaiting) bases.push_back(settings_->etcd[member]);
    }
    return bases;
  }

  // This and the next two return the peer URLs of the cluster that the member is about to run in.
  Task<std::vector<std::string>> Enter(EtcdStart start) {
    const EtcdVersions running = co_await AskEtcdVersions(*host_, etcd_, RunningPeers());
    if (start == EtcdStart::kRejoin && running.cluster == EtcdVersion{}) {
      throw Error(ErrorKind::kUnavailable, "no member has told the cluster's version of etcd");
    }
    RequireFittingEtcd(program_, running, folder_);
    if (start == EtcdStart::kRejoin) co_return co_await Rejoin();
    if (start == EtcdStart::kVoteEmpty) co_return co_await VoteEmpty();
    Say(start == EtcdStart::kFound ? "etcd_founding" : "etcd_resuming", "no peer has a quorum");
    // Peers that started along with this member get to see it waiting, and start with it.
    co_await host_->Sleep(3 * kSurveyPause);
    co_return EtcdUrls(settings_->etcd, kEtcdPeerPort);
  }

  Task<std::vector<std::string>> VoteEmpty() {
    const HttpResponse listed = co_await AskForMembers(FirstIn(MemberState::kLeaderless));
    std::vector<std::string> urls = PeerUrlsOf(json::parse(listed.body));
    if (std::ranges::count(urls, EtcdUrl(base_, kEtcdPeerPort)) == 0) {
      disk_->Remove(kVoteEmptyFile);
      throw Error(ErrorKind::kConflict, "this member had been removed, so it has no vote to give");
    }
    Say("etcd_voting_empty", "as told; whatever no surviving member holds is lost");
    co_return urls;
  }

  Task<std::vector<std::string>> Rejoin() {
    const std::string guide =
        EtcdUrl(settings_->etcd.at(FirstIn(MemberState::kInQuorum)), kEtcdClientPort);
    const std::string own_url = EtcdUrl(base_, kEtcdPeerPort);
    json listed = co_await Call(guide, "list", json::object());
    for (const json& member : listed["members"]) {
      if (PeerUrlOf(member) == own_url || OverstaysAsLearner(member)) {
        co_await Call(guide, "remove", {{"ID", member.at("ID")}});
      }
    }
    const json learner{{"peerURLs", json::array({own_url})}, {"isLearner", true}};
    json added = co_await Call(guide, "add", learner);
    // Only now is it certain that the cluster no longer counts on this disk.
    DropData();
    // etcd asks any one peer for its id. This brings all that answer up to date first.
    co_await Survey();
    Say("etcd_rejoining", "as a learner, since the others have a quorum");
    co_return PeerUrlsOf(added["members"]);
  }

  // etcd allows one learner at a time, so one whose machine died would keep the others out.
  bool OverstaysAsLearner(const json& member) {
    if (!member.value("isLearner", false)) return false;
    const Instant first_seen = learners_.try_emplace(member.at("ID"), host_->Now()).first->second;
    return host_->Now() - first_seen > kLearnerTurn;
  }

  Task<json> Call(const std::string& guide, const std::string& verb, json request) {
    return etcd_.gateway.Ask(guide, "cluster/member/" + verb, std::move(request), 5s);
  }

  void DropData() {
    disk_->Remove("dropped");
    if (!disk_->List("data").empty()) disk_->Rename("data", "dropped");
    disk_->SyncFolder("");
    disk_->Remove("dropped");
    members_[self_] = {.state = MemberState::kWaiting};
  }

  std::string Save(std::string_view name, std::string_view text) {
    const fs::path path = folder_ / name;
    if (!fs::exists(path) || ReadSmallFile(path) != text) WritePrivateFile(path, text);
    return path;
  }

  // etcd ignores `state` and `peer_urls` if it finds a log on its disk.
  std::vector<std::string> Arguments(std::string_view state, std::vector<std::string> peer_urls) {
    const auto name_of = [](const std::string& url) { return url.substr(url.rfind('/') + 1); };
    for (std::string& url : peer_urls) url = fmt::format("{}={}", name_of(url), url);
    const std::string peer_url = EtcdUrl(base_, kEtcdPeerPort);
    const std::string listen_base = settings_->ListenAddress(base_);
    std::vector<std::string> arguments{
        "--name=" + name_of(peer_url), "--data-dir=" + (folder_ / "data").string(),
        fmt::format("--initial-cluster={}", fmt::join(peer_urls, ",")),
        fmt::format("--initial-cluster-state={}", state),
        "--initial-advertise-peer-urls=" + peer_url,
        "--advertise-client-urls=" + EtcdUrl(base_, kEtcdClientPort),
        "--listen-peer-urls=" + EtcdUrl(listen_base, kEtcdPeerPort),
        "--listen-client-urls=" + EtcdUrl(listen_base, kEtcdClientPort),
        // A peer may connect from any of its machine's addresses; its certificate is proof enough.
        "--experimental-peer-skip-client-san-verification",
        // That check refuses a learner while any voter is down. Here only stopped members are
        // removed and only learners added, and neither can cost the quorum.
        "--strict-reconfig-check=false",
        // An election starts within twice this, which the gateway's reads wait out.
        "--election-timeout=1300", "--pre-vote", "--auto-compaction-mode=periodic",
        "--auto-compaction-retention=5m", "--snapshot-count=10000", "--logger=zap",
        fmt::format("--max-txn-ops={}", MetaTransaction::kOperationsMax), "--log-outputs=stderr",
        "--log-level=error"};
    if (fs::exists(folder_ / kQuotaFile)) {
      const uint64_t quota = ParseSize(boost::trim_copy(ReadSmallFile(folder_ / kQuotaFile)));
      arguments.push_back(fmt::format("--quota-backend-bytes={}", quota));
    }
    const EtcdCredentials& credentials = etcd_.credentials;
    for (const std::string port : {"--", "--peer-"}) {
      arguments.insert(
          arguments.end(),
          {port + "client-cert-auth",
           port + "trusted-ca-file=" + Save("authority.pem", credentials.authority_pem),
           port + "cert-file=" + Save("certificate.pem", credentials.identity.certificate_pem),
           port + "key-file=" + Save("key.pem", credentials.identity.key_pem)});
    }
    return arguments;
  }

  Host* host_;
  const Settings* settings_;
  EtcdProgram program_;
  size_t self_;
  std::string base_;
  fs::path folder_;
  std::unique_ptr<Disk> disk_;
  EtcdAccess etcd_;
  std::vector<MemberView> members_;
  std::map<std::string, Instant> learners_;
  std::string last_failure_;
  std::string last_said_;
};

Task<> PromoteOnce(Host& host, EtcdGateway& etcd) {
  json listed = co_await etcd.Read("cluster/member/list", json::object());
  for (const json& member : listed["members"]) {
    // A learner gets its client URL into the list once it runs; etcd checks that it has caught up.
    if (!member.value("isLearner", false) || !member.contains("clientURLs")) continue;
    co_await etcd.Write("cluster/member/promote", {{"ID", member.at("ID")}});
    host.WriteLog("etcd_promoted", PeerUrlOf(member));
  }
}

}  // namespace

Task<std::vector<std::string>> PrepareEtcdMember(Host& host, const Settings& settings,
                                                 EtcdProgram program, std::string secret,
                                                 uint32_t index, fs::path folder) {
  EtcdMember member(host, settings, std::move(program), secret, index, std::move(folder));
  co_return co_await member.Prepare();
}

Task<> PromoteEtcdLearners(Host& host, EtcdGateway& etcd) {
  while (true) {
    static_cast<void>(co_await Try(PromoteOnce(host, etcd)));  // The next round tries again.
    co_await host.Sleep(kRetryPause);
  }
}

// A learner refuses linearizable reads.
Task<bool> EtcdMemberVotes(EtcdGateway& etcd, std::string client_url) {
  co_return (co_await Try(etcd.ConfirmQuorum(std::move(client_url), kEtcdProbePatience))).ok();
}

}  // namespace eshuf
