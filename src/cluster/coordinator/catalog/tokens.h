// The tokens that clients show.
#pragma once

#include <string>
#include <string_view>

namespace eshuf {

// The administrator's token. It follows from the secret, and does not reveal it.
std::string AdminToken(std::string_view secret);

// Follows from a random seed and the secret. It has a signature, so that a made-up one is refused
// without a look at the store.
std::string TeamToken(std::string_view seed, std::string_view secret);
bool IsSigned(std::string_view token, std::string_view secret);

// All that is stored of a token: its SHA-256 in hex. The first 16 digits are its id.
std::string HashOfToken(std::string_view token);
inline std::string TokenId(std::string_view hash) { return std::string(hash.substr(0, 16)); }

}  // namespace eshuf
