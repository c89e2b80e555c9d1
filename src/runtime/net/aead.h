// AES-128-OCB (RFC 7253) in place, with no associated data. Any thread may call.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string_view>

namespace eshuf {

inline constexpr size_t kAeadKeyBytes = 16;
inline constexpr size_t kAeadNonceBytes = 12;
using AeadTag = std::array<char, 16>;

// One key and nonce must never seal two different texts.
AeadTag AeadSeal(std::string_view key, std::string_view nonce, std::span<char> text);

// False unless `text` and `tag` came from AeadSeal. Then `text` must not be used.
[[nodiscard]] bool AeadOpen(std::string_view key, std::string_view nonce, std::span<char> text,
                            const AeadTag& tag);

}  // namespace eshuf
