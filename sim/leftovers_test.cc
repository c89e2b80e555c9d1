// The healer deletes leftovers without knowing all their names.
#include <gtest/gtest.h>

#include <array>
#include <string>
#include <string_view>

#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/documents/packed.h"
#include "cluster/store/remote_blobs.h"
#include "runtime/base/checksum.h"
#include "sim/beds.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

Task<pb::Blob> Plant(Cluster& cluster, Server& worker, std::string name, std::string bytes) {
  Catalog catalog(cluster.client, cluster.etcd.store);
  pb::Blob blob;
  blob.set_owner((co_await catalog.all_datasets.Read())->begin()->second->id());
  blob.set_name(std::move(name));
  blob.set_size(bytes.size());
  blob.set_crc(Crc32(bytes));
  blob.add_holders(worker.Id());
  pb::Peer peer;
  peer.set_id(worker.Id());
  peer.set_address(worker.Address(kRpcPort));
  RpcClient rpc(cluster.client, MakeClusterPass(kSecret));
  const std::array pieces{std::string_view(bytes)};
  co_await PutRemoteBlob(rpc, std::move(peer), blob, pieces);
  co_return blob;
}

std::string DocumentOf(const pb::Blob& block) {
  pb::Dataset dataset;
  *dataset.add_blocks()->mutable_blob() = block;
  return fmt::to_string(fmt::join(PackedDataset(dataset).pieces(), ""));
}

Task<> UntilItLists(Cluster& cluster, const Server& worker) {
  for (const uint64_t before = worker.disk.names_walked; worker.disk.names_walked == before;) {
    co_await cluster.client.Sleep(500us);
  }
}

Task<> HaltWhileItNamesStrays(Cluster& cluster, Server& worker) {
  worker.disk.microseconds_per_call = 1000;
  co_await UntilItLists(cluster, worker);
  co_await cluster.client.Sleep(1s);       // The healer looks at once, and deletes later.
  co_await UntilItLists(cluster, worker);  // For marks.
  co_await UntilItLists(cluster, worker);  // For names.
  worker.Halt(false);
}

// As after a rollback of the metadata, only a document that nothing points to lists a block.
Task<> InterruptAPass(Cluster& cluster, ApiClient& api) {
  Server& steady = cluster.machines[0].workers.front();
  Server& halting = cluster.machines[1].workers.front();
  co_await AddDataset(api, "data", 10'000, 4);
  co_await cluster.client.Sleep(20s);
  const pb::Blob block = co_await Plant(cluster, halting, "block-forgotten", "records");
  co_await Plant(cluster, steady, "d-forgotten", DocumentOf(block));
  co_await Plant(cluster, steady, "block-stray", "records");
  co_await Plant(cluster, halting, "block-stray", "records");

  co_await HaltWhileItNamesStrays(cluster, halting);
  co_await cluster.client.Sleep(1s);
  const Places strays = PlacesOf(cluster, "block-stray");
  EXPECT_TRUE(strays.size() == 1 && strays.begin()->second == std::set<size_t>{1});
  halting.Resume(false);
  co_await cluster.client.Sleep(60s);
  EXPECT_TRUE(PlacesOf(cluster, "block-stray").empty());
  EXPECT_EQ(PlacesOf(cluster, "-forgotten").size(), 2);
}

TEST(Leftovers, APassThatHasNotNamedAllStraysKeepsTheDocuments) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_EQ(Play(seed, {.machines = 3}, InterruptAPass).violation, "");
  }
}

}  // namespace
}  // namespace eshuf::sim
