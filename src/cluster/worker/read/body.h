// Sending a long HTTP body to a reader that may stall for minutes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "cluster/reader/patience.h"
#include "cluster/reader/streaming.h"
#include "cluster/worker/context.h"
#include "runtime/base/task.h"
#include "runtime/io/network.h"

namespace eshuf {

// The part of the work pool into which downloads read ahead. Their rows and connections take
// memory in proportion, on the heap.
inline uint64_t AheadBytesOfAll(const WorkerContext& worker) { return worker.work.capacity() / 2; }

// Bytes that can be made again, so that none need be kept while the reader is away.
class Body {
 public:
  virtual ~Body() = default;

  [[nodiscard]] virtual size_t buffer_bytes() const = 0;

  // At least one byte from `offset` on, which lies within or at the end of what the last call gave.
  // `wanted_bytes` is a hint. `buffer` has buffer_bytes() or more, and nothing of the last call.
  virtual Task<std::string_view> Fill(uint64_t offset, uint64_t wanted_bytes,
                                      std::span<char> buffer) = 0;

  // How many bytes from `offset` on may lie on other machines, and can be had from ReadAhead.
  [[nodiscard]] virtual uint64_t BytesAhead(uint64_t /*offset*/) const { return 0; }

  // How much memory is its fair share for that just now.
  [[nodiscard]] virtual uint64_t AheadShare() const { return 0; }

  // Gives bytes [begin, end) to the sink in order, and fetches as far ahead as `memory` allows.
  // It ends early if that is no longer within its share.
  virtual Task<> ReadAhead(uint64_t /*begin*/, uint64_t /*end*/, std::span<char> /*memory*/,
                           PortionSink /*sink*/) {
    co_return;
  }
};

// Sends bytes [begin, end). It holds memory only while bytes move: a buffer of the `readers` pool,
// or much of `work` while no task wants that. When the body throws kUnavailable, it waits
// for as long as `patience` allows.
Task<> SendBody(WorkerContext& worker, Stream& stream, Body& body, uint64_t begin, uint64_t end,
                Patience& patience);

}  // namespace eshuf
