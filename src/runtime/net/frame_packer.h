// Compresses data frames for the wire, when that pays: the data shrinks, the machine has cores to
// spare, and the links have not proved quicker without it.
#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/net/packing_trials.h"

namespace eshuf {

// One for each process, shared by its connections.
class FramePacker {
 public:
  // A lane works on one frame at a time, and takes 1 MB once it has been used.
  FramePacker(Host& host, size_t lanes);
  FramePacker(const FramePacker&) = delete;
  FramePacker& operator=(const FramePacker&) = delete;
  ~FramePacker();

  // How many frames of this size to send as they are, before asking again. Skipped counts them.
  size_t FramesToSkip(size_t size);
  void Skipped(size_t frames) { frames_to_skip_ -= std::min(frames, frames_to_skip_); }

  // Of all frames, whether they were packed or not, and before that.
  void CountSent(uint64_t bytes) { trials_.Count(bytes, host_->Now()); }

  // Calls `fill`, packs the frame in place if it shrinks, and calls `send` with its size: all on
  // one thread, since each hand-over waits for a busy core.
  Task<> Pack(std::span<char> frame, std::function<void()> fill, std::function<void(size_t)> send);

  // Unpacks the first `packed_size` bytes of `frame` in place, and returns their true size.
  // Throws kUnavailable if they are malformed or do not fit.
  Task<size_t> Unpack(std::span<char> frame, size_t packed_size);

 private:
  struct Lane;

  Task<> InLane(std::function<void(Lane&)> work);

  Host* host_;
  bool one_lane_;
  Semaphore turns_;
  std::vector<std::unique_ptr<Lane>> lanes_;
  size_t frames_to_skip_ = 0;
  PackingTrials trials_;
};

}  // namespace eshuf
