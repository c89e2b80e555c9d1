#include "runtime/net/aead.h"

#include <openssl/evp.h>

#include <climits>
#include <memory>
#include <type_traits>

#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

#ifdef __x86_64__
#include <intel-ipsec-mb.h>

// The library's header reaches these only through a manager of all its ciphers, which has 12 MB of
// code and would not fit in a small worker.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
void aes_keyexp_128_enc_avx512(const void* key, void* round_keys);
std::remove_pointer_t<aes_gcm_precomp_t> aes_gcm_precomp_128_vaes_avx512;
std::remove_pointer_t<aes_gcm_enc_dec_t> aes_gcm_enc_128_vaes_avx512;
std::remove_pointer_t<aes_gcm_enc_dec_t> aes_gcm_dec_128_vaes_avx512;
}
// NOLINTEND(readability-identifier-naming)
#endif

namespace eshuf {
namespace {

const unsigned char* In(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* Out(std::span<char> bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

namespace portable {

using Context = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

Context NewContext() {
  Context context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  CHECK(context &&
        EVP_CipherInit_ex2(context.get(), EVP_aes_128_gcm(), nullptr, nullptr, 1, nullptr) == 1);
  return context;
}

// Returns the context, which still has to deal with the tag.
EVP_CIPHER_CTX* Transform(std::string_view key, std::string_view nonce, std::span<char> text,
                          bool sealing) {
  thread_local const Context context = NewContext();
  CHECK(key.size() == kAeadKeyBytes && nonce.size() == kAeadNonceBytes && text.size() <= INT_MAX);
  CHECK(EVP_CipherInit_ex2(context.get(), nullptr, In(key), In(nonce), sealing ? 1 : 0, nullptr) ==
        1);
  int done = 0;
  CHECK(text.empty() || EVP_CipherUpdate(context.get(), Out(text), &done, Out(text),
                                         static_cast<int>(text.size())) == 1);
  return context.get();
}

bool Finish(EVP_CIPHER_CTX* context) {
  unsigned char nothing = 0;
  int done = 0;
  return EVP_CipherFinal_ex(context, &nothing, &done) == 1;
}

AeadTag Seal(std::string_view key, std::string_view nonce, std::span<char> text) {
  EVP_CIPHER_CTX* const context = Transform(key, nonce, text, true);
  AeadTag tag;
  CHECK(Finish(context));
  CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
  return tag;
}

bool Open(std::string_view key, std::string_view nonce, std::span<char> text, const AeadTag& tag) {
  EVP_CIPHER_CTX* const context = Transform(key, nonce, text, false);
  AeadTag expected = tag;
  CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, expected.size(), expected.data()) == 1);
  return Finish(context);
}

}  // namespace portable

#ifdef __x86_64__
// With AES on vectors of 512 bits, for which OpenSSL 3.0 has no code, a byte costs a quarter.
namespace wide {

bool IsSupported() {
  return __builtin_cpu_supports("vaes") && __builtin_cpu_supports("vpclmulqdq") &&
         __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
         __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512bw") &&
         __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("bmi2");
}

AeadTag Transform(std::string_view key, std::string_view nonce, std::span<char> text,
                  aes_gcm_enc_dec_t transform) {
  CHECK(key.size() == kAeadKeyBytes && nonce.size() == kAeadNonceBytes);
  alignas(64) gcm_key_data keys;
  aes_keyexp_128_enc_avx512(key.data(), keys.expanded_keys);
  aes_gcm_precomp_128_vaes_avx512(&keys);
  gcm_context_data context;
  AeadTag tag;
  transform(&keys, &context, Out(text), Out(text), text.size(), In(nonce), nullptr, 0, Out(tag),
            tag.size());
  return tag;
}

AeadTag Seal(std::string_view key, std::string_view nonce, std::span<char> text) {
  return Transform(key, nonce, text, aes_gcm_enc_128_vaes_avx512);
}

bool Open(std::string_view key, std::string_view nonce, std::span<char> text, const AeadTag& tag) {
  return SecretsEqual(View(Transform(key, nonce, text, aes_gcm_dec_128_vaes_avx512)), View(tag));
}

}  // namespace wide
#endif

}  // namespace

const Aead& PortableAead() {
  static constexpr Aead kPortable{.seal = portable::Seal, .open = portable::Open};
  return kPortable;
}

const Aead& FastestAead() {
#ifdef __x86_64__
  static constexpr Aead kWide{.seal = wide::Seal, .open = wide::Open};
  if (wide::IsSupported()) return kWide;
#endif
  return PortableAead();
}

}  // namespace eshuf
