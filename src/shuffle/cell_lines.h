// Fills the cells of a run side by side, each from its start to its end, without fetching any of
// the run's memory. A cell's bytes collect in one cache line, which goes out when it is full.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

#include "runtime/base/cache_line.h"

namespace eshuf {

// In each call, `to` is the place in the run where the cell goes on.
class CellLines {
 public:
  // So many bytes on either side of a record must be readable for AppendLabelled.
  static constexpr size_t kMarginBytes = kLineBytes + sizeof(uint64_t);

  static constexpr size_t MemoryBytes(size_t cells) { return (cells + 1) * kLineBytes; }

  CellLines() = default;
  explicit CellLines(std::span<char> memory)
      : lines_(memory.data() + (-PlaceInLine(memory.data()) % kLineBytes)) {}

  void Prefetch(uint32_t cell) const { __builtin_prefetch(LineOf(cell), 1); }

  void Append(uint32_t cell, char* to, std::string_view bytes) const {
    const size_t held = PlaceInLine(to);
    size_t done = bytes.copy(LineOf(cell) + held, kLineBytes - held);
    if (held + done < kLineBytes) return;
    StreamLine(to - held, LineOf(cell));
    for (; done + kLineBytes <= bytes.size(); done += kLineBytes)
      StreamLine(to + done, &bytes[done]);
    bytes.copy(LineOf(cell), kLineBytes, done);
  }

  // Appends the low bytes of `label`, and the record. It moves only whole lines, because a
  // processor guesses wrong at every copy whose size varies.
  void AppendLabelled(uint32_t cell, char* to, uint64_t label, size_t label_bytes,
                      std::string_view record) const {
    char* const line = LineOf(cell);
    size_t held = PlaceInLine(to);
    size_t label_end = held + label_bytes;
    size_t end = label_end + record.size();
    const char* from = record.data() - label_end;
    const uint64_t word = std::rotl(label, static_cast<int>(8 * held));
    for (to -= held;; held = 0, label_end -= kLineBytes) {
#pragma unroll
      for (size_t at = 0; at < kLineBytes; at += sizeof(LinePart)) {
        const LinePart fresh =
            Join(LinePart{word, word}, LoadAs<LinePart>(from + at), at, label_end);
        const LinePart part = Join(LoadAs<LinePart>(line + at), fresh, at, held);
        std::memcpy(line + at, &part, sizeof part);
      }
      if (end < kLineBytes) return;
      StreamLine(to, line);
      to += kLineBytes;
      from += kLineBytes;
      end -= kLineBytes;
      if (label_end <= kLineBytes) break;
    }
    size_t done = 0;
    for (; done + kLineBytes <= end; done += kLineBytes) StreamLine(to + done, from + done);
    std::memcpy(line, from + done, kLineBytes);
  }

  // For each cell, once all are full and SettleLines has been called. Until then a cell's last
  // bytes are missing, and the next cell's first line may have put anything in their place.
  void Finish(uint32_t cell, std::span<char> bytes) const {
    const size_t held = PlaceInLine(bytes.data() + bytes.size());
    const std::span<char> last = bytes.last(std::min(held, bytes.size()));
    std::copy_n(LineOf(cell) + held - last.size(), last.size(), last.begin());
  }

 private:
  static constexpr auto kMasks = [] {
    std::array<char, 3 * kLineBytes> masks{};
    std::fill_n(masks.begin(), 2 * kLineBytes, '\xff');
    return masks;
  }();

  // The part at `at` of a line that has `cut` bytes of `front`, and then those of `back`.
  static LinePart Join(LinePart front, LinePart back, size_t at, size_t cut) {
    return back ^ ((front ^ back) & LoadAs<LinePart>(&kMasks[(2 * kLineBytes) + at - cut]));
  }

  [[nodiscard]] char* LineOf(uint32_t cell) const { return lines_ + (cell * kLineBytes); }

  char* lines_ = nullptr;
};

}  // namespace eshuf
