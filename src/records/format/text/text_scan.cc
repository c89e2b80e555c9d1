#include "records/format/text/text_scan.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace eshuf {
namespace {

constexpr size_t kBlockBytes = 64;
using Block = char __attribute__((ext_vector_type(kBlockBytes)));
using BlockBits = bool __attribute__((ext_vector_type(kBlockBytes)));

// Writes the places of the next kCount set bits, and rubbish if there are fewer. That costs less
// than a branch for each, which the processor could not predict.
template <int kCount>
[[gnu::always_inline]] inline void WritePlaces(uint64_t& bits, uint32_t base, uint32_t* places) {
#pragma unroll
  for (int i = 0; i < kCount; ++i) {
    places[i] = base + std::countr_zero(bits);
    bits &= bits - 1;
  }
}

template <char... kBytes>
[[gnu::always_inline]] inline uint64_t BitsOf(const char* bytes) {
  Block block;
  std::memcpy(&block, bytes, kBlockBytes);
  const BlockBits matches = __builtin_convertvector(((block == kBytes) | ...), BlockBits);
  uint64_t bits = 0;
  std::memcpy(&bits, &matches, sizeof bits);
  asm("" : "+r"(bits));  // Or clang turns the shifts that follow into shuffles of single bytes.
  return bits;
}

template <char... kBytes>
struct AnyOf {
  [[gnu::always_inline]] uint64_t operator()(const char* block) const {
    return BitsOf<kBytes...>(block);
  }
};

struct JsonLineEnds {
  [[gnu::always_inline]] uint64_t operator()(const char* block) {
    const uint64_t ends = BitsOf<'\n'>(block);
    const uint64_t returns = BitsOf<'\r'>(block);
    uint64_t inside = WithoutEscaped(BitsOf<'"'>(block), BitsOf<'\\'>(block));
#pragma unroll
    for (int shift = 1; shift < 64; shift *= 2) inside ^= inside << shift;
    inside ^= strings.inside;
    strings.inside = 0 - (inside >> 63);
    strings.doubts |= (inside & ends) | (((returns << 1) | strings.after_cr) & ~ends);
    strings.after_cr = returns >> 63;
    FollowBrackets(BitsOf<'{', '['>(block) & ~inside, BitsOf<'}', ']'>(block) & ~inside, ends);
    return ends;
  }

  [[gnu::always_inline]] void FollowBrackets(uint64_t opening, uint64_t closing, uint64_t ends) {
    const auto depth_after = [&](uint64_t bytes) {
      return strings.depth + std::popcount(opening & bytes) - std::popcount(closing & bytes);
    };
    for (; ends != 0; ends &= ends - 1) strings.doubts |= depth_after(ends ^ (ends - 1));
    strings.depth = depth_after(~uint64_t{0});
    strings.doubts |= ((closing << 1) | strings.after_closing) & opening;
    strings.after_closing = closing >> 63;
  }

  [[gnu::always_inline]] uint64_t WithoutEscaped(uint64_t quotes, uint64_t backslashes) {
    if ((((backslashes << 1) | strings.escaped) & (quotes | backslashes)) != 0) {
      backslashes &= ~strings.escaped;
      for (uint64_t rest = backslashes; rest != 0; rest &= backslashes & (rest - 1)) {
        backslashes &= ~((rest & (0 - rest)) << 1);
      }
      quotes &= ~((backslashes << 1) | strings.escaped);
    }
    strings.escaped = backslashes >> 63;
    return quotes;
  }

  JsonStrings strings;
};

// `bits_of` marks the wanted bytes of a block. The last block is filled up with zeros.
template <typename Bits>
[[gnu::always_inline]] inline size_t FindPlaces(std::string_view text, Bits& bits_of,
                                                uint32_t* places) {
  std::array<char, kBlockBytes> last{};
  const size_t whole_bytes = text.size() - (text.size() % kBlockBytes);
  text.copy(last.data(), last.size(), whole_bytes);
  Bits in_registers = bits_of;
  size_t found = 0;
  const auto add = [&](uint64_t bits, uint32_t base) __attribute__((always_inline)) {
    const int count = std::popcount(bits);
    WritePlaces<2>(bits, base, &places[found]);
    for (int done = 2; done < count; done += 8) WritePlaces<8>(bits, base, &places[found + done]);
    found += count;
  };
  for (uint32_t base = 0; base < whole_bytes; base += kBlockBytes)
    add(in_registers(&text[base]), base);
  if (whole_bytes < text.size()) add(in_registers(last.data()), whole_bytes);
  bits_of = in_registers;
  return found;
}

#ifdef __x86_64__
[[gnu::target("avx2,bmi,popcnt")]] size_t FindPlacesAvx2(std::string_view text, auto& bits_of,
                                                         uint32_t* places) {
  return FindPlaces(text, bits_of, places);
}
#endif

std::span<uint32_t> FindInChunk(std::string_view text, auto& bits_of, uint32_t* places) {
  text = text.substr(0, ByteFinder::kChunkBytes);
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi")) {
    return {places, FindPlacesAvx2(text, bits_of, places)};
  }
#endif
  return {places, FindPlaces(text, bits_of, places)};
}

}  // namespace

template <char... kBytes>
std::span<uint32_t> ByteFinder::Find(std::string_view text) {
  AnyOf<kBytes...> bits_of;
  return FindInChunk(text, bits_of, places_.data());
}

template std::span<uint32_t> ByteFinder::Find<'\n'>(std::string_view);
template std::span<uint32_t> ByteFinder::Find<'\n', '\r', '"'>(std::string_view);

std::span<uint32_t> ByteFinder::FindJsonLines(std::string_view text, JsonStrings& strings) {
  JsonLineEnds bits_of{strings};
  const std::span<uint32_t> places = FindInChunk(text, bits_of, places_.data());
  strings = bits_of.strings;
  return places;
}

}  // namespace eshuf
