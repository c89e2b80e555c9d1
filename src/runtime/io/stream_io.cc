#include "runtime/io/stream_io.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace eshuf {

Task<> WithTimeout(Host& host, Duration timeout, Task<> wait) {
  return timeout == kForever ? std::move(wait) : Within(host, timeout, "peer", std::move(wait));
}

Task<size_t> ReadSome(Host& host, Stream& stream, std::span<char> into, Duration timeout) {
  while (true) {
    const std::optional<size_t> count = stream.TryRead(into);
    if (count != 0) co_return count.value_or(0);
    co_await WithTimeout(host, timeout, stream.Readable());
  }
}

size_t WriteSome(Stream& stream, std::span<std::string_view> pieces) {
  size_t written = stream.TryWrite(pieces);
  size_t left = 0;
  for (std::string_view& piece : pieces) {
    const size_t taken = std::min(written, piece.size());
    piece.remove_prefix(taken);
    written -= taken;
    left += piece.size();
  }
  return left;
}

Task<> WriteAll(Host& host, Stream& stream, std::span<std::string_view> pieces, Duration timeout) {
  while (WriteSome(stream, pieces) > 0) co_await WithTimeout(host, timeout, stream.Writable());
}

}  // namespace eshuf
