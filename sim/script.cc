#include "sim/script.h"

namespace eshuf::sim {
namespace {

Task<> Perform(const Script& script, Cluster& cluster, ApiClient& api) {
  co_await cluster.client.Sleep(2s);
  co_await script(cluster, api);
  cluster.world.Stop();
}

}  // namespace

Outcome Play(uint64_t seed, const ClusterPlan& plan, const Script& script) {
  World world(seed, false);
  Cluster cluster(world, plan);
  ApiClient api(cluster.client, cluster.Api());
  cluster.client.Start(Perform(script, cluster, api));
  world.Run();
  cluster.client.Kill();
  return world.outcome();
}

Places PlacesOf(const Cluster& cluster, std::string_view text) {
  Places places;
  for (size_t index = 0; index < cluster.machines.size(); ++index) {
    if (!cluster.machines[index].present) continue;
    for (const Server& worker : cluster.machines[index].workers) {
      for (const std::string& path : worker.disk.BlobPaths()) {
        if (path.find(text) != std::string::npos) places[path].insert(index);
      }
    }
  }
  return places;
}

}  // namespace eshuf::sim
