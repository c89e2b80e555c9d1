#include "cluster/coordinator/meta/etcd_gateway.h"

#include <algorithm>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <utility>

#include "cluster/coordinator/meta/etcd_names.h"
#include "cluster/coordinator/meta/etcd_timing.h"
#include "runtime/base/base64.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

using nlohmann::json;

constexpr Duration kTrustedFor = 2 * kFastPoll;

// A write that etcd refuses for lack of space may have been applied all the same.
ErrorKind KindOfGrpcCode(int code) {
  switch (code) {
    case 3:
      return ErrorKind::kInvalid;
    case 5:
      return ErrorKind::kNotFound;
    case 11:
      return ErrorKind::kConflict;
    default:
      return ErrorKind::kUnavailable;
  }
}

// A linearizable read that gives no key.
json QuorumProbe() { return {{"key", "AA=="}, {"count_only", true}}; }

// The answer of a stream is wrapped.
std::string ClusterOf(const json& reply) {
  const json& answer = reply.contains("result") ? reply["result"] : reply;
  return answer.value("/header/cluster_id"_json_pointer, "");
}

json RequestFor(const KeyRange& range, int64_t revision) {
  return {{"key", Base64(range.begin)},
          {"range_end", Base64(range.end)},
          {"limit", range.limit},
          {"revision", revision},
          {"min_mod_revision", range.changed_after == 0 ? 0 : range.changed_after + 1}};
}

// A transaction that only reads is as linearizable as a read, and writes nothing to the log.
json RequestFor(const std::set<std::string>& keys, int64_t revision) {
  json reads = json::array();
  for (const std::string& key : keys) {
    reads.push_back({{"request_range", {{"key", Base64(key)}, {"revision", revision}}}});
  }
  return {{"success", std::move(reads)}};
}

void AddEntries(json& reply, MetaPage& page) {
  for (const json& pair : reply["kvs"]) {
    page.entries.push_back({.key = FromBase64(pair.value("key", "")),
                            .value = FromBase64(pair.value("value", "")),
                            .revision = EtcdNumber(pair, "mod_revision")});
  }
}

Task<> AddIfAnswered(Task<MetaPage> read, std::vector<MetaPage>& pages) {
  Result<MetaPage> page = co_await Try(std::move(read));
  if (page.ok()) pages.push_back(std::move(page.value()));
}

}  // namespace

// To etcd, a zero byte as the end means that there is none. As a key it is EtcdMetaStore's own.
KeyRange KeyRange::Under(std::string prefix) {
  KeyRange range{.begin = prefix.empty() ? std::string(2, '\0') : prefix, .end = {'\0'}};
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return range;
  prefix.back() = static_cast<char>(prefix.back() + 1);
  range.end = std::move(prefix);
  return range;
}

struct EtcdGateway::Reading {
  std::string method;
  json request;
  bool catches_up = false;  // The member first applies all that has been committed.
  std::optional<json> outcome;
  std::string last_failure = "no member answered";
  Signal failed;
};

struct EtcdGateway::Votes {
  std::map<std::string, size_t> by_cluster;
  std::string leading;
  size_t most = 0;
  size_t ended = 0;
  Signal changed;
};

EtcdGateway::EtcdGateway(Host& host, HttpClient& http, std::vector<std::string> members,
                         std::string hosts)
    : host_(&host),
      http_(&http),
      members_(std::move(members)),
      hosts_(std::move(hosts)),
      turns_(kCallsAtOnce),
      favourite_(host.Random() % members_.size()),
      reads_(host, members_.size()) {
  reads_.BeginWith(favourite_);
}

void EtcdGateway::Prefer(size_t member) {
  preferred_ = member % members_.size();
  reads_.BeginWith(*preferred_);
}

// Leases never wait in line, so that a busy coordinator does not lose its jobs. Its other
// work has no rank, and so goes before all requests. Background work would hold up requests if it
// went before them, and crawl if it went after them, so it has a line of its own. It would only
// begin again, so it never gives up.
Task<Semaphore::Permit> EtcdGateway::TurnFor(std::string_view method) {
  if (method.starts_with("lease/")) co_return nullptr;
  if (host_->traits().priority == Priority::kBackground) {
    co_return co_await background_turns_.Acquire();
  }
  co_return co_await Within(*host_, kEtcdCallTimeout, "etcd", turns_.Acquire());
}

Task<json> EtcdGateway::Read(std::string method, json request) {
  const Semaphore::Permit turn = co_await TurnFor(method);
  co_return co_await FirstAnswer(std::move(method), std::move(request));
}

Task<std::vector<std::string>> EtcdGateway::ReadNames() {
  const Semaphore::Permit turn = co_await TurnFor("cluster/member/list");
  json listed = co_await FirstAnswer("cluster/member/list", json::object(), true);
  std::vector<std::string> names;
  for (const json& member : listed["members"]) names.push_back(member.value("name", ""));
  co_return names;
}

Task<MetaPage> EtcdGateway::ReadKeys(KeyRange range, int64_t revision, bool everyone) {
  const Semaphore::Permit turn = co_await TurnFor("kv/range");
  const Instant began = host_->Now();
  reads_.set_head_start(HeadStart());
  const MajorityReads::Read read =
      std::bind_front(&EtcdGateway::ReadKeysAt, this, std::cref(range));
  Result<MetaPage> page = co_await Try(reads_.Run(read, revision, everyone));
  if (page.ok()) favourite_ = reads_.first();
  favourite_trusted_until_ = page.ok() ? host_->Now() + kTrustedFor : Instant();
  if (page.ok() && !everyone) NoteLatency(began);
  co_return std::move(page.value());
}

Task<std::vector<MetaPage>> EtcdGateway::ReadKeyAtEach(std::string key) {
  const KeyRange range{.begin = std::move(key)};
  std::vector<MetaPage> pages;
  co_await ForEach(*host_, members_.size(), members_.size(), [&](size_t member) {
    return AddIfAnswered(ReadKeysAt(range, member, 0), pages);
  });
  co_return pages;
}

Task<MetaPage> EtcdGateway::ReadKeysAt(const KeyRange& range, size_t member, int64_t revision) {
  const bool is_range = range.each.empty();
  json request = is_range ? RequestFor(range, revision) : RequestFor(range.each, revision);
  json reply = co_await AskOwn(member, is_range ? "kv/range" : "kv/txn", std::move(request),
                               kEtcdCallTimeout);
  MetaPage page{.count = static_cast<uint64_t>(EtcdNumber(reply, "count")),
                .more = reply.value("more", false),
                .revision = revision != 0 ? revision : EtcdRevision(reply),
                .author = reply.at("header").value("member_id", "0")};
  AddEntries(reply, page);
  for (json& response : reply["responses"]) AddEntries(response["response_range"], page);
  co_return page;
}

void EtcdGateway::NoteLatency(Instant began) {
  usual_latency_ += (host_->Now() - began - usual_latency_) / 16;
}

Duration EtcdGateway::HeadStart() const {
  return std::clamp(4 * usual_latency_, kEtcdHeadStart, kEtcdCallTimeout / 2);
}

Task<json> EtcdGateway::FirstAnswer(std::string method, json request, bool catches_up) {
  const Instant began = host_->Now();
  const Duration head_start = HeadStart();
  Reading reading{
      .method = std::move(method), .request = std::move(request), .catches_up = catches_up};
  const bool returning = preferred_ && began >= next_return_;
  if (returning) next_return_ = began + kUpkeepPeriod;
  const size_t first = returning ? *preferred_ : favourite_;
  TaskGroup askers(*host_);
  // The first starts last, so that the others are listening if it fails at once.
  for (size_t rank = members_.size(); rank-- > 0;) {
    askers.Spawn(KeepAsking(reading, (first + rank) % members_.size(),
                            rank == 0 ? Duration::zero() : head_start));
  }
  askers.Spawn(host_->Sleep(kEtcdCallTimeout));
  co_await askers.JoinAny();
  if (!reading.outcome) {
    throw Error(ErrorKind::kUnavailable, "etcd has no quorum: {}", reading.last_failure);
  }
  NoteLatency(began);
  co_return *std::move(reading.outcome);
}

Task<json> EtcdGateway::AskFor(const Reading& reading, size_t member) {
  if (reading.catches_up) co_await ConfirmQuorum(members_[member], kEtcdCallTimeout);
  co_return co_await AskOwn(member, reading.method, reading.request, kEtcdCallTimeout);
}

Task<> EtcdGateway::KeepAsking(Reading& reading, size_t member, Duration head_start) {
  if (head_start > Duration::zero()) co_await WaitAtMost(*host_, reading.failed, head_start);
  while (true) {
    // A refusal names no cluster, so it may be a stranger's.
    Result<json> reply = co_await Try(AskFor(reading, member));
    if (reply.ok()) {
      // An answer that was long on its way does not undo a return to the preferred member.
      if (favourite_ != preferred_ || head_start > Duration::zero()) favourite_ = member;
      if (favourite_ == member) favourite_trusted_until_ = host_->Now() + kTrustedFor;
      reading.outcome.emplace(std::move(reply.value()));
      co_return;
    }
    reading.last_failure = reply.error().what();
    reading.failed.NotifyAll();
    co_await host_->Sleep(kEtcdRetryPause);
  }
}

Task<json> EtcdGateway::Write(std::string method, json request) {
  const Semaphore::Permit turn = co_await TurnFor(method);
  if (host_->Now() >= favourite_trusted_until_) co_await FirstAnswer("kv/range", QuorumProbe());
  Result<json> reply =
      co_await Try(AskOwn(favourite_, std::move(method), std::move(request), kEtcdCallTimeout));
  if (reply.Is(ErrorKind::kUnavailable)) favourite_trusted_until_ = {};
  co_return std::move(reply.value());
}

Task<json> EtcdGateway::AskOwn(size_t member, std::string method, json request, Duration timeout) {
  json reply = co_await Ask(members_[member], std::move(method), std::move(request), timeout);
  const std::string cluster = ClusterOf(reply);
  if (cluster == own_cluster_ || members_.size() == 1) co_return reply;
  const Semaphore::Permit turn = co_await finding_.Acquire();
  if (cluster != own_cluster_) co_await FindOwnCluster();
  if (cluster == own_cluster_) co_return reply;
  throw Error(ErrorKind::kUnavailable, "{} is not known to be of this cluster", members_[member]);
}

// It is the one that most members with our list of hosts are in. Those may be a minority while
// others rejoin, but a quorum has at least two.
Task<> EtcdGateway::FindOwnCluster() {
  Votes votes;
  TaskGroup asking(*host_);
  for (size_t member = 0; member < size(); ++member) asking.Spawn(AddVote(member, votes));
  while (votes.ended < size() && 2 * votes.most <= size()) co_await votes.changed.Wait();
  if (votes.most >= 2) own_cluster_ = votes.leading;
}

Task<> EtcdGateway::AddVote(size_t member, Votes& votes) {
  Result<json> listed =
      co_await Try(Ask(members_[member], "cluster/member/list", json::object(), kEtcdProbeTimeout));
  ++votes.ended;
  votes.changed.NotifyAll();
  if (!listed.ok()) co_return;
  const std::string own_id = listed.value().value("/header/member_id"_json_pointer, "");
  for (const json& each : listed.value()["members"]) {
    const std::string hosts = HostListInName(each.value("name", ""));
    if (each.value("ID", "") == own_id && !hosts.empty() && hosts != hosts_) co_return;
  }
  const std::string cluster = ClusterOf(listed.value());
  if (++votes.by_cluster[cluster] <= votes.most) co_return;
  ++votes.most;
  votes.leading = cluster;
}

Task<json> EtcdGateway::Ask(std::string member, std::string method, json request,
                            Duration timeout) {
  // With this header a member that knows no leader refuses at once, instead of waiting for one.
  HttpRequest post{.method = "POST",
                   .path = "/v3/" + method,
                   .headers = {{"grpc-metadata-hasleader", "true"}},
                   .body = request.dump()};
  const HttpResponse response = co_await http_->Send(member, std::move(post), timeout);
  json reply = json::parse(response.body, nullptr, false);
  if (!reply.is_object()) {
    throw Error(ErrorKind::kUnavailable, "{}: status {} without JSON", member, response.status);
  }
  if (response.status != 200 || reply.contains("error")) {
    throw Error(KindOfGrpcCode(reply.value("code", 0)), "{}: {}", member,
                reply.value("message", response.body));
  }
  co_return reply;
}

Task<> EtcdGateway::ConfirmQuorum(std::string member, Duration timeout) {
  co_await Ask(std::move(member), "kv/range", QuorumProbe(), timeout);
}

Task<std::vector<MetaMember>> EtcdGateway::Survey() {
  std::vector<MetaMember> members(members_.size());
  co_await ForEach(*host_, members.size(), members.size(), [&](size_t index) {
    members[index].address = members_[index];
    return Examine(index, members[index]);
  });
  co_return members;
}

// Without a leader a member refuses all else, but still gives its version.
Task<> EtcdGateway::Examine(size_t index, MetaMember& member) {
  HttpRequest request{.method = "GET", .path = "/version"};
  Result<HttpResponse> version_reply =
      co_await Try(http_->Send(member.address, std::move(request), kEtcdProbeTimeout));
  const json versions =
      json::parse(version_reply.ok() ? version_reply.value().body : "", nullptr, false);
  if (!versions.is_object()) co_return;
  member.version = versions.value("etcdserver", "");
  Task<json> probe = AskOwn(index, "kv/range", QuorumProbe(), kEtcdProbeTimeout);
  member.votes =
      (co_await Try(Within(*host_, kEtcdProbeTimeout, member.address, std::move(probe)))).ok();
  if (!member.votes) co_return;
  Result<json> status =
      co_await Try(Ask(member.address, "maintenance/status", json::object(), kEtcdProbeTimeout));
  if (!status.ok()) co_return;
  member.bytes = EtcdNumber(status.value(), "dbSize");
  member.bytes_in_use = EtcdNumber(status.value(), "dbSizeInUse");
  member.full = lacks_room_ || status.value()["errors"].dump().find("NOSPACE") != std::string::npos;
}

int64_t EtcdNumber(const json& object, const char* field) {
  return std::stoll(object.value(field, "0"));
}

int64_t EtcdRevision(const json& reply) { return EtcdNumber(reply.at("header"), "revision"); }

}  // namespace eshuf
