#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "records.h"

namespace bench {

struct Output {
  std::vector<std::string> paths;   // In order; "-" is standard input.
  std::optional<std::string> seed;  // Without one, any order will do.
  uint64_t epoch = 0;
  bool partial = false;  // The paths hold only some of the records.
};

// What a stretch of output held. Stretches that were checked apart make a right whole if their
// records add up, and each one's last key is below the next one's first.
struct Stretch {
  uint64_t records = 0;
  uint64_t bytes = 0;
  uint64_t hash_sum = 0;  // Without a seed, this adds up to the input's instead, modulo 2^64.
  std::string first_key;
  std::string last_key;
};

// Ends the program unless every record is there once, with its own bytes, in the seed's order.
Stretch Check(const DataSpec& spec, const Output& output);

}  // namespace bench
