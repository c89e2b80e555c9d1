// Encrypts and authenticates one direction of a connection, with the keys and nonces of TLS 1.3
// (RFC 8446, sections 5.3 and 7.1 to 7.3). See docs/internals/protocol.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "runtime/base/bytes.h"
#include "runtime/net/aead.h"

namespace eshuf {

// HKDF-Expand-Label with SHA-256, for at most 32 bytes.
std::string ExpandLabel(std::string_view secret, std::string_view label, std::string_view context,
                        size_t bytes);

// Records must be opened in the order in which they were sealed. It is small, since the cipher's
// kilobyte of state belongs to the thread. Any one thread may use it at a time.
class RecordCipher {
 public:
  // A twentieth of what RFC 8446, section 5.5, allows one key.
  static constexpr uint64_t kKeyLifeBytes = 16 * kGiB;

  explicit RecordCipher(std::string_view traffic_secret, uint64_t key_life_bytes = kKeyLifeBytes);

  // A copy would use the same nonces again.
  RecordCipher(RecordCipher&&) = default;
  RecordCipher& operator=(RecordCipher&&) = default;
  ~RecordCipher() = default;

  AeadTag Seal(std::span<char> record);
  [[nodiscard]] bool Open(std::span<char> record, const AeadTag& tag);

 private:
  void SetSecret(std::string_view secret);

  // Changes the key if that is due, and then takes the nonce for a record of this size.
  std::array<char, kAeadNonceBytes> NextNonce(size_t bytes);

  std::array<char, 32> secret_{};
  std::array<char, kAeadKeyBytes> key_{};
  std::array<char, kAeadNonceBytes> iv_{};
  uint64_t sequence_ = 0;
  uint64_t bytes_used_ = 0;
  uint64_t key_life_bytes_;
};

}  // namespace eshuf
