// Writes a file from its start to its end.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "runtime/io/disk.h"

namespace eshuf {

// Calls block. After one has thrown, it is of no more use.
class Appender {
 public:
  Appender() = default;
  explicit Appender(File& file) : file_(&file) {}  // The file is empty, and must outlive this.

  void Append(std::string_view bytes);

  // Until the next call, bytes collect in `stage` and go on with File::WriteDirectly. That call
  // writes what is left. With no stage, bytes are written at once.
  void WriteThrough(std::span<char> stage);

 private:
  File* file_ = nullptr;
  uint64_t written_ = 0;
  std::span<char> stage_;
  std::span<char> room_;  // In the stage, for the bytes from `written_` up to a sector's end.
  size_t staged_ = 0;
};

}  // namespace eshuf
