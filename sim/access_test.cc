// Access and quotas beside races and a wrong clock.
#include <gtest/gtest.h>

#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/records.h"
#include "cluster/coordinator/catalog/teams.h"
#include "cluster/coordinator/catalog/tokens.h"
#include "cluster/protocol/forced_start.pb.h"
#include "runtime/net/pass.h"
#include "runtime/net/rpc.h"
#include "sim/beds.h"
#include "sim/cluster.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

using nlohmann::json;

constexpr int64_t kDay = int64_t{24} * 3600;

ApiOptions OneCoordinator(const Cluster& cluster, size_t index, std::string token) {
  return {.urls = {cluster.Api().urls[index]}, .token = std::move(token)};
}

Task<std::string> TokenFrom(ApiClient& api, std::string path, json body) {
  co_return (co_await api.Post(std::move(path), body)).at("token").get<std::string>();
}

Task<std::string> AddTeam(ApiClient& admin, const std::string& name) {
  return TokenFrom(admin, "/v1/teams", {{"name", name}});
}

Task<> Share(ApiClient& admin, std::string team) {
  const HttpRequest request{.method = "PUT", .path = "/v1/datasets/data/shares/" + team};
  co_await admin.Send(request);
}

enum class Rival : uint8_t { kLoad, kJob, kShare, kToken };

struct Contest {
  Host& host;
  ApiClient& admin;
  ApiClient& team;
  std::string name;
  std::string late_token;
  bool removed = false;
};

Task<> Compete(Contest& contest, Rival rival, Duration delay) {
  co_await contest.host.Sleep(delay);
  const json job{{"datasets", {"admin/data"}}, {"seed", "1"}};
  if (rival == Rival::kLoad) (void)co_await Try(AddDataset(contest.team, "own", 10'000, 1));
  if (rival == Rival::kJob) (void)co_await Try(contest.team.Post("/v1/jobs", job));
  if (rival == Rival::kShare) (void)co_await Try(Share(contest.admin, contest.name));
  if (rival != Rival::kToken) co_return;
  auto token = co_await Try(
      TokenFrom(contest.admin, "/v1/teams/" + contest.name + "/tokens", json::object()));
  if (token.ok()) contest.late_token = token.value();
}

Task<> RemoveTeam(Contest& contest, Duration delay) {
  co_await contest.host.Sleep(delay);
  contest.removed = (co_await Try(contest.admin.Delete("/v1/teams/" + contest.name))).ok();
}

// The rival request comes at each moment from well before the removal to well after it.
Task<> RemoveTeamsBeside(Rival rival, Cluster& cluster, ApiClient& admin) {
  co_await AddDataset(admin, "data", 10'000, 1);
  int removals = 0;
  for (Duration delay = 0ms; delay < 200ms; delay += 1ms) {
    const std::string name = fmt::format("team{}", delay / 1ms);
    ApiClient team(cluster.client, OneCoordinator(cluster, 0, co_await AddTeam(admin, name)));
    if (rival == Rival::kJob) co_await Share(admin, name);
    co_await team.Get("/v1/jobs");
    Contest contest{.host = cluster.client, .admin = admin, .team = team, .name = name};
    TaskGroup both(cluster.client);
    both.Spawn(RemoveTeam(contest, 50ms));
    both.Spawn(Compete(contest, rival, delay));
    co_await both.Join();
    if (!contest.removed) continue;
    ++removals;
    ApiClient heir(cluster.client, OneCoordinator(cluster, 0, co_await AddTeam(admin, name)));
    const json datasets = co_await heir.Get("/v1/datasets");
    const json jobs = co_await heir.Get("/v1/jobs");
    EXPECT_EQ(
        datasets.at("datasets").size() + datasets.at("uploads").size() + jobs.at("jobs").size(), 0)
        << name;
    ApiClient late(cluster.client, OneCoordinator(cluster, 0, contest.late_token));
    EXPECT_TRUE((co_await Try(late.Get("/v1/jobs"))).Is(ErrorKind::kDenied)) << name;
  }
  EXPECT_GT(removals, 0);
}

TEST(Access, NothingThatRacesWithATeamsRemovalPassesToItsHeir) {
  for (const Rival rival : {Rival::kLoad, Rival::kJob, Rival::kShare, Rival::kToken}) {
    EXPECT_EQ(Play(1, {.coordinators = 1}, std::bind_front(RemoveTeamsBeside, rival)).violation,
              "");
  }
}

// The job has read its rights by then, and cannot end while its workers are paused.
Task<> WithdrawJustBeforeACommit(bool of_token, Cluster& cluster, ApiClient& admin) {
  co_await AddDataset(admin, "data", 10'000, 1);
  const std::string token = co_await AddTeam(admin, "t");
  co_await Share(admin, "t");
  ApiClient team(cluster.client, OneCoordinator(cluster, 0, token));
  for (Server* worker : cluster.Workers()) ++worker->process.pauses;
  const json request{{"datasets", {"admin/data"}}, {"seed", "1"}};
  const std::string job = (co_await team.Post("/v1/jobs", request)).at("job");
  co_await cluster.client.Sleep(100ms);
  // Straight in the store, so that nothing but the commit itself notices in time.
  MetaStore& meta = cluster.etcd.store;
  if (of_token) {
    Teams teams(meta);
    co_await teams.MarkRevoked(std::vector(1, HashOfToken(token)));
  } else {
    const std::string key = (co_await meta.List(keys::Of(keys::kDatasets), 0)).entries.at(0).key;
    auto dataset = (co_await ReadRecord<pb::DatasetRecord>(meta, key)).value();
    dataset.record.clear_shared_with();
    MetaTransaction unshare{.puts = {{key, Encode(dataset.record)}}};
    co_await meta.Commit(std::move(unshare));
  }
  for (Server* worker : cluster.Workers()) --worker->process.pauses;
  co_await cluster.client.Sleep(5s);
  EXPECT_EQ((co_await admin.Get("/v1/jobs/" + job)).at("state"), "failed");
}

TEST(Access, ARightThatEndsWhileAJobRunsStopsItsCommit) {
  for (const bool of_token : {false, true}) {
    const Script script = std::bind_front(WithdrawJustBeforeACommit, of_token);
    EXPECT_EQ(Play(1, {.coordinators = 1}, script).violation, "");
  }
}

constexpr Duration kLinkDelay = 10ms;

Task<double> SecondsOfJob(ApiClient& api, std::string seed) {
  const json body{{"datasets", {"admin/data"}}, {"seed", std::move(seed)}, {"spare", false}};
  const HttpRequest request{
      .method = "POST", .path = "/v1/jobs", .query = {{"wait", "10"}}, .body = body.dump()};
  co_await api.host().Sleep(5s);
  co_await api.Get("/v1/jobs");  // The token is then known for a while.
  const Instant began = api.host().Now();
  EXPECT_EQ((co_await api.SendForJson(request)).at("state"), "committed");
  co_return Seconds(api.host().Now() - began);
}

Task<> CompareATeamsJobWithTheAdministrators(Cluster& cluster, ApiClient& admin) {
  co_await AddDataset(admin, "data", 10'000, 1);
  ApiClient team(cluster.client, OneCoordinator(cluster, 0, co_await AddTeam(admin, "t")));
  co_await Share(admin, "t");
  double more = 0;
  for (const std::string seed : {"to open connections", "1", "2", "3", "4"}) {
    const double own = co_await SecondsOfJob(admin, seed);
    const double lent = co_await SecondsOfJob(team, seed);
    if (seed.size() == 1) more += (lent - own) / 4;
  }
  // A message takes one and a half times the least delay, on average.
  EXPECT_LT(more / Seconds(3 * kLinkDelay), 3);
}

TEST(Access, CheckingAJobsRightsTakesFewRoundTrips) {
  const ClusterPlan plan{.coordinators = 1, .links = {.delay = kLinkDelay}};
  EXPECT_EQ(Play(1, plan, CompareATeamsJobWithTheAdministrators).violation, "");
}

Task<> WithdrawMany(Cluster& cluster, int count) {
  std::vector<std::string> hashes(count);
  for (std::string& hash : hashes) hash = HashOfToken(std::to_string(count--));
  Teams teams(cluster.etcd.store);
  co_await teams.MarkRevoked(std::move(hashes));
}

// Of five machines, two hear the withdrawals. The restore hears one of them, or none if `unheard`.
// The coordinators outlive the metadata, with their copies of it.
Task<> WithdrawAndLoseTheMetadata(bool unheard, Cluster& cluster, ApiClient& admin) {
  const auto worker = [&](size_t index) { return &cluster.machines[index].workers.front(); };
  const std::string token = co_await AddTeam(admin, "t");
  const std::string other = co_await AddTeam(admin, "other");
  co_await AddDataset(admin, "data", 10'000, 1);
  const json backup = co_await admin.Get("/v1/backup");
  co_await WithdrawMany(cluster, 10'000);
  for (const size_t index : {0, 1, 2}) worker(index)->Halt(true);
  co_await admin.Delete("/v1/teams/t/tokens/" + TokenId(HashOfToken(token)));
  co_await admin.Delete("/v1/datasets/data");
  co_await cluster.client.Sleep(20s);

  for (const size_t index : {3, 4}) worker(index)->Halt(true);
  cluster.etcd.process.Kill();
  MemoryMetaStore empty(cluster.etcd.process);
  std::swap(cluster.etcd.store, empty);
  for (const size_t index : {0, 1}) worker(index)->Resume(true);
  if (!unheard) worker(3)->Resume(true);
  co_await cluster.client.Sleep(10s);
  json step = backup;
  step.erase("eshuf_backup");
  step["last"] = true;
  const HttpRequest restore{.method = "POST", .path = "/v1/restore", .body = step.dump()};
  co_await admin.Send(restore, 30s);
  ApiClient team(cluster.client, OneCoordinator(cluster, 0, token));
  ApiClient bystander(cluster.client, OneCoordinator(cluster, 0, other));
  EXPECT_TRUE((co_await Try(team.Get("/v1/jobs"))).Is(ErrorKind::kDenied));
  EXPECT_TRUE((co_await Try(bystander.Get("/v1/jobs"))).Is(ErrorKind::kDenied));

  const json keep{{"keep_access", true}};
  const json confirmation{{"keep_access", !unheard}};
  co_await admin.Post("/v1/teams/other/confirm", keep);
  const json confirmed = co_await admin.Post("/v1/teams/t/confirm", confirmation);
  ApiClient anew(cluster.client, OneCoordinator(cluster, 0, confirmed.at("token")));
  EXPECT_TRUE((co_await Try(team.Get("/v1/jobs"))).Is(ErrorKind::kDenied));
  EXPECT_TRUE((co_await Try(bystander.Get("/v1/jobs"))).ok());
  EXPECT_TRUE((co_await Try(anew.Get("/v1/jobs"))).ok());

  if (unheard) worker(3)->Resume(true);
  co_await cluster.client.Sleep(30s);
  const json job{{"datasets", {"data"}}, {"seed", "1"}};
  EXPECT_TRUE((co_await Try(admin.Post("/v1/jobs", job))).Is(ErrorKind::kConflict));
}

TEST(Access, WhatWasWithdrawnOrRemovedStaysSoAfterARestoreOnOtherMachines) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const auto story = std::bind_front(WithdrawAndLoseTheMetadata, seed % 2 == 0);
    EXPECT_EQ(Play(seed, {.machines = 5}, story).violation, "");
  }
}

// The coordinators lose power between the announcement and the return of etcd's quorum. The last of
// them comes back only after the confirmation.
Task<> ForceEtcdToStart(Cluster& cluster, ApiClient& admin) {
  const std::string token = co_await AddTeam(admin, "t");
  const auto ask = [&](size_t coordinator) {
    return ApiClient(cluster.client, OneCoordinator(cluster, coordinator, token));
  };
  ApiClient early = ask(0);
  ApiClient late = ask(cluster.coordinators.size() - 1);
  ++cluster.etcd.quorum_losses;
  co_await cluster.client.Sleep(5s);
  RpcClient rpc(cluster.client, MakeClusterPass(kSecret));
  pb::ForcedStarts start;
  start.add_ids(7);
  for (Server& server : cluster.coordinators) {
    pb::Peer coordinator;
    coordinator.set_address(server.Address(kRpcPort));
    co_await rpc.Ask<pb::ForcedStarts>(coordinator, start, 5s);
    server.Halt(true);
  }
  --cluster.etcd.quorum_losses;
  for (size_t index = 0; index + 1 < cluster.coordinators.size(); ++index) {
    cluster.coordinators[index].Resume(true);
  }
  Result<json> first = co_await Try(early.Get("/v1/jobs"));
  while (first.Is(ErrorKind::kUnavailable)) first = co_await Try(early.Get("/v1/jobs"));
  EXPECT_TRUE(first.Is(ErrorKind::kDenied));

  const json keep{{"keep_access", true}};
  co_await admin.Post("/v1/teams/t/confirm", keep);
  cluster.coordinators.back().Resume(true);
  co_await cluster.client.Sleep(20s);
  EXPECT_TRUE((co_await Try(late.Get("/v1/jobs"))).ok());
}

TEST(Access, AForcedStartClosesTheTeamsBeforeAnyAnswerAndOnlyOnce) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    EXPECT_EQ(Play(seed, {.coordinators = 3}, ForceEtcdToStart).violation, "");
  }
}

Task<> CountIfAccepted(Cluster& cluster, const std::string& token, size_t seed, int& accepted) {
  ApiClient api(cluster.client, OneCoordinator(cluster, seed % cluster.Api().urls.size(), token));
  const json request{{"datasets", {"data"}}, {"seed", seed}};
  const Result<json> answer = co_await Try(api.Post("/v1/jobs", request));
  EXPECT_TRUE(answer.ok() || answer.Is(ErrorKind::kExhausted));
  accepted += answer.ok() ? 1 : 0;
}

Task<> SubmitPastTheDefaultQuota(Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "data", 10'000, 1);
  for (Server* worker : cluster.Workers()) worker->Halt(false);
  co_await cluster.client.Sleep(5s);
  int accepted = 0;
  const std::string token = cluster.Api().token;
  const auto submit = [&](size_t seed) { return CountIfAccepted(cluster, token, seed, accepted); };
  co_await ForEach(cluster.client, 1100, 100, submit);
  EXPECT_EQ(accepted, 1000);

  const json listed = co_await api.Get("/v1/jobs");
  co_await api.Delete("/v1/jobs/" + listed.at("jobs").at(0).at("job").get<std::string>());
  co_await cluster.client.Sleep(5s);
  for (const size_t seed : {2000, 2001}) co_await submit(seed);
  EXPECT_EQ(accepted, 1001);
}

TEST(Access, TheDefaultQuotaOfJobsIsExactAtSeveralCoordinators) {
  EXPECT_EQ(Play(1, {.coordinators = 3}, SubmitPastTheDefaultQuota).violation, "");
}

Task<> SetQuota(ApiClient& admin, const char* field, int value) {
  const HttpRequest request{
      .method = "PATCH", .path = "/v1/teams/t", .body = json{{field, value}}.dump()};
  co_await admin.Send(request);
}

Task<std::string> AddTeamWhoseJobsWait(Cluster& cluster, ApiClient& admin) {
  const std::string token = co_await AddTeam(admin, "t");
  ApiClient team(cluster.client, OneCoordinator(cluster, 0, token));
  co_await AddDataset(team, "data", 10'000, 1);
  for (Server* worker : cluster.Workers()) worker->Halt(false);
  co_await cluster.client.Sleep(5s);
  co_return token;
}

Task<> SubmitAsTheQuotaChanges(Cluster& cluster, ApiClient& admin) {
  const std::string token = co_await AddTeamWhoseJobsWait(cluster, admin);
  int accepted = 0;
  size_t seed = 0;
  const auto submit = [&](size_t) { return CountIfAccepted(cluster, token, seed++, accepted); };
  co_await ForEach(cluster.client, 700, 100, submit);
  co_await SetQuota(admin, "jobs_max", 900);
  co_await ForEach(cluster.client, 250, 100, submit);
  EXPECT_EQ(accepted, 900);
  co_await SetQuota(admin, "jobs_max", 0);
  co_await ForEach(cluster.client, 300, 100, submit);
  EXPECT_EQ(accepted, 1000);
}

TEST(Access, TheQuotaOfJobsIsExactAfterAChange) {
  EXPECT_EQ(Play(1, {.coordinators = 3}, SubmitAsTheQuotaChanges).violation, "");
}

Task<> LiftTheQuotaForAMoment(Cluster& cluster, ApiClient& admin) {
  constexpr int kRoomForTwo = 35'000;
  const std::string token = co_await AddTeamWhoseJobsWait(cluster, admin);
  co_await SetQuota(admin, "stored_bytes_max", kRoomForTwo);
  const int64_t second = cluster.client.UnixSeconds() + 1;
  while (cluster.client.UnixSeconds() < second) co_await cluster.client.Sleep(10ms);
  int accepted = 0;
  for (size_t seed = 0; const int next_quota : {0, kRoomForTwo, 0}) {
    co_await CountIfAccepted(cluster, token, seed++, accepted);
    co_await SetQuota(admin, "stored_bytes_max", next_quota);
  }
  EXPECT_EQ(accepted, 2);
}

TEST(Access, AQuotaCountsWhatCameWhileItWasLifted) {
  EXPECT_EQ(Play(1, {.coordinators = 1}, LiftTheQuotaForAMoment).violation, "");
}

struct Credentials {
  std::string token;
  std::string address;
};

Task<Credentials> Issue(ApiClient& team, const std::string& job, int64_t seconds) {
  const json request{{"read_only", true}, {"expire_after_seconds", seconds}};
  const HttpRequest ticket{
      .method = "GET", .path = job + "/ticket", .query = {{"seconds", std::to_string(seconds)}}};
  Credentials issued;
  issued.token = co_await TokenFrom(team, "/v1/teams/t/tokens", request);
  issued.address =
      (co_await team.SendForJson(ticket)).at("path").get<std::string>() + "/shard-00000.txt";
  co_return issued;
}

Task<> ExpectEverywhere(Cluster& cluster, const Credentials& credentials, bool valid) {
  HttpClient http(cluster.client);
  const HttpRequest list{.method = "GET",
                         .path = "/v1/jobs",
                         .headers = {{"authorization", "Bearer " + credentials.token}}};
  const HttpRequest read{.method = "HEAD", .path = credentials.address};
  for (const std::string& url : cluster.Api().urls) {
    EXPECT_EQ((co_await http.Send(url, list, 10s)).status, valid ? 200 : 401) << url;
    EXPECT_EQ((co_await http.Send(url, read, 10s)).status, valid ? 200 : 403) << url;
  }
  for (Machine& machine : cluster.machines) {
    if (!machine.present) continue;
    const std::string url = "http://" + machine.workers.front().Address(kHttpPort);
    EXPECT_EQ((co_await http.Send(url, read, 10s)).status, valid ? 200 : 403) << url;
  }
}

// A coordinator and a worker share the wrong clock, as they do on one machine.
Task<> UseAccessBesideAWrongClock(int64_t skew, bool restart, Cluster& cluster, ApiClient& admin) {
  const std::string token = co_await AddTeam(admin, "t");
  ApiClient first(cluster.client, OneCoordinator(cluster, 0, token));
  co_await AddDataset(first, "data", 10'000, 1);
  const json request{{"datasets", {"data"}}, {"seed", "1"}};
  const std::string job =
      "/v1/jobs/" + (co_await first.Post("/v1/jobs", request)).at("job").get<std::string>();
  cluster.coordinators[0].process.clock_skew_seconds = skew;
  cluster.machines[0].workers.front().process.clock_skew_seconds = skew;
  if (restart) {
    cluster.coordinators[0].Halt(false);
    cluster.coordinators[0].Resume(false);
  }
  co_await cluster.client.Sleep(30s);
  for (const size_t issuer : {0, 1}) {
    ApiClient team(cluster.client, OneCoordinator(cluster, issuer, token));
    const Credentials credentials = co_await Issue(team, job, 20);
    co_await ExpectEverywhere(cluster, credentials, true);
    co_await cluster.client.Sleep(24s);
    co_await ExpectEverywhere(cluster, credentials, false);
  }
}

TEST(Access, OneWrongClockNeitherExtendsNorEndsIt) {
  for (const int64_t skew : {-2 * kDay, 2 * kDay}) {
    for (const bool restart : {false, true}) {
      EXPECT_EQ(Play(1, {.machines = 3}, std::bind_front(UseAccessBesideAWrongClock, skew, restart))
                    .violation,
                "");
    }
  }
}

// The coordinator starts anew while it hears only the machine whose wrong clock it shares.
Task<> HearAWrongClockFirst(int64_t skew, Cluster& cluster, ApiClient& admin) {
  co_await AddTeam(admin, "t");
  const json brief{{"expire_after_seconds", skew > 0 ? kDay : 1}};
  const std::string token = co_await TokenFrom(admin, "/v1/teams/t/tokens", brief);
  const HttpRequest list{
      .method = "GET", .path = "/v1/jobs", .headers = {{"authorization", "Bearer " + token}}};
  const std::string url = cluster.Api().urls[0];
  HttpClient http(cluster.client);
  auto& second = cluster.machines[1].workers.front();
  auto& third = cluster.machines[2].workers.front();
  second.Halt(false);
  third.Halt(false);
  cluster.coordinators[0].process.clock_skew_seconds = skew;
  cluster.machines[0].workers.front().process.clock_skew_seconds = skew;
  cluster.coordinators[0].Halt(false);
  cluster.coordinators[0].Resume(false);
  co_await cluster.client.Sleep(10s);

  second.Resume(false);
  co_await cluster.client.Sleep(10s);
  EXPECT_EQ((co_await http.Send(url, list, 10s)).status, 503);
  second.Halt(false);
  co_await cluster.client.Sleep(10s);
  EXPECT_EQ((co_await http.Send(url, list, 10s)).status, 503);

  second.Resume(false);
  third.Resume(false);
  co_await cluster.client.Sleep(10s);
  EXPECT_EQ((co_await http.Send(url, list, 10s)).status, skew > 0 ? 200 : 401);
}

TEST(Access, AClockThatASecondMachineContradictsJudgesNoToken) {
  for (const int64_t skew : {-2 * kDay, 2 * kDay}) {
    const auto script = std::bind_front(HearAWrongClockFirst, skew);
    EXPECT_EQ(Play(1, {.machines = 3, .coordinators = 1}, script).violation, "");
  }
}

Task<> RestartCoordinatorsThatHoldARequest(Cluster& cluster) {
  ++cluster.etcd.quorum_losses;
  co_await cluster.client.Sleep(500ms);
  for (Server& coordinator : cluster.coordinators) coordinator.Halt(false);
  co_await cluster.client.Sleep(20s);
  --cluster.etcd.quorum_losses;
  for (Server& coordinator : cluster.coordinators) coordinator.Resume(false);
}

Task<> LoseCoordinatorsAfterTheGreeting(Cluster& cluster, ApiClient& admin) {
  co_await AddTeam(admin, "t");
  ApiClient fresh(cluster.client, cluster.Api());
  TaskGroup faults(cluster.client);
  faults.Spawn(RestartCoordinatorsThatHoldARequest(cluster));
  const Instant began = cluster.client.Now();
  co_await AddTeam(fresh, "u");
  EXPECT_GT(cluster.client.Now() - began, 20s);
}

TEST(Access, AClientThatWasOnlyGreetedOutlastsAnOutage) {
  EXPECT_EQ(Play(1, {.machines = 3, .coordinators = 2}, LoseCoordinatorsAfterTheGreeting).violation,
            "");
}

Task<> KeepAsking(ApiClient& api) {
  const HttpRequest request{.method = "GET", .path = "/healthz"};
  while (true) (void)co_await Try(api.Send(request));
}

Task<> LoseQuorumFor(Cluster& cluster, Duration length) {
  ++cluster.etcd.quorum_losses;
  co_await cluster.client.Sleep(length);
  --cluster.etcd.quorum_losses;
}

// The sound coordinator refuses a patient request, and answers another task just afterwards.
Task<> AskBesideAPausedCoordinator(Cluster& cluster, ApiClient& api) {
  ++cluster.coordinators.back().process.pauses;
  TaskGroup others(cluster.client);
  others.Spawn(KeepAsking(api));
  others.Spawn(LoseQuorumFor(cluster, 10s));
  const Instant began = cluster.client.Now();
  const HttpRequest request{.method = "GET", .path = "/v1/datasets"};
  co_await api.Send(request, 100s);
  EXPECT_LT(Seconds(cluster.client.Now() - began), 20);
}

TEST(Access, AnAnswerOfOneCoordinatorDoesNotVouchForAnother) {
  EXPECT_EQ(Play(1, {.machines = 3}, AskBesideAPausedCoordinator).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
