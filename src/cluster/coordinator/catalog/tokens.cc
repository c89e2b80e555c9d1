#include "cluster/coordinator/catalog/tokens.h"

#include <fmt/format.h>

#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr size_t kSignatureDigits = 16;

std::string Signed(std::string_view body, std::string_view secret) {
  const std::string signature = Hex(HmacSha256(secret, fmt::format("eshuf-team-token-1:{}", body)));
  return std::string(body) + signature.substr(0, kSignatureDigits);
}

}  // namespace

std::string AdminToken(std::string_view secret) {
  return "eshuf-admin-" + Hex(HmacSha256(secret, "eshuf-admin-token-1").substr(0, 24));
}

std::string TeamToken(std::string_view seed, std::string_view secret) {
  const std::string body = HmacSha256(secret, fmt::format("eshuf-token-seed-1:{}", seed));
  return Signed("eshuf-" + Hex(body.substr(0, 16)), secret);
}

bool IsSigned(std::string_view token, std::string_view secret) {
  return token.size() > kSignatureDigits &&
         SecretsEqual(token, Signed(token.substr(0, token.size() - kSignatureDigits), secret));
}

std::string HashOfToken(std::string_view token) { return Hex(Sha256(token)); }

}  // namespace eshuf
