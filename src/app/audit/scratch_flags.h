// Flags in a nameless file under TMPDIR, so that an audit's memory does not grow with the data.
#pragma once

#include <cstdint>

namespace eshuf {

// A bit for each of `count` things, at first unset.
class ScratchFlags {
 public:
  explicit ScratchFlags(uint64_t count);
  ScratchFlags(const ScratchFlags&) = delete;
  ScratchFlags& operator=(const ScratchFlags&) = delete;
  ~ScratchFlags();

  void Set(uint64_t index) { bits_[index / 8] |= 1U << (index % 8); }
  [[nodiscard]] bool IsSet(uint64_t index) const {
    return ((bits_[index / 8] >> (index % 8)) & 1) != 0;
  }

 private:
  uint64_t bytes_;
  uint8_t* bits_;
};

}  // namespace eshuf
