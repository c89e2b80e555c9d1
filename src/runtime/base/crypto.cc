#include "runtime/base/crypto.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <memory>
#include <optional>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

const unsigned char* In(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* Out(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

using HmacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

HmacContext NewHmacContext() {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> hmac(
      EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
  HmacContext context(EVP_MAC_CTX_new(hmac.get()), EVP_MAC_CTX_free);
  std::string digest = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string("digest", digest.data(), 0),
                              OSSL_PARAM_construct_end()};
  CHECK(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return context;
}

}  // namespace

std::string Sha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  CHECK(SHA256(In(bytes), bytes.size(), Out(digest)) != nullptr);
  return digest;
}

std::string HmacSha256(std::string_view key, std::string_view message) {
  // Making a context takes twice as long as a short message does, and a handshake has seven.
  thread_local const HmacContext context = NewHmacContext();
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  // Taking a key is half of the rest. Given a null one, OpenSSL uses the last again.
  thread_local std::optional<std::string> last_key;
  if (last_key && SecretsEqual(key, *last_key)) {
    CHECK(EVP_MAC_init(context.get(), nullptr, 0, nullptr) == 1);
  } else {
    CHECK(EVP_MAC_init(context.get(), In(last_key.emplace(key)), key.size(), nullptr) == 1);
  }
  CHECK(EVP_MAC_update(context.get(), In(message), message.size()) == 1);
  CHECK(EVP_MAC_final(context.get(), Out(digest), nullptr, digest.size()) == 1);
  return digest;
}

bool SecretsEqual(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(In(a), In(b), a.size()) == 0;
}

// OpenSSL's generator keeps state in each thread, and one that waits for a disk may outlive
// OpenSSL.
std::string SecureRandomBytes(size_t count) {
  constexpr size_t kBytesAtOnceMax = 256;
  std::string bytes(count, '\0');
  for (size_t done = 0; done < count; done += kBytesAtOnceMax) {
    CHECK(getentropy(&bytes[done], std::min(count - done, kBytesAtOnceMax)) == 0);
  }
  return bytes;
}

}  // namespace eshuf
