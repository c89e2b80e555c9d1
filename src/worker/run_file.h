// A run on a worker's disk or in its memory: its bytes and then its marks, in a file that dies with
// the process. It is never synced, because it can be made again.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <utility>

#include "exchange/cells.h"
#include "exchange/partition.h"
#include "io/disk.h"

namespace eshuf {

// Calls block.
class RunFile {
 public:
  // Some cells of the run, read from front to back.
  class Piece {
   public:
    [[nodiscard]] uint64_t left() const { return end_.offset - next_.offset; }

    // Reads as much as fits, and returns how much. The call that reads the last byte throws
    // kCorrupt if any was damaged.
    size_t Read(std::span<char> into);

   private:
    friend RunFile;
    Piece(std::shared_ptr<File> file, RunMark begin, RunMark end);
    void CheckIfDone() const;

    std::shared_ptr<File> file_;
    RunMark next_;
    RunMark end_;
  };

  // Writes over whatever `file` holds.
  RunFile(std::shared_ptr<File> file, bool on_disk, const ExchangePlan& plan,
          std::span<const NumberedBlock> blocks, std::span<char> scratch);

  // The piece may outlive the run. Throws kCorrupt.
  [[nodiscard]] Piece PieceOf(CellRange range) const;

  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] bool on_disk() const { return on_disk_; }

  std::shared_ptr<File> GiveUpFile() && { return std::move(file_); }

 private:
  std::shared_ptr<File> file_;
  uint64_t bytes_ = 0;
  uint32_t cells_;
  bool on_disk_;
};

}  // namespace eshuf
