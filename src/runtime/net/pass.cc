#include "runtime/net/pass.h"

#include <openssl/evp.h>

#include <memory>

#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"
#include "runtime/net/record_cipher.h"

namespace eshuf {
namespace {

// OpenSSL cannot seal an empty text with AES-SIV, so this byte goes ahead of the claims.
constexpr char kClaimsMark = 'c';

// AES-SIV (RFC 5297) in place, which needs no nonce. Sealing sets `tag`, and opening checks it.
bool AesSiv(std::string_view key, std::string& text, AeadTag& tag, bool sealing) {
  const std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> cipher(
      EVP_CIPHER_fetch(nullptr, "AES-128-SIV", nullptr), EVP_CIPHER_free);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  CHECK(cipher && context &&
        EVP_CipherInit_ex2(context.get(), cipher.get(),
                           reinterpret_cast<const unsigned char*>(key.data()), nullptr,
                           sealing ? 1 : 0, nullptr) == 1);
  const auto move_tag = [&](int way) {
    return EVP_CIPHER_CTX_ctrl(context.get(), way, sizeof(AeadTag), tag.data()) == 1;
  };
  auto* const bytes = reinterpret_cast<unsigned char*>(text.data());
  int done = 0;
  return (sealing || move_tag(EVP_CTRL_AEAD_SET_TAG)) &&
         EVP_CipherUpdate(context.get(), bytes, &done, bytes, static_cast<int>(text.size())) == 1 &&
         EVP_CipherFinal_ex(context.get(), bytes, &done) == 1 &&
         (!sealing || move_tag(EVP_CTRL_AEAD_GET_TAG));
}

pb::Claims ClusterClaims() {
  pb::Claims claims;
  claims.set_scope(pb::Claims::CLUSTER);
  return claims;
}

}  // namespace

// The root is HKDF-Extract of the secret (RFC 5869).
PassKeys::PassKeys(std::string_view secret)
    : root_(HmacSha256("eshuf-pass-2", secret)),
      sealing_key_(ExpandLabel(root_, "pass seal", "", 32)),
      cluster_{.pass = Make(ClusterClaims()), .claims = ClusterClaims()} {}

pb::Pass PassKeys::Make(const pb::Claims& claims) const {
  std::string text = kClaimsMark + claims.SerializeAsString();
  AeadTag tag{};
  CHECK(AesSiv(sealing_key_, text, tag, true));
  return WithKeys(std::string(View(tag)) + text);
}

std::optional<OpenedPass> PassKeys::Open(std::string_view identity) const {
  if (identity == cluster_.pass.identity()) return cluster_;
  if (identity.size() <= sizeof(AeadTag)) return std::nullopt;
  auto tag = LoadAs<AeadTag>(identity.data());
  std::string text(identity.substr(sizeof(AeadTag)));
  pb::Claims claims;
  if (!AesSiv(sealing_key_, text, tag, false) || !claims.ParseFromString(text.substr(1))) {
    return std::nullopt;
  }
  OpenedPass opened{.pass = WithKeys(identity), .claims = claims};
  if (claims.scope() == pb::Claims::CLUSTER) cluster_ = opened;
  return opened;
}

pb::Pass PassKeys::WithKeys(std::string_view identity) const {
  const std::string context = Sha256(identity);
  pb::Pass pass;
  pass.set_identity(std::string(identity));
  pass.set_key(ExpandLabel(root_, "pass key", context, 32));
  pass.set_mac_key(ExpandLabel(root_, "pass mac", context, 32));
  return pass;
}

pb::Pass MakePass(std::string_view secret, const pb::Claims& claims) {
  return PassKeys(secret).Make(claims);
}

pb::Pass MakeClusterPass(std::string_view secret, const pb::ClusterName& cluster) {
  pb::Claims claims = ClusterClaims();
  *claims.mutable_cluster() = cluster;
  return MakePass(secret, claims);
}

pb::Pass MakeClusterPass(std::string_view secret) { return MakePass(secret, ClusterClaims()); }

}  // namespace eshuf
