// /v1/workers: what the workers last reported, and which of them are being drained.
#include <nlohmann/json.hpp>
#include <string>

#include "cluster/coordinator/api/changes.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/drain_marks.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/cleanup/revocations.h"
#include "cluster/coordinator/heal/report.h"

namespace eshuf {
namespace {

// A score fades without ever reaching 0.
constexpr double kSlowestScoreMin = 0.1;

nlohmann::json Describe(const Member& member, bool draining, Instant now) {
  const pb::Heartbeat& heartbeat = member.heartbeat;
  return {{"name", heartbeat.name()},
          {"id", IdText(member.id())},
          {"run", IdText(heartbeat.incarnation())},
          {"address", member.peer().address()},
          {"machine", member.machine()},
          {"rack", heartbeat.rack().empty() ? nlohmann::json() : nlohmann::json(member.rack())},
          {"url", heartbeat.url()},
          {"live", member.live},
          {"draining", draining},
          {"silent_seconds", Seconds(now - member.heard)},
          {"lateness", member.score.At(now)},
          {"memory_bytes", heartbeat.memory_bytes()},
          {"cores", heartbeat.cores()},
          {"disk_total_bytes", heartbeat.disk_total_bytes()},
          {"disk_free_bytes", heartbeat.disk_free_bytes()},
          {"blobs_damaged", heartbeat.blobs_damaged()},
          {"bytes_sent", heartbeat.bytes_sent()},
          {"bytes_spilled", heartbeat.bytes_spilled()},
          {"peak_rss_bytes", heartbeat.peak_rss_bytes()},
          {"task_seconds_per_byte", heartbeat.task_seconds_per_byte()},
          {"cpu_seconds", heartbeat.cpu_seconds()}};
}

Task<HttpResponse> List(CoordinatorContext& coordinator, const ApiCall& /*call*/) {
  const Roster& roster = coordinator.fleet.roster;
  nlohmann::json workers = nlohmann::json::array();
  nlohmann::json slowest;
  double highest = kSlowestScoreMin;
  const Instant now = coordinator.host.Now();
  for (const auto& [name, member] : roster.ByName()) {
    if (roster.Find(member->id()) == nullptr && roster.IsDraining(*member)) continue;  // Retired.
    if (member->live && member->score.At(now) > highest) {
      slowest = name;
      highest = member->score.At(now);
    }
    workers.push_back(Describe(*member, roster.IsDraining(*member), now));
  }
  co_return JsonResponse({{"workers", workers}, {"slowest", slowest}});
}

Task<HttpResponse> SetDraining(CoordinatorContext& coordinator, Presence& presence,
                               const ApiCall& call) {
  const std::string& name = call.arguments[0];
  const bool drain = call.request.method == "PUT";
  MetaStore& meta = coordinator.catalog.meta;
  if (auto earlier = co_await EarlierAnswer(meta, call)) {
    co_await presence.HaveAllLook();
    co_return JsonResponse(*earlier);
  }
  co_await coordinator.fleet.roster.Settled();
  // A worker that has moved or retired is still found by the name under which it was drained.
  std::string id;
  for (const auto& [key, earlier] : co_await ListDrains(meta)) {
    if (earlier.name == name || key == name) id = key;
  }
  const auto workers = coordinator.fleet.roster.ByName();
  if (workers.contains(name)) id = IdText(workers.at(name)->id());
  if (id.empty()) throw Error(ErrorKind::kNotFound, "no worker named {}", name);
  const std::string& old_name = workers.contains(name) ? workers.at(name)->FirstName() : name;
  MetaTransaction change = DrainChange({id, name, old_name}, drain);
  // After a loss of the metadata, only the workers have the earlier marks.
  (void)co_await Try(ExchangeRevocations(coordinator));
  co_await AddDrainMark(meta, id, drain, change);
  const nlohmann::json answer{{"name", name}, {"id", id}, {"draining", drain}};
  change = WithAnswer(call, answer, std::move(change));
  const Event event = ClusterEvent(call.actor(), drain ? "drain" : "undrain", name);
  co_await meta.Commit(coordinator.catalog.events.Note(event, std::move(change)));
  co_await presence.HaveAllLook();
  (void)co_await Try(ExchangeRevocations(coordinator));
  co_return JsonResponse(answer);
}

}  // namespace

void AddWorkerRoutes(CoordinatorContext& coordinator, Presence& presence) {
  coordinator.router.Add("GET", "/v1/workers", Access::kRead, coordinator, List);
  for (const char* method : {"PUT", "DELETE"}) {
    coordinator.router.Add(
        method, "/v1/workers/{}/drain", Access::kAdmin,
        [&](const ApiCall& call) { return SetDraining(coordinator, presence, call); });
  }
}

}  // namespace eshuf
