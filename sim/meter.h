// Measures the real CPU time and heap of one simulated process. It replaces operator new.
#pragma once

#include <cstdint>

#include "sim/world.h"

namespace eshuf::sim {

struct Usage {
  Duration cpu{};
  Duration loop_cpu{};         // Without what was offloaded to other threads.
  Duration longest_stall{};    // For so long the event loop would have answered nobody.
  Duration longest_offload{};  // To cancel that would have stalled the loop for as long.
  int64_t heap_bytes_max = 0;  // Its own, without its files.
};

// Measures the tasks of `queue` from now on. Call it once.
void StartMeter(World& world, RunQueue& queue);

// Since the last call.
Usage ReadMeter();

}  // namespace eshuf::sim
