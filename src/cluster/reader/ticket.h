// Signed addresses. Under /v1/signed/TICKET/ anyone may read one epoch until the ticket expires,
// or its bearer no longer holds.
// The ticket is in the path, so that an address ends in its file's name, as data loaders expect.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "runtime/net/rpc.pb.h"

namespace eshuf {

inline constexpr std::string_view kSignedPrefix = "/v1/signed/";

// "/v1/signed/TICKET". `expires` is in Unix seconds.
std::string SignedFolder(std::string_view secret, const pb::Bearer& bearer, int64_t expires);

// What the ticket says, unchecked.
int64_t ClaimedExpiry(std::string_view ticket);

// Throws kDenied if it is not this cluster's, or has expired. The caller confirms the bearer.
pb::Bearer CheckTicket(std::string_view secret, std::string_view ticket, int64_t unix_seconds);

// In a signed folder on a worker, it gives the epoch as a stream of tokens of this size.
inline std::string TokensName(uint64_t token_bytes) {
  return "tokens/" + std::to_string(token_bytes);
}

}  // namespace eshuf
