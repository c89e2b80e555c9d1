// What runs in one folder of `eshuf cluster` or `eshuf node`, and where its files are.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/io/descriptor.h"

namespace eshuf {

inline constexpr uint32_t kCopiesDefault = 2;

// The lock of the one command that may start or stop a folder's processes.
inline constexpr std::string_view kLauncherLock = "launcher";

// In the folder of an etcd member of a local cluster.
inline constexpr std::string_view kEtcdKeyFile = "key.pem";

enum class Role : uint8_t { kEtcd, kCoordinator, kWorker };

std::string_view NameOf(Role role);

// One process that should be running.
struct ProcessId {
  Role role;
  uint32_t index;

  [[nodiscard]] std::string Name() const;  // "worker-7"
  auto operator<=>(const ProcessId&) const = default;
};

// Each coordinator and each etcd member has the ports at these distances from its base port.
enum PortOffset : uint8_t { kApiPort, kRpcPort, kEtcdClientPort, kEtcdPeerPort, kPortsPerBase };

// "HOST:PORT" of one of the ports of `base`, itself "HOST:PORT".
std::string AddressAt(const std::string& base, PortOffset offset);

struct Settings {
  std::vector<std::string> coordinators;  // The whole cluster's, by base address. So is the next.
  std::vector<std::string> etcd;

  // A local cluster runs all of those, and its workers take any free port.
  bool local = false;
  int32_t named_host = -1;         // For a node: the one of each that runs here, if any.
  uint16_t first_worker_port = 0;  // For a node: its workers take two each from here.
  std::string machine;             // For a node.
  bool machine_is_given = false;   // By --machine.
  std::string rack;                // For a node, if it was given one.
  std::string name_prefix;         // Makes a node's process names unique in the cluster.

  uint32_t workers = 0;
  uint64_t memory_bytes = 0;
  uint32_t copies = 0;
  uint64_t forget_after_seconds = 0;  // 0 for the default.
  std::string listen_host;
  std::string advertised_host;
  std::string tls_certificate_file;  // With the next, or neither.
  std::string tls_key_file;

  bool operator==(const Settings&) const = default;
  [[nodiscard]] std::vector<ProcessId> Processes() const;  // etcd first, workers last.
  [[nodiscard]] std::string UrlOf(const std::string& address) const;
  [[nodiscard]] std::string ListenAddress(const std::string& address) const;  // With its port.
};

// A process's own folder holds nothing but its data, and may be emptied or swapped while the
// process is down.
class LaunchFolder {
 public:
  explicit LaunchFolder(const std::filesystem::path& path);

  void Create() const;  // It may exist.

  [[nodiscard]] std::optional<Settings> FindSettings() const;
  [[nodiscard]] Settings ReadSettings() const;  // Throws kNotFound.
  void WriteSettings(const Settings& settings) const;
  [[nodiscard]] bool HasEarlierVersion() const;
  // Replaces an earlier version's settings with these, unless the disk takes no writes.
  void RaiseSettings(const Settings& settings) const;

  // As release 0.2.0 left it, or else as it was when the folder was made.
  [[nodiscard]] std::optional<std::string> FirstNamePrefix() const;

  // Only a local cluster keeps its secret here.
  [[nodiscard]] std::string ReadSecret() const;
  void WriteSecret(std::string_view secret) const;

  // Deletes the secret and etcd's keys that 0.5.0 and earlier kept in a node's folder, unless the
  // disk takes no writes. The operator's own `secret_file` stays, wherever it is.
  void RemoveLeftSecrets(const std::filesystem::path& secret_file) const;

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::filesystem::path DataOf(ProcessId process) const;
  [[nodiscard]] std::filesystem::path LogOf(ProcessId process) const;
  [[nodiscard]] std::filesystem::path LockOf(std::string_view name) const;

 private:
  std::filesystem::path path_;
};

// With its parents, so that all survive a power loss. The path is absolute, and may exist.
void MakeFolderDurably(const std::filesystem::path& path);

// Replaces the file, whole and durably, by one that only its owner can read.
void WritePrivateFile(const std::filesystem::path& path, std::string_view bytes);

// A file that is on no disk. A program that this process executes inherits it.
Descriptor MemoryFile(std::string_view bytes);

std::string ReadSmallFile(const std::filesystem::path& path);  // The file may be a pipe.

// Without a byte order mark or blank space at either end. Throws kInvalid if that is too short.
std::string ReadSecretFile(const std::filesystem::path& path);

}  // namespace eshuf
