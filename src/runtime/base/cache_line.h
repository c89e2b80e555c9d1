// Writing to main memory past the processor's cache. An ordinary store first fetches the line that
// it replaces, and pushes out one that is still needed. When all cores move data, they wait mostly
// for memory, so that fetch costs as much as the write.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "runtime/base/bytes.h"

namespace eshuf {

inline constexpr size_t kLineBytes = 64;

// As much of a line as every processor can move at once.
using LinePart [[gnu::vector_size(16), gnu::may_alias]] = uint64_t;

inline size_t PlaceInLine(const char* address) {
  return reinterpret_cast<uintptr_t>(address) % kLineBytes;
}

// `line` is aligned. Other threads may not see it until this one has called SettleLines.
inline void StreamLine(char* line, const char* from) {
#pragma unroll
  for (size_t at = 0; at < kLineBytes; at += sizeof(LinePart)) {
    __builtin_nontemporal_store(LoadAs<LinePart>(from + at),
                                reinterpret_cast<LinePart*>(line + at));
  }
}

inline void SettleLines() { std::atomic_thread_fence(std::memory_order_seq_cst); }

// For bytes that will not be read soon.
inline void CopyPastCache(char* to, std::string_view bytes) {
  size_t done = bytes.copy(to, -PlaceInLine(to) % kLineBytes);
  for (; done + kLineBytes <= bytes.size(); done += kLineBytes) StreamLine(to + done, &bytes[done]);
  bytes.copy(to + done, kLineBytes, done);
  SettleLines();
}

}  // namespace eshuf
