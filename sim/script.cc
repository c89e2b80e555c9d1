#include "sim/script.h"

#include <cstdlib>
#include <string>

namespace eshuf::sim {
namespace {

uint64_t NumberIn(const char* variable) {
  const char* const text = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe): one thread.
  return text == nullptr ? 0 : std::stoull(text);
}

Task<> Perform(const Script& script, Cluster& cluster, ApiClient& api) {
  co_await cluster.client.Sleep(2s);
  co_await script(cluster, api);
  cluster.world.Stop();
}

}  // namespace

Outcome Play(uint64_t seed, const ClusterPlan& plan, const Script& script) {
  World world(seed + NumberIn("SIM_SEED_OFFSET"), NumberIn("SIM_LOG") != 0);
  Cluster cluster(world, plan);
  ApiClient api(cluster.client, cluster.Api());
  cluster.client.Start(Perform(script, cluster, api));
  world.Run();
  cluster.client.Kill();
  return world.outcome();
}

Task<Tally> TallyOf(ApiClient& api, std::string_view what) {
  co_await api.host().Sleep(5s);
  const HttpRequest request{.method = "GET", .path = "/metrics"};
  const std::string metrics = (co_await api.Send(request)).body;
  const auto value = [&](std::string_view kind) {
    const std::string series = fmt::format("eshuf_{}_total{{kind=\"{}\"}} ", what, kind);
    return std::stod(metrics.substr(metrics.find(series) + series.size(), 32));
  };
  co_return Tally{.useful = value("useful"), .extra = value("extra")};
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
