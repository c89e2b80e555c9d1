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
  uint64_t offset = 0;
  uint64_t bytes = 0;
  bool on_disk = false;
  std::span<char> memory{};  // All of the file, if it is not on disk.
  CellFilter places{};       // Those that it holds. Its marks count only those.
};

using KeptRun = std::vector<RunPart>;

// The room that a part takes if it holds only some `places`, which ascend, of this one in memory.
uint64_t BytesOfPlaces(const RunPart& part, std::span<const CellRange> places);

// Fills such a part, with CRCs if it is on disk. It blocks.
void CopyPlaces(const RunPart& from, std::span<const CellRange> places, uint32_t cells,
                const RunPart& to);

bool Holds(const KeptRun& run, CellRange places);

// One range of cells of several runs, read end to end. It may outlive the runs.
// Locate and Read block, and any thread may call them. A call that throws changes nothing.
class PieceReader {
 public:
  PieceReader(const ExchangePlan& plan, CellRange range) : cells_(plan.cells), range_(range) {}

  // Throws kNotFound if the run was made for other places.
  void Add(std::shared_ptr<const KeptRun> run);

  // Once, after the last Add. Returns the bytes of all pieces. Throws kCorrupt.
  uint64_t Locate();

  // Fills `into` with the next bytes. The call that reads the last byte of a piece throws kCorrupt
  // if the disk damaged any. Runs in memory can be copied past the processor's cache.
  void Read(std::span<char> into, bool past_cache = false);

 private:
  struct Position {
    size_t run = 0;
    size_t part = 0;                // In that run.
    size_t passed = 0;              // Parts of all runs.
    uint64_t left = 0;              // Bytes of the later pieces.
    RunPiece piece{};               // What is left of the one before the part.
    const RunPart* from = nullptr;  // That piece is.
  };

  [[nodiscard]] RunPiece PieceOf(const RunPart& part) const;
  void EnterNextPiece(Position& at) const;

  uint32_t cells_;
  CellRange range_;
  std::vector<std::shared_ptr<const KeptRun>> runs_;
  std::vector<RunPiece> first_pieces_;  // The others are looked up again, since they may be many.
  Position position_;
};

}  // namespace eshuf
