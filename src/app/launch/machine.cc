#include "app/launch/machine.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ip/udp.hpp>
#include <filesystem>

#include "app/launch/settings.h"
#include "cluster/protocol/limits.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/io/address.h"
#include "runtime/io/machine_limits.h"

namespace eshuf {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;

bool IsOnLoopback(const Settings& settings) {
  return IsLoopback(settings.advertised_host) || IsLoopback(settings.listen_host);
}

std::string BootId() { return ReadSmallFile("/proc/sys/kernel/random/boot_id"); }

uint64_t MarkOf(const std::string& text) { return LoadAs<uint64_t>(Sha256(text).data()); }

}  // namespace

uint64_t DefaultWorkerMemory(uint32_t workers) {
  constexpr uint64_t kMegabyte = 1'000'000;
  const uint64_t share = MemoryOwned() / 2 / std::max(workers, 1U);
  return std::max(share / kMegabyte * kMegabyte, kWorkerMemoryMin);
}

std::string MachineName() { return asio::ip::host_name(); }

bool IsLoopback(const std::string& host) {
  return host == "localhost" || host == "::1" || host.starts_with("127.");
}

bool IsOwnNameAtLoopback(const std::string& host) {
  return !IsLoopback(host) && std::ranges::any_of(Resolve(host), IsLoopback);
}

uint64_t KernelMark(const Settings& settings) {
  return IsOnLoopback(settings) || BootId().empty() ? 0 : MarkOf(BootId());
}

uint64_t NetworkMark(const Settings& settings) {
  if (KernelMark(settings) == 0) return 0;
  std::error_code no_namespaces;
  return MarkOf(BootId() +
                std::filesystem::read_symlink("/proc/self/ns/net", no_namespaces).string());
}

// The addresses that a machine finds for its own name may be private to it, as in a container. So
// they join only workers under one running kernel.
std::vector<uint64_t> HostMarks(const Settings& settings) {
  if (IsOnLoopback(settings)) return {};
  const std::string& advertised = settings.advertised_host;
  std::vector<uint64_t> marks{MarkOf(advertised)};
  for (const std::string& address : Resolve(advertised)) {
    if (!IsLoopback(address)) marks.push_back(MarkOf(BootId() + address));
  }
  for (const std::string& coordinator : settings.coordinators) {
    const std::string name = SplitAddress(coordinator).host;
    if (name != advertised && IsOwnNameAtLoopback(name)) marks.push_back(MarkOf(name));
  }
  return marks;
}

std::vector<std::string> Resolve(const std::string& host) {
  asio::io_context loop;
  boost::system::error_code failure;
  std::vector<std::string> addresses;
  for (const auto& entry : udp::resolver(loop).resolve(host, "0", failure)) {
    addresses.push_back(entry.endpoint().address().to_string());
  }
  return addresses;
}

bool IsOwnAddress(const std::string& address) {
  asio::io_context loop;
  const udp::endpoint endpoint(asio::ip::make_address(address), 0);
  udp::socket socket(loop);
  boost::system::error_code failure;
  return !socket.open(endpoint.protocol(), failure) && !socket.bind(endpoint, failure);
}

bool IsOwnHost(const std::string& host) { return std::ranges::any_of(Resolve(host), IsOwnAddress); }

std::string SourceAddressTowards(const std::string& address) {
  asio::io_context loop;
  udp::socket socket(loop);
  boost::system::error_code failure;
  if (socket.connect({asio::ip::make_address(address), 1}, failure)) return "";
  return socket.local_endpoint().address().to_string();
}

}  // namespace eshuf
