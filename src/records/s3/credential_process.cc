#include "records/s3/credential_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cctype>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <nlohmann/json.hpp>
#include <utility>
#include <vector>

#include "records/s3/times.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "runtime/io/descriptor.h"
#include "runtime/io/environment.h"

namespace eshuf {
namespace {

constexpr std::chrono::seconds kTimeout{60};
constexpr size_t kOutputBytesMax = 64 * kKiB;

// A worker's memory limit is too small for a program such as the AWS CLI, so the shell lifts it.
constexpr const char* kLauncher = R"(ulimit -d "`ulimit -Hd`"; exec "$@")";

Error Failure(std::string_view what) { return {ErrorKind::kDenied, "credential_process {}", what}; }

std::vector<std::string> WordsOf(const std::string& command) {
  std::vector<std::string> words;
  bool in_word = false;
  char quote = 0;
  for (size_t i = 0; i < command.size(); ++i) {
    const char letter = command[i];
    const bool was_in_word =
        std::exchange(in_word, quote != 0 || std::isspace(static_cast<unsigned char>(letter)) == 0);
    if (!in_word) continue;
    if (!was_in_word) words.emplace_back();
    if (letter == '\\' && quote != '\'' && i + 1 < command.size() &&
        (quote == 0 || command[i + 1] == '"' || command[i + 1] == '\\')) {
      words.back() += command[++i];
    } else if (quote == 0 ? letter == '"' || letter == '\'' : letter == quote) {
      quote = quote == 0 ? letter : '\0';
    } else {
      words.back() += letter;
    }
  }
  if (quote != 0) throw Failure("has a quote that is not closed");
  return words;
}

// With a null after the last.
std::vector<char*> PointersTo(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  for (size_t i = 0; i < strings.size(); ++i) pointers[i] = strings[i].data();
  return pointers;
}

// Its standard input is empty, since ours may hold records. Its standard error is ours.
pid_t Start(const std::string& command, int output) {
  std::vector<std::string> words = WordsOf(command);
  words.insert(words.begin(), {"sh", "-c", kLauncher, "credential_process"});
  std::vector<std::string> variables = UsersEnvironment();
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&files, output, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int failure = posix_spawn(&pid, "/bin/sh", &files, nullptr, PointersTo(words).data(),
                                  PointersTo(variables).data());
  posix_spawn_file_actions_destroy(&files);
  if (failure != 0) throw SystemError(failure, "starting the credential_process");
  return pid;
}

// No value if the end does not come in time, or within kOutputBytesMax.
std::optional<std::string> ReadToEnd(int pipe) {
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  std::string text;
  while (std::chrono::steady_clock::now() < deadline && text.size() <= kOutputBytesMax) {
    pollfd readable{.fd = pipe, .events = POLLIN};
    if (poll(&readable, 1, /*timeout=*/1000) <= 0) continue;
    std::array<char, 4096> piece{};
    const ssize_t count = read(pipe, piece.data(), piece.size());
    if (count == 0) return text;
    if (count > 0) text.append(piece.data(), count);
  }
  return std::nullopt;
}

std::string OutputOf(const std::string& command) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw SystemError(errno, "credential_process");
  const Descriptor reading(ends[0], "a pipe");
  const pid_t pid = Start(command, Descriptor(ends[1], "a pipe").get());
  const std::optional<std::string> output = ReadToEnd(reading.get());
  if (!output) kill(pid, SIGKILL);
  int status = 0;
  while (waitpid(pid, &status, 0) < 0 && errno == EINTR) {
  }
  if (!output) {
    throw Failure(fmt::format("took over {} s, or printed too much", kTimeout.count()));
  }
  if (WIFSIGNALED(status)) throw Failure(fmt::format("was ended by signal {}", WTERMSIG(status)));
  if (status != 0) throw Failure(fmt::format("exited with status {}", WEXITSTATUS(status)));
  return *output;
}

}  // namespace

IssuedKeys RunCredentialProcess(const std::string& command) {
  nlohmann::json json = nlohmann::json::parse(OutputOf(command), nullptr, false);
  const auto text = [&](const char* name) {
    return json[name].is_string() ? json[name].get<std::string>() : "";
  };
  if (!json.is_object() || json["Version"] != 1 || text("AccessKeyId").empty() ||
      text("SecretAccessKey").empty()) {
    throw Failure("printed no JSON with Version 1, AccessKeyId and SecretAccessKey");
  }
  IssuedKeys keys{.credentials = {.access_key = text("AccessKeyId"),
                                  .secret_key = text("SecretAccessKey"),
                                  .session_token = text("SessionToken")}};
  if (json["Expiration"].is_null()) return keys;
  keys.expires = ParseZonedTime(text("Expiration"));
  if (!keys.expires) throw Failure("printed an Expiration that is not like 2030-01-31T12:00:00Z");
  return keys;
}

}  // namespace eshuf
