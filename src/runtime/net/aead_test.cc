#include "runtime/net/aead.h"

#include <gtest/gtest.h>

#include <string>

#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

// Test case 2 of the specification of GCM.
TEST(Aead, IsAesGcm) {
  for (const Aead& aead : {PortableAead(), FastestAead()}) {
    std::string text(16, '\0');
    const AeadTag tag = aead.seal(std::string(16, '\0'), std::string(12, '\0'), text);
    EXPECT_EQ(Hex(text), "0388dace60b6a392f328c2b971b2fe78");
    EXPECT_EQ(Hex(View(tag)), "ab6e47d42cec13bdf53a67b21257bddf");
  }
}

TEST(Aead, EachLibraryOpensWhatTheOtherHasSealed) {
  for (size_t size = 0; size < 300 * kKiB; size += 1 + (size > 2000 ? size / 4 : 0)) {
    const std::string key = SecureRandomBytes(kAeadKeyBytes);
    const std::string nonce = SecureRandomBytes(kAeadNonceBytes);
    const std::string plain = SecureRandomBytes(size);
    std::string text = plain;
    ASSERT_TRUE(PortableAead().open(key, nonce, text, FastestAead().seal(key, nonce, text)));
    ASSERT_EQ(text, plain);
    ASSERT_TRUE(FastestAead().open(key, nonce, text, PortableAead().seal(key, nonce, text)));
    ASSERT_EQ(text, plain);
  }
}

TEST(Aead, RefusesAnyChangedByte) {
  const std::string key = SecureRandomBytes(kAeadKeyBytes);
  const std::string nonce = SecureRandomBytes(kAeadNonceBytes);
  for (const Aead& aead : {PortableAead(), FastestAead()}) {
    for (const size_t size : {0, 1, 1000}) {
      for (size_t changed = 0; changed < size + sizeof(AeadTag); ++changed) {
        std::string text(size, 'x');
        AeadTag tag = aead.seal(key, nonce, text);
        (changed < size ? text[changed] : tag.at(changed - size)) ^= 1;
        ASSERT_FALSE(aead.open(key, nonce, text, tag)) << changed << " of " << size;
      }
    }
  }
}

TEST(Aead, SealsAnEmptyTextThatHasNoAddress) {
  const std::string key = SecureRandomBytes(kAeadKeyBytes);
  const std::string nonce = SecureRandomBytes(kAeadNonceBytes);
  EXPECT_EQ(FastestAead().seal(key, nonce, {}), PortableAead().seal(key, nonce, {}));
}

}  // namespace
}  // namespace eshuf
