#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <exception>
#include <nlohmann/json.hpp>
#include <span>
#include <string_view>

#include "app/cli/arrow_program.h"
#include "app/cli/commands.h"
#include "app/cli/missing_values.h"
#include "app/cli/mistyped_commands.h"
#include "app/cli/table.h"
#include "records/input/parquet_library.h"
#include "runtime/base/error.h"
#include "runtime/net/http.h"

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

// Standard output stays as it is, since a command may have printed its result before it failed.
void TellCodeIfAsked(std::span<char*> arguments, const eshuf::Error& error) {
  const auto options_end = std::ranges::find(arguments, std::string_view("--"));
  if (std::find(arguments.begin(), options_end, std::string_view("--json")) == options_end) return;
  const bool only_ascii = true;  // A file's name must not steer a terminal.
  fmt::print(
      stderr, "{}\n",
      eshuf::JsonOf(error).dump(-1, ' ', only_ascii, nlohmann::json::error_handler_t::replace));
}

int Run(int argc, char** argv) {
  FillClosedStreams();
  IgnoreFailuresOfStandardError();
  CLI::App app;
  eshuf::DefineProgram(app);
  eshuf::RefuseUnknownCommands(app, {argv + 1, argv + argc});
  eshuf::RefuseMissingValues(app, {argv, argv + argc});
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    const int status = app.exit(error);  // It is 0 for --help.
    if (status != 0)
      TellCodeIfAsked({argv, argv + argc}, {eshuf::ErrorKind::kInvalid, "{}", error.what()});
    return status;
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
    const auto* known = dynamic_cast<const eshuf::Error*>(&error);
    TellCodeIfAsked({argv, argv + argc},
                    known != nullptr
                        ? *known
                        : eshuf::Error(eshuf::ErrorKind::kUnavailable, "{}", error.what()));
    return 1;
  }
}
