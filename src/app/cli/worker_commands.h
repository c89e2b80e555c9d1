// eshuf workers, drain, undrain and maintain.
#pragma once

#include <CLI/CLI.hpp>

namespace eshuf {

void AddWorkerCommands(CLI::App& app);

}  // namespace eshuf
