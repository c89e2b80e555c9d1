#include "app/cli/watch_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "app/cli/api_command.h"
#include "app/cli/option_checks.h"
#include "app/cli/table.h"
#include "cluster/coordinator/catalog/events.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

struct Arguments {
  std::string team;
  std::string kind;
  uint64_t limit = 100;
};

Task<Json> Health(ApiClient& api, const Arguments& /*arguments*/) {
  Patience patience(api.host(), 0s);
  const HttpRequest request{.method = "GET", .path = "/v1/health"};
  co_return Json::parse((co_await api.SendOnce(request, patience)).body);
}

std::string CountIn(const Json& all, const std::string& state) {
  const auto count = std::count_if(all.begin(), all.end(),
                                   [&](const Json& each) { return each["state"] == state; });
  return fmt::format("{} of {} {}", count, all.size(), state);
}

std::string Copies(const Json& health) {
  if (!health.contains("healing")) return "unknown";
  const Json& healing = health["healing"];
  return fmt::format("{} missing ({}), {} away, {} blobs lost, {} healed",
                     TextAt(healing, "copies_missing"), FormatSize(healing["bytes_missing"]),
                     TextAt(healing, "copies_away"), TextAt(healing, "blobs_lost"),
                     FormatSize(healing["bytes_copied"]));
}

void ShowHealth(const Json& health) {
  const Json& metadata = health["metadata"];
  const Json& workers = health["workers"];
  std::vector<std::string> versions;
  for (const auto& [version, count] : health["versions"].items()) {
    versions.push_back(fmt::format("{} in {} processes", version, count.dump()));
  }
  std::vector<std::vector<std::string>> rows{
      {"etcd", fmt::format("{}, {}", metadata["quorum"] ? "quorum" : "no quorum",
                           CountIn(metadata["members"], "voting"))},
      {"coordinators", CountIn(health["coordinators"], "ready")},
      {"workers", fmt::format("{} live, {} draining, {} silent", TextAt(workers, "live"),
                              TextAt(workers, "draining"), TextAt(workers, "silent"))},
      {"versions", fmt::to_string(fmt::join(versions, ", "))},
      {"copies", Copies(health)}};
  for (const Json shared = metadata.value("shared_racks", Json::object());
       const auto& [rack, hosts] : shared.items()) {
    rows.push_back(
        {"rack " + rack, fmt::format("has the metadata hosts {}",
                                     fmt::join(hosts.get<std::vector<std::string>>(), ", "))});
  }
  for (const Json& team : health["teams"]) {
    const uint64_t quota = team["stored_bytes_max"];
    rows.push_back({"team " + TextAt(team, "name"),
                    FormatSize(team["stored_bytes"]) +
                        (quota == 0 ? ", no quota" : " of " + FormatSize(quota))});
  }
  for (const Json& problem : health["problems"]) rows.push_back({"problem", problem});
  PrintTable(rows);
}

void CheckHealthy(const Json& health) {
  if (!health["healthy"]) throw Error(ErrorKind::kUnavailable, "the cluster is not healthy");
}

Task<Json> ListEvents(ApiClient& api, const Arguments& arguments) {
  return api.SendForJson({.method = "GET",
                          .path = "/v1/events",
                          .query = {{"team", arguments.team},
                                    {"kind", arguments.kind},
                                    {"limit", std::to_string(arguments.limit)}}});
}

std::string Who(const Json& event) {
  const std::string team = event["by_team"];
  const std::string token = event["by_token"];
  if (token.empty()) return event["action"] == "request.refused" ? "-" : "eshuf";
  return team.empty() || team == token ? token : team + '/' + token;
}

void ShowEvents(const Json& listing) {
  std::vector<std::vector<std::string>> rows{
      {"TIME", "TEAM", "ACTION", "SUBJECT", "BY", "FROM", "DETAIL"}};
  for (const Json& event : listing["events"]) {
    rows.push_back({UtcTime(event["time"]), event["team"], event["action"], event["subject"],
                    Who(event), event["from"], event["detail"]});
  }
  PrintTable(rows);
}

}  // namespace

void AddWatchCommands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  AddApiCommand(app, "health", "Check the whole cluster; fails unless all is well", arguments,
                Health, ShowHealth, CheckHealthy);
  CLI::App& events = AddApiCommand(app, "events", "List who did what, newest first", arguments,
                                   ListEvents, ShowEvents);
  events.add_option("--team", arguments->team, "Only this team's");
  events.add_option("--kind", arguments->kind,
                    "Only cluster, dataset, job, request, team or token");
  events.add_option("--limit", arguments->limit, "At most this many (default 100)")
      ->transform(WholeNumber(1, kEventsKept));
}

}  // namespace eshuf
