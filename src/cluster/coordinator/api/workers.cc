// /v1/workers: what the workers last reported, and which are being drained or in maintenance.
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "cluster/coordinator/api/changes.h"
#include "cluster/coordinator/api/lost_metadata.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/drain_marks.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/heal/report.h"
#include "cluster/coordinator/http/fields.h"
#include "cluster/coordinator/restore/revocations.h"

namespace eshuf {
namespace {

// A score fades without ever reaching 0.
constexpr double kSlowestScoreMin = 0.1;

constexpr uint64_t kMaintenanceSecondsMax = 30 * 86'400UL;

nlohmann::json Describe(const Member& member, const Membership& membership, Instant now) {
  nlohmann::json maintained_until;
  if (membership.IsInMaintenance(member.id()))
    maintained_until = membership.maintenance().at(member.id());
  const pb::Heartbeat& heartbeat = member.heartbeat;
  return {{"name", heartbeat.name()},
          {"id", IdText(member.id())},
          {"run", IdText(heartbeat.incarnation())},
          {"address", member.peer().address()},
          {"machine", member.machine()},
          {"rack", heartbeat.rack().empty() ? nlohmann::json() : nlohmann::json(member.rack())},
          {"url", heartbeat.url()},
          {"live", member.live},
          {"draining", member.drains()},
          {"maintained_until", maintained_until},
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

// Who is in a rack decides what is drained, so that answer waits until it is whole.
Task<HttpResponse> List(CoordinatorContext& coordinator, const ApiCall& call) {
  Membership& membership = coordinator.fleet.membership;
  const auto rack = call.request.query.find("rack");
  const bool by_rack = rack != call.request.query.end();
  if (by_rack) {
    co_await membership.Settled();
    if (membership.Machines() == kMachinesUnknown) {
      throw Error(ErrorKind::kUnavailable, "the register of workers has not been read yet");
    }
  }
  nlohmann::json workers = nlohmann::json::array();
  nlohmann::json slowest;
  double highest = kSlowestScoreMin;
  const Instant now = coordinator.host.Now();
  for (const auto& [name, member] : membership.ByName()) {
    const bool has_retired = membership.Find(member->id()) == nullptr && member->drains();
    if (by_rack ? member->heartbeat.rack() != rack->second : has_retired) continue;
    if (member->live && member->score.At(now) > highest) {
      slowest = name;
      highest = member->score.At(now);
    }
    workers.push_back(Describe(*member, membership, now));
  }
  co_return JsonResponse({{"workers", workers}, {"slowest", slowest}});
}

Task<> SpreadDrain(CoordinatorContext& coordinator, Presence& presence) {
  co_await presence.HaveAllLook();
  co_await ShareRevocations(coordinator);
}

Task<HttpResponse> SetDraining(CoordinatorContext& coordinator, Presence& presence,
                               const ApiCall& call) {
  const std::string& name = call.arguments[0];
  const bool drain = call.request.method == "PUT";
  MetaStore& meta = coordinator.catalog.meta;
  if (auto earlier = co_await EarlierAnswer(meta, call)) {
    co_await SpreadDrain(coordinator, presence);
    co_return JsonResponse(*earlier);
  }
  co_await coordinator.fleet.membership.Settled();
  // A worker that has moved or retired is still found by the name under which it was drained.
  std::string id;
  for (const auto& [key, earlier] : co_await ListDrains(meta, coordinator.fleet.membership)) {
    if (earlier.name == name || key == name) id = key;
  }
  const auto workers = coordinator.fleet.membership.ByName();
  if (workers.contains(name)) id = IdText(workers.at(name)->id());
  if (id.empty()) throw Error(ErrorKind::kNotFound, "no worker named {}", name);
  const std::string& old_name = workers.contains(name) ? workers.at(name)->FirstName() : name;
  MetaTransaction change = DrainChange({id, name, old_name}, drain);
  // After a loss of the metadata, only the workers have the earlier marks.
  if (!co_await IsInUse(meta)) co_await ShareRevocations(coordinator);
  change.puts.push_back(EarlyDrain(id, drain));
  co_await AddDrainMark(meta, id, drain, change);
  const nlohmann::json answer{{"name", name}, {"id", id}, {"draining", drain}};
  change = WithAnswer(call, answer, std::move(change));
  const Event event = ClusterEvent(call.actor(), drain ? "drain" : "undrain", name);
  if (!co_await meta.Commit(coordinator.catalog.events.Note(event, std::move(change))) && drain) {
    // The worker is drained already, and an undrain that a worker tells of late must not end that.
    MetaTransaction again{.conditions = call.caller.fence.conditions,
                          .puts = {EarlyDrain(id, drain)}};
    co_await meta.Commit(std::move(again));
  }
  co_await SpreadDrain(coordinator, presence);
  co_return JsonResponse(answer);
}

Task<HttpResponse> SetMaintenance(CoordinatorContext& coordinator, Presence& presence,
                                  const ApiCall& call) {
  const std::string& name = call.arguments[0];
  const nlohmann::json body = call.Json();
  CheckFields(body, {"seconds"});
  const std::optional<uint64_t> seconds = NumberField(body, "seconds", 0, kMaintenanceSecondsMax);
  if (!seconds) throw Error(ErrorKind::kInvalid, "the field seconds is missing");
  MetaStore& meta = coordinator.catalog.meta;
  std::optional<nlohmann::json> answer = co_await EarlierAnswer(meta, call);
  if (!answer) {
    co_await coordinator.fleet.membership.Settled();
    const auto workers = coordinator.fleet.membership.ByName();
    if (!workers.contains(name)) throw Error(ErrorKind::kNotFound, "no worker named {}", name);
    const WorkerId id = workers.at(name)->id();
    answer = {{"name", name}, {"id", IdText(id)}, {"maintained_until", nullptr}};
    MetaTransaction change;
    if (*seconds == 0) {
      change.deletes.push_back(keys::Of(keys::kMaintenance, id));
    } else {
      const uint64_t until = coordinator.clock().UnixSeconds() + *seconds;
      (*answer)["maintained_until"] = until;
      change.puts.push_back({keys::Of(keys::kMaintenance, id), IdText(until)});
    }
    change = WithAnswer(call, *answer, std::move(change));
    const Event event = ClusterEvent(call.actor(), "maintain", name);
    co_await meta.Commit(coordinator.catalog.events.Note(event, std::move(change)));
  }
  co_await presence.HaveAllLook();
  co_return JsonResponse(*answer);
}

}  // namespace

void AddWorkerRoutes(CoordinatorContext& coordinator, Presence& presence) {
  coordinator.router.Add("GET", "/v1/workers", Access::kRead, coordinator, List);
  coordinator.router.Add(
      "PUT", "/v1/workers/{}/maintenance", Access::kAdmin,
      [&](const ApiCall& call) { return SetMaintenance(coordinator, presence, call); });
  for (const char* method : {"PUT", "DELETE"}) {
    coordinator.router.Add(
        method, "/v1/workers/{}/drain", Access::kAdmin,
        [&](const ApiCall& call) { return SetDraining(coordinator, presence, call); });
  }
}

}  // namespace eshuf
