// A stronger checksum than Digest, which is linear in the numbers and so can be the same for two
// orders of records that repeat, such as labels. This one needs each record's final number.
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
