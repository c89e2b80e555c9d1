// Downloaders give a file its size first and fill it in pieces, and a crash may keep a file's size
// but not its bytes. What was never written then reads as zeros.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace eshuf {

class HoleFinder {
 public:
  // A hole has at least `hole_bytes` zeros in a row.
  explicit HoleFinder(size_t hole_bytes) : hole_bytes_(hole_bytes) {}

  // The next bytes, which begin at `offset` of their file.
  void Add(std::string_view bytes, uint64_t offset);

  // Where the first hole begins. With `short_at_end`, a few zeros after all other bytes are one.
  [[nodiscard]] std::optional<uint64_t> hole(bool short_at_end) const;

 private:
  size_t hole_bytes_;
  uint64_t end_ = 0;
  size_t last_zeros_ = 0;  // Just before `end_`.
  std::optional<uint64_t> hole_;
};

}  // namespace eshuf
