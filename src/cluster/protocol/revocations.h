// The list of revoked hashes, as coordinators and workers exchange it.
#pragma once

#include <algorithm>
#include <array>
#include <charconv>
#include <cstddef>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>

namespace eshuf {

inline constexpr size_t kTokenHashDigits = 64;

// The list only grows, so neither a message nor a worker ever holds all of it.
inline constexpr size_t kHashesInAMessage = 2048;

inline bool IsTokenHash(std::string_view text) {
  const auto is_digit = [](char c) { return (c >= '0' && c <= '9') || (c >= 'a' && c <= 'f'); };
  return text.size() == kTokenHashDigits &&
         std::ranges::count_if(text, is_digit) == std::ssize(text);
}

// Calls `use` for each of the hashes that stand end to end. Damaged ones are left out.
void ForEachTokenHash(std::string_view hashes, const auto& use) {
  for (; hashes.size() >= kTokenHashDigits; hashes.remove_prefix(kTokenHashDigits)) {
    const std::string_view hash = hashes.substr(0, kTokenHashDigits);
    if (IsTokenHash(hash)) use(hash);
  }
}

inline std::set<std::string> SplitTokenHashes(std::string_view hashes) {
  std::set<std::string> all;
  ForEachTokenHash(hashes, [&](std::string_view hash) { all.emplace(hash); });
  return all;
}

// For each first byte, the sum of the next eight bytes of the hashes that begin with it. Two lists
// differ only where their sums do.
using HashSums = std::array<uint64_t, 256>;

inline void AddToSums(std::string_view hash, HashSums& sums) {
  if (hash.size() != kTokenHashDigits) return;
  uint8_t first = 0;
  uint64_t next = 0;
  std::from_chars(&hash[0], &hash[2], first, 16);
  std::from_chars(&hash[2], &hash[18], next, 16);
  sums.at(first) += next;
}

}  // namespace eshuf
