// A coordinator that wakes with an epoch that it has shuffled again.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <string>

#include "cluster/coordinator/catalog/keys.h"
#include "sim/beds.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

// A segment's disk is emptied too, so that the epoch's next document differs from the lost one.
void LoseDocuments(Cluster& cluster, const std::string& job) {
  const size_t holder = *PlacesOf(cluster, job + "/s-").begin()->second.begin();
  Server& worker = cluster.machines[holder].workers.front();
  worker.Halt(false);
  worker.disk.Replace({});
  worker.Resume(false);
  for (const auto& [path, machines] : PlacesOf(cluster, job + "/d-")) {
    for (const size_t machine : machines) {
      cluster.machines[machine].workers.front().disk.Remove(path);
    }
  }
  for (Server& coordinator : cluster.coordinators) {
    coordinator.Halt(false);
    coordinator.Resume(false);
  }
}

// It is paused after it has found the epoch's document still lost, and has stored its own. Another
// coordinator then publishes one for a reader. The pause is too short to end the first one's claim.
Task<> PauseBeforeThePublication(Cluster& cluster, ApiClient& api) {
  Host& host = api.host();
  co_await AddDataset(api, "data", 100'000, 8);
  const nlohmann::json request{{"datasets", {"data"}}, {"seed", "1"}, {"spare", false}};
  const std::string job = (co_await api.Post("/v1/jobs?wait=10", request)).at("job");
  co_await host.Sleep(10s);

  Process* late = nullptr;
  cluster.etcd.on_sent = [&](Process& sender, const MetaTransaction& sent) {
    if (!sent.puts.empty() && sent.puts[0].key.starts_with("healing/rebuild/")) late = &sender;
  };
  LoseDocuments(cluster, job);
  while (late == nullptr) co_await host.Sleep(1ms);
  cluster.etcd.on_sent = nullptr;
  while (PlacesOf(cluster, job + "/d-").empty()) co_await host.Sleep(20us);
  ++late->pauses;

  ApiOptions other = cluster.Api();
  other.urls.erase(other.urls.begin() + (late == &cluster.coordinators[0].process ? 0 : 1));
  ApiClient reader(host, other);
  co_await reader.Get("/v1/jobs/" + job + "/manifest");
  const std::string key = keys::Of(keys::kJobs, "admin", job);
  const auto newer = co_await cluster.etcd.store.Get(key);
  --late->pauses;
  co_await host.Sleep(10s);
  const auto last = co_await cluster.etcd.store.Get(key);
  EXPECT_TRUE(newer && last && newer->value == last->value);
}

TEST(LateRebuild, DoesNotReplaceANewerDocument) {
  uint64_t finished = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Outcome outcome = Play(seed, {.machines = 5, .coordinators = 2}, PauseBeforeThePublication);
    EXPECT_EQ(outcome.violation, "");
    finished += outcome.counts["rebuild_done"];
  }
  EXPECT_GT(finished, 0);
}

}  // namespace
}  // namespace eshuf::sim
