// A folder knows its cluster. Both clusters here have the same secret and the same addresses.
#include <gtest/gtest.h>

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "sim/beds.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

using nlohmann::json;

constexpr uint64_t kSeeds = 5;

Server& WorkerOf(Cluster& cluster, size_t machine) {
  return cluster.machines[machine].workers.front();
}

// Every name and byte.
std::string Flat(const Inode& inode) {
  std::string flat = inode.bytes;
  for (const auto& [name, below] : inode.names) flat += fmt::format("{}({})", name, Flat(*below));
  return flat;
}

Inode FolderOfAnotherCluster(uint64_t seed) {
  Inode folder;
  const auto copy = [](Inode& image, Cluster& cluster, ApiClient& api) -> Task<> {
    co_await AddDataset(api, "theirs", 100'000, 4);
    image = WorkerOf(cluster, 0).disk.Image();
  };
  EXPECT_EQ(Play(seed + kSeeds, {.machines = 3}, std::bind_front(copy, std::ref(folder))).violation,
            "");
  return folder;
}

Server& Lend(Cluster& cluster, const Inode& folder) {
  Server& lent = cluster.machines.back().workers.front();
  lent.is_lent = true;
  lent.disk.Replace(folder);
  lent.Resume(false);
  return lent;
}

Task<json> Health(ApiClient& api) {
  const HttpRequest request{.method = "GET", .path = "/v1/health"};
  co_return json::parse((co_await api.Send(request)).body);
}

// With the coordinators' disks, so that only the workers know the id.
void LoseMetadata(Cluster& cluster) {
  for (Server& coordinator : cluster.coordinators) {
    coordinator.Halt(false);
    coordinator.disk.Replace({});
  }
  cluster.etcd.process.Kill();
  cluster.etcd.store = MemoryMetaStore(cluster.etcd.process);
  for (Server& coordinator : cluster.coordinators) coordinator.Resume(false);
}

json WithoutId(json backup) {
  EXPECT_EQ(backup["entries"][0][0], keys::kCluster);
  backup["entries"].erase(0);
  return backup;
}

Task<> RefuseALentWorker(Inode folder, Cluster& cluster, ApiClient& api) {
  const std::string before = Flat(folder);
  co_await AddDataset(api, "ours", 100'000, 4);
  const Server& lent = Lend(cluster, folder);
  for (Server& coordinator : cluster.coordinators) coordinator.Halt(false);
  co_await cluster.client.Sleep(3s);
  for (Server& coordinator : cluster.coordinators) coordinator.Resume(false);
  co_await cluster.client.Sleep(10s);
  co_await TimeJob(api, "ours", "1");
  EXPECT_EQ((co_await api.Get("/v1/workers"))["workers"].size(), 3);
  EXPECT_TRUE((co_await api.Get("/v1/orphans"))["orphans"].empty());
  EXPECT_NE((co_await Health(api))["problems"].dump().find("another cluster"), std::string::npos);
  EXPECT_EQ(Flat(lent.disk.Image()), before);
}

TEST(LentWorker, IsRefusedAndKeepsEveryByte) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    const Script script = std::bind_front(RefuseALentWorker, FolderOfAnotherCluster(seed));
    EXPECT_EQ(Play(seed, {.machines = 3}, script).violation, "") << seed;
  }
}

Task<> RestoreBesideALentWorker(Inode folder, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "ours", 100'000, 4);
  const json id = (co_await Health(api))["cluster"];
  const json backup = co_await api.Get("/v1/backup");
  LoseMetadata(cluster);
  Server& lent = Lend(cluster, folder);
  const size_t blobs = lent.disk.BlobPaths().size();
  co_await cluster.client.Sleep(10s);
  const json older = WithoutId(backup);
  const json afresh{{"afresh", true}};
  EXPECT_TRUE((co_await Try(Restore(api, older))).Is(ErrorKind::kConflict));
  EXPECT_TRUE((co_await Try(api.Post("/v1/restore", afresh))).Is(ErrorKind::kConflict));
  co_await Restore(api, backup);
  co_await cluster.client.Sleep(10s);
  const json health = co_await Health(api);
  EXPECT_EQ(health["cluster"], id);
  EXPECT_EQ(health["workers"]["live"], 3);
  co_await TimeJob(api, "ours", "1");
  EXPECT_EQ(lent.disk.BlobPaths().size(), blobs);
}

TEST(LentWorker, GivesItsIdToNoRestore) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    const Script script = std::bind_front(RestoreBesideALentWorker, FolderOfAnotherCluster(seed));
    EXPECT_EQ(Play(seed, {.machines = 3}, script).violation, "") << seed;
  }
}

Task<> RecoverWithoutAnId(bool afresh, bool workers_first, Cluster& cluster, ApiClient& api) {
  co_await AddDataset(api, "ours", 100'000, 4);
  const json id = (co_await Health(api))["cluster"];
  EXPECT_TRUE(id.is_string());
  const json older = WithoutId(co_await api.Get("/v1/backup"));
  const Places blocks = PlacesOf(cluster, kBlocks);
  for (Server* worker : cluster.Workers()) worker->Halt(false);
  LoseMetadata(cluster);
  co_await cluster.client.Sleep(30s);
  const auto resume = [&] {
    for (Server* worker : cluster.Workers()) worker->Resume(false);
  };
  if (workers_first) resume();
  co_await cluster.client.Sleep(30s);
  EXPECT_TRUE((co_await Health(api))["cluster"].is_null());
  const json request{{"afresh", true}};
  if (afresh) co_await api.Post("/v1/restore", request);
  if (!afresh) co_await Restore(api, older);
  co_await cluster.client.Sleep(10s);
  if (!workers_first) resume();
  co_await cluster.client.Sleep(30s);
  const json health = co_await Health(api);
  EXPECT_EQ(health["cluster"], id);
  EXPECT_EQ(health["workers"]["live"], 3);
  EXPECT_EQ(PlacesOf(cluster, kBlocks), blocks);
}

TEST(LostMetadata, TakesTheIdOfWorkersThatComeLate) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    const Script script = std::bind_front(RecoverWithoutAnId, seed % 2 == 0, seed > 2);
    EXPECT_EQ(Play(seed, {.machines = 3}, script).violation, "") << seed;
  }
}

}  // namespace
}  // namespace eshuf::sim
