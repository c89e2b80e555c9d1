#pragma once

#include <cstddef>
#include <set>
#include <string>
#include <string_view>

namespace eshuf {

inline constexpr size_t kTokenHashDigits = 64;

// The list only grows, so neither a message nor a worker ever holds all of it.
inline constexpr size_t kHashesInAMessage = 2048;

// Of the hashes in a pb::RevokedTokens. Damaged ones are left out.
inline std::set<std::string> SplitTokenHashes(std::string_view hashes) {
  std::set<std::string> all;
  for (; hashes.size() >= kTokenHashDigits; hashes.remove_prefix(kTokenHashDigits)) {
    const std::string_view hash = hashes.substr(0, kTokenHashDigits);
    if (hash.find_first_not_of("0123456789abcdef") == std::string_view::npos) all.emplace(hash);
  }
  return all;
}

}  // namespace eshuf
