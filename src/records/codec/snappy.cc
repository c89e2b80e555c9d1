#include "records/codec/snappy.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// The size of the bytes comes first, as a varint. Then each element begins with a tag, whose low
// two bits are its kind. A copy has an offset of one, two or four more bytes.
enum Kind : uint8_t { kLiteral, kNearCopy, kCopy, kFarCopy };

// A longer literal has its length in the bytes after its tag.
constexpr size_t kShortLiteralMax = 60;

// Most elements are shorter, and are moved as this many bytes whatever their length.
constexpr size_t kMoveBytes = 32;

struct Tag {
  uint16_t length;       // Unless it is a long literal.
  uint16_t offset_high;  // The bits of a copy's offset that are in the tag.
  uint16_t offset_mask;  // For the two bytes after the tag.
  uint16_t offset_min;   // With a smaller one, it is not a simple move.
};

constexpr std::array<Tag, 256> kTags = [] {
  std::array<Tag, 256> tags{};
  for (unsigned byte = 0; byte < tags.size(); ++byte) {
    Tag& tag = tags[byte];
    const unsigned kind = byte & 3;
    tag.length = kind == kNearCopy ? 4 + ((byte >> 2) & 7) : 1 + (byte >> 2);
    tag.offset_high = kind == kNearCopy ? (byte >> 5) << 8 : 0;
    tag.offset_min = tag.length;
    if (tag.length > kMoveBytes || kind == kFarCopy) continue;  // Its offset seems to be 0.
    tag.offset_mask = (1 << (8 * kind)) - 1;
    if (kind == kLiteral) tag.offset_min = 0;
  }
  return tags;
}();

class Decoder {
 public:
  Decoder(std::string_view encoded, std::span<char> into) : rest_(encoded), into_(into) {}

  bool Run() {
    if (TakeSize() != into_.size()) return false;
    while (!rest_.empty()) {
      MoveShortElements();
      if (!DecodeElement()) return false;
    }
    return done_ == into_.size();
  }

 private:
  std::optional<uint64_t> TakeNumber(size_t bytes) {
    if (bytes > rest_.size()) return std::nullopt;
    uint64_t number = 0;
    for (size_t i = 0; i < bytes; ++i)
      number |= uint64_t{static_cast<uint8_t>(rest_[i])} << (8 * i);
    rest_.remove_prefix(bytes);
    return number;
  }

  std::optional<uint64_t> TakeSize() {
    uint64_t size = 0;
    for (int shift = 0; shift < 32; shift += 7) {
      const std::optional<uint64_t> byte = TakeNumber(1);
      if (!byte) break;
      size |= (*byte & 0x7f) << shift;
      if (*byte < 0x80) return size;
    }
    return std::nullopt;
  }

  // It does not branch on an element's kind, which no processor can foresee in text. It stops at
  // any other element, and well before either end.
  void MoveShortElements() {
    const char* in = rest_.data();
    const char* const end = in + rest_.size();
    const std::span<char> into = into_;
    size_t done = done_;
    while (static_cast<size_t>(end - in) > 1 + kMoveBytes && into.size() - done >= kMoveBytes) {
      const size_t byte = static_cast<uint8_t>(*in);
      const Tag tag = kTags[byte];
      const size_t offset = (LoadAs<uint16_t>(in + 1) & tag.offset_mask) | tag.offset_high;
      if (offset < tag.offset_min || offset > done) [[unlikely]]
        break;
      const bool is_literal = (byte & 3) == kLiteral;
      const char* const from = __builtin_unpredictable(is_literal) ? in + 1 : &into[done - offset];
      std::memmove(&into[done], from, kMoveBytes);
      done += tag.length;
      in += __builtin_unpredictable(is_literal) ? 2 + (byte >> 2) : 1 + (byte & 3);
    }
    rest_ = {in, end};
    done_ = done;
  }

  bool DecodeElement() {
    const auto byte = static_cast<uint8_t>(rest_.front());
    rest_.remove_prefix(1);
    const unsigned kind = byte & 3;
    if (kind == kLiteral) return PutLiteral(kTags[byte].length);
    const std::optional<uint64_t> offset = TakeNumber(kind == kFarCopy ? 4 : kind);
    return offset && PutCopy(*offset | kTags[byte].offset_high, kTags[byte].length);
  }

  bool PutLiteral(uint64_t length) {
    if (length > kShortLiteralMax) {
      const std::optional<uint64_t> less_one = TakeNumber(length - kShortLiteralMax);
      if (!less_one) return false;
      length = *less_one + 1;
    }
    if (length > rest_.size() || length > into_.size() - done_) return false;
    done_ += rest_.copy(&into_[done_], length);
    rest_.remove_prefix(length);
    return true;
  }

  // A copy that is longer than its offset repeats the bytes, so what can be copied at once doubles.
  bool PutCopy(uint64_t offset, size_t length) {
    if (offset == 0 || offset > done_ || length > into_.size() - done_) return false;
    for (; length > 0; offset *= 2) {
      const size_t count = std::min<size_t>(offset, length);
      std::memcpy(&into_[done_], &into_[done_ - offset], count);
      done_ += count;
      length -= count;
    }
    return true;
  }

  std::string_view rest_;
  std::span<char> into_;
  size_t done_ = 0;
};

}  // namespace

bool SnappyDecode(std::string_view encoded, std::span<char> into) {
  return Decoder(encoded, into).Run();
}

}  // namespace eshuf
