#include "runtime/base/checksum.h"

#include <gtest/gtest.h>
#include <zlib.h>

#include <random>

namespace eshuf {
namespace {

TEST(Checksum, CombiningAgreesWithZlibForSizesOfEveryMagnitude) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 20'000; ++round) {
    const auto a = static_cast<uint32_t>(round < 100 ? ~0ULL : random());
    const auto b = static_cast<uint32_t>(random());
    const uint64_t size = (random() >> 1) >> (round % 64);
    ASSERT_EQ(CombineCrc32(a, b, size), crc32_combine(a, b, static_cast<z_off_t>(size))) << size;
  }
}

}  // namespace
}  // namespace eshuf
