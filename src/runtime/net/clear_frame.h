// The frames of a handshake, which have checksums and no encryption. They are those of 0.1.0, so
// that any two versions can tell each other that they differ.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"

namespace eshuf {

// Of frames, clear or sealed. Any other type is the id of a message's type.
inline constexpr uint32_t kDataFrame = 0;
inline constexpr uint32_t kErrorFrame = 1;  // An ErrorKind's byte, and the text.
inline constexpr uint32_t kPackedFrame = 2;

struct ClearHeader {
  uint32_t type;
  uint32_t size;
  uint32_t crc;       // Of the payload.
  uint32_t self_crc;  // Of the fields above, so that a damaged size is never trusted.

  [[nodiscard]] uint32_t SelfCrc() const {
    return Crc32(BytesOf(std::span(this, 1)).substr(0, offsetof(ClearHeader, self_crc)));
  }
  [[nodiscard]] bool intact() const { return self_crc == SelfCrc(); }
};

inline std::string ClearFrame(uint32_t type, std::string_view payload) {
  ClearHeader header{
      .type = type, .size = static_cast<uint32_t>(payload.size()), .crc = Crc32(payload)};
  header.self_crc = header.SelfCrc();
  return std::string(BytesOf(std::span(&header, 1))).append(payload);
}

}  // namespace eshuf
