#include "runtime/base/checksum.h"

#include <gtest/gtest.h>
#include <zlib.h>

#include <random>
#include <string>

#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

TEST(Checksum, AgreesWithZlibForEveryShortSize) {
  const std::string bytes = SecureRandomBytes(3000);
  uint32_t before = 0;
  for (size_t size = 0; size <= bytes.size(); ++size) {
    const std::string some = bytes.substr(bytes.size() - size);
    const uint32_t crc = Crc32(some, before);
    ASSERT_EQ(crc, crc32(before, reinterpret_cast<const Bytef*>(some.data()), size)) << size;
    before = crc;
  }
}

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
