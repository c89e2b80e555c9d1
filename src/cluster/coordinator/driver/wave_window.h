// Which of a job's waves are open, that is, have their runs made.
//
// The waves come round in a circle. One is opened only if it is needed, and closes once it is not.
// A task that joins late or falls behind gets what it missed in the next lap, so a first attempt
// and a recovery are the same thing.
//
// A wave that comes again for a few tasks keeps the disks busy and hardly the links, and one that
// all tasks need does the reverse. So whenever passed waves are needed again, the circle is walked
// with a new stride, which mixes the two kinds evenly.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace eshuf {

class WaveWindow {
 public:
  explicit WaveWindow(uint32_t count);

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
  void Remix();

  uint32_t count_;
  std::vector<uint32_t> circle_;
  std::vector<uint32_t> places_;  // In the circle, by wave.
  uint32_t next_ = 0;             // A place.
  std::vector<uint32_t> open_;
  size_t needed_ = count_;  // At the last turn.
};

}  // namespace eshuf
