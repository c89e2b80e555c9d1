// A team's requests to a coordinator without workers: lines of METHOD PATH BODY. After an empty
// first line they are the administrator's, and the cluster is empty.
#include <nlohmann/json.hpp>

#include "cluster/client/api_client.h"
#include "cluster/coordinator/catalog/tokens.h"
#include "cluster/coordinator/coordinator.h"
#include "cluster/coordinator/meta/memory_meta_store.h"
#include "fuzz/harness.h"
#include "fuzz/numbers.h"
#include "sim/fake_disk.h"

namespace eshuf::fuzz {
namespace {

constexpr std::string_view kSecret = "the fuzzed cluster's secret";

Task<> Coordinate(Scene& scene) {
  MemoryMetaStore meta(scene.host);
  CoordinatorOptions options{.name = "here", .secret = std::string(kSecret)};
  sim::FakeDisk disk(scene.world);
  disk.before_change = [] {};
  co_await RunCoordinator(scene.host, meta, disk, *scene.rpc, *scene.http, std::move(options));
}

Task<> Ask(Scene& scene, std::string_view input) {
  ApiOptions options{.urls = {"http://" + scene.http->address()}, .token = AdminToken(kSecret)};
  ApiClient admin(scene.host, options);
  const nlohmann::json team = {{"name", "team"}};
  std::string token = options.token;
  if (!input.starts_with('\n')) token = (co_await admin.Post("/v1/teams", team)).at("token");
  while (!input.empty()) {
    std::string_view line = CutAt(input, "\n");
    const std::string_view method = CutAt(line, " ");
    const std::string_view path = CutAt(line, " ");
    const std::string request = fmt::format(
        "{} {} HTTP/1.1\r\nHost: here\r\nAuthorization: Bearer {}\r\nConnection: close\r\n"
        "Content-Length: {}\r\n\r\n{}",
        method, path, token, line.size(), line);
    co_await scene.Exchange(*scene.http, request);
  }
}

}  // namespace

void Fuzz(std::string_view input) {
  Scene::Play(Coordinate, [&](Scene& scene) { return Ask(scene, input); });
}

}  // namespace eshuf::fuzz
