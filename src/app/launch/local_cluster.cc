#include "app/launch/local_cluster.h"

#include <algorithm>
#include <fstream>

#include "app/launch/etcd_version.h"
#include "app/launch/machine.h"
#include "app/launch/process_lock.h"
#include "app/launch/startup.h"
#include "app/launch/status.h"
#include "cluster/coordinator/meta/etcd_program.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/io/address.h"

namespace eshuf {
namespace {

constexpr const char* kLoopback = "127.0.0.1";
constexpr uint32_t kEtcdMembers = 3;
constexpr uint32_t kWorkersDefault = 4;
constexpr uint32_t kCoordinatorsDefault = 2;
constexpr uint64_t kMemoryDefaultMax = 1'000'000'000;

// The ports of all bases, and one more that is held while the cluster starts.
constexpr uint16_t kBlockPorts = 32;
constexpr uint16_t kFirstBlockPort = 10240;
static_assert(kLocalCoordinatorsMax * kPortsPerBase < kBlockPorts);

struct PortBlock {
  uint16_t first_port;
  std::unique_ptr<Listener> guard;  // Keeps others off until the processes have bound their ports.
};

// Below the ports that the kernel lends to outgoing connections, which could take one of ours
// while its process restarts.
PortBlock ReservePorts(Host& host) {
  uint32_t lent_from = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> lent_from;
  const uint32_t blocks = (std::max(lent_from, 16000U) - kFirstBlockPort) / kBlockPorts;
  const auto listen = [&](uint16_t port) {
    return host.network().Listen(JoinAddress({kLoopback, port}));
  };
  for (int tries = 1;; ++tries) {
    const uint16_t first = kFirstBlockPort + (host.Random() % blocks * kBlockPorts);
    try {
      PortBlock block{first, listen(first + kBlockPorts - 1)};
      for (int offset = 0; offset < kBlockPorts - 1; ++offset) listen(first + offset);
      return block;
    } catch (const Error&) {
      if (tries == 1000) throw;
    }
  }
}

std::vector<std::string> Bases(uint16_t first_port, uint32_t count) {
  std::vector<std::string> bases;
  for (uint16_t port = first_port; bases.size() < count; port += kPortsPerBase) {
    bases.push_back(JoinAddress({kLoopback, port}));
  }
  return bases;
}

Settings DefaultSettings(uint16_t first_port, uint32_t workers) {
  return {.coordinators = Bases(first_port, kCoordinatorsDefault),
          .etcd = Bases(first_port, kEtcdMembers),
          .local = true,
          .workers = workers,
          .memory_bytes = std::min(DefaultWorkerMemory(workers), kMemoryDefaultMax),
          .copies = kCopiesDefault,
          .listen_host = kLoopback,
          .advertised_host = kLoopback};
}

bool AnyRunning(const LaunchFolder& folder, const Settings& settings) {
  return std::ranges::any_of(settings.Processes(), [&](ProcessId process) {
    return FindLockHolder(folder.LockOf(process.Name())).has_value();
  });
}

Settings Changed(Settings settings, const LocalClusterOptions& options, bool running) {
  const auto change = [running](std::string_view flag, auto old, auto wanted) {
    if (running && wanted.value_or(old) != old) {
      throw Error(
          ErrorKind::kConflict,
          "the cluster is running with {} {}; stop it with `eshuf cluster down` to change that",
          flag, old);
    }
    return wanted.value_or(old);
  };
  if (options.workers.value_or(settings.workers) < settings.workers) {
    throw Error(ErrorKind::kConflict,
                "the cluster has {} workers, which hold its data; --workers can only grow",
                settings.workers);
  }
  settings.workers = options.workers.value_or(settings.workers);
  settings.memory_bytes = change("--memory", settings.memory_bytes, options.memory_bytes);
  settings.copies = change("--copies", settings.copies, options.copies);
  const uint32_t coordinators = settings.coordinators.size();
  settings.coordinators = Bases(SplitAddress(settings.etcd.front()).port,
                                change("--coordinators", coordinators, options.coordinators));
  return settings;
}

Task<ProcessLock> AwaitTurn(Host& host, const LaunchFolder& folder) {
  while (true) {
    if (const auto settings = folder.FindSettings(); settings && !settings->local) {
      throw Error(ErrorKind::kConflict, "{} belongs to `eshuf node`; start and stop that instead",
                  folder.path().string());
    }
    if (auto lock = ProcessLock::TryTake(folder.LockOf(kLauncherLock))) co_return *std::move(lock);
    co_await host.Sleep(kFastPoll / 5);
  }
}

}  // namespace

Task<> ClusterUp(Host& host, const LaunchFolder& folder, LocalClusterOptions options) {
  FindEtcdProgram();
  folder.Create();
  const ProcessLock turn = co_await AwaitTurn(host, folder);
  std::optional<Settings> stored = folder.FindSettings();
  std::optional<PortBlock> ports;
  if (!stored) {
    ports = ReservePorts(host);
    folder.WriteSecret(Hex(SecureRandomBytes(32)) + '\n');
  }
  const bool running = stored && AnyRunning(folder, *stored);
  if (running && folder.HasEarlierVersion()) {
    throw Error(ErrorKind::kConflict,
                "an earlier release has started this cluster. To upgrade it, run `cluster down` "
                "first");
  }
  const Settings settings = Changed(
      stored ? *stored
             : DefaultSettings(ports->first_port, options.workers.value_or(kWorkersDefault)),
      options, running);
  if (stored && !running) co_await CheckEtcdProgram(host, folder, settings, folder.ReadSecret());
  if (settings != stored) folder.WriteSettings(settings);
  folder.RaiseSettings(settings);

  Result<> started = co_await Try(StartAndAwaitReady(host, folder));
  if (!started.ok() && !running) co_await StopProcesses(host, folder);
  started.ThrowIfFailed();
}

Task<> ClusterDown(Host& host, const LaunchFolder& folder) {
  static_cast<void>(folder.ReadSettings());  // So that no folder is made where there is no cluster.
  folder.Create();
  const ProcessLock turn = co_await AwaitTurn(host, folder);
  co_await StopProcesses(host, folder);
}

}  // namespace eshuf
