// A Digest is linear in the numbers, so records that repeat, such as labels, have other orders with
// the same one. An audit sees each record under its final number, and so can do better.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "records/order/digest.h"

namespace eshuf {

struct AuditDigest {
  void Add(uint64_t number, std::string_view record) {
    const std::array words{number, XXH3_64bits(record.data(), record.size())};
    sums.AddHashed(number, record.size(), words[1]);
    if (placed) *placed += XXH3_64bits(words.data(), sizeof words);
  }

  Digest sums;
  std::optional<uint64_t> placed = 0;  // No value if only the stored sums are known.
};

}  // namespace eshuf
