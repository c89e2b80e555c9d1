// Snappy's raw format, in which Parquet's pages are stored. It is two thirds of the work of
// shuffling Parquet with the library's packaged builds. See journal/interfaces.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace eshuf {

// The size of the bytes comes first, as a varint. Then each element begins with a tag, whose low
// two bits are its kind.
enum SnappyKind : uint8_t { kSnappyLiteral, kSnappyNearCopy, kSnappyCopy, kSnappyFarCopy };

// A longer literal has its length in the bytes after its tag.
inline constexpr size_t kSnappyShortLiteralMax = 60;

constexpr size_t SnappyRoomBytes(size_t bytes) { return 32 + bytes + (bytes / 6); }

// Gives the very bytes that Snappy 1.2 does, in the front of `room`, and returns their count. It
// may overwrite all of the room, which has SnappyRoomBytes.
size_t SnappyEncode(std::string_view bytes, std::span<char> room);

// False unless `encoded` is sound and fills `into` exactly. It may be any bytes.
[[nodiscard]] bool SnappyDecode(std::string_view encoded, std::span<char> into);

}  // namespace eshuf
