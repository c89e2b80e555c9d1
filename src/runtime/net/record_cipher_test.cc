#include "runtime/net/record_cipher.h"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <string>

namespace eshuf {
namespace {

std::string Bytes(const std::string& hex) { return boost::algorithm::unhex(hex); }

// These are from the trace in RFC 8448, section 3.
std::string ServerSecret() {
  return Bytes("a11af9f05531f856ad47116b45a950328204b4f44bfb6b3a4b4f1f3fcb631643");
}
constexpr const char* kServerKey = "9f02283b6c9c07efc26bb9f2ac92e356";

TEST(RecordCipher, DerivesSecretsAsTlsDoes) {
  EXPECT_EQ(
      ExpandLabel(Bytes("18df06843d13a08bf2a449844c5f8a478001bc4d4c627984d5a41da8d0402919"),
                  "s ap traffic",
                  Bytes("9608102a0f1ccc6db6250b7b7e417b1a000eaada3daae4777a7686c9ff83df13"), 32),
      ServerSecret());
}

TEST(RecordCipher, UsesTheKeyAndTheNoncesOfTls) {
  RecordCipher cipher(ServerSecret());
  for (const char* nonce :
       {"cf782b88dd83549aadf1e984", "cf782b88dd83549aadf1e985", "cf782b88dd83549aadf1e986"}) {
    std::string record = "a record";
    const AeadTag tag = cipher.Seal(record);
    ASSERT_TRUE(AeadOpen(Bytes(kServerKey), Bytes(nonce), record, tag));
    EXPECT_EQ(record, "a record");
  }
}

TEST(RecordCipher, RefusesARecordOutOfItsTurn) {
  RecordCipher sender(ServerSecret());
  sender.Seal({});
  const AeadTag second = sender.Seal({});
  EXPECT_FALSE(RecordCipher(ServerSecret()).Open({}, second));
}

TEST(RecordCipher, BothEndsChangeAWornKey) {
  RecordCipher sender(ServerSecret(), 100);
  RecordCipher receiver(ServerSecret(), 100);
  RecordCipher next(ExpandLabel(ServerSecret(), "traffic upd", "", 32));
  for (int round = 0; round < 5; ++round) {
    std::string record(60, 'x');
    const AeadTag tag = sender.Seal(record);
    if (std::string copy = record; round == 2) EXPECT_TRUE(next.Open(copy, tag));
    ASSERT_TRUE(receiver.Open(record, tag));
    EXPECT_EQ(record, std::string(60, 'x'));
  }
}

}  // namespace
}  // namespace eshuf
