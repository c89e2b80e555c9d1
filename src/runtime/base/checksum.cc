#include "runtime/base/checksum.h"

#include <isa-l/crc.h>

#include <array>
#include <cstddef>
#include <utility>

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

// Of a polynomial of 64 coefficients.
uint32_t Remainder(uint64_t value) {
  auto result = static_cast<uint32_t>(value >> 32);
  for (size_t byte = 0; byte < 4; ++byte) result ^= kOverflows[byte][(value >> (8 * byte)) & 255];
  return result;
}

// The remainder of a carry-less product.
uint32_t Reduce(uint64_t product) { return Remainder(product << 1); }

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

template <auto Multiply>
uint32_t Combine(uint32_t crc_a, uint32_t crc_b, uint64_t size_b) {
  const ShiftTables& shifts = Shifts();
  for (size_t digit = 0; size_b != 0; size_b >>= kDigitBits) {
    crc_a = Multiply(crc_a, shifts[digit++][size_b & kDigitMask]);
  }
  return crc_a ^ crc_b;
}

#ifdef __x86_64__
[[gnu::target("pclmul"), gnu::flatten]] uint32_t CombineInHardware(uint32_t crc_a, uint32_t crc_b,
                                                                   uint64_t size_b) {
  return Combine<MultiplyInHardware>(crc_a, crc_b, size_b);
}

// ISA-L 2.30 leaves the upper halves of the vector registers in use. Intel's processors then take
// about 100 ns to switch to our SSE code and back, which is five times a record's CRC.
[[gnu::target("avx")]] void ReleaseWideRegisters() { _mm256_zeroupper(); }

constexpr size_t kVectorBytes = 32;

// ISA-L is faster from about here on, if it can use AVX-512.
constexpr size_t kLongBytes = 1024;

// What multiplies the two words of 16 bytes by x^(8n). The instruction adds a factor of x.
constexpr auto kFolds = [] {
  std::array<std::array<uint64_t, 2>, (2 * kVectorBytes) + 1> folds{};
  for (int n = 1; std::cmp_less(n, folds.size()); ++n) {
    folds[n] = {uint64_t{TimesPowerOfX(kOne, (8 * n) + 63)} << 32,
                uint64_t{TimesPowerOfX(kOne, (8 * n) - 1)} << 32};
  }
  return folds;
}();

// From byte n on, it is a mask for the last n bytes of a vector.
constexpr std::array<int64_t, 8> kLastBytes{0, 0, 0, 0, -1, -1, -1, -1};

[[gnu::target("avx2")]] __m256i VectorAt(const void* bytes, size_t offset) {
  return _mm256_loadu_si256(
      reinterpret_cast<const __m256i_u*>(static_cast<const char*>(bytes) + offset));
}

// Moves the two halves of `sum` on by so many bytes.
[[gnu::target("avx2,vpclmulqdq")]] __m256i Fold(__m256i sum, size_t first, size_t second) {
  const __m256i factors = _mm256_loadu2_m128i(reinterpret_cast<const __m128i_u*>(&kFolds[second]),
                                              reinterpret_cast<const __m128i_u*>(&kFolds[first]));
  return _mm256_clmulepi64_epi128(sum, factors, 0) ^ _mm256_clmulepi64_epi128(sum, factors, 0x11);
}

// For more than kVectorBytes. ISA-L branches on the size many times, which costs a short record
// more than its bytes do. Without AVX-512 it also multiplies only half as many bytes at once.
[[gnu::target("avx2,vpclmulqdq")]] uint32_t CrcInVectors(std::string_view bytes, uint32_t before) {
  constexpr size_t kPairBytes = 2 * kVectorBytes;
  __m256i sum = VectorAt(bytes.data(), 0) ^ __m256i { ~before, 0, 0, 0 };
  size_t done = kVectorBytes;
  if (bytes.size() >= kLongBytes / 4 * 3) {
    __m256i other = VectorAt(bytes.data(), done);
    for (done = kPairBytes; done + kPairBytes < bytes.size(); done += kPairBytes) {
      sum = Fold(sum, kPairBytes, kPairBytes) ^ VectorAt(bytes.data(), done);
      other = Fold(other, kPairBytes, kPairBytes) ^ VectorAt(bytes.data(), done + kVectorBytes);
    }
    sum = Fold(sum, kVectorBytes, kVectorBytes) ^ other;
  }
  for (; done + kVectorBytes < bytes.size(); done += kVectorBytes) {
    sum = Fold(sum, kVectorBytes, kVectorBytes) ^ VectorAt(bytes.data(), done);
  }
  const size_t rest = bytes.size() - done;
  sum = Fold(sum, rest, rest) ^
        (VectorAt(bytes.data(), bytes.size() - kVectorBytes) & VectorAt(&kLastBytes, rest));

  // A CRC is the remainder of the bytes times x^32. They shrink to 96 bits, and then to 64.
  sum = Fold(sum, (kVectorBytes / 2) + sizeof before, sizeof before);
  const __m128i halves = _mm256_castsi256_si128(sum) ^ _mm256_extracti128_si256(sum, 1);
  const __m128i factor{static_cast<int64_t>(kFolds[sizeof(uint64_t)][1]), 0};
  return ~Remainder((_mm_clmulepi64_si128(halves, factor, 0) ^ halves)[1]);
}
#endif

}  // namespace

uint32_t Crc32(std::string_view bytes, uint32_t before) {
#ifdef __x86_64__
  if (bytes.size() > kVectorBytes && __builtin_cpu_supports("avx2") &&
      __builtin_cpu_supports("vpclmulqdq") &&
      (bytes.size() < kLongBytes || !__builtin_cpu_supports("avx512f"))) {
    return CrcInVectors(bytes, before);
  }
#endif
  const uint32_t crc =
      crc32_gzip_refl(before, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) ReleaseWideRegisters();
#endif
  return crc;
}

// A segment combines once for each record, for which zlib's crc32_combine is too slow.
uint32_t CombineCrc32(uint32_t crc_a, uint32_t crc_b, uint64_t size_b) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("pclmul")) return CombineInHardware(crc_a, crc_b, size_b);
#endif
  return Combine<MultiplyAnywhere>(crc_a, crc_b, size_b);
}

}  // namespace eshuf
