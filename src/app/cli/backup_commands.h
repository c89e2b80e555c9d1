#pragma once

#include <CLI/CLI.hpp>

namespace eshuf {

// backup and restore.
void AddBackupCommands(CLI::App& app);

}  // namespace eshuf
