// A run that a worker keeps for its peers to pull. It is never synced, because it can be made
// again.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "runtime/io/disk.h"
#include "shuffle/partition.h"

namespace eshuf {

// As much of a run as its task could sort at once, stored in a file.
// Only the host's thread may end the file's last use, since it may be memory from a pool.
struct RunPart {
  std::shared_ptr<File> file;
  bool on_disk = false;
};

using KeptRun = std::vector<RunPart>;

// One range of cells of several runs, read end to end. It may outlive the runs.
// Locate and Read block, and any thread may call them. A call that throws changes nothing.
class PieceReader {
 public:
  PieceReader(ExchangePlan plan, CellRange range) : plan_(std::move(plan)), range_(range) {}

  void Add(const KeptRun& run);

  // Once, after the last Add. Returns the bytes of all pieces. Throws kCorrupt.
  uint64_t Locate();

  // Fills `into` with the next bytes. The call that reads the last byte of a piece throws kCorrupt
  // if the disk damaged any.
  void Read(std::span<char> into);

 private:
  struct Position {
    size_t part = 0;
    uint64_t done = 0;
    uint32_t crc = 0;
  };

  ExchangePlan plan_;
  CellRange range_;
  std::vector<RunPart> parts_;
  std::vector<RunPiece> pieces_;
  Position position_;
};

}  // namespace eshuf
