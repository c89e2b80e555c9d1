// eshuf workers, drain, undrain and orphans.
#include <fmt/core.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "app/cli/api_command.h"
#include "app/cli/backup_commands.h"
#include "app/cli/commands.h"
#include "app/cli/table.h"
#include "app/cli/team_commands.h"
#include "app/cli/watch_commands.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

struct Arguments {
  std::string worker;
  bool wait = false;
  bool remove = false;
};

Task<Json> ListWorkers(ApiClient& api, const Arguments& /*arguments*/) {
  return api.Get("/v1/workers");
}

std::string StateOf(const Json& worker) {
  if (!worker["live"])
    return fmt::format("silent for {:.0f} s", worker.value("silent_seconds", 0.0));
  return worker["draining"] ? "draining" : "live";
}

void ShowWorkers(const Json& listing) {
  std::vector<std::vector<std::string>> rows = {{"WORKER", "ADDRESS", "MACHINE", "RACK", "STATE",
                                                 "MEMORY", "PEAK RSS", "DISK FREE", "SENT", "CPU",
                                                 "LATENESS"}};
  for (const Json& worker : listing["workers"]) {
    rows.push_back({worker["name"], worker["address"], worker["machine"],
                    worker["rack"].is_null() ? "-" : TextAt(worker, "rack"), StateOf(worker),
                    FormatSize(worker["memory_bytes"]), FormatSize(worker["peak_rss_bytes"]),
                    FormatSize(worker["disk_free_bytes"]), FormatSize(worker["bytes_sent"]),
                    fmt::format("{:.1f} s", worker.value("cpu_seconds", 0.0)),
                    fmt::format("{:.1f}", worker.value("lateness", 0.0))});
  }
  PrintTable(rows);
  if (!listing["slowest"].is_null()) {
    fmt::print("Slowest: {}, for which jobs have lately waited most\n", TextAt(listing, "slowest"));
  }
}

std::string DrainPath(const Arguments& arguments) {
  return "/v1/workers/" + PercentEncode(arguments.worker) + "/drain";
}

Task<Json> Drain(ApiClient& api, const Arguments& arguments) {
  Json worker = co_await api.SendForJson({.method = "PUT", .path = DrainPath(arguments)});
  if (!arguments.wait) co_return worker;
  for (std::string shown;;) {
    co_await api.host().Sleep(500ms);
    const Json report = co_await api.Get("/v1/healing");
    const Json& drains = report.at("drains");
    const auto drain = drains.find(worker.at("id"));
    if (drain == drains.end()) {
      throw Error(ErrorKind::kConflict, "{} was undrained meanwhile, or has a new, empty folder",
                  arguments.worker);
    }
    const std::string wait = *drain;
    if (wait.empty()) break;
    if (std::exchange(shown, wait) != wait) fmt::print(stderr, "Waiting for {}\n", wait);
  }
  worker["drained"] = true;
  co_return worker;
}

Task<Json> Undrain(ApiClient& api, const Arguments& arguments) {
  return api.Delete(DrainPath(arguments));
}

void ShowDraining(const Json& worker) {
  const char* state = worker["draining"] ? "takes no new data" : "takes data again";
  if (worker.value("drained", false)) state = "holds nothing that is needed, and can be stopped";
  fmt::print("{} {}\n", TextAt(worker, "name"), state);
}

Task<Json> Orphans(ApiClient& api, const Arguments& arguments) {
  return arguments.remove ? api.Delete("/v1/orphans") : api.Get("/v1/orphans");
}

void ShowOrphans(const Json& listing) {
  std::vector<std::vector<std::string>> rows = {{"DATASET OR JOB", "WORKERS"}};
  for (const Json& orphan : listing["orphans"]) {
    rows.push_back({orphan["id"], TextAt(orphan, "workers")});
  }
  if (rows.size() == 1) return fmt::print("The workers that answer hold no orphans\n");
  PrintTable(rows);
  fmt::print("{}\n", listing["removed"] ? "The workers now delete these"
                                        : "`eshuf orphans --remove` deletes these for good");
}

}  // namespace

void AddAdminCommands(CLI::App& app) {
  AddTeamCommands(app);
  AddWatchCommands(app);
  const auto arguments = std::make_shared<Arguments>();
  AddApiCommand(app, "workers", "List the workers", arguments, ListWorkers, ShowWorkers);
  CLI::App& drain = AddApiCommand(app, "drain", "Move a worker's data to the others", arguments,
                                  Drain, ShowDraining);
  drain.add_option("WORKER", arguments->worker, "The worker's name")->required();
  drain.add_flag("--wait", arguments->wait, "Return when it can be stopped");
  AddApiCommand(app, "undrain", "Let a worker take data again", arguments, Undrain, ShowDraining)
      .add_option("WORKER", arguments->worker, "The worker's name")
      ->required();
  AddBackupCommands(app);
  AddApiCommand(app, "orphans", "List the data that a restore has left without metadata", arguments,
                Orphans, ShowOrphans)
      .add_flag("--remove", arguments->remove,
                "Delete it, so that no later backup can bring it back");
}

}  // namespace eshuf
