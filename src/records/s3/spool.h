// Keeps a part of an object until S3 has confirmed it. Calls may block.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "runtime/io/disk.h"

namespace eshuf {

class Spool {
 public:
  // In a nameless file under TMPDIR, since a part is more than a small worker can spare.
  Spool() = default;
  explicit Spool(std::span<char> memory) : memory_(memory) {}

  void Append(std::string_view bytes);
  void Clear() { size_ = 0; }
  [[nodiscard]] uint64_t size() const { return size_; }

  // Some of the bytes from `offset` on, which may lie in `buffer`.
  std::string_view PieceAt(uint64_t offset, std::string& buffer) const;

 private:
  std::span<char> memory_;
  std::unique_ptr<File> file_;
  uint64_t size_ = 0;
};

}  // namespace eshuf
