#pragma once

#include <set>
#include <string>
#include <string_view>

namespace eshuf {

// Of the hashes in a pb::RevokedTokens. Damaged ones are left out.
inline std::set<std::string> SplitTokenHashes(std::string_view hashes) {
  constexpr size_t kDigits = 64;
  std::set<std::string> all;
  for (; hashes.size() >= kDigits; hashes.remove_prefix(kDigits)) {
    const std::string_view hash = hashes.substr(0, kDigits);
    if (hash.find_first_not_of("0123456789abcdef") == std::string_view::npos) all.emplace(hash);
  }
  return all;
}

}  // namespace eshuf
