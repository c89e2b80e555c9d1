#include "runtime/net/record_cipher.h"

#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {

// One block of HKDF-Expand is the HMAC of its info and the byte 1.
std::string ExpandLabel(std::string_view secret, std::string_view label, std::string_view context,
                        size_t bytes) {
  constexpr std::string_view kPrefix = "tls13 ";
  CHECK(bytes <= 32 && kPrefix.size() + label.size() < 128 && context.size() < 128);
  std::string info{'\0', static_cast<char>(bytes),
                   static_cast<char>(kPrefix.size() + label.size())};
  info.append(kPrefix).append(label).append(1, static_cast<char>(context.size())).append(context);
  std::string key = HmacSha256(secret, info + '\1');
  key.resize(bytes);
  return key;
}

RecordCipher::RecordCipher(std::string_view traffic_secret, uint64_t key_life_bytes)
    : key_life_bytes_(key_life_bytes) {
  SetSecret(traffic_secret);
}

void RecordCipher::SetSecret(std::string_view secret) {
  CHECK(secret.size() == secret_.size());
  secret.copy(secret_.data(), secret_.size());
  ExpandLabel(secret, "key", "", key_.size()).copy(key_.data(), key_.size());
  ExpandLabel(secret, "iv", "", iv_.size()).copy(iv_.data(), iv_.size());
  sequence_ = 0;
  bytes_used_ = 0;
}

// Both ends count the same records, so they change keys together without a word.
std::array<char, kAeadNonceBytes> RecordCipher::NextNonce(size_t bytes) {
  if (bytes_used_ >= key_life_bytes_) {
    SetSecret(ExpandLabel(View(secret_), "traffic upd", "", secret_.size()));
  }
  bytes_used_ += bytes + sizeof(AeadTag);
  std::array nonce = iv_;
  for (size_t byte = 0; byte < sizeof sequence_; ++byte) {
    char& place = nonce[nonce.size() - 1 - byte];
    place = static_cast<char>(static_cast<uint8_t>(place) ^
                              static_cast<uint8_t>(sequence_ >> (8 * byte)));
  }
  ++sequence_;
  return nonce;
}

AeadTag RecordCipher::Seal(std::span<char> record) {
  const std::array nonce = NextNonce(record.size());
  return AeadSeal(View(key_), View(nonce), record);
}

bool RecordCipher::Open(std::span<char> record, const AeadTag& tag) {
  const std::array nonce = NextNonce(record.size());
  return AeadOpen(View(key_), View(nonce), record, tag);
}

}  // namespace eshuf
