// The file of a backup, an entry at a time, since it may be larger than memory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <istream>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "records/files/interrupt_guard.h"
#include "records/files/posix_files.h"
#include "runtime/base/running_hash.h"
#include "runtime/io/disk.h"

namespace eshuf {

// Of a backup's entries, as a list in JSON without white space.
class EntriesChecksum {
 public:
  // Returns the entry's text, with the comma before it.
  std::string Add(const nlohmann::json& entry);
  std::string Take();  // In hex.
  [[nodiscard]] uint64_t count() const { return count_; }

 private:
  RunningHash hash_ = RunningHash::Sha256();
  uint64_t count_ = 0;
};

// An earlier file at the path stays as it is until Publish.
class BackupWriter {
 public:
  explicit BackupWriter(const std::filesystem::path& path);
  BackupWriter(const BackupWriter&) = delete;
  BackupWriter& operator=(const BackupWriter&) = delete;
  ~BackupWriter() { RemoveDraft(); }

  void Add(const nlohmann::json& entries);
  void Publish(uint64_t machines);
  [[nodiscard]] uint64_t entries() const { return checksum_.count(); }

 private:
  void RemoveDraft() const;
  void Append(std::string_view text);

  std::unique_ptr<Disk> folder_;
  std::string name_;
  std::filesystem::path draft_path_;
  InterruptGuard guard_{[this] { RemoveDraft(); }};
  std::optional<posix::OpenFile> lock_;
  std::unique_ptr<File> draft_;
  uint64_t size_ = 0;
  EntriesChecksum checksum_;
};

struct BackupHead {
  std::string sha256;
  std::optional<uint64_t> machines;  // 0.2.0 did not count them.
  uint64_t entries = 0;
};

// Keeps to the file that it has opened, even if another takes its name. What comes from a pipe
// is held in memory, since a restore reads it twice.
class BackupReader {
 public:
  explicit BackupReader(const std::filesystem::path& path);

  // Gives `use` each key, and its value in hex. No value if the file then turns out to be damaged,
  // or no backup. Only a whole one is safe to restore: it must list all that is still alive.
  using Use = std::function<void(const std::string& key, const std::string& digits)>;
  std::optional<BackupHead> Read(const Use& use);

 private:
  std::unique_ptr<std::istream> file_;
};

}  // namespace eshuf
