// A non-blocking socket on an event loop, as a Stream.
#pragma once

#include <boost/asio/ts/netfwd.hpp>
#include <memory>
#include <string>

#include "io/descriptor.h"
#include "io/network.h"

namespace eshuf {

// Must not outlive its loop. It holds no buffer.
class SocketStream final : public Stream {
 public:
  // Errors call the other end `peer`.
  SocketStream(boost::asio::io_context& loop, Descriptor socket, std::string peer);
  SocketStream(const SocketStream&) = delete;
  SocketStream& operator=(const SocketStream&) = delete;
  ~SocketStream() override;

  std::optional<size_t> TryRead(std::span<char> into) override;
  size_t TryWrite(std::span<const std::string_view> pieces) override;
  Task<> Readable() override;
  Task<> Writable() override;
  [[nodiscard]] std::string_view peer() const override { return peer_; }

  [[nodiscard]] int descriptor() const;

  // Takes the socket off the loop, and leaves the stream of no more use.
  Descriptor Release();

 private:
  struct Watch;

  Task<> Wait(bool to_write);
  [[nodiscard]] size_t NothingOrThrow() const;

  std::shared_ptr<Watch> watch_;  // Shared with completions, which may come after the close.
  std::string peer_;
  unsigned reads_in_turn_ = 0;
};

}  // namespace eshuf
