#include "app/cli/worker_commands.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "app/cli/api_command.h"
#include "app/cli/ask_together.h"
#include "app/cli/option_checks.h"
#include "app/cli/table.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kMaintenanceSecondsMax = 30 * 86'400UL;  // As the API has it.

struct Arguments {
  std::vector<std::string> workers;
  std::string rack;
  bool wait = false;
  uint64_t seconds = 0;
};

Task<Json> ListWorkers(ApiClient& api, const Arguments& /*arguments*/) {
  return api.Get("/v1/workers");
}

std::string StateOf(const Json& worker) {
  std::string state = worker["draining"] ? "draining" : "live";
  if (!worker["live"])
    state = fmt::format("silent for {:.0f} s", worker.value("silent_seconds", 0.0));
  return worker["maintained_until"].is_null() ? state : state + ", in maintenance";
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

Task<std::vector<std::string>> Chosen(ApiClient& api, const Arguments& arguments) {
  std::set<std::string> names(arguments.workers.begin(), arguments.workers.end());
  if (!arguments.rack.empty()) {
    HttpRequest request{
        .method = "GET", .path = "/v1/workers", .query = {{"rack", arguments.rack}}};
    const Json listing = co_await api.SendForJson(std::move(request));
    if (listing.at("workers").empty()) {
      throw Error(ErrorKind::kNotFound, "no worker is in a rack named {}", arguments.rack);
    }
    for (const Json& worker : listing.at("workers")) names.insert(TextAt(worker, "name"));
  }
  if (names.empty()) throw Error(ErrorKind::kInvalid, "name a WORKER, or give --rack");
  co_return std::vector(names.begin(), names.end());
}

Task<> AskOne(ApiClient& api, HttpRequest request, Json& answer) {
  Result<Json> result = co_await Try(api.SendForJson(std::move(request)));
  if (!result.Is(ErrorKind::kNotFound)) answer = std::move(result.value());
}

// Sends `request` for each chosen worker, whose address its path continues. One wrong name stops
// none of the others, since their machines may have only minutes left.
Task<std::vector<Json>> AskForEach(ApiClient& api, const Arguments& arguments,
                                   HttpRequest request) {
  const std::vector<std::string> names = co_await Chosen(api, arguments);
  std::vector<Json> answers(names.size());
  co_await AskTogether(api.host(), names.size(), [&](size_t index) {
    HttpRequest one = request;
    one.path = "/v1/workers/" + PercentEncode(names[index]) + request.path;
    return AskOne(api, std::move(one), answers[index]);
  });
  std::vector<std::string> unknown;
  for (size_t index = 0; index < names.size(); ++index) {
    if (answers[index].is_null()) unknown.push_back(names[index]);
  }
  if (unknown.empty()) co_return answers;
  throw Error(ErrorKind::kNotFound, "no worker named {}{}", fmt::join(unknown, ", "),
              unknown.size() < names.size() ? "; the command was applied to the others" : "");
}

Json Together(const Arguments& arguments, std::vector<Json> answers) {
  if (arguments.workers.size() == 1 && arguments.rack.empty()) return answers.front();
  return {{"workers", std::move(answers)}};
}

Json Each(const Json& answer) { return answer.value("workers", Json::array({answer})); }

// What the first of the workers that is still needed waits for. Empty if none is.
std::string WaitOf(const std::vector<Json>& workers, const Json& drains) {
  for (const Json& worker : workers) {
    const auto drain = drains.find(worker.at("id"));
    if (drain == drains.end()) {
      throw Error(ErrorKind::kConflict, "{} was undrained meanwhile, or has a new, empty folder",
                  TextAt(worker, "name"));
    }
    const std::string wait = *drain;
    if (wait.empty()) continue;
    return workers.size() == 1 ? wait : fmt::format("{} ({})", wait, TextAt(worker, "name"));
  }
  return "";
}

Task<Json> Drain(ApiClient& api, const Arguments& arguments) {
  HttpRequest request{.method = "PUT", .path = "/drain"};
  std::vector<Json> workers = co_await AskForEach(api, arguments, std::move(request));
  if (!arguments.wait) co_return Together(arguments, std::move(workers));
  for (std::string shown;;) {
    co_await api.host().Sleep(kHeartbeatInterval);
    const Json report = co_await api.Get("/v1/healing");
    const std::string wait = WaitOf(workers, report.at("drains"));
    if (wait.empty()) break;
    if (std::exchange(shown, wait) != wait) fmt::print(stderr, "Waiting for {}\n", wait);
  }
  for (Json& worker : workers) worker["drained"] = true;
  co_return Together(arguments, std::move(workers));
}

Task<Json> Undrain(ApiClient& api, const Arguments& arguments) {
  HttpRequest request{.method = "DELETE", .path = "/drain"};
  co_return Together(arguments, co_await AskForEach(api, arguments, std::move(request)));
}

void ShowDraining(const Json& answer) {
  for (const Json& worker : Each(answer)) {
    const char* state = worker["draining"] ? "takes no new data" : "takes data again";
    if (worker.value("drained", false)) state = "holds nothing that is needed, and can be stopped";
    fmt::print("{} {}\n", TextAt(worker, "name"), state);
  }
}

Task<Json> Maintain(ApiClient& api, const Arguments& arguments) {
  if (arguments.seconds > kMaintenanceSecondsMax) {
    throw Error(ErrorKind::kInvalid,
                "--for may be at most 30d; drain a worker that stays away longer");
  }
  HttpRequest request{.method = "PUT", .path = "/maintenance"};
  request.body = Json{{"seconds", arguments.seconds}}.dump();
  co_return Together(arguments, co_await AskForEach(api, arguments, std::move(request)));
}

void ShowMaintenance(const Json& answer) {
  for (const Json& worker : Each(answer)) {
    const Json& until = worker["maintained_until"];
    if (until.is_null()) {
      fmt::print("{} is not in maintenance\n", TextAt(worker, "name"));
    } else {
      fmt::print("{} is in maintenance until {:%F %T} UTC\n", TextAt(worker, "name"),
                 fmt::gmtime(until.get<time_t>()));
    }
  }
}

CLI::App& WithChoice(CLI::App& command, Arguments& arguments) {
  command.add_option("WORKER", arguments.workers, "The workers' names");
  command.add_option("--rack", arguments.rack, "All workers of this rack");
  return command;
}

}  // namespace

void AddWorkerCommands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  AddApiCommand(app, "workers", "List the workers", arguments, ListWorkers, ShowWorkers);
  WithChoice(AddApiCommand(app, "drain", "Move workers' data to the others", arguments, Drain,
                           ShowDraining),
             *arguments)
      .add_flag("--wait", arguments->wait, "Return when they can be stopped");
  WithChoice(AddApiCommand(app, "undrain", "Let workers take data again", arguments, Undrain,
                           ShowDraining),
             *arguments);
  WithChoice(AddApiCommand(app, "maintain", "Let workers be away without replacing their copies",
                           arguments, Maintain, ShowMaintenance),
             *arguments)
      .add_option("--for", arguments->seconds, "For so long, such as 30m; 0s ends it")
      ->transform(SecondsWithUnit())
      ->required();
}

}  // namespace eshuf
