// Where bytes wait between passes: in memory while there is room, and then in scratch files.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "runtime/base/memory.h"
#include "runtime/io/disk.h"

namespace eshuf {

// Its memory and its files make up one sparse File. Each thread spills to a file of its own,
// because the kernel lets only one write into a file at a time. Nothing is read until all
// writing has ended.
class Stash final : public File {
 public:
  Stash(uint64_t memory_bytes, Disk& scratch, unsigned threads);

  // The offset of `bytes` of new room.
  uint64_t Reserve(unsigned thread, uint64_t bytes);

  // As Reserve, but there is no value if the memory is full.
  std::optional<uint64_t> ReserveMemory(unsigned thread, uint64_t bytes);

  // Null if the offset is in a file.
  [[nodiscard]] char* InMemory(uint64_t offset) const;

  void Write(uint64_t offset, std::string_view bytes) override;
  void Read(uint64_t offset, std::span<char> into) override;  // Leaves the rest past a part's end.
  uint64_t Size() override { return UINT64_MAX; }
  void Sync() override {}

  [[nodiscard]] uint64_t memory_bytes_left() const { return memory_.bytes().size() - used_bytes_; }
  [[nodiscard]] uint64_t spilled_bytes() const;

  // These give things back on all threads. The destructor, on one, takes a second for 10 GB.
  void ReleaseFiles();
  void Release();

 private:
  // What one thread has to itself.
  struct Share {
    uint64_t slab_begin = 0;  // Memory that it has claimed and not yet handed out.
    uint64_t slab_end = 0;
    std::unique_ptr<File> file;
    uint64_t reserved_bytes = 0;
    uint64_t written_bytes = 0;
  };

  std::optional<uint64_t> Claim(uint64_t bytes);

  Pages memory_;
  uint64_t slab_bytes_;
  std::atomic<uint64_t> used_bytes_ = 0;
  Disk* scratch_;
  std::vector<Share> shares_;
};

// Gives most of `pages` back to the kernel, which is slow on one thread.
void ReleaseInParallel(std::span<char> pages, unsigned threads);

}  // namespace eshuf
