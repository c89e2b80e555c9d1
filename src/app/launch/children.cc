#include "app/launch/children.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "runtime/base/error.h"

namespace eshuf {

Children::Children(LaunchFolder folder, Bond bond, std::string secret)
    : folder_(std::move(folder)),
      bond_(bond),
      secret_(std::move(secret)),
      program_(std::filesystem::read_symlink("/proc/self/exe")) {}

void Children::Start(ProcessId process) {
  std::vector<std::string> arguments{program_,
                                     kRunProcessCommand,
                                     std::string(NameOf(process.role)),
                                     std::to_string(process.index),
                                     "--dir",
                                     folder_.path()};
  const Descriptor secret = MemoryFile(secret_);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, secret.get(), STDIN_FILENO);
  if (bond_ == Bond::kDetached) {
    posix_spawn_file_actions_addopen(&files, STDERR_FILENO, folder_.LogOf(process).c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, 0600);
  } else {
    arguments.push_back(fmt::format("--parent={}", getpid()));
  }
  posix_spawn_file_actions_adddup2(&files, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&files, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  if (bond_ == Bond::kDetached) posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  pid_t pid = 0;
  const int failure =
      posix_spawn(&pid, program_.c_str(), &files, &attributes, CStrings(arguments).data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (failure != 0) throw SystemError(failure, "starting " + process.Name());
  pids_[process] = pid;
}

std::vector<Children::Ended> Children::Reap() {
  std::vector<Ended> ended;
  int status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
    // As a container's first process, this one also inherits the orphans of others.
    const auto child = std::ranges::find(pids_, pid, &decltype(pids_)::value_type::second);
    if (child == pids_.end()) continue;
    ended.push_back({child->first, WIFEXITED(status)
                                       ? fmt::format("exited with status {}", WEXITSTATUS(status))
                                       : fmt::format("was ended by signal {}", WTERMSIG(status))});
    pids_.erase(child);
  }
  return ended;
}

void Children::KillAll() {
  for (const auto& [process, pid] : std::exchange(pids_, {})) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
}

std::vector<char*> CStrings(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace eshuf
