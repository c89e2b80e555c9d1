// The "HOST:PORT" addresses of runtime/io/network.h.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace eshuf {

struct HostAndPort {
  std::string host;  // An IPv6 address has no brackets here.
  uint16_t port = 0;
};

HostAndPort SplitAddress(std::string_view address);  // Throws kInvalid.
std::string JoinAddress(const HostAndPort& address);

// All before the port, as it is written: the same for addresses on one host.
constexpr std::string_view HostOf(std::string_view address) {
  return address.substr(0, address.rfind(':'));
}

}  // namespace eshuf
