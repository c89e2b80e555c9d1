#include "cluster/coordinator/api/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/catalog/quota.h"
#include "cluster/coordinator/heal/report.h"
#include "cluster/coordinator/probes/paths.h"
#include "cluster/coordinator/probes/who_answers.h"
#include "cluster/protocol/control.pb.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

using nlohmann::json;

constexpr Duration kLookLasts = 2 * kSlowPoll;
constexpr Duration kProbeTimeout = 3 * kPingTimeout / 2;
constexpr Duration kGreetingTimeout = kPingTimeout / 2;
constexpr size_t kGreetedAtOnce = 16;
constexpr int64_t kClockSlackSeconds = 60;  // The cluster's clock lags a little.
constexpr size_t kNamesShownMax = 5;

std::string_view WhySilent(const Member& worker) {
  if (worker.reach == Reach::kUnreachable) return " (is heard, but takes no connections)";
  return worker.duty == Duty::kMaintained ? " (in maintenance)" : "";
}

// Also what is no reason to keep copies off it.
std::string_view DiskTrouble(const Member& worker) {
  const pb::Heartbeat& said = worker.heartbeat;
  if (worker.disk_fails() && !said.disk_unwritable()) return "its reads or writes hang";
  if (!said.disk_failure().empty()) return said.disk_failure();
  return said.disk_stalls() ? "it hangs, or is very slow" : "";
}

// Each step fills in its part of the answer, and adds what is wrong there.
class Look {
 public:
  Look(CoordinatorContext& coordinator, RiskWatch& risks)
      : coordinator_(&coordinator), risks_(&risks) {}

  [[nodiscard]] const std::vector<GoneSource>& gone() const { return outlook_.gone; }

  Task<json> Take() {
    co_await coordinator_->fleet.membership.Settled();
    TaskGroup steps(coordinator_->host);
    steps.Spawn(Metadata());
    steps.Spawn(Coordinators());
    steps.Spawn(Paths());
    steps.Spawn(OtherReleases());
    co_await steps.Join();
    for (json& each : health_["coordinators"]) {
      if (!outlook_.has_metadata && each["state"] == "ready") each["state"] = "not ready";
    }
    Workers();
    Folders();
    Racks();
    Machines();
    ProblemWith("processes whose TLS certificate has expired; renew it and restart them", expired_);
    ProblemWith("processes whose TLS certificate is not yet valid", early_);
    ProblemWith("processes whose TLS certificate lacks the name that they advertise", misnamed_);
    if (versions_.size() > 1) Problem("processes run different versions of eshuf");
    health_.update(
        {{"healthy", problems_.empty()}, {"problems", problems_}, {"versions", versions_}});
    co_return std::move(health_);
  }

 private:
  template <typename... Args>
  void Problem(fmt::format_string<Args...> text, Args&&... args) {
    problems_.insert(fmt::format(text, std::forward<Args>(args)...));
  }

  void ProblemWith(std::string_view what, std::span<const std::string> names) {
    if (names.empty()) return;
    Problem("{}: {}{}", what, fmt::join(names.first(std::min(names.size(), kNamesShownMax)), ", "),
            names.size() > kNamesShownMax ? ", and more" : "");
  }

  Task<> Metadata() {
    outlook_ = co_await risks_->Look(RiskWatch::Purpose::kHealth);
    for (const Risk& risk : outlook_.risks) {
      if (!risk.problem.empty()) problems_.insert(risk.problem);
    }
    json listed = json::array();
    for (const MetaMember& member : outlook_.members) {
      listed.push_back({{"address", member.address},
                        {"state", StateOf(member)},
                        {"version", member.version},
                        {"bytes", member.bytes}});
    }
    health_["metadata"] = {{"quorum", outlook_.has_quorum},
                           {"full", std::ranges::any_of(outlook_.members, &MetaMember::full)},
                           {"members", listed}};
    if (outlook_.healing) Healing(*outlook_.healing);
    if (!outlook_.has_quorum) co_return;
    for (const auto step : {&Look::Teams, &Look::Closed, &Look::Withheld}) {
      const Result<> done = co_await Try((this->*step)());
      if (!done.ok()) Problem("{}", done.error().what());
    }
  }

  Task<> Coordinators() {
    const std::vector<std::string>& addresses = coordinator_->options.all_addresses;
    std::vector<json> listed(addresses.size());
    co_await ForEach(coordinator_->host, listed.size(), listed.size(),
                     [&](size_t index) { return Probe(addresses[index], listed[index]); });
    health_["coordinators"] = listed;
  }

  Task<> Probe(std::string address, json& described) {
    pb::Peer peer;
    peer.set_address(address);
    const pb::Probe probe;
    auto reply =
        co_await Try(coordinator_->fleet.rpc.Ask<pb::ProbeReply>(peer, probe, kProbeTimeout));
    described = {{"address", address}, {"state", "down"}};
    if (!reply.ok()) {
      Problem("coordinator {} is down: {}", address, reply.error().what());
      if (IsOtherRelease(reply.error())) ++versions_["another"];
      co_return;
    }
    const pb::ProbeReply& probed = reply.value();
    if (!probed.ready())
      Problem("coordinator {} is starting, or cut off from etcd or the workers", address);
    if (probed.mirror_is_full()) {
      Problem("the disk of the coordinator at {} is too full for the lists of datasets' blocks",
              address);
    }
    described.update({{"state", probed.ready() ? "ready" : "not ready"},
                      {"name", probed.name()},
                      {"version", probed.version()}});
    if (!probed.rack().empty()) hosts_by_rack_[probed.rack()].insert(address);
    NoteCertificate(probed.name(), probed);
    ++versions_[probed.version()];
  }

  // A worker of another release hangs up without a word, but its own greeting gives it away.
  Task<> OtherReleases() {
    std::vector<pb::Heartbeat> silent;
    for (const auto& [name, member] : coordinator_->fleet.membership.ByName()) {
      if (!member->live && !member->drains()) silent.push_back(member->heartbeat);
    }
    std::vector<std::string> others;
    const auto greet = [&](size_t i) { return Greet(silent[i], others); };
    Host& host = coordinator_->host;
    (void)co_await Try(Within(host, kGreetingTimeout, "silent workers",
                              ForEach(host, silent.size(), kGreetedAtOnce, greet)));
    if (others.empty()) co_return;
    versions_["another"] += others.size();
    std::ranges::sort(others);
    ProblemWith("workers of another release", others);
  }

  Task<> Greet(const pb::Heartbeat& worker, std::vector<std::string>& others) {
    pb::Peer peer = worker.peer();
    if (peer.address().empty())
      peer.set_address(coordinator_->options.address_of_worker(worker.name()));
    if (peer.address().empty()) co_return;
    const pb::Probe probe;
    auto reply =
        co_await Try(coordinator_->fleet.rpc.Ask<pb::ProbeReply>(peer, probe, kGreetingTimeout));
    if (!reply.ok() && IsOtherRelease(reply.error())) others.push_back(worker.name());
  }

  Task<> Paths() {
    ProblemWith("workers behind a fault of the network or a firewall",
                co_await FindBrokenPaths(coordinator_->fleet, coordinator_->options.machine,
                                         coordinator_->options.all_addresses));
  }

  void NoteCertificate(const std::string& name, const auto& report) {
    const int64_t expires = report.certificate_expires();
    const int64_t now = coordinator_->clock().IfKnown().value_or(0);
    if (expires != 0 && expires < now) expired_.push_back(name);
    if (now != 0 && report.certificate_begins() > now + kClockSlackSeconds) early_.push_back(name);
    if (report.certificate_misnamed()) misnamed_.push_back(name);
  }

  // A worker that was drained and then stopped is not missed.
  void Workers() {
    const Membership& membership = coordinator_->fleet.membership;
    uint64_t live = 0;
    uint64_t draining = 0;
    std::vector<std::string> silent;
    std::vector<std::string> failing;
    for (const auto& [name, member] : membership.ByName()) {
      const bool drains = member->drains();
      if (!member->live && !drains) silent.push_back(name + std::string(WhySilent(*member)));
      if (!member->live) continue;
      ++(drains ? draining : live);
      const std::string_view failure = DiskTrouble(*member);
      if (!failure.empty() && !drains) failing.push_back(fmt::format("{} ({})", name, failure));
      NoteCertificate(name, member->heartbeat);
      ++versions_[member->heartbeat.version()];
    }
    health_["workers"] = {{"live", live}, {"draining", draining}, {"silent", silent.size()}};
    if (live == 0) Problem("no worker takes data");
    ProblemWith("silent workers", silent);
    ProblemWith("workers with a failing or read-only disk", failing);
    std::vector<std::string> duplicates;
    std::vector<std::string> namesakes;
    for (const auto& [incarnation, duplicate] : membership.duplicates()) {
      (duplicate.only_by_name ? namesakes : duplicates).push_back(duplicate.description);
    }
    ProblemWith("refused workers; stop them, or give each node its own --advertise or --port",
                namesakes);
    ProblemWith("refused workers, whose folders are copies and must be emptied", duplicates);
  }

  void Folders() {
    const FolderCheck& folders = coordinator_->fleet.membership.folders();
    const uint64_t id = folders.own().id;
    health_["cluster"] = id == 0 ? json() : json(IdText(id));
    if (const auto refused = folders.Refused(); !refused.empty()) {
      Problem("refused folders, which belong to another cluster: {}", DescribeClaims(refused));
    }
    if (id == 0 && folders.own().metadata != OwnCluster::Metadata::kUnread && folders.AnyClaim()) {
      Problem("the metadata names no cluster, but folders belong to {}. Stop any that were lent",
              DescribeClaims(folders.Claims()));
    }
  }

  // Whoever gave one host several machine names expects more copies than it can keep.
  void Machines() {
    const Membership& membership = coordinator_->fleet.membership;
    if (membership.MachinesInAll() >= coordinator_->options.DocumentCopies()) return;
    std::set<std::string> joined;
    for (const auto& [name, member] : membership.ByName()) {
      if (member->site.machine == member->machine() || member->drains()) continue;
      joined.insert(fmt::format("{} with {}", member->site.machine, member->machine()));
    }
    ProblemWith(
        "machine names that share a host, which leaves too few machines for all copies; add hosts, "
        "or give each host one --machine",
        std::vector(joined.begin(), joined.end()));
  }

  // It is a problem only if another rack could have one of them.
  void Racks() {
    const bool has_free_rack =
        std::ranges::any_of(coordinator_->fleet.membership.Usable(), [&](const Member* one) {
          return !one->heartbeat.rack().empty() && !hosts_by_rack_.contains(one->rack());
        });
    json& shared = health_["metadata"]["shared_racks"] = json::object();
    for (const auto& [rack, hosts] : hosts_by_rack_) {
      if (hosts.size() < 2) continue;
      shared[rack] = hosts;
      if (has_free_rack)
        Problem("metadata hosts share the rack {}, though other racks have none: {}", rack,
                fmt::join(hosts, ", "));
    }
  }

  Task<> Teams() {
    Catalog& catalog = coordinator_->catalog;
    std::map<std::string, Usage> usages = co_await MeasureUsageOfAll(catalog);
    std::map<std::string, uint64_t> quotas{{std::string(kAdminTeam), 0}};
    for (const StoredTeam& team : co_await catalog.teams.List())
      quotas[team->name()] = team->stored_bytes_max();
    for (const auto& [name, quota] : quotas) {
      health_["teams"].push_back({{"name", name},
                                  {"stored_bytes", usages[name].stored_bytes},
                                  {"stored_bytes_max", quota}});
    }
  }

  Task<> Closed() {
    const std::set<std::string> closed = co_await ListClosedTeams(coordinator_->catalog.meta);
    if (closed.empty()) co_return;
    Problem(
        "teams that are closed, since the metadata has gone back in time: {}. `eshuf team list` "
        "shows them; give each to `eshuf team confirm`",
        closed.size());
  }

  // Every team sees the problems, so they name no dataset.
  Task<> Withheld() {
    const auto& datasets = *co_await coordinator_->catalog.all_datasets.Read();
    const auto is_withheld = [](const auto& one) {
      return one.second->withheld() && one.second->state() != pb::DatasetRecord::REMOVED;
    };
    if (const auto count = std::ranges::count_if(datasets, is_withheld); count > 0) {
      Problem(
          "datasets that were removed and have come back with older metadata: {}. `eshuf dataset "
          "list` shows them as withheld; give each to `dataset rm` or `dataset keep`",
          count);
    }
  }

  void Healing(const HealingStatus& status) {
    const HealingReport& report = status.report;
    const Shortfall& left = report.left;
    // An old report can still tell of damage, but not that there is none.
    if (status.current || left.copies_missing != 0 || left.blobs_lost != 0) {
      health_["healing"] = {{"copies_missing", left.copies_missing},
                            {"dataset_copies_missing", report.dataset_copies_missing},
                            {"bytes_missing", left.bytes_missing},
                            {"bytes_copied", report.bytes_copied},
                            {"copies_away", left.copies_away},
                            {"blobs_lost", left.blobs_lost},
                            {"blobs_sharing_racks", left.blobs_sharing_racks},
                            {"to_check", report.to_check}};
    }
    if (left.blobs_sharing_racks != 0) {
      Problem(
          "blobs whose copies have yet to be spread over the racks, which takes room in each: {}",
          left.blobs_sharing_racks);
    }
  }

  CoordinatorContext* coordinator_;
  RiskWatch* risks_;
  RiskOutlook outlook_;
  std::vector<std::string> expired_;
  std::vector<std::string> early_;
  std::vector<std::string> misnamed_;
  std::map<std::string, std::set<std::string>> hosts_by_rack_;  // The coordinators' addresses.
  json health_{{"teams", json::array()}};
  std::set<std::string> problems_;
  std::map<std::string, uint64_t> versions_;  // How many processes run each.
};

// A removed dataset may outlast its team, and a later team of that name has no job of it.
Task<bool> ItsTeamUses(Catalog& catalog, const pb::DatasetRecord& dataset) {
  for (const auto& [key, job] : *co_await catalog.all_jobs.Read()) {
    if (job->team() == dataset.team() &&
        std::ranges::count(job->datasets(), dataset.id(), &pb::JobRecord::Input::id) > 0) {
      co_return true;
    }
  }
  co_return false;
}

constexpr Metric kHealthy{"eshuf_healthy", "", "1 while `eshuf health` finds no problem."};
constexpr Metric kQuorum{"eshuf_metadata_quorum", "", "1 while etcd has a quorum."};
constexpr Metric kFull{"eshuf_metadata_full", "", "1 while etcd is out of space."};
constexpr Metric kVotes{"eshuf_metadata_member_voting", "member", "1 while it votes in a quorum."};
constexpr Metric kMemberBytes{"eshuf_metadata_member_bytes", "member", "The size of its file."};
constexpr Metric kReady{"eshuf_coordinator_ready", "coordinator", "1 while it can take jobs."};
constexpr Metric kProcesses{"eshuf_processes", "version", "Coordinators and workers that answer."};
constexpr Metric kWorkersLive{"eshuf_workers_live", "", "Workers whose heartbeats arrive."};
constexpr Metric kSilent{"eshuf_workers_silent", "", "Silent workers that were not drained."};
constexpr Metric kStored{"eshuf_team_stored_bytes", "", "What counts against its quota."};
constexpr Metric kQuota{"eshuf_team_quota_bytes", "", "Its quota, if it has one."};

const std::map<std::string, Metric>& HealingMetrics() {
  static const std::map<std::string, Metric> metrics{
      {"copies_missing", {"eshuf_copies_missing", "", "Copies of blobs still to be made."}},
      {"dataset_copies_missing", {"eshuf_dataset_copies_missing", "", "Those of datasets."}},
      {"copies_away", {"eshuf_copies_away", "", "Copies on workers that may be restarting."}},
      {"bytes_missing", {"eshuf_copies_missing_bytes", "", "The size of all missing copies."}},
      {"bytes_copied", {"eshuf_healed_bytes_total", "", "Copied by the present healer."}},
      {"blobs_lost", {"eshuf_blobs_lost", "", "Blobs with no copy left."}}};
  return metrics;
}

}  // namespace

Task<json> HealthCheck::For(const Principal& caller) {
  Host& host = coordinator_->host;
  const Instant asked = host.Now();
  const Semaphore::Permit turn = co_await looking_.Acquire();
  const uint64_t workers = HashOfWorkers(coordinator_->fleet.membership);
  const bool is_fresh = caller.admin ? began_ > asked : host.Now() - looked_ <= kLookLasts;
  if (health_.is_null() || !is_fresh || workers != workers_) {
    const Instant began = host.Now();
    Look look(*coordinator_, *risks_);
    health_ = co_await look.Take();
    gone_ = look.gone();
    began_ = began;
    looked_ = host.Now();
    workers_ = workers;
  }
  json health = health_;
  std::erase_if(health["teams"].get_ref<json::array_t&>(), [&](const json& team) {
    return !caller.admin && team["name"] != caller.team.name();
  });
  for (const GoneSource& gone : std::vector(gone_)) {
    if (health["healthy"] == true || (!caller.admin && gone.team != caller.team.name())) continue;
    if (!caller.admin && gone.record.state() == pb::DatasetRecord::REMOVED) {
      if (!co_await ItsTeamUses(coordinator_->catalog, gone.record)) continue;
    }
    health["problems"].push_back(
        fmt::format("dataset {}/{} rests on a source that {}: {}", gone.team, gone.dataset,
                    gone.is_proved ? "is gone" : "the workers cannot read just now", gone.cause));
  }
  co_return health;
}

void AddHealthMetrics(const json& health, Metrics& metrics) {
  const auto add = [&](const Metric& metric, const std::string& label, const json& value) {
    metrics.Add(metric, "", label,
                value.is_boolean() ? static_cast<double>(value.get<bool>()) : value.get<double>());
  };
  add(kHealthy, "", health["healthy"]);
  add(kQuorum, "", health["metadata"]["quorum"]);
  add(kFull, "", health["metadata"]["full"]);
  add(kWorkersLive, "", health["workers"]["live"]);
  add(kSilent, "", health["workers"]["silent"]);
  for (const json& member : health["metadata"]["members"]) {
    add(kVotes, member["address"], member["state"] == "voting");
    add(kMemberBytes, member["address"], member["bytes"]);
  }
  for (const json& each : health["coordinators"])
    add(kReady, each["address"], each["state"] == "ready");
  for (const auto& [version, count] : health["versions"].items()) add(kProcesses, version, count);
  for (const auto& [field, metric] : HealingMetrics()) {
    if (health.contains("healing")) add(metric, "", health["healing"][field]);
  }
  for (const json& team : health["teams"]) {
    metrics.Add(kStored, team["name"], "", team["stored_bytes"]);
    if (team["stored_bytes_max"] != 0)
      metrics.Add(kQuota, team["name"], "", team["stored_bytes_max"]);
  }
}

}  // namespace eshuf
