#include "sim/source_files.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "runtime/base/bytes.h"
#include "runtime/io/descriptor.h"

namespace eshuf::sim {
namespace {

namespace fs = std::filesystem;

constexpr int kFolderDescriptor = 200;
constexpr std::string_view kFilePrefix = "/proc/self/fd/200/file-";  // Through that descriptor.

void Write(const std::string& path, std::string_view bytes) {
  std::ofstream(path, std::ios::binary) << bytes;
  fs::last_write_time(path, fs::file_time_type::clock::from_sys(std::chrono::sys_seconds()));
}

}  // namespace

SourceFiles::SourceFiles(const Records& records, uint64_t parts, uint64_t files_in_a_part)
    : folder_(fs::absolute(fs::temp_directory_path()) / fmt::format("eshuf-sim-{}", getpid())),
      parts_(parts) {
  fs::create_directories(folder_);
  CHECK(dup2(Descriptor(open(folder_.c_str(), O_PATH), "a folder").get(), kFolderDescriptor) >= 0);
  fs::current_path("/");  // A dataset notes its client's folder.
  const uint64_t count = parts * files_in_a_part;
  for (uint64_t index = 0; index < count; ++index) {
    files_.push_back({.path = fmt::format("{}{:03}.txt", kFilePrefix, index),
                      .bytes = records.Slice(ShareStart(records.size(), index, count),
                                             ShareStart(records.size(), index + 1, count))});
    parts_[index / files_in_a_part].push_back(files_.back().path);
  }
  Mend();
}

SourceFiles::~SourceFiles() {
  close(kFolderDescriptor);
  fs::remove_all(folder_);
}

void SourceFiles::Spoil(Dice& dice) {
  const File& file = files_[dice.Below(files_.size())];
  if (dice.Percent(25)) return void(fs::remove(file.path));
  std::string bytes(file.bytes);
  char& byte = bytes[dice.Below(bytes.size())];
  byte = byte == '~' ? '!' : '~';
  Write(file.path, bytes);
}

void SourceFiles::Mend() {
  for (const File& file : files_) Write(file.path, file.bytes);
}

// Replaces the C library's realpath, so that these files and their folder resolve to themselves. A
// load stores a hash of each resolved path, and the folder's own name differs from process to
// process.
char* RealPath(const char* path, char* resolved) __asm__("realpath");
char* RealPath(const char* path, char* resolved) {
  if (resolved == nullptr && std::string_view(path).starts_with(kFilePrefix)) {
    return access(path, F_OK) == 0 ? strdup(path) : nullptr;
  }
  const std::string_view folder = kFilePrefix.substr(0, kFilePrefix.rfind('/'));
  if (resolved == nullptr && path == fmt::format("{}/.", folder)) {
    return strndup(folder.data(), folder.size());
  }
  return reinterpret_cast<decltype(&RealPath)>(dlsym(RTLD_NEXT, "realpath"))(path, resolved);
}

// Replaces stat too, so that a unit's stamp, which names its note, is the same in every run.
int Stat(const char* path, struct stat* status) __asm__("stat");
int Stat(const char* path, struct stat* status) {
  static const auto kReal = reinterpret_cast<decltype(&Stat)>(dlsym(RTLD_NEXT, "stat"));
  const int result = kReal(path, status);
  if (result == 0 && std::string_view(path).starts_with(kFilePrefix)) {
    status->st_ctim = {.tv_sec = 1, .tv_nsec = 1};
    status->st_ino = std::strtoul(path + kFilePrefix.size(), nullptr, 10);
  }
  return result;
}

}  // namespace eshuf::sim
