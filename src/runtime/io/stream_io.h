// Reading and writing streams with a limit on silence.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/io/network.h"

namespace eshuf {

// As a timeout: wait for as long as it takes.
inline constexpr Duration kForever = Duration::max();

// Writes what fits just now, takes that off the pieces, and returns how many bytes are left.
size_t WriteSome(Stream& stream, std::span<std::string_view> pieces);

// Each of these throws kUnavailable if no byte moves for `timeout`.

// Runs a stream's Readable or Writable.
Task<> WithTimeout(Host& host, Duration timeout, Task<> wait);

// Reads at least one byte, or returns 0 if the peer has closed.
Task<size_t> ReadSome(Host& host, Stream& stream, std::span<char> into, Duration timeout);

// Writes all the pieces, and leaves them empty.
Task<> WriteAll(Host& host, Stream& stream, std::span<std::string_view> pieces, Duration timeout);

}  // namespace eshuf
