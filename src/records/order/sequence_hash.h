// Tells a sequence of records from any other, also from the same records in another order, which a
// Digest may not. It is the polynomial of their hashes modulo a prime, so pieces can be joined.
#pragma once

#include <cstdint>

namespace eshuf {

class SequenceHash {
 public:
  // Adds a record with this XXH3.
  void Add(uint64_t hash) { value_ = MultiplyAdd(value_, kBase, hash); }

  // Adds `records` records whose own sequence has the value `next`.
  void Append(uint64_t next, uint64_t records) {
    for (uint64_t power = kBase; records > 0; records /= 2, power = MultiplyAdd(power, power, 0)) {
      if (records % 2 == 1) value_ = MultiplyAdd(value_, power, 0);
    }
    value_ = MultiplyAdd(value_, 1, next);
  }

  [[nodiscard]] uint64_t value() const { return value_; }

 private:
  static constexpr uint64_t kPrime = (uint64_t{1} << 61) - 1;
  static constexpr uint64_t kBase = 0x1e3779b97f4a7c15;

  static uint64_t MultiplyAdd(uint64_t a, uint64_t b, uint64_t c) {
    const __uint128_t sum = (static_cast<__uint128_t>(a) * b) + c;
    return (static_cast<uint64_t>(sum & kPrime) + static_cast<uint64_t>(sum >> 61)) % kPrime;
  }

  uint64_t value_ = 0;
};

}  // namespace eshuf
