#include "app/launch/node_folders.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>
#include <cctype>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <utility>

#include "cluster/protocol/load_timing.h"
#include "cluster/store/disk_set.h"
#include "cluster/store/worker_identity.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "runtime/io/bounded_disk.h"
#include "runtime/io/disk_watch.h"
#include "runtime/io/real_host.h"
#include "runtime/io/watched_disk.h"

namespace eshuf {
namespace {

namespace fs = std::filesystem;

// In each of several folders: all their paths, each with whether a disk is mounted right there.
constexpr const char* kRecordFile = "disks.json";

// The buffers and threads that watch the disks must fit in a worker's heap.
constexpr uint64_t kMemoryForSeveralMin = 64'000'000;
constexpr uint64_t kSizeMin = 1'000'000;

struct Survey {
  bool exists = false;
  fs::path real_path;
  std::pair<dev_t, ino_t> inode;
  bool is_mount = false;
  bool has_settings = false;
  bool has_etcd = false;
  nlohmann::json record = nlohmann::json::object();
};

struct Folder {
  std::string path;
  std::shared_ptr<DiskWatch> watch;
  Survey found;
  std::string failure;
};

// A damaged record counts as none.
nlohmann::json RecordIn(const fs::path& folder) {
  if (!fs::exists(folder / kRecordFile)) return nlohmann::json::object();
  const auto record = nlohmann::json::parse(ReadSmallFile(folder / kRecordFile), nullptr, false);
  return record.is_object() ? record : nlohmann::json::object();
}

Survey SurveyOf(const fs::path& folder) {
  if (!fs::is_directory(folder)) return {};
  struct stat own{};
  struct stat above{};
  if (stat(folder.c_str(), &own) != 0 || stat((folder / "..").c_str(), &above) != 0) {
    throw SystemError(errno, folder.native());
  }
  const auto is_of_etcd = [](const std::string& name) {
    return name.starts_with(fmt::format("{}-", NameOf(Role::kEtcd)));
  };
  return {.exists = true,
          .real_path = fs::canonical(folder),
          .inode = {own.st_dev, own.st_ino},
          .is_mount = own.st_dev != above.st_dev,
          .has_settings = LaunchFolder(folder).HasSettings(),
          .has_etcd = std::ranges::any_of(OpenRealDisk(folder)->List(""), is_of_etcd),
          .record = RecordIn(folder)};
}

// Runs `use` on a folder that has not failed, and notes if it does now.
void Attempt(Folder& folder, const auto& use) {
  try {
    if (folder.failure.empty()) use();
  } catch (const std::runtime_error& error) {
    folder.failure = error.what();
  }
}

bool IsWithin(const fs::path& inner, const fs::path& outer) {
  return std::ranges::mismatch(outer, inner).in1 == outer.end();
}

void RequireDistinct(const std::vector<Folder>& folders) {
  for (const Folder& one : folders) {
    for (const Folder& other : folders) {
      if (&one == &other) continue;
      const bool both_exist = one.found.exists && other.found.exists;
      if (one.path == other.path || (both_exist && one.found.inode == other.found.inode)) {
        throw Error(ErrorKind::kInvalid, "--dir {} and --dir {} are the same folder", one.path,
                    other.path);
      }
      if (both_exist && IsWithin(one.found.real_path, other.found.real_path)) {
        throw Error(ErrorKind::kInvalid, "--dir {} is within --dir {}", one.path, other.path);
      }
    }
  }
}

void RequireAllOf(const nlohmann::json& record, const NodeOptions& options) {
  if (record.size() <= options.disks.size() || options.fewer_disks) return;
  std::vector<std::string> paths;
  for (const auto& entry : record.items()) paths.push_back(entry.key());
  throw Error(ErrorKind::kInvalid,
              "this node last ran with {} folders: {}. Give each as a --dir, or an empty folder in "
              "place of a lost one, or add --fewer-disks to do without the rest",
              paths.size(), fmt::join(paths, ", "));
}

void RequirePresent(const std::vector<Folder>& folders, const NodeOptions& options) {
  for (const Folder& folder : folders) {
    if (!folder.failure.empty()) continue;
    const auto was_mount = [&](const Folder& other) {
      return other.found.record.value(folder.path, nlohmann::json()) == true;
    };
    if (!folder.found.exists) {
      throw Error(ErrorKind::kNotFound,
                  "--dir {} is no folder. Mount its disk, or create the folder if the disk is new",
                  folder.path);
    }
    if (!folder.found.is_mount && folder.found.record.empty() && !options.fewer_disks &&
        std::ranges::any_of(folders, was_mount)) {
      throw Error(ErrorKind::kNotFound,
                  "no disk is mounted at --dir {}, as one was. Mount one, or leave that folder out "
                  "and add --fewer-disks",
                  folder.path);
    }
  }
}

void RequireSameWorkers(const std::vector<Folder>& folders, uint32_t workers) {
  for (uint32_t index = 0; index < workers; ++index) {
    std::vector<std::unique_ptr<Disk>> opened;
    std::vector<WorkerDisk> disks;
    for (const Folder& folder : folders) {
      const fs::path data = fs::path(folder.path) / ProcessId{Role::kWorker, index}.Name();
      const auto open = [data] { return OpenBoundedDisk(data, 0, 0); };
      opened.push_back(WatchDisk(folder.watch, open, kSectorBytes));
      disks.push_back({.folder = data, .disk = opened.back().get()});
    }
    FindSharedWorkerId(disks);
  }
}

// A node stays where its metadata is, or else where its settings are, whatever the order.
const Folder& HomeAmong(const std::vector<Folder>& folders, const Settings& settings) {
  const auto rank = [](const Folder& one) {
    return std::tuple(one.failure.empty(), one.found.has_etcd, one.found.has_settings);
  };
  const Folder& home = *std::ranges::max_element(folders, {}, rank);
  if (!home.failure.empty()) {
    throw Error(ErrorKind::kUnavailable, "no --dir can be used: {}", home.failure);
  }
  const bool is_only_host = settings.named_host >= 0 && settings.etcd.size() == 1;
  for (const Folder& other : folders) {
    if (&other == &home) continue;
    if (other.failure.empty() && other.found.has_etcd) {
      throw Error(ErrorKind::kConflict,
                  "both {} and {} hold etcd's data, as after one of them was away. Move the folder "
                  "etcd-* out of the one that was",
                  home.path, other.path);
    }
    if (!other.failure.empty() && is_only_host && !home.found.has_etcd &&
        (other.found.has_etcd || !home.found.record.empty())) {
      throw Error(
          ErrorKind::kUnavailable,
          "--dir {} may hold the cluster's only metadata, and fails: {}. Repair it, or give "
          "an empty folder in its place and restore a backup",
          other.path, other.failure);
    }
  }
  return home;
}

Error InUse(const fs::path& folder) {
  return {ErrorKind::kConflict, "{} is in use by another node; each needs a folder of its own",
          folder.native()};
}

// Null if another node has it.
std::shared_ptr<ProcessLock> Lock(const LaunchFolder& folder) {
  folder.Create();
  std::optional<ProcessLock> lock = ProcessLock::TryTake(folder.LockOf(kLauncherLock));
  return lock ? std::make_shared<ProcessLock>(*std::move(lock)) : nullptr;
}

// A full disk keeps its earlier record, and the others have the new one.
void Furnish(Folder folder, const nlohmann::json& record, uint32_t workers) {
  Attempt(folder, [&] {
    folder.watch->Call([path = fs::path(folder.path), was = folder.found.record, record, workers] {
      for (uint32_t index = 0; index < workers; ++index) {
        const fs::path data = path / ProcessId{Role::kWorker, index}.Name();
        MakeFolderDurably(data);
        fs::permissions(data, fs::perms::owner_all);
      }
      if (was == record) return;
      WritePrivateFile(path / kRecordFile,
                       record.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + '\n');
    });
  });
}

NodeFolders TakeOnlyFolder(const NodeOptions& options) {
  NodeFolders taken{.home = LaunchFolder(options.disks.front().path)};
  RequireAllOf(RecordIn(taken.home.path()), options);
  const std::shared_ptr<ProcessLock> lock = Lock(taken.home);
  if (!lock) throw InUse(taken.home.path());
  taken.locks.push_back(lock);
  if (options.fewer_disks) fs::remove(taken.home.path() / kRecordFile);
  return taken;
}

}  // namespace

DiskFolder ParseDiskFolder(const std::string& text) {
  const size_t colon = text.rfind(':');
  const std::string size = colon == std::string::npos ? "" : text.substr(colon + 1);
  std::error_code unseen;
  const bool has_size = !size.empty() && std::isdigit(static_cast<unsigned char>(size[0])) != 0 &&
                        std::isalpha(static_cast<unsigned char>(size.back())) != 0 &&
                        size.find('/') == std::string::npos && !fs::is_directory(text, unseen);
  const std::string path = has_size ? text.substr(0, colon) : text;
  if (path.empty()) throw Error(ErrorKind::kInvalid, "--dir {} names no folder", text);
  fs::path absolute = fs::absolute(path);
  if (!absolute.has_filename()) absolute = absolute.parent_path();
  const DiskFolder folder{.path = absolute, .size_bytes = has_size ? ParseSize(size) : 0};
  if (has_size && folder.size_bytes < kSizeMin) {
    throw Error(ErrorKind::kInvalid, "--dir {}: a size must be at least {}", text,
                FormatSize(kSizeMin));
  }
  return folder;
}

NodeFolders TakeFolders(const NodeOptions& options, const Settings& settings) {
  if (options.disks.size() == 1) return TakeOnlyFolder(options);
  if (options.disks.size() > kDisksMax) {
    throw Error(ErrorKind::kInvalid, "a node takes at most {} of --dir", kDisksMax);
  }
  if (settings.workers > 0 && settings.memory_bytes < kMemoryForSeveralMin) {
    throw Error(ErrorKind::kInvalid, "a worker with several --dir needs a --memory of at least {}",
                FormatSize(kMemoryForSeveralMin));
  }
  std::vector<Folder> folders;
  for (const DiskFolder& disk : options.disks) {
    Folder& folder = folders.emplace_back(
        Folder{.path = disk.path, .watch = std::make_shared<DiskWatch>(disk.path, kDiskCallMax)});
    Attempt(folder, [&] {
      folder.found = folder.watch->Call([path = disk.path] { return SurveyOf(path); });
    });
  }
  RequireDistinct(folders);
  RequirePresent(folders, options);
  for (const Folder& folder : folders) RequireAllOf(folder.found.record, options);
  RequireSameWorkers(folders, settings.workers);

  std::vector<std::shared_ptr<ProcessLock>> locks;
  nlohmann::json record;
  for (Folder& folder : folders) {
    std::shared_ptr<ProcessLock> lock;
    Attempt(folder, [&] {
      lock = folder.watch->Call([path = folder.path] { return Lock(LaunchFolder(path)); });
    });
    if (folder.failure.empty() && !lock) throw InUse(folder.path);
    if (lock) locks.push_back(lock);
    record[folder.path] = folder.found.is_mount;
  }
  NodeFolders taken{.home = LaunchFolder(HomeAmong(folders, settings).path),
                    .locks = std::move(locks)};
  for (const Folder& folder : folders) {
    Furnish(folder, record, settings.workers);
    if (!folder.failure.empty()) taken.failures.push_back(folder.path + ": " + folder.failure);
  }
  return taken;
}

}  // namespace eshuf
