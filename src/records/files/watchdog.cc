#include "records/files/watchdog.h"

#include <mntent.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <array>
#include <exception>
#include <list>
#include <mutex>
#include <optional>
#include <set>
#include <string_view>

#include "records/files/call_thread.h"
#include "records/files/posix_files.h"
#include "records/s3/read_monitor.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// With so many on one mount, the whole file system may hang.
constexpr size_t kSilentFoldersSuspect = 3;

// With a slash at its end.
std::string FolderOf(std::string_view path) {
  if (path.starts_with(posix::kNoLinks)) path.remove_prefix(posix::kNoLinks.size());
  return std::string(path.substr(0, path.rfind('/') + 1));
}

// The deepest folder that holds both, or is one and holds the other.
std::string FolderAround(std::string_view a, std::string_view b) {
  return FolderOf(a.substr(0, std::ranges::mismatch(a, b).in1 - a.begin()));
}

// By the path's text alone, since asking the file system might hang too.
std::string MountOf(std::string_view path) {
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent("/proc/self/mounts", "re"),
                                                          endmntent);
  std::string longest;
  mntent entry{};
  std::array<char, 4 * kKiB> text{};
  while (table && getmntent_r(table.get(), &entry, text.data(), text.size()) != nullptr) {
    const std::string mount = std::string(entry.mnt_dir) + '/';
    if (path.starts_with(mount) && mount.size() > longest.size()) longest = mount;
  }
  return longest;
}

// Returns once the folder's server has answered, if only with an error. Mounted buckets answer
// `statfs` with constants, and a client that has all of a folder's names answers a look-up itself.
void AskServerOf(const std::string& folder) {
  struct statfs space{};
  statfs(folder.c_str(), &space);
  const std::string never_cached = folder + ".eshuf-probe-" + Hex(SecureRandomBytes(8));
  struct stat status{};
  lstat(never_cached.c_str(), &status);
}

class HungCalls {
 public:
  void Add(const std::string& path, ThreadedCall call) {
    const std::string folder = FolderOf(path);
    const std::string mount = MountOf(folder);
    std::unique_lock lock(mutex_);
    calls_.push_back({.folder = folder, .mount = mount, .call = std::move(call)});
    const std::optional<std::string> around = AroundSilent(mount, kSilentFoldersSuspect);
    if (!around || IsAllClosed(*around, mount)) return;
    lock.unlock();
    ThreadedCall probe([all = *around] { AskServerOf(all); });
    if (probe.EndsWithin(kPingTimeout)) return;
    lock.lock();
    calls_.push_back(
        {.folder = *around, .mount = mount, .is_probe = true, .call = std::move(probe)});
  }

  void RefuseNear(const std::string& path) {
    const std::scoped_lock lock(mutex_);
    calls_.remove_if([](const Hung& hung) { return hung.call.EndsWithin(0s); });
    if (calls_.empty()) return;
    const std::string folder = FolderOf(path);
    if (std::ranges::count(calls_, folder, &Hung::folder) > 0 ||
        IsAllClosed(folder, MountOf(folder))) {
      throw Error(ErrorKind::kUnavailable, "{}: its file system still does not answer", path);
    }
  }

 private:
  struct Hung {
    std::string folder;
    std::string mount;
    bool is_probe = false;  // It asks the file system itself, and so speaks for all in the folder.
    ThreadedCall call;
  };

  // The deepest folder that holds all silent ones of the mount, if they are at least so many.
  [[nodiscard]] std::optional<std::string> AroundSilent(const std::string& mount,
                                                        size_t least) const {
    std::set<std::string_view> silent;
    for (const Hung& hung : calls_) {
      if (hung.mount == mount) silent.insert(hung.folder);
    }
    if (silent.size() < least) return std::nullopt;
    return FolderAround(*silent.begin(), *silent.rbegin());
  }

  // Whether the folder is refused with all that it holds.
  [[nodiscard]] bool IsAllClosed(const std::string& folder, const std::string& mount) const {
    const std::optional<std::string> around = AroundSilent(mount, SilentFoldersMax());
    const auto covers = [&](const Hung& hung) {
      return hung.is_probe && hung.mount == mount && folder.starts_with(hung.folder);
    };
    return (around && folder.starts_with(*around)) || std::ranges::any_of(calls_, covers);
  }

  std::mutex mutex_;
  std::list<Hung> calls_;
};

HungCalls& AllHungCalls() {
  static HungCalls& calls = *new HungCalls;  // Never destroyed, since they may never end.
  return calls;
}

void Run(const std::string& path, std::chrono::seconds timeout, std::function<void()> work) {
  ThreadedCall call(std::move(work));
  try {
    // In steps, so that a pause of this process counts for little.
    for (Duration waited = kSlowPoll; !call.EndsWithin(kSlowPoll); waited += kSlowPoll) {
      if (waited >= timeout) {
        throw Error(ErrorKind::kUnavailable, "{}: its file system has not answered for {} s", path,
                    timeout.count());
      }
      if (waited >= kFileCallTimeout) ReadMonitor::Tell(waited);
    }
  } catch (...) {
    AllHungCalls().Add(path, std::move(call));
    throw;
  }
  call.ThrowIfFailed();
}

}  // namespace

// Each keeps a thread and a buffer, of 384 KiB for a read.
size_t SilentFoldersMax() {
  rlimit memory{};
  getrlimit(RLIMIT_DATA, &memory);
  return std::clamp<size_t>(memory.rlim_cur / (10 * kMiB), kSilentFoldersSuspect, 64);
}

void CallWatched(const std::string& path, std::chrono::seconds timeout,
                 std::function<void()> call) {
  AllHungCalls().RefuseNear(path);
  Run(path, timeout, std::move(call));
}

void CloseWatched(const std::string& path, std::shared_ptr<void> file) noexcept {
  try {
    Run(path, kFileCallTimeout, [last = std::move(file)] {});
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): nobody needs it any more.
  }
}

}  // namespace eshuf
