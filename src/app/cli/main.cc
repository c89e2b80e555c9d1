#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cerrno>
#include <cstdio>
#include <exception>
#include <span>
#include <string>
#include <vector>

#include "app/cli/arrow_program.h"
#include "app/cli/commands.h"
#include "app/cli/missing_values.h"
#include "app/cli/mistyped_commands.h"
#include "app/cli/table.h"
#include "records/input/parquet_library.h"
#include "runtime/base/error.h"

namespace {

// Or else the next file or socket would take a closed stream's number, and be written to as that.
// Input and output are opened the wrong way round, so that using them still fails.
void FillClosedStreams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0)
      open("/dev/null", stream == STDOUT_FILENO ? O_RDONLY : O_WRONLY);
  }
}

// A notice that cannot be written, as to a log on a full disk, must not stop the work.
void IgnoreFailuresOfStandardError() {
  const auto write_if_possible = [](void* /*cookie*/, const char* bytes, size_t size) {
    [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, bytes, size);
    return static_cast<ssize_t>(size);
  };
  stderr = fopencookie(nullptr, "w", {.write = write_if_possible});
  std::setvbuf(stderr, nullptr, _IONBF, 0);
}

// CLI11 takes a value in brackets for a list, so the pattern `[12]` would name the dataset `12`.
// Such a word gets a last byte that no argument can have, and each option takes that off again.
constexpr char kNoList = '\0';

void UnmarkValues(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    option->transform([](std::string value) {
      std::erase(value, kNoList);
      return value;
    });
  }
  for (CLI::App* command : app.get_subcommands({})) UnmarkValues(*command);
}

// In CLI11's order, which is from the last.
std::vector<std::string> MarkedWords(std::span<char* const> arguments) {
  std::vector<std::string> words(arguments.rbegin(), arguments.rend());
  for (std::string& word : words) {
    if (word.ends_with(']')) word += kNoList;
  }
  return words;
}

int Run(int argc, char** argv) {
  FillClosedStreams();
  IgnoreFailuresOfStandardError();
  CLI::App app;
  eshuf::DefineProgram(app);
  eshuf::RefuseUnknownCommands(app, {argv + 1, argv + argc});
  eshuf::RefuseMissingValues(app, {argv, argv + argc});
  UnmarkValues(app);
  try {
    app.parse(MarkedWords({argv + 1, argv + argc}));
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const eshuf::ArrowNeeded&) {
    eshuf::RunAsArrowProgram(argv);
  }
  if (std::fflush(stdout) != 0) throw eshuf::SystemError(errno, "standard output");
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return Run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "eshuf: {}\n", eshuf::Printable(error.what(), "\n"));
    return 1;
  }
}
