// Compresses data frames for the wire, when that pays: the data shrinks, and the machine has cores
// to spare, which means that something other than they is what it waits for. The more it has to
// spare, the harder it tries.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/signal.h"
#include "base/task.h"
#include "io/host.h"

namespace eshuf {

// One for each process, shared by its connections.
class FramePacker {
 public:
  // A lane works on one frame at a time, and takes 1 MB once it has been used.
  FramePacker(Host& host, size_t lanes);
  FramePacker(const FramePacker&) = delete;
  FramePacker& operator=(const FramePacker&) = delete;
  ~FramePacker();

  // Packs the frame in place and returns its new size, or leaves it and returns its size.
  Task<size_t> Pack(std::span<char> frame);

  // Unpacks the first `packed_size` bytes of `frame` in place, and returns their true size.
  // Throws kUnavailable if they are malformed or do not fit.
  Task<size_t> Unpack(std::span<char> frame, size_t packed_size);

 private:
  struct Lane;

  bool Pays(size_t size);
  Task<> InLane(std::function<void(Lane&)> work);

  Host* host_;
  bool one_lane_;
  Semaphore turns_;
  std::vector<std::unique_ptr<Lane>> lanes_;
  int frames_to_skip_ = 0;
};

}  // namespace eshuf
