// Byte streams between processes, as TCP or the simulator offers them. No call keeps a caller's
// buffer while it waits, so any wait can be cancelled.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "runtime/base/task.h"

namespace eshuf {

// Destroying a stream closes it; bytes already taken by TryWrite are still delivered, unless the
// peer has sent bytes that were not read: then the connection is reset.
// One task may read while another writes, and either may offload its TryRead or TryWrite.
// A broken stream throws kUnavailable.
class Stream {
 public:
  virtual ~Stream() = default;

  // Reads what has arrived: 0 if that is nothing, and no value once the peer has closed.
  // A reader that never runs dry is given 0 now and then, so that other tasks get a turn.
  virtual std::optional<size_t> TryRead(std::span<char> into) = 0;

  // At least so many bytes have arrived, and have not been read.
  virtual size_t BytesArrived() { return 0; }

  // Writes as much of the pieces, in order, as fits just now, which may be nothing.
  virtual size_t TryWrite(std::span<const std::string_view> pieces) = 0;

  // Whether a TryWrite of some kilobytes is likely to take them all. If not, await Writable.
  virtual bool HasRoom() { return true; }

  // Return once the matching call may make progress. They may return early.
  virtual Task<> Readable() = 0;
  virtual Task<> Writable() = 0;

  // Returns once so many bytes can be read. It too may return early, and even at once.
  virtual Task<> ReadableFor(size_t /*bytes*/) { co_return; }

  // The other end's "HOST:PORT", if that is known.
  [[nodiscard]] virtual std::string_view peer() const { return {}; }
};

class Listener {
 public:
  virtual ~Listener() = default;

  virtual Task<std::unique_ptr<Stream>> Accept() = 0;

  // "HOST:PORT", with the port that was really bound.
  [[nodiscard]] virtual std::string address() const = 0;
};

// Addresses are "HOST:PORT", where HOST is a name, an IPv4 address or "[IPv6]".
class Network {
 public:
  virtual ~Network() = default;

  // Port 0 picks a free one.
  virtual std::unique_ptr<Listener> Listen(const std::string& address) = 0;

  // Throws kUnavailable. It sets no time limit of its own.
  virtual Task<std::unique_ptr<Stream>> Connect(std::string address) = 0;

  // How many streams and files the process may have open.
  [[nodiscard]] virtual size_t descriptors_max() const { return SIZE_MAX; }
};

}  // namespace eshuf
