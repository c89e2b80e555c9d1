#include "app/launch/status.h"

#include <csignal>
#include <nlohmann/json.hpp>

#include "app/launch/process_lock.h"
#include "cluster/coordinator/catalog/tokens.h"

namespace eshuf {
namespace {

using nlohmann::ordered_json;

// Any process may be killed at any moment without harm; this only lets it end tidily.
constexpr Duration kStopGrace = 3 * kPingTimeout;

ordered_json Describe(const LaunchFolder& folder, const Settings& settings, ProcessId process) {
  ordered_json entry{{"name", settings.name_prefix + process.Name()},
                     {"pid", nullptr},
                     {"dir", folder.DataOf(process)},
                     {"address", nullptr},
                     {"state", "down"}};
  if (settings.local) entry["log"] = folder.LogOf(process);
  const std::optional<LockHolder> holder = FindLockHolder(folder.LockOf(process.Name()));
  const Liveness liveness = holder ? LivenessOf(holder->pid) : Liveness::kGone;
  if (liveness == Liveness::kRunning || liveness == Liveness::kPaused) {
    entry["pid"] = holder->pid;
    if (!holder->address.empty()) entry["address"] = holder->address;
    entry["state"] = liveness == Liveness::kPaused ? "paused" : "running";
  }
  return entry;
}

// A pid is signalled only straight after the kernel has named it as the holder of its lock.
std::vector<pid_t> SignalHolders(const LaunchFolder& folder,
                                 const std::vector<ProcessId>& processes, bool force) {
  std::vector<pid_t> pids;
  for (const ProcessId process : processes) {
    const std::optional<LockHolder> holder = FindLockHolder(folder.LockOf(process.Name()));
    if (!holder) continue;
    // First, since a later one could cancel the SIGSTOP that a leak check at exit waits for.
    kill(holder->pid, SIGCONT);
    // On SIGTERM etcd's leader would spend seconds looking for a successor.
    const int number = force || process.role == Role::kEtcd ? SIGKILL : SIGTERM;
    if (kill(holder->pid, number) != 0 && errno != ESRCH) throw SystemError(errno, process.Name());
    pids.push_back(holder->pid);
  }
  return pids;
}

Task<bool> AwaitGone(Host& host, std::vector<pid_t> pids, Duration timeout) {
  const Instant deadline = host.Now() + timeout;
  while (true) {
    std::erase_if(pids, [](pid_t pid) { return LivenessOf(pid) == Liveness::kGone; });
    if (pids.empty()) co_return true;
    if (host.Now() > deadline) co_return false;
    co_await host.Sleep(kFastPoll / 10);
  }
}

}  // namespace

ordered_json DescribeProcesses(const LaunchFolder& folder) {
  const Settings settings = folder.ReadSettings();
  ordered_json status{{"url", settings.UrlOf(settings.coordinators.front())},
                      {"urls", ordered_json::array()},
                      {"token", nullptr},
                      {"memory_bytes", settings.memory_bytes},
                      {"copies", settings.copies}};
  if (settings.local) status["token"] = AdminToken(folder.ReadSecret());
  for (const std::string& base : settings.coordinators) {
    status["urls"].push_back(settings.UrlOf(base));
  }
  const std::map<Role, std::string> lists{
      {Role::kEtcd, "etcd"}, {Role::kCoordinator, "coordinators"}, {Role::kWorker, "workers"}};
  for (const auto& [role, list] : lists) status[list] = ordered_json::array();
  for (const ProcessId process : settings.Processes()) {
    status[lists.at(process.role)].push_back(Describe(folder, settings, process));
  }
  for (const ordered_json& coordinator : status["coordinators"]) {
    if (coordinator["state"] != "running" || coordinator["address"].is_null()) continue;
    status["url"] = settings.UrlOf(coordinator["address"]);
    break;
  }
  return status;
}

Task<> StopProcesses(Host& host, const LaunchFolder& folder) {
  const std::vector<ProcessId> processes = folder.ReadSettings().Processes();
  std::vector<pid_t> pids = SignalHolders(folder, processes, false);
  if (co_await AwaitGone(host, pids, kStopGrace)) co_return;
  // One that has let go of its lock may still be ending, so the first ones are awaited as well.
  for (const pid_t killed : SignalHolders(folder, processes, true)) pids.push_back(killed);
  if (co_await AwaitGone(host, pids, kRestartMax)) co_return;
  throw Error(ErrorKind::kUnavailable,
              "processes of {} were killed but have not ended; is its disk stuck?",
              folder.path().string());
}

}  // namespace eshuf
