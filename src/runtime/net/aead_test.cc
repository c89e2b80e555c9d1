#include "runtime/net/aead.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <boost/algorithm/hex.hpp>
#include <memory>
#include <string>

#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

std::string Bytes(const std::string& hex) { return boost::algorithm::unhex(hex); }
unsigned char* Raw(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

std::string Sealed(const std::string& key, const std::string& nonce, std::string text) {
  const AeadTag tag = AeadSeal(key, nonce, text);
  return text.append(View(tag));
}

std::string SealedByOpenSsl(std::string key, std::string nonce, std::string text) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  std::string sealed(text.size() + sizeof(AeadTag), '\0');
  int done = 0;
  EVP_EncryptInit(cipher.get(), EVP_aes_128_ocb(), Raw(key), Raw(nonce));
  EVP_EncryptUpdate(cipher.get(), Raw(sealed), &done, Raw(text), static_cast<int>(text.size()));
  EVP_EncryptFinal(cipher.get(), Raw(sealed) + done, &done);
  EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, sizeof(AeadTag), &sealed[text.size()]);
  return sealed;
}

// From RFC 7253, appendix A.
TEST(Aead, IsAesOcb) {
  const std::string key = Bytes("000102030405060708090a0b0c0d0e0f");
  EXPECT_EQ(Hex(View(AeadSeal(key, Bytes("bbaa99887766554433221100"), {}))),
            "785407bfffc8ad9edcc5520ac9111ee6");
  EXPECT_EQ(Hex(Sealed(key, Bytes("bbaa99887766554433221103"), Bytes("0001020304050607"))),
            "45dd69f8f5aae72414054cd1f35d82760b2cd00d2f99bfa9");
}

TEST(Aead, AgreesWithOpenSslAtEverySize) {
  for (size_t size = 0; size < 400 * kKiB; size += 1 + (size > 2000 ? size / 4 : 0)) {
    const std::string key = SecureRandomBytes(kAeadKeyBytes);
    const std::string nonce = SecureRandomBytes(kAeadNonceBytes);
    const std::string plain = SecureRandomBytes(size);
    ASSERT_TRUE(Sealed(key, nonce, plain) == SealedByOpenSsl(key, nonce, plain)) << size;
    std::string text = plain;
    ASSERT_TRUE(AeadOpen(key, nonce, text, AeadSeal(key, nonce, text)));
    ASSERT_TRUE(text == plain) << size;
  }
}

TEST(Aead, RefusesAnyChangedByte) {
  const std::string key = SecureRandomBytes(kAeadKeyBytes);
  const std::string nonce = SecureRandomBytes(kAeadNonceBytes);
  for (const size_t size : {0, 1, 3000}) {
    for (size_t changed = 0; changed < size + sizeof(AeadTag); ++changed) {
      std::string text(size, 'x');
      AeadTag tag = AeadSeal(key, nonce, text);
      (changed < size ? text[changed] : tag.at(changed - size)) ^= 1;
      ASSERT_FALSE(AeadOpen(key, nonce, text, tag)) << changed << " of " << size;
    }
  }
}

}  // namespace
}  // namespace eshuf
