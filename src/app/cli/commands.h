// The groups of subcommands. A command reports failure by throwing an Error.
#pragma once

namespace CLI {
class App;
}  // namespace CLI

namespace eshuf {

// Adds them all. The man page and the shell completion are generated from the result.
void DefineProgram(CLI::App& app);

void AddShuffleCommand(CLI::App& app);
void AddDatasetCommands(CLI::App& app);
void AddJobCommands(CLI::App& app);
void AddReadCommands(CLI::App& app);
void AddShowCommand(CLI::App& app);
void AddDecodeRowsCommand(CLI::App& app);
void AddAuditCommand(CLI::App& app);
void AddClusterCommands(CLI::App& app);
void AddAdminCommands(CLI::App& app);

}  // namespace eshuf
