// AES-128-GCM in place, by the fastest library for this processor. All give the same bytes.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string_view>

namespace eshuf {

inline constexpr size_t kAeadKeyBytes = 16;
inline constexpr size_t kAeadNonceBytes = 12;
using AeadTag = std::array<char, 16>;

// Any thread may call these.
struct Aead {
  // One key and nonce must never seal two different texts.
  AeadTag (*seal)(std::string_view key, std::string_view nonce, std::span<char> text);

  // False unless `text` and `tag` came from `seal`. Then `text` must not be used.
  bool (*open)(std::string_view key, std::string_view nonce, std::span<char> text,
               const AeadTag& tag);
};

const Aead& FastestAead();

// OpenSSL's, which runs on every processor.
const Aead& PortableAead();

}  // namespace eshuf
