// For targets whose input is text. Changes of single bytes seldom give a number at which arithmetic
// breaks, so every other change puts one that is near a power of two in the place of another.
#pragma once

#include <cstdint>
#include <random>
#include <string>

extern "C" size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t size_max);

// NOLINTNEXTLINE(misc-definitions-in-headers): a target is one source file.
extern "C" size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t size_max,
                                          unsigned seed) {
  constexpr const char* kDigits = "0123456789";
  std::minstd_rand dice(seed);
  std::string text(data, data + size);
  const size_t digit = text.find_first_of(kDigits, dice() % (size + 1));
  if (dice() % 2 == 0 || digit == std::string::npos) return LLVMFuzzerMutate(data, size, size_max);
  const size_t begin = text.find_last_not_of(kDigits, digit) + 1;
  const uint64_t power = uint64_t{2} << (dice() % 64);
  text.replace(begin, text.find_first_not_of(kDigits, digit) - begin,
               std::to_string(power + (dice() % 3) - 1));
  return text.copy(reinterpret_cast<char*>(data), size_max);
}
