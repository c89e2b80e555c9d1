// Sending a long HTTP body to a reader that may stall for minutes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/task.h"
#include "io/network.h"
#include "worker/context.h"

namespace eshuf {

// Bytes that can be made again, so that none need be kept while the reader is away.
class Body {
 public:
  virtual ~Body() = default;

  [[nodiscard]] virtual size_t buffer_bytes() const = 0;

  // The most that it could make use of.
  [[nodiscard]] virtual size_t buffer_bytes_max() const { return buffer_bytes(); }

  // At least one byte from `offset` on, which lies within or at the end of what the last call gave.
  // `wanted_bytes` is a hint. `buffer` has buffer_bytes() or more, and nothing of the last call.
  virtual Task<std::string_view> Fill(uint64_t offset, uint64_t wanted_bytes,
                                      std::span<char> buffer) = 0;
};

// Sends bytes [begin, end). It holds a buffer only while bytes move: of the `readers` pool, or a
// larger one of `work` while no task wants that. It waits for a while when the body throws
// kUnavailable.
Task<> SendBody(WorkerContext& worker, Stream& stream, Body& body, uint64_t begin, uint64_t end);

}  // namespace eshuf
