#include "records/files/process_mark.h"

#include <fmt/format.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

// Stands for the processes to which a process id means what it does to us: those of this host, boot
// and PID namespace. Random if they cannot be told.
std::string ProcessSpace() {
  utsname host{};
  uname(&host);
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code error;
  const std::string space = std::filesystem::read_symlink("/proc/self/ns/pid", error);
  if (boot.empty() || error) return Hex(SecureRandomBytes(32));
  return Hex(Sha256(fmt::format("{} {} {}", &host.nodename[0], boot, space)));
}

}  // namespace

std::string MarkOfThisProcess(std::string_view token) {
  return fmt::format("{} {} {}", token, ProcessSpace(), getpid());
}

bool HasProcessEnded(const std::string& mark) {
  std::string token;
  std::string space;
  pid_t pid = 0;
  std::istringstream(mark) >> token >> space >> pid;
  return space == ProcessSpace() && pid > 0 && kill(pid, 0) != 0 && errno == ESRCH;
}

}  // namespace eshuf
