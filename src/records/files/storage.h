// Where inputs and outputs live. All their file access goes through these interfaces, and
// StorageFor alone knows which kinds of path there are. Calls block, and may come from any thread.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "records/format/format.pb.h"

namespace eshuf {

// One open file, for one thread.
class FileReader {
 public:
  virtual ~FileReader() = default;

  // Fills `bytes` from `offset` on, and returns how many there were: fewer only at the end.
  // Reading on from the last call is cheapest, and is all that a stream allows.
  virtual size_t Read(uint64_t offset, std::span<char> bytes) = 0;

  // A hint that reading will stop near `end`, for storage that sends ahead.
  virtual void ExpectEnd(uint64_t /*end*/) {}

  // Throws kInvalid unless the file is still the version that was listed.
  virtual void CheckUnchanged() = 0;
};

// A file that appears under its name, whole and durable, at Commit, or else not at all.
class FileWriter {
 public:
  virtual ~FileWriter() = default;

  // A hint before the first Append, for storage that takes a file in a limited number of parts.
  virtual void ExpectSize(uint64_t /*bytes*/) {}

  // For storage that must keep what it has yet to send. The memory must outlast the writer.
  virtual void Lend(std::span<char> /*memory*/) {}

  virtual void Append(std::string_view bytes) = 0;
  virtual void Commit() = 0;  // Replaces any file of that name.

  // False, and nothing is changed, if the name is taken. Storage that cannot make that one step,
  // such as a file system without hard links, replaces the file.
  virtual bool CommitUnlessTaken() {
    Commit();
    return true;
  }
};

// The memory that a command keeps for so many input files. It is measured, with some slack.
constexpr uint64_t FileListBytes(uint64_t files, uint64_t path_bytes) {
  return (files * 640) + (path_bytes * 2);
}

struct Listing {
  // False if the file is only counted, since the list would pass `bytes_max`.
  bool Add(pb::InputFile file, uint64_t bytes_max) {
    path_bytes += file.path().size();
    if (FileListBytes(++found, path_bytes) > bytes_max) return false;
    files.push_back(std::move(file));
    return true;
  }

  std::vector<pb::InputFile> files{};
  uint64_t left_out = 0;  // For their hidden names.
  uint64_t found = 0;     // Those that were only counted too. So is the next.
  uint64_t path_bytes = 0;
};

class Storage {
 public:
  virtual ~Storage() = default;

  // The file that `path` names, or the data files under a folder or a glob, in any order.
  // Throws kNotFound if nothing has that name. See Listing::Add for `bytes_max`.
  virtual Listing List(const std::string& path, uint64_t bytes_max) = 0;

  // No value unless `path` is a file.
  virtual std::optional<pb::InputFile> Stat(const std::string& path) = 0;
  virtual std::unique_ptr<FileReader> Open(const pb::InputFile& file) = 0;

  // The names directly in `folder`, hidden ones too. None if there is no such folder.
  virtual std::vector<std::string> Names(const std::string& folder) = 0;

  // Makes `path` and the folders above it, if they are missing.
  virtual void MakeFolder(const std::string& path) = 0;
  virtual std::unique_ptr<FileWriter> Create(const std::string& path) = 0;

  // Removes a file, or a folder and all in it. It need not exist.
  virtual void Remove(const std::string& path) = 0;
};

Storage& StorageFor(std::string_view path);

// For a server, as it starts: from now on no call on a local path hangs for ever.
void WatchLocalFiles();

// Throws kInvalid for a URL such as gs://BUCKET, which as a path would name a local folder `gs:`.
void RequireLocalPath(std::string_view path);

std::string JoinPath(std::string_view folder, std::string_view name);

// Whether a path is absolute, and has no step that is empty or begins with a dot.
bool IsPlainlyAbsolute(std::string_view path);

// The same for `d/a` and `./d/a`.
std::string FullPath(std::string_view path);

// Whether a file or folder of this name is left out when the folder that holds it is an input.
// As for Spark, `_source=web` is a partition.
inline bool IsHiddenName(std::string_view name) {
  return name.starts_with('.') || (name.starts_with('_') && name.find('=') == std::string::npos);
}

// Ends the name of a hidden file that a FileWriter leaves behind if its process is killed.
inline constexpr std::string_view kUnfinishedSuffix = ".eshuf-unfinished";

// As Storage::Names. No value if it may not be listed: keys may be good for single objects only.
std::optional<std::set<std::string>> NamesIfAllowed(std::string_view folder);

// For small files. ReadFile has no value if there is no such file, and cuts a longer one short.
std::optional<std::string> ReadFile(const std::string& path, uint64_t bytes_max = UINT64_MAX);
void WriteFile(const std::string& path, std::string_view bytes);

// Fewer than `size` bytes only at the file's end.
std::string ReadRange(const pb::InputFile& file, uint64_t offset, uint64_t size);

}  // namespace eshuf
