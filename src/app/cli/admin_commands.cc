// eshuf orphans, and the list of the administrator's other commands.
#include <fmt/core.h>

#include <vector>

#include "app/cli/api_command.h"
#include "app/cli/backup_commands.h"
#include "app/cli/commands.h"
#include "app/cli/table.h"
#include "app/cli/team_commands.h"
#include "app/cli/watch_commands.h"
#include "app/cli/worker_commands.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

struct Arguments {
  bool remove = false;
};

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
  fmt::print("{}\n", listing["removed"]
                         ? "The workers now delete these"
                         : "Restore the newest backup first, which may bring these back. "
                           "`eshuf orphans --remove` deletes them for good");
}

}  // namespace

void AddAdminCommands(CLI::App& app) {
  AddTeamCommands(app);
  AddWatchCommands(app);
  const auto arguments = std::make_shared<Arguments>();
  AddWorkerCommands(app);
  AddBackupCommands(app);
  AddApiCommand(app, "orphans", "List the data that a restore has left without metadata", arguments,
                Orphans, ShowOrphans)
      .add_flag("--remove", arguments->remove,
                "Delete it, so that no later backup can bring it back");
}

}  // namespace eshuf
