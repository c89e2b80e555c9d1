#include "runtime/base/checksum.h"

#include <isa-l/crc.h>

#include <array>
#include <cstddef>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace eshuf {
namespace {

// A CRC is a polynomial over GF(2), modulo the generator, with the coefficient of x^0 in its top
// bit. Appending n bytes multiplies it by x^(8n).
constexpr uint32_t kGenerator = 0xedb88320;
constexpr uint32_t kOne = 1U << 31;

constexpr uint32_t TimesPowerOfX(uint32_t value, int power) {
  for (; power > 0; --power) value = (value >> 1) ^ ((value & 1) * kGenerator);
  return value;
}

using ByteTable = std::array<uint32_t, 256>;

// For each byte of a word, that byte times x^32.
constexpr auto kOverflows = [] {
  std::array<ByteTable, 4> tables{};
  for (uint32_t index = 0; index < 4 * 256; ++index) {
    tables[index / 256][index % 256] = TimesPowerOfX((index % 256) << (8 * (index / 256)), 32);
  }
  return tables;
}();

// The remainder of a carry-less product.
uint32_t Reduce(uint64_t product) {
  product <<= 1;
  auto result = static_cast<uint32_t>(product >> 32);
  for (size_t byte = 0; byte < 4; ++byte) result ^= kOverflows[byte][(product >> (8 * byte)) & 255];
  return result;
}

#ifdef __x86_64__
[[gnu::target("pclmul")]] uint32_t MultiplyInHardware(int64_t a, int64_t b) {
  return Reduce(
      _mm_cvtsi128_si64(_mm_clmulepi64_si128(_mm_cvtsi64_si128(a), _mm_cvtsi64_si128(b), 0)));
}
#endif

// Integer products of every fourth bit leave room for the carries, which are then masked away.
uint32_t MultiplyAnywhere(uint64_t a, uint64_t b) {
  constexpr uint64_t kFourths = 0x1111111111111111;
  uint64_t product = 0;
  for (unsigned lane = 0; lane < 4; ++lane) {
    uint64_t sum = 0;
    for (unsigned i = 0; i < 4; ++i) {
      sum ^= (a & (kFourths << i)) * (b & (kFourths << ((lane - i) % 4)));
    }
    product |= sum & (kFourths << lane);
  }
  return Reduce(product);
}

uint32_t Multiply(uint32_t a, uint32_t b) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("pclmul")) return MultiplyInHardware(a, b);
#endif
  return MultiplyAnywhere(a, b);
}

// Most records' sizes have one such digit.
constexpr unsigned kDigitBits = 11;
constexpr uint64_t kDigitMask = (1U << kDigitBits) - 1;
using ShiftTables = std::array<std::array<uint32_t, kDigitMask + 1>, (64 / kDigitBits) + 1>;

// For each digit of a size n, its factor in x^(8n).
const ShiftTables& Shifts() {
  static const auto shifts = [] {
    ShiftTables tables{};
    uint32_t step = TimesPowerOfX(kOne, 8);
    for (auto& table : tables) {
      uint32_t power = kOne;
      for (uint32_t& entry : table) power = MultiplyAnywhere(entry = power, step);
      step = power;
    }
    return tables;
  }();
  return shifts;
}

#ifdef __x86_64__
// ISA-L 2.30 leaves the upper halves of the vector registers in use. Intel's processors then take
// about 100 ns to switch to our SSE code and back, which is five times a record's CRC.
[[gnu::target("avx")]] void ReleaseWideRegisters() { _mm256_zeroupper(); }
#endif

}  // namespace

uint32_t Crc32(std::string_view bytes, uint32_t before) {
  const uint32_t crc =
      crc32_gzip_refl(before, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) ReleaseWideRegisters();
#endif
  return crc;
}

// A segment combines once for each record, for which zlib's crc32_combine is too slow.
uint32_t CombineCrc32(uint32_t crc_a, uint32_t crc_b, uint64_t size_b) {
  const ShiftTables& shifts = Shifts();
  uint32_t shift = shifts[0][size_b & kDigitMask];
  for (size_t digit = 1; (size_b >>= kDigitBits) != 0; ++digit)
    shift = Multiply(shift, shifts[digit][size_b & kDigitMask]);
  return Multiply(crc_a, shift) ^ crc_b;
}

}  // namespace eshuf
