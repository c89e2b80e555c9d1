#include "app/launch/etcd_member.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string/trim.hpp>
#include <fstream>
#include <nlohmann/json.hpp>
#include <utility>

#include "app/launch/etcd_access.h"
#include "app/launch/etcd_hosts.h"
#include "app/launch/etcd_stall.h"
#include "app/launch/etcd_start.h"
#include "app/launch/etcd_survey.h"
#include "app/launch/etcd_version.h"
#include "app/launch/etcd_voters.h"
#include "app/launch/forced_start.h"
#include "app/launch/own_name.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/http/gatekeeper.h"
#include "cluster/coordinator/meta/etcd_damage.h"
#include "cluster/coordinator/meta/etcd_timing.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "cluster/store/milestone.h"
#include "runtime/base/base64.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"
#include "runtime/io/real_host.h"
#include "runtime/net/http_server.h"

namespace eshuf {
namespace {

using nlohmann::json;
namespace fs = std::filesystem;

constexpr Duration kSurveyPause = kFastPoll / 4;

// An operator makes one of these files in a member's folder. It counts for one start.
constexpr const char* kVoteEmptyFile = "vote-empty";
constexpr const char* kResumeAnywayFile = "resume-anyway";

// An operator may write the size to which the member's file may grow into this one.
constexpr const char* kQuotaFile = "quota";
constexpr uint64_t kQuotaDefault = 2048 * kMiB;

// Half of one file of etcd's log.
constexpr uint64_t kFreeBytesToRejoin = 32'000'000;

// One line for each start from this disk that has left its log as it was.
constexpr const char* kFruitlessFile = "fruitless-starts";
constexpr size_t kFruitlessStartsMax = 3;

constexpr std::string_view kOfAnotherCluster = "the data of another cluster";

// Where the rules tell members apart by their order, it is the same on all hosts.
Settings WithSortedMembers(Settings settings) {
  std::ranges::sort(settings.etcd);
  return settings;
}

class EtcdMember {
 public:
  // `settings` has sorted members, of which this one has the base `base`.
  EtcdMember(Host& host, const Settings& settings, EtcdProgram program, std::string_view secret,
             const std::string& base, fs::path folder, const LaunchFolder& home)
      : host_(&host),
        settings_(&settings),
        program_(std::move(program)),
        secret_(secret),
        self_(std::ranges::find(settings.etcd, base) - settings.etcd.begin()),
        base_(base),
        home_(&home),
        folder_(std::move(folder)),
        disk_(OpenRealDisk(folder_)),
        etcd_(host, secret, settings.etcd),
        members_(settings.etcd.size()),
        survey_(host, settings, etcd_, members_, self_, folder_) {
    members_[self_] = {.state = MemberState::kWaiting,
                       .cluster = ReadEtcdCluster(folder_ / "data"),
                       .log = ReadEtcdLogEnd(folder_ / "data")};
    RemoveOutdatedWord();
    ReadMilestones();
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
        disk_->Remove(kEtcdStalledFile);
        Save(kEtcdVersionFile, fmt::to_string(fmt::join(program_.version, ".")));
        co_return Arguments(start == EtcdStart::kFound ? "new" : "existing", peer_urls.value());
      }
      Say("etcd_start_delayed", peer_urls.error().what());
      co_await host_->Sleep(kPauseBeforeRetry);
    }
  }

 private:
  Task<> Answer(HttpReply& reply) {
    return reply.Send(
        {.status = 503, .body = WaitingReply(members_[self_], *settings_, milestones_).dump()});
  }

  void Say(std::string_view event, std::string_view detail) {
    if (std::exchange(last_said_, detail) != detail) host_->WriteLog(event, detail);
  }

  // The file may have been made beside a running member, which has since been in a quorum.
  void RemoveOutdatedWord() {
    std::error_code missing;
    const fs::file_time_type made = fs::last_write_time(folder_ / kResumeAnywayFile, missing);
    if (!missing && UnixSecondsOf(made) < ReadEtcdLogTime(folder_ / "data")) {
      disk_->Remove(kResumeAnywayFile);
    }
  }

  // A coordinator's folder may be missing or have failed, and the others know as much.
  void ReadMilestones() {
    milestones_.clear();
    for (const ProcessId process : settings_->Processes()) {
      if (process.role != Role::kCoordinator) continue;
      std::error_code failure;
      for (fs::directory_iterator file(home_->DataOf(process), failure);
           file != fs::directory_iterator(); file.increment(failure)) {
        const std::string name = file->path().filename();
        if (MilestoneIn(name)) milestones_.insert(name);
      }
    }
  }

  Task<EtcdStart> AwaitStart() {
    const Instant began = host_->Now();
    Instant steady_since = began;
    // An etcd that keeps ending would keep the others from ever seeing all members at once.
    const bool goes_last = members_.size() > 1 && (FruitlessStarts() >= kFruitlessStartsMax ||
                                                   fs::exists(folder_ / kEtcdStalledFile));
    while (true) {
      MemberView& self = members_[self_];
      self.may_vote_empty = !self.log && fs::exists(folder_ / kVoteEmptyFile);
      self.may_resume_anyway = fs::exists(folder_ / kResumeAnywayFile);
      ReadMilestones();
      const size_t away_before = Away();
      co_await survey_.Update();
      self.founding = FoundingOf(members_, self_, host_->Random() | 1);
      if (Away() != away_before) steady_since = host_->Now();
      const EtcdStart start = ChooseEtcdStart(members_, self_, host_->Now() - steady_since);
      const bool has_told = std::exchange(self.about_to_vote, start == EtcdStart::kVoteEmpty);
      if (self.about_to_vote && !has_told) continue;
      held_back_ =
          goes_last && start == EtcdStart::kResume && host_->Now() - began < 3 * kQuorumWait;
      if (start != EtcdStart::kWait && !held_back_) co_return start;
      const bool long_wait = host_->Now() - began > kQuorumWait / 2;
      if (long_wait) Say("etcd_waiting", WhyWaiting());
      co_await host_->Sleep(long_wait ? kPauseBeforeRetry : kSurveyPause);
    }
  }

  [[nodiscard]] std::string LogEndLine() const {
    const LogEnd end = members_[self_].log.value_or(LogEnd{});
    return fmt::format("{} {}", end.term, end.index);
  }

  [[nodiscard]] size_t FruitlessStarts() const {
    std::ifstream file(folder_ / kFruitlessFile);
    size_t starts = 0;
    for (std::string line; std::getline(file, line);) starts += line == LogEndLine() ? 1 : 0;
    return starts;
  }

  // It may fail, so that a member starts on a full disk.
  void NoteStart() const {
    const auto mode = FruitlessStarts() == 0 ? std::ios::trunc : std::ios::app;
    std::ofstream(folder_ / kFruitlessFile, mode) << LogEndLine() << '\n';
  }

  [[nodiscard]] size_t Away() const {
    return std::ranges::count(members_, MemberState::kAway, &MemberView::state);
  }

  [[nodiscard]] std::string WhyWaiting() const {
    if (held_back_)
      return "etcd keeps ending or stalls on this disk, so the other members go first";
    if (const size_t other = First(IsStranger); other < members_.size()) {
      if (members_[other].other_hosts) {
        return fmt::format(
            "{} belongs to another cluster, since its --coordinators is not {}. Give all metadata "
            "hosts the list with which the cluster was founded",
            settings_->etcd[other], fmt::join(settings_->etcd, ","));
      }
      return fmt::format(
          "{} belongs to another cluster, as after a start with a wrong --dir or --coordinators. "
          "Start the metadata hosts with the right ones. If it is this disk that is no longer "
          "wanted, stop this node and move {} away",
          settings_->etcd[other], (folder_ / "data").string());
    }
    if (!members_[self_].log) {
      return "this disk is empty, so the other members must have a quorum, or all be up with empty "
             "disks; " +
             survey_.last_failure();
    }
    if (Away() == 0) return "for the other members to elect a leader";
    return fmt::format(
        "for members that may hold the latest writes; {}. Start or replace them. If most are up, "
        "and no disk was rolled back, `touch {}` goes on without the rest",
        survey_.last_failure(), (folder_ / kResumeAnywayFile).string());
  }

  [[nodiscard]] size_t First(bool (*holds)(const MemberView& other, const MemberView& self)) const {
    const auto is_it = [&](const MemberView& other) { return holds(other, members_[self_]); };
    return std::ranges::find_if(members_, is_it) - members_.begin();
  }

  [[nodiscard]] std::vector<std::string> RunningPeers() const {
    std::vector<std::string> bases;
    for (size_t member = 0; member < members_.size(); ++member) {
      if (members_[member].state > MemberState::kWaiting && !members_[member].other_hosts) {
        bases.push_back(settings_->etcd[member]);
      }
    }
    return bases;
  }

  // This and the next two return the peer URLs of the cluster that the member is about to run in.
  Task<std::vector<std::string>> Enter(EtcdStart start) {
    marks_.clear();
    const EtcdVersions running = co_await AskEtcdVersions(*host_, etcd_, RunningPeers());
    if (start == EtcdStart::kRejoin && running.cluster == EtcdVersion{}) {
      throw Error(ErrorKind::kUnavailable, "no member has told the cluster's version of etcd");
    }
    RequireFittingEtcd(program_, running, folder_);
    if (start == EtcdStart::kRejoin) {
      if (co_await OthersAgree()) co_return co_await Rejoin();
      // A copy of a damaged leader would give the damage a majority. This disk can break the tie.
      if (members_[self_].cluster != members_[First(MayFollow)].cluster) {
        throw Error(ErrorKind::kCorrupt, "the other members' data differs, so none is copied");
      }
      Say("etcd_resuming", "the other members' data differs, so this disk is kept");
      NoteStart();
      co_return EtcdUrls(settings_->etcd, kEtcdPeerPort);
    }
    const bool is_forced = MayLoseWrites(start, members_);
    if (is_forced) {
      if (start_id_ == 0) start_id_ = NewGeneration(*host_);
      co_await AnnounceForcedStart(*host_, *settings_, secret_, members_, self_, start_id_);
    }
    if (start != EtcdStart::kFound) {
      marks_ = survey_.Milestones();
      marks_.insert(milestones_.begin(), milestones_.end());
      marks_.insert(fmt::format("{}{:016x}", kStartFromDisk, host_->Random()));
      if (is_forced) marks_.insert(TextOfForcedStart(start_id_));
      // No coordinator then still trusts what it has found before this member stopped.
      co_await host_->Sleep(std::max<Duration>(began_ + kTrustFor - host_->Now(), 0s));
    }
    if (start == EtcdStart::kVoteEmpty) co_return co_await VoteEmpty();
    // A log here is of a founding that came to nothing, or is damaged near its start.
    if (start == EtcdStart::kFound) SetDataAside(kOfAnotherCluster);
    NoteStart();
    Say(start == EtcdStart::kFound ? "etcd_founding" : "etcd_resuming", "no peer has a quorum");
    // Peers that started along with this member get to see it waiting, and start with it.
    co_await host_->Sleep(3 * kSurveyPause);
    co_return EtcdUrls(settings_->etcd, kEtcdPeerPort);
  }

  // Only those in the quorum are asked. With members removed, they may be a minority of the hosts.
  Task<bool> OthersAgree() {
    std::vector<std::string> urls;
    for (size_t member = 0; member < members_.size(); ++member) {
      if (!MayFollow(members_[member], members_[self_])) continue;
      urls.push_back(EtcdUrl(settings_->etcd[member], kEtcdClientPort));
    }
    // Every quorum has two, and one member would only agree with itself.
    if (urls.size() < 2) throw Error(ErrorKind::kUnavailable, "only one of the quorum answers");
    EtcdGateway others(*host_, etcd_.http, std::move(urls), HostListOf(settings_->etcd));
    co_return co_await EtcdMembersAgree(others);
  }

  Task<std::vector<std::string>> VoteEmpty() {
    const auto survivor = std::ranges::find_if(members_, [](const MemberView& member) {
      return member.state == MemberState::kLeaderless && !member.learner;
    });
    const HttpResponse listed = co_await survey_.AskForMembers(survivor - members_.begin());
    std::vector<std::string> urls = PeerUrlsOf(json::parse(listed.body));
    if (std::ranges::count(urls, EtcdUrl(base_, kEtcdPeerPort)) == 0) {
      disk_->Remove(kVoteEmptyFile);
      throw Error(ErrorKind::kConflict, "this member had been removed, so it has no vote to give");
    }
    Say("etcd_voting_empty", "as told; whatever no surviving member holds is lost");
    co_return urls;
  }

  Task<std::vector<std::string>> Rejoin() {
    const size_t followed = First(MayFollow);
    const std::string guide = EtcdUrl(settings_->etcd.at(followed), kEtcdClientPort);
    const std::string own_url = EtcdUrl(base_, kEtcdPeerPort);
    if (members_[self_].log) {
      RequireRoom();
    } else if (!fs::exists(folder_ / kQuotaFile)) {
      co_await AdoptQuota(guide);
    }
    json listed = co_await Call(guide, "list", json::object());
    const bool may_be_newer = co_await HasLostWritesSince(guide, listed["members"]);
    for (const json& member : listed["members"]) {
      if (PeerUrlOf(member) == own_url) co_await RequireOwnPlace(member.at("ID"));
      if (PeerUrlOf(member) == own_url || OverstaysAsLearner(member)) {
        co_await Call(guide, "remove", {{"ID", member.at("ID")}});
      }
    }
    const json learner{{"peerURLs", json::array({own_url})}, {"isLearner", true}};
    json added = co_await Call(guide, "add", learner);
    // Only now is it certain that the cluster no longer counts on this disk.
    if (members_[self_].cluster != members_[followed].cluster) SetDataAside(kOfAnotherCluster);
    if (may_be_newer) SetDataAside("data that may be newer than the cluster's");
    DropData();
    // etcd asks any one peer for its id. This brings all that answer up to date first.
    co_await survey_.Update();
    Say("etcd_rejoining", "as a learner, since the others have a quorum");
    co_return PeerUrlsOf(added["members"]);
  }

  // Whether the quorum was forced to start, or found rolled back, since this disk was last written.
  // Otherwise it has all that was committed here. A forced start is first only in a member's name.
  Task<bool> HasLostWritesSince(std::string guide, json members) {
    std::vector<uint64_t> losses;
    for (const json& member : members) {
      for (const std::string& mark : MarksInName(member.value("name", ""))) {
        losses.push_back(ForcedStartIn(mark).value_or(0));
      }
    }
    const KeyRange all = KeyRange::Under(keys::Of(keys::kLosses));
    json range{{"key", Base64(all.begin)}, {"range_end", Base64(all.end)}};
    json found = co_await etcd_.gateway.Ask(guide, "kv/range", std::move(range), kEtcdCallTimeout);
    for (const json& entry : found["kvs"]) {
      losses.push_back(StoredId(FromBase64(entry.value("key", ""))));
    }
    // A time that is far ahead is wrong, and would have every restart keep a copy.
    const int64_t written = ReadEtcdLogTime(folder_ / "data");
    const int64_t latest = host_->UnixSeconds() + (kRestartMax / 1s);
    co_return std::ranges::any_of(losses, [&](uint64_t loss) {
      return UnixSecondsOfGeneration(loss) > written && UnixSecondsOfGeneration(loss) <= latest;
    });
  }

  // If this disk did not join under the listed id, then either it is an old one, or this host has
  // been replaced.
  Task<> RequireOwnPlace(std::string listed_id) {
    if (settings_->local || std::to_string(ReadEtcdMemberId(folder_ / "data")) == listed_id)
      co_return;
    const Reached reached = co_await WhomOthersReach(*host_, *settings_, secret_, true);
    if (reached == Reached::kThisNode || reached == Reached::kUntold) co_return;
    throw Error(ErrorKind::kUnavailable,
                "another disk has joined as {}, and keeps its place until the other coordinators "
                "reach this machine by that name",
                base_);
  }

  // On a full disk, dropping the data may make no room for the copy, as when another writer takes
  // it. So only the empty file that etcd keeps ready for its log goes, and the next try shows
  // whether its room stays. The members of a local cluster share one disk, so none could save
  // another.
  void RequireRoom() {
    if (settings_->local || disk_->Space().free_bytes >= kFreeBytesToRejoin) return;
    for (const std::string& name : disk_->List("data/member/wal")) {
      if (name.ends_with(".tmp")) disk_->Remove("data/member/wal/" + name);
    }
    throw Error(ErrorKind::kExhausted,
                "the disk of {} is full, so this member keeps its data, and waits for room to copy "
                "the others'",
                folder_.string());
  }

  // One member whose quota is too small has the whole cluster refuse writes.
  Task<> AdoptQuota(std::string guide) {
    constexpr std::string_view kMetric = "\netcd_server_quota_backend_bytes ";
    const HttpRequest request{.method = "GET", .path = "/metrics"};
    const std::string metrics =
        (co_await etcd_.http.Send(std::move(guide), request, kCallTimeout)).body;
    const size_t found = metrics.find(kMetric);
    if (found == std::string::npos) co_return;
    const double quota = std::strtod(&metrics[found + kMetric.size()], nullptr);
    if (quota > kQuotaDefault) Save(kQuotaFile, fmt::format("{:.0f}\n", quota));
  }

  // etcd allows one learner at a time, so one whose machine died would keep the others out.
  bool OverstaysAsLearner(const json& member) {
    if (!member.value("isLearner", false)) return false;
    const Instant first_seen = learners_.try_emplace(member.at("ID"), host_->Now()).first->second;
    return host_->Now() - first_seen > kRestartMax;
  }

  Task<json> Call(const std::string& guide, const std::string& verb, json request) {
    return etcd_.gateway.Ask(guide, "cluster/member/" + verb, std::move(request), kCallTimeout);
  }

  void SetDataAside(std::string_view what) {
    if (disk_->List("data").empty()) return;
    const std::string name = fmt::format("former-{:016x}", host_->Random());
    disk_->Rename("data", name);
    disk_->SyncFolder("");
    host_->Log("etcd_set_aside", "{} holds {}", (folder_ / name).string(), what);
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

  // The key opens the metadata, so a node keeps it off the disk, as it does the secret. etcd
  // inherits the descriptor.
  std::string KeyFile(std::string_view pem) {
    if (settings_->local) return Save(kEtcdKeyFile, pem);
    return fmt::format("/proc/self/fd/{}", MemoryFile(pem).Release());
  }

  // etcd ignores `state` and `peer_urls` if it finds a log on its disk.
  std::vector<std::string> Arguments(std::string_view state, std::vector<std::string> peer_urls) {
    const std::string peer_url = EtcdUrl(base_, kEtcdPeerPort);
    const auto name_of = [&](const std::string& url) {
      return EtcdMemberName(url, settings_->etcd,
                            url == peer_url ? marks_ : std::set<std::string>());
    };
    for (std::string& url : peer_urls) url = fmt::format("{}={}", name_of(url), url);
    const std::string listen_base = settings_->ListenAddress(base_);
    std::vector<std::string> arguments{
        "--name=" + name_of(peer_url), "--data-dir=" + (folder_ / "data").string(),
        fmt::format("--initial-cluster={}", fmt::join(peer_urls, ",")),
        fmt::format("--initial-cluster-state={}", state),
        fmt::format("--initial-cluster-token={:x}", members_[self_].founding),
        "--initial-advertise-peer-urls=" + peer_url,
        "--advertise-client-urls=" + EtcdUrl(base_, kEtcdClientPort),
        "--listen-peer-urls=" + EtcdUrl(listen_base, kEtcdPeerPort),
        "--listen-client-urls=" + EtcdUrl(listen_base, kEtcdClientPort),
        // A peer may connect from any of its machine's addresses; its certificate is proof enough.
        // The flag has its plain name from 3.6, and only that from 3.7.
        fmt::format("--{}peer-skip-client-san-verification",
                    program_.version[1] < 6 ? "experimental-" : ""),
        // That check refuses a learner while any voter is down. Here only stopped members are
        // removed and only learners added, and neither can cost the quorum.
        "--strict-reconfig-check=false",
        fmt::format("--election-timeout={}", kEtcdElectionTimeout / 1ms), "--pre-vote",
        // The janitor compacts much sooner, except during a backup, which this must outlast.
        "--auto-compaction-mode=periodic", "--auto-compaction-retention=30m",
        "--snapshot-count=10000", "--logger=zap",
        fmt::format("--max-txn-ops={}", MetaTransaction::kOperationsMax), "--log-outputs=stderr",
        "--log-level=error"};
    if (fs::exists(folder_ / kQuotaFile)) {
      const uint64_t quota = ParseSize(boost::trim_copy(ReadSmallFile(folder_ / kQuotaFile)));
      arguments.push_back(fmt::format("--quota-backend-bytes={}", quota));
    }
    const EtcdCredentials& credentials = etcd_.credentials;
    const std::string key = KeyFile(credentials.identity.key_pem);
    for (const std::string port : {"--", "--peer-"}) {
      arguments.insert(
          arguments.end(),
          {port + "client-cert-auth",
           port + "trusted-ca-file=" + Save("authority.pem", credentials.authority_pem),
           port + "cert-file=" + Save("certificate.pem", credentials.identity.certificate_pem),
           fmt::format("{}key-file={}", port, key)});
    }
    return arguments;
  }

  Host* host_;
  const Settings* settings_;
  EtcdProgram program_;
  std::string secret_;
  size_t self_;
  std::string base_;
  const LaunchFolder* home_;
  fs::path folder_;
  std::unique_ptr<Disk> disk_;
  EtcdAccess etcd_;
  std::vector<MemberView> members_;
  EtcdSurvey survey_;
  std::map<std::string, Instant> learners_;
  Instant began_ = host_->Now();
  uint64_t start_id_ = 0;
  std::set<std::string> milestones_;  // In the folders of this host's coordinators.
  std::set<std::string> marks_;       // Of the start that is chosen.
  bool held_back_ = false;
  std::string last_said_;
};

}  // namespace

Task<std::vector<std::string>> PrepareEtcdMember(Host& host, const Settings& settings,
                                                 EtcdProgram program, std::string secret,
                                                 uint32_t index, const LaunchFolder& folder) {
  const Settings sorted = WithSortedMembers(settings);
  EtcdMember member(host, sorted, std::move(program), secret, settings.etcd.at(index),
                    folder.DataOf({Role::kEtcd, index}), folder);
  co_return co_await member.Prepare();
}

}  // namespace eshuf
