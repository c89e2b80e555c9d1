// The evidence that every record is in the output exactly once, with its own bytes and number.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <cstdint>
#include <string_view>

namespace eshuf {

// A sum over a set of numbered records that does not depend on their order. It is linear in the
// numbers, so a block can be summed at load from 0, and moved once its first number is known.
struct Digest {
  uint64_t records = 0;
  uint64_t bytes = 0;
  uint64_t sum = 0;       // Of the records' hashes, modulo 2^64.
  uint64_t weighted = 0;  // Of hash times number, modulo 2^64.

  [[gnu::always_inline]] void Add(uint64_t number, std::string_view record) {
    AddHashed(number, record.size(), XXH3_64bits(record.data(), record.size()));
  }

  // For a record whose XXH3 was taken in parts.
  void AddHashed(uint64_t number, uint64_t size, uint64_t hash) {
    ++records;
    bytes += size;
    sum += hash;
    weighted += hash * number;
  }

  // Adds another set, whose numbers are all raised by `shift`.
  void Merge(const Digest& other, uint64_t shift = 0) {
    records += other.records;
    bytes += other.bytes;
    sum += other.sum;
    weighted += other.weighted + other.sum * shift;
  }

  // Adds a set numbered from 0 whose records follow this one's.
  void Append(const Digest& next) { Merge(next, records); }

  // For records that are numbered from 0: tells them from any others, and is never 0.
  [[nodiscard]] uint64_t Fingerprint() const {
    const std::array words{records, bytes, sum, weighted};
    return XXH3_64bits(words.data(), sizeof words) | 1;
  }

  friend bool operator==(const Digest&, const Digest&) = default;
};

}  // namespace eshuf
