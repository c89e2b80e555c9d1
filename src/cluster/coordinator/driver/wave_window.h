// Which of a job's waves are open, that is, have their runs made.
//
// A wave is opened only if it is needed, and closes once it is not. A task that joins late or falls
// behind gets what it has missed when those waves open again, so a first attempt and a recovery are
// the same thing.
//
// A wave that comes again for a few tasks keeps the disks busy and hardly the links, and a new one
// does the reverse. So the two kinds are mixed evenly, and end together.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace eshuf {

class WaveWindow {
 public:
  // A home with fewer stripes than there are waves has them in neighbouring waves. If `scatters`,
  // neighbours open far apart, so that such a home has work all through the job.
  explicit WaveWindow(uint32_t count, bool scatters = false);

  // Opens a wave of which an earlier driver has left a run. False if it is open already.
  bool Adopt(uint32_t wave);

  // `needed` has a flag for each wave. So has `awaited`, if some lack a block. Those make room for
  // the others meanwhile. Each call returns the waves that it has closed or opened.
  std::vector<uint32_t> Close(std::span<const uint8_t> needed,
                              std::span<const uint8_t> awaited = {});
  std::vector<uint32_t> Open(std::span<const uint8_t> needed, size_t most,
                             std::span<const uint8_t> awaited = {});

  [[nodiscard]] const std::vector<uint32_t>& open() const { return open_; }  // The oldest first.
  [[nodiscard]] bool IsOpen(uint32_t wave) const;

 private:
  void MoveToBack(uint32_t wave);

  std::vector<uint32_t> line_;   // All waves. Those that have opened go to the back.
  std::vector<uint32_t> ranks_;  // By wave: its place in the first line.
  uint32_t first_new_ = 0;       // A rank.
  std::vector<uint32_t> open_;
  double repeats_owed_ = 0;  // For the new waves that have opened.
};

}  // namespace eshuf
