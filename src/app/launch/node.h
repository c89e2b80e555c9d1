// One machine's part of a cluster: `eshuf node`.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "app/launch/settings.h"

namespace eshuf {

inline constexpr uint16_t kBasePortDefault = 7400;

// Empty text stands for the default.
struct NodeOptions {
  std::vector<std::string> coordinators;  // "HOST" or "HOST:PORT".
  std::string secret_file;
  uint32_t workers = 1;
  std::optional<uint64_t> memory_bytes;
  uint32_t copies = kCopiesDefault;
  std::optional<uint16_t> port;
  std::string advertise;
  std::string listen;
  std::string machine;
  std::string rack;
  uint64_t drain_seconds = 0;         // After SIGTERM, at most.
  uint64_t forget_after_seconds = 0;  // 0 for the default.
  std::string tls_certificate_file;
  std::string tls_key_file;
  bool plain_http = false;  // Lets a node without a certificate listen beyond loopback.
};

// Works out whether this machine is one of the named hosts, and its names. Throws kInvalid.
Settings PlanNode(const NodeOptions& options);

enum class NameLeads : uint8_t {
  kNowhere,  // The name has no address, as when DNS is down.
  kElsewhere,
  kHere,
};

// For a metadata host, as far as this machine can tell.
NameLeads WhereNameLeads(const NodeOptions& options, const Settings& settings);

// Runs the node's processes, restarting any that ends, until SIGINT, or SIGTERM and the drain that
// follows it. A node that is no named host becomes one as soon as one of the names leads to it.
void RunNode(const LaunchFolder& folder, const NodeOptions& options, const std::string& secret);

// The RPC address of a node's worker, as its name has it. Empty for any other name.
std::string AddressOfWorker(const std::string& name);

}  // namespace eshuf
