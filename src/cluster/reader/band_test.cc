#include "cluster/reader/band.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "cluster/reader/strided_tokens.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

void Append(std::string& to, uint32_t value) {
  to += BytesOf(std::span<const uint32_t>(&value, 1));
}

std::string PlainBody(const StridedPositions& of) {
  std::string body;
  std::string records;
  for (uint64_t position = of.begin; position < of.end; ++position) {
    if ((position + of.stride - of.offset) % of.stride >= of.width) continue;
    const std::string record = position % 7 == 0 ? "" : std::to_string(position * position);
    Append(body, record.size());
    records += record;
  }
  body += records;
  Append(body, Crc32(body));
  return body;
}

std::string PlainTokens(const StridedPositions& of) {
  std::vector<uint32_t> tokens;
  for (uint64_t token = of.begin; token < of.end; ++token) {
    if ((token + of.stride - of.offset) % of.stride < of.width) tokens.push_back(token);
  }
  std::string body;
  for (size_t first = 0; first < tokens.size(); first += kFrameTokens) {
    const size_t count = std::min(kFrameTokens, tokens.size() - first);
    std::vector<uint8_t> bits(DivideUp(count, 8));
    for (size_t index = 0; index < count; ++index) {
      Append(body, tokens[first + index]);
      if (tokens[first + index] % 37 < 2) bits[index / 8] |= 1 << (index % 8);
    }
    body.append(bits.begin(), bits.end());
  }
  Append(body, Crc32(body));
  return body;
}

void Deliver(Band& band, size_t part, const std::string& body) {
  std::ranges::copy(body, band.RoomFor(part, body.size()).begin());
  band.Check(part);
}

// The band wraps round the stride, and one of its parts selects nothing.
TEST(Band, GivesEachSelectionThatItCoversAsAHolderWould) {
  const StridedPositions all{3, 100, 8, 5, 11};
  const std::vector<StridedPositions> parts{
      {3, 21, 8, 5, 11}, {21, 25, 8, 5, 11}, {25, 29, 8, 5, 11}, {29, 100, 8, 5, 11}};
  std::vector<char> memory(1000);
  std::vector<char> answer(1000);
  Band band(parts, 0, memory);
  for (const size_t part : {2, 0, 3, 1}) Deliver(band, part, PlainBody(parts[part]));
  int covered = 0;
  for (uint64_t offset = 0; offset < 11; ++offset) {
    for (uint64_t width = 1; width <= 11; ++width) {
      for (uint64_t begin = 0; begin < 50; ++begin) {
        const StridedPositions some{begin, 104 - begin, offset, width, 11};
        if (!Covers(all, some)) continue;
        ++covered;
        ASSERT_EQ(band.Cut(some, answer), PlainBody(some));
      }
    }
  }
  EXPECT_EQ(covered, 15 * 46);
}

TEST(Band, CutsTokensAcrossFramesAndParts) {
  const std::vector<StridedPositions> parts{{5, 150'003, 100, 6001, 9001},
                                            {150'003, 300'000, 100, 6001, 9001}};
  std::vector<char> memory(kMiB);
  std::vector<char> answer(kMiB, 1);
  Band band(parts, 4, memory);
  EXPECT_THROW(Deliver(band, 0, PlainTokens({5, 999, 100, 6001, 9001})), Error);
  for (const size_t part : {0, 1}) Deliver(band, part, PlainTokens(parts[part]));
  for (const uint64_t width : {1, 8, 2049, 5000}) {
    for (const uint64_t offset : {100, 103, 1101}) {
      const StridedPositions some{777, 299'999, offset, width, 9001};
      EXPECT_TRUE(band.Cut(some, answer) == PlainTokens(some)) << width << " " << offset;
    }
  }
  EXPECT_THROW(band.Cut(parts[0], std::span(answer).first(1000)), Error);
}

TEST(Band, RefusesDamageAndWhatDoesNotFit) {
  const StridedPositions all{0, 40, 0, 4, 10};
  const std::string body = PlainBody(all);
  std::vector<char> memory(body.size() + 15);
  Band band({all, all}, 0, memory);
  for (size_t at = 0; at < body.size(); ++at) {
    std::string damaged = body;
    damaged[at] ^= 1;
    EXPECT_THROW(Deliver(band, 0, damaged), Error);
  }
  Deliver(band, 0, body);
  EXPECT_THROW(band.RoomFor(1, body.size()), Error);

  Band other({all}, 0, memory);
  EXPECT_THROW(Deliver(other, 0, PlainBody({0, 30, 0, 4, 10})), Error);

  Band whole({all}, 0, memory);
  Deliver(whole, 0, body);
  std::vector<char> answer(body.size());
  EXPECT_EQ(whole.Cut(all, answer), body);
  for (size_t size = 0; size < body.size(); ++size) {
    EXPECT_THROW(whole.Cut(all, std::span(answer).first(size)), Error);
  }
}

}  // namespace
}  // namespace eshuf
