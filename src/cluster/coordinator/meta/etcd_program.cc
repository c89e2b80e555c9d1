#include "cluster/coordinator/meta/etcd_program.h"

#include <unistd.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <sstream>
#include <string>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

// The oldest that eshuf has been run with, and the first whose changes have not been read.
constexpr EtcdVersion kOldestOf34{3, 4, 23};
constexpr EtcdVersion kOldestOf35{3, 5, 16};
constexpr EtcdVersion kTooNew{3, 8, 0};

std::filesystem::path Locate() {
  std::filesystem::path beside =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("etcd");
  if (access(beside.c_str(), X_OK) == 0) return beside;

  const char* path = std::getenv("PATH");
  std::istringstream folders(path == nullptr ? "" : path);
  for (std::string folder; std::getline(folders, folder, ':');) {
    std::filesystem::path program = std::filesystem::path(folder) / "etcd";
    if (program.is_absolute() && access(program.c_str(), X_OK) == 0) return program;
  }
  throw Error(ErrorKind::kNotFound,
              "etcd is neither at {} nor on PATH; scripts/build puts it beside eshuf",
              beside.string());
}

std::string FirstLineOfVersion(const std::filesystem::path& program) {
  const std::string command =
      fmt::format("env -i '{}' --version", boost::replace_all_copy(program.string(), "'", "'\\''"));
  // NOLINTNEXTLINE(cert-env33-c): the path is quoted.
  const std::unique_ptr<FILE, int (*)(FILE*)> output(popen(command.c_str(), "re"), pclose);
  std::array<char, 200> line{};
  if (!output || fgets(line.data(), line.size(), output.get()) == nullptr) return "";
  return boost::trim_copy(std::string(line.data()));
}

}  // namespace

EtcdVersion ParseEtcdVersion(const std::string& text) {
  EtcdVersion version{};
  char dot = 0;
  std::istringstream(text.substr(text.rfind(' ') + 1)) >> version[0] >> dot >> version[1] >> dot >>
      version[2];
  return version;
}

EtcdProgram FindEtcdProgram() {
  const std::filesystem::path program = Locate();
  const std::string version_line = FirstLineOfVersion(program);
  const EtcdVersion version = ParseEtcdVersion(version_line);
  if (version < (version[1] == 5 ? kOldestOf35 : kOldestOf34) || version >= kTooNew) {
    throw Error(
        ErrorKind::kInvalid,
        "{} says '{}', and eshuf needs etcd 3.4 from 3.4.23, 3.5 from 3.5.16, 3.6 or 3.7; put one "
        "beside eshuf",
        program.string(), version_line);
  }
  return {program, version};
}

}  // namespace eshuf
