#include "records/codec/snappy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <random>
#include <string>
#include <vector>

namespace eshuf {
namespace {

using namespace std::string_literals;

// Both buffers have no slack, so that a sanitizer sees any byte too many.
std::optional<std::string> Decode(std::string_view encoded, size_t size) {
  const std::vector<char> tight(encoded.begin(), encoded.end());
  std::vector<char> into(size);
  if (!SnappyDecode({tight.data(), tight.size()}, into)) return std::nullopt;
  return std::string(into.begin(), into.end());
}

// Writes elements, and keeps what they stand for.
struct Stream {
  void PutNumber(uint64_t number, size_t bytes) {
    for (; bytes > 0; --bytes, number >>= 8) elements += static_cast<char>(number);
  }

  void Literal(const std::string& text, size_t length_bytes) {
    PutNumber((length_bytes == 0 ? text.size() - 1 : 59 + length_bytes) << 2, 1);
    PutNumber(text.size() - 1, length_bytes);
    elements += text;
    plain += text;
  }

  void Copy(size_t offset, size_t length, size_t kind) {
    PutNumber(kind | (kind == 1 ? ((length - 4) << 2) | (offset >> 8 << 5) : (length - 1) << 2), 1);
    PutNumber(offset, kind == 3 ? 4 : kind);
    for (; length > 0; --length) plain += plain[plain.size() - std::min(offset, plain.size())];
  }

  [[nodiscard]] std::string Encoded() const {
    std::string head;
    size_t size = plain.size();
    for (; size >= 0x80; size >>= 7) head += static_cast<char>(size | 0x80);
    return head + static_cast<char>(size) + elements;
  }

  std::string elements;
  std::string plain;
};

Stream RandomStream(uint64_t seed) {
  std::mt19937_64 random(seed);
  Stream stream;
  for (size_t left = seed % 150; left > 0; --left) {
    const size_t kind = stream.plain.empty() ? 0 : random() % 4;
    if (kind == 0) {
      const size_t length_bytes = random() % 2 * (random() % 5);
      std::string text(1 + (random() % (length_bytes == 0 ? 60 : 256)), '\0');
      for (char& byte : text) byte = static_cast<char>(random());
      stream.Literal(text, length_bytes);
      continue;
    }
    const size_t reach = std::min<size_t>(stream.plain.size(), 2047 >> (random() % 11));
    const size_t length = kind == 1 ? 4 + (random() % 8) : 1 + (random() % 64);
    stream.Copy(1 + (random() % reach), length, kind);
  }
  return stream;
}

TEST(Snappy, ACopyMayOverlapWhatItMakes) {
  EXPECT_EQ(Decode("\x09\x08xyz\x09\x02"s, 9), "xyzyzyzyz");
}

TEST(Snappy, DecodesEveryKindOfElementInAnyPlace) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    const Stream stream = RandomStream(seed);
    ASSERT_EQ(Decode(stream.Encoded(), stream.plain.size()), stream.plain) << seed;
  }
}

TEST(Snappy, ACopyReachesBackToTheFirstByteAndNoFurther) {
  for (const auto& [kind, before] : {std::pair(1, 2000), {2, 65'000}, {3, 70'000}}) {
    for (const int offset : {0, before, before + 1}) {
      Stream stream;
      stream.Literal("a" + std::string(before - 1, 'b'), 3);
      stream.Copy(offset, 5, kind);
      stream.Literal(std::string(50, 'c'), 0);
      EXPECT_EQ(Decode(stream.Encoded(), stream.plain.size()),
                offset == before ? std::optional(stream.plain) : std::nullopt);
    }
  }
}

TEST(Snappy, RefusesElementsForFewerOrMoreBytesThanItsSize) {
  Stream stream = RandomStream(30);
  const std::string whole = stream.Encoded();
  EXPECT_FALSE(Decode(whole, stream.plain.size() + 1));
  for (size_t size = 0; size < whole.size(); ++size) {
    ASSERT_FALSE(Decode(whole.substr(0, size), stream.plain.size())) << size;
  }
  while (!stream.plain.empty()) {
    stream.plain.pop_back();
    ASSERT_FALSE(Decode(stream.Encoded(), stream.plain.size())) << stream.plain.size();
  }
}

}  // namespace
}  // namespace eshuf
