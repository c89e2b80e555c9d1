#include "app/cli/commands.h"

#include <CLI/CLI.hpp>

#include "cluster/worker/load/rows_helper.h"

namespace eshuf {

void DefineProgram(CLI::App& app) {
  app.name("eshuf");
  app.description(
      "Shuffles training data: exactly, reproducibly, and with every order equally likely.");
  app.set_version_flag("--version", "eshuf " ESHUF_VERSION);
  app.require_subcommand(1);
  AddShuffleCommand(app);
  AddDatasetCommands(app);
  AddJobCommands(app);
  AddReadCommands(app);
  AddShowCommand(app);
  AddDecodeRowsCommand(app);
  app.add_subcommand(kRowsHelperCommand)->group("")->callback(RunRowsHelper);
  AddAuditCommand(app);
  AddClusterCommands(app);
  AddAdminCommands(app);
}

}  // namespace eshuf
