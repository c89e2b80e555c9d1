// The one class by which work is ranked in every queue: for memory, threads, disks and links.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>

namespace eshuf {

// A task has a priority, and passes it on to all that it awaits, spawns, offloads and calls on
// other processes. See AtPriority. The values travel on the wire.
enum class Priority : uint8_t {
  kBatch = 0,        // Large jobs and loads, and whatever does not say.
  kInteractive = 1,  // Small jobs, readers, and the rebuilds that readers wait for.
  kBackground = 2,   // Spare copies, healing and scrubbing.
};

inline constexpr std::array kPriorities{Priority::kInteractive, Priority::kBatch,
                                        Priority::kBackground};

// A queue serves work as if it had arrived this much later than it did. So a lower class takes only
// what is left, but it never waits for longer than this behind work that came after it.
constexpr std::chrono::milliseconds HandicapOf(Priority priority) {
  if (priority == Priority::kInteractive) return {};
  return std::chrono::milliseconds(priority == Priority::kBatch ? 200 : 1000);
}

// The same for a queue that has no clock: how many later arrivals may pass.
constexpr uint64_t PlacesBehind(Priority priority) { return HandicapOf(priority).count() / 4; }

}  // namespace eshuf
