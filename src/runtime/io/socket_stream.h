// A non-blocking socket on an event loop, as a Stream.
#pragma once

#include <string>

#include "runtime/io/descriptor.h"
#include "runtime/io/network.h"
#include "runtime/io/poller.h"

namespace eshuf {

// Must not outlive its poller. It holds no buffer.
class SocketStream final : public Stream {
 public:
  // Errors call the other end `peer`.
  SocketStream(Poller& poller, Descriptor socket, std::string peer);

  std::optional<size_t> TryRead(std::span<char> into) override;
  size_t BytesArrived() override;
  size_t TryWrite(std::span<const std::string_view> pieces) override;
  bool HasRoom() override;
  Task<> Readable() override;
  Task<> ReadableFor(size_t bytes) override;
  Task<> Writable() override { return watch_.Wait(watch_.writing); }
  [[nodiscard]] std::string_view peer() const override { return peer_; }

  [[nodiscard]] int descriptor() const { return socket_.get(); }

 private:
  [[nodiscard]] size_t NothingOrThrow() const;
  void WakeAt(int bytes);

  Descriptor socket_;
  unsigned reads_in_turn_ = 0;
  int wakes_at_bytes_ = 1;
  Poller::Watch watch_;
  std::string peer_;
};

}  // namespace eshuf
