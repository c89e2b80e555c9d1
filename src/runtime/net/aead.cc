// libgcrypt runs AES on wide vectors where the processor can, and OpenSSL 3.0 does not.
#include "runtime/net/aead.h"

#include <gcrypt.h>

#include <memory>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

using Cipher = std::unique_ptr<gcry_cipher_handle, decltype(&gcry_cipher_close)>;

// This opens a file, and aborts if no descriptor is free. So it comes before main.
const bool kStarted =
    gcry_check_version(nullptr) != nullptr && gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0) == 0;

Cipher NewCipher() {
  gcry_cipher_hd_t cipher = nullptr;
  CHECK(kStarted && gcry_cipher_open(&cipher, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0) == 0);
  return {cipher, gcry_cipher_close};
}

// This thread's cipher, ready for one whole text.
gcry_cipher_hd_t CipherFor(std::string_view key, std::string_view nonce) {
  thread_local const Cipher cipher = NewCipher();
  CHECK(key.size() == kAeadKeyBytes && nonce.size() == kAeadNonceBytes);
  CHECK(gcry_cipher_setkey(cipher.get(), key.data(), key.size()) == 0);
  CHECK(gcry_cipher_setiv(cipher.get(), nonce.data(), nonce.size()) == 0);
  CHECK(gcry_cipher_final(cipher.get()) == 0);
  return cipher.get();
}

}  // namespace

AeadTag AeadSeal(std::string_view key, std::string_view nonce, std::span<char> text) {
  gcry_cipher_hd_t cipher = CipherFor(key, nonce);
  AeadTag tag;
  CHECK(gcry_cipher_encrypt(cipher, text.data(), text.size(), nullptr, 0) == 0);
  CHECK(gcry_cipher_gettag(cipher, tag.data(), tag.size()) == 0);
  return tag;
}

bool AeadOpen(std::string_view key, std::string_view nonce, std::span<char> text,
              const AeadTag& tag) {
  gcry_cipher_hd_t cipher = CipherFor(key, nonce);
  CHECK(gcry_cipher_decrypt(cipher, text.data(), text.size(), nullptr, 0) == 0);
  return gcry_cipher_checktag(cipher, tag.data(), tag.size()) == 0;
}

}  // namespace eshuf
