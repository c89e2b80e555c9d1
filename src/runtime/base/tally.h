// Counts work, and how much of it only repeats other work.
#pragma once

#include <cstdint>

namespace eshuf {

struct Tally {
  uint64_t useful = 0;
  uint64_t extra = 0;

  void Add(bool is_extra) { ++(is_extra ? extra : useful); }
};

}  // namespace eshuf
