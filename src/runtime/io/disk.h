// Files, as a real or a simulated disk offers them. Calls block, so a server's tasks make them
// through Host::Offload, or through MoveBytes. Only Discard, and closing a file, never hold up an
// event loop. Any thread may call. Failures are Errors that name the path.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace eshuf {

// The unit in which a disk can move bytes without the page cache.
inline constexpr size_t kSectorBytes = 4096;

// The most of `memory` that begins at the same place in a sector as `offset`, and ends with one.
inline std::span<char> InStepWith(uint64_t offset, std::span<char> memory) {
  const size_t begin = (offset - reinterpret_cast<uintptr_t>(memory.data())) % kSectorBytes;
  const size_t beyond = reinterpret_cast<uintptr_t>(memory.data() + memory.size()) % kSectorBytes;
  if (begin + beyond >= memory.size()) return {};
  return memory.subspan(begin, memory.size() - begin - beyond);
}

class File {
 public:
  virtual ~File() = default;

  // Fills all of `into`. Throws kCorrupt if the file ends first.
  virtual void Read(uint64_t offset, std::span<char> into) = 0;
  virtual void Write(uint64_t offset, std::string_view bytes) = 0;

  // The same past the page cache, as far as the memory is InStepWith the offset. That takes hardly
  // any processor time, but each call waits for the disk. No other thread may use the file
  // meanwhile.
  virtual void ReadDirectly(uint64_t offset, std::span<char> into) { Read(offset, into); }
  virtual void WriteDirectly(uint64_t offset, std::string_view bytes) { Write(offset, bytes); }

  virtual uint64_t Size() = 0;

  // Makes the bytes, though not the name, survive a power loss.
  virtual void Sync() = 0;

  // A hint that the bytes will not be read soon. The memory of those that are on the disk can be
  // reused now, and the others may go there.
  virtual void Evict() {}

  // A hint that reads will be small and far apart, so that none should read ahead.
  virtual void ExpectScatteredReads() {}

  // A hint that these bytes will be read next, so that the disk can fetch several ranges at once.
  virtual void Expect(uint64_t /*offset*/, uint64_t /*size*/) {}
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
  bool in_memory = false;
  uint64_t device = 0;                // The same for folders of one machine that share their space.
  uint64_t cache_bytes = UINT64_MAX;  // What the machine's page cache could now hold.
};

// One folder and all below it. Paths are relative to it, and "" is the folder itself.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual std::unique_ptr<File> Open(const std::string& path) = 0;    // To read. Throws kNotFound.
  virtual std::unique_ptr<File> Create(const std::string& path) = 0;  // Empties an existing file.

  // A file without a name, which is gone once it is closed or the process dies.
  virtual std::unique_ptr<File> CreateScratch() = 0;

  virtual void MakeFolder(const std::string& path) = 0;  // With its parents; it may exist.
  virtual void Rename(const std::string& from, const std::string& to) = 0;  // Replaces `to`.
  virtual void Remove(const std::string& path) = 0;  // With all below it; it may be missing.

  // As Remove, for a path that is never used again. It may happen a little later, or fail unseen.
  virtual void Discard(const std::string& path) = 0;

  // The names in a folder, sorted; none if it is missing.
  virtual std::vector<std::string> List(const std::string& path) = 0;

  // The same one at a time, in any order, for a folder whose names may not fit in memory. One that
  // is added or removed meanwhile may be left out. The result gives no value after the last.
  using NameSource = std::function<std::optional<std::string>()>;
  virtual NameSource Walk(const std::string& path) {
    return [names = List(path)]() mutable -> std::optional<std::string> {
      if (names.empty()) return std::nullopt;
      std::string name = std::move(names.back());
      names.pop_back();
      return name;
    };
  }

  // Makes the names in a folder survive a power loss.
  virtual void SyncFolder(const std::string& path) = 0;

  virtual DiskSpace Space() = 0;
};

}  // namespace eshuf
