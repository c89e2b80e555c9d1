#include "app/launch/node.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <map>

#include "app/launch/children.h"
#include "app/launch/etcd_hosts.h"
#include "app/launch/etcd_stall.h"
#include "app/launch/etcd_version.h"
#include "app/launch/own_name.h"
#include "app/launch/process_lock.h"
#include "app/launch/process_main.h"
#include "app/launch/status.h"
#include "cluster/store/blob_store.h"
#include "cluster/store/folder_identity.h"
#include "cluster/worker/notice.h"
#include "runtime/base/bytes.h"
#include "runtime/io/address.h"
#include "runtime/io/backoff.h"
#include "runtime/io/poller.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr Duration kRestartPauseMin = kPauseBeforeRetry / 2;
constexpr Duration kRestartPauseMax = 5 * kSlowPoll;
constexpr Duration kNamesCheckInterval = 3 * kSlowPoll;
constexpr FixedDuration kPortsComeFreeWithin = 5s;

struct Restarts {
  Instant next_start;
  // They grow while the process keeps ending soon.
  Backoff pauses{kRestartPauseMin, kRestartPauseMax};
};

Task<> Supervise(Host& host, Children& children, std::vector<ProcessId> processes) {
  std::map<ProcessId, Restarts> restarts;
  const auto postpone = [&](ProcessId process, std::string_view why) {
    Restarts& its = restarts[process];
    if (host.Now() - its.next_start > 2 * kRestartPauseMax) its = {};
    const Duration pause = its.pauses.Next();
    host.Log("process_ended", "{} {}; restarting in {:.1f} s", process.Name(), why, Seconds(pause));
    its.next_start = host.Now() + pause;
  };
  while (true) {
    for (const auto& [process, how] : children.Reap()) postpone(process, how);
    for (const ProcessId process : processes) {
      if (children.Has(process) || host.Now() < restarts[process].next_start) continue;
      try {
        children.Start(process);
      } catch (const Error& error) {
        postpone(process, fmt::format("did not start: {}", error.what()));
      }
    }
    co_await host.Sleep(kFastPoll / 2);
  }
}

// Mistakes that no restart would cure end the node, with their cause.
void CheckCanRun(Host& host, const Settings& settings) {
  const uint16_t first =
      settings.first_worker_port - (settings.named_host >= 0 ? kPortsPerBase : 0);
  for (uint32_t port = first; port < settings.first_worker_port + (2 * settings.workers); ++port) {
    auto listener =
        host.network().Listen(JoinAddress({settings.listen_host, static_cast<uint16_t>(port)}));
    if (port == first) WithTls(std::move(listener), settings);
  }
}

// A process that was killed loses its lock before the kernel has closed its sockets.
Task<> AwaitPorts(Host& host, const Settings& settings) {
  for (const Instant deadline = host.Now() + kPortsComeFreeWithin;;
       co_await host.Sleep(kFastPoll / 5)) {
    try {
      CheckCanRun(host, settings);
      co_return;
    } catch (const Error&) {
      if (host.Now() > deadline) throw;
    }
  }
}

bool HasMember(const LaunchFolder& folder, const std::optional<Settings>& stored) {
  return stored && stored->named_host >= 0 &&
         std::filesystem::exists(
             folder.DataOf({Role::kEtcd, static_cast<uint32_t>(stored->named_host)}) / "data");
}

void Remember(const LaunchFolder& folder, const Settings& settings) {
  std::optional<Settings> stored = folder.FindSettings();
  if (stored && stored->local) {
    throw Error(ErrorKind::kConflict, "{} belongs to `eshuf cluster up`", folder.path().string());
  }
  if (HasMember(folder, stored) &&
      (stored->etcd != settings.etcd || stored->named_host != settings.named_host)) {
    throw Error(ErrorKind::kConflict,
                "{} holds the etcd member {} of --coordinators {}, which cannot change",
                folder.path().string(), stored->etcd.at(stored->named_host),
                fmt::join(stored->etcd, ","));
  }
  // Nothing is written on an ordinary restart, so that a node starts on a full disk. What an
  // earlier release did not store is no change.
  if (stored && folder.HasEarlierVersion()) stored->machine_is_given = settings.machine_is_given;
  if (settings != stored) folder.WriteSettings(settings);
  folder.RaiseSettings(settings);
}

// Until this metadata host's name is known to lead to another machine, while the node's processes
// run; or is known to lead here, while they do not.
Task<> UntilNameLeads(bool elsewhere, Host& host, OwnName& name) {
  for (std::optional<bool> here; here != !elsewhere;) {
    co_await host.Sleep(kNamesCheckInterval);
    here = co_await name.LeadsHere(elsewhere);
  }
}

// A replacement may start before DNS has given it the name of the machine that it replaces.
Task<> UntilNamed(Host& host, const NodeOptions& options, Settings& settings) {
  for (Settings now; true;) {
    co_await host.Sleep(kNamesCheckInterval);
    const Result<> planned = co_await Try(host.Offload([&] { now = PlanNode(options); }));
    if (!planned.ok() || now.named_host < 0) continue;
    settings = now;
    co_return;
  }
}

// A folder with a member keeps its list by Remember, and must outlast hosts that have a wrong one.
Task<> CheckHosts(Host& host, const LaunchFolder& folder, Settings settings, std::string secret) {
  bool has_member = true;
  std::ignore = co_await Try(host.Offload([&] { has_member = HasMember(folder, settings); }));
  if (has_member) co_return;
  EtcdAccess etcd(host, secret, settings.etcd);
  co_await RequireSameHosts(host, etcd, settings);
}

Task<> WatchEtcd(Host& host, const LaunchFolder& folder, Settings settings, std::string secret) {
  EtcdAccess etcd(host, secret, settings.etcd);
  EtcdStallWatch watch(host, folder, etcd);
  for (;; co_await host.Sleep(kNamesCheckInterval)) {
    std::ignore = co_await Try(watch.Look(settings, settings.named_host));
    co_await CheckHosts(host, folder, settings, secret);
  }
}

void SayReplaced(Host& host, const Settings& settings) {
  host.Log("node_replaced", "{} does not lead to this machine, so nothing runs here until it does",
           settings.coordinators.at(settings.named_host));
}

// A machine that shuts down may send SIGTERM more than once.
Task<> UntilSigint(RealHost& host) {
  while (LatestInterrupt() != SIGINT) co_await host.Interrupted();
}

bool MayHaveBlobs(const std::filesystem::path& folder) {
  try {
    return std::ranges::any_of(std::filesystem::recursive_directory_iterator(folder / kBlobsFolder),
                               [](const auto& entry) { return !entry.is_directory(); });
  } catch (const std::filesystem::filesystem_error&) {
    return true;
  }
}

Task<bool> AnyHasBlobs(Host& host, std::vector<std::filesystem::path> folders) {
  bool any = true;
  co_await host.Offload([&] { any = std::ranges::any_of(folders, MayHaveBlobs); });
  co_return any;
}

LeavingNode AsLeaving(Host& host, const LaunchFolder& folder, const Settings& settings) {
  LeavingNode node;
  for (const std::string& base : settings.coordinators) {
    node.coordinators.push_back(AddressAt(base, kRpcPort));
  }
  if (settings.named_host >= 0) node.own_coordinator = settings.named_host;
  std::vector<std::filesystem::path> folders;
  for (const ProcessId process : settings.Processes()) {
    if (process.role != Role::kWorker) continue;
    node.workers.push_back(settings.name_prefix + process.Name());
    folders.push_back(folder.DataOf(process));
  }
  node.holds_data = [&host, folders] { return AnyHasBlobs(host, folders); };
  return node;
}

// The processes of a node, from its start until it is told to stop.
class Node {
 public:
  Node(RealHost& host, const LaunchFolder& folder, const NodeOptions& options, std::string secret)
      : host_(&host), folder_(&folder), options_(&options), secret_(std::move(secret)) {}

  [[nodiscard]] bool interrupted() const { return interrupted_; }

  // Unless the node is told to stop first. So is the next.
  void Await(Task<> until) { host_->Run(Race(*host_, UntilInterrupted(), std::move(until))); }

  void RunProcesses(const Settings& settings, Task<> until) {
    Remember(*folder_, settings);
    host_->Log(
        "node_started", "{} workers of {} on machine {}, {}", settings.workers,
        FormatSize(settings.memory_bytes), settings.machine,
        settings.named_host >= 0
            ? "a coordinator and an etcd member"
            : "and no coordinator or etcd member while no name in --coordinators leads here");
    Children children(*folder_, Children::Bond::kAttached, secret_);
    host_->Run(
        Race(*host_, UntilDrained(settings),
             Race(*host_, std::move(until), Supervise(*host_, children, settings.Processes()))));
    host_->Run(StopProcesses(*host_, *folder_));
    children.KillAll();
  }

 private:
  Task<> UntilInterrupted() {
    co_await host_->Interrupted();
    interrupted_ = true;
  }

  // A process that got the signal too is restarted meanwhile.
  Task<> UntilDrained(Settings settings) {
    const LeavingNode node = AsLeaving(*host_, *folder_, settings);
    RpcClient rpc(*host_, MakePassForHosts(secret_, node.coordinators));
    NoticeGiver notice(rpc, node, options_->drain_seconds * 1s);
    co_await Race(*host_, UntilInterrupted(), notice.FollowHosts());
    if (LatestInterrupt() == SIGTERM) co_await Race(*host_, UntilSigint(*host_), notice.Give());
  }

  RealHost* host_;
  const LaunchFolder* folder_;
  const NodeOptions* options_;
  std::string secret_;
  bool interrupted_ = false;
};

}  // namespace

void RunNode(const LaunchFolder& folder, const NodeOptions& options, const std::string& secret) {
  Settings settings = PlanNode(options);
  folder.Create();
  const std::optional<ProcessLock> lock = ProcessLock::TryTake(folder.LockOf(kLauncherLock));
  if (!lock)
    throw Error(ErrorKind::kConflict,
                "{} is in use by another node; each needs a folder of its own",
                folder.path().string());
  const auto host = RealHost::Make({.log_name = settings.name_prefix + "node"});
  Node node(*host, folder, options, secret);
  // The children of a node that was killed a moment ago may still hold their ports.
  if (const auto stored = folder.FindSettings(); stored && !stored->local) {
    host->Run(StopProcesses(*host, folder));
    if (folder.HasEarlierVersion()) folder.RemoveLeftSecrets(options.secret_file);
    if (HasMember(folder, stored) && stored->etcd == settings.etcd && settings.named_host < 0) {
      SayReplaced(*host, *stored);
      node.Await(UntilNamed(*host, options, settings));
    }
    if (!node.interrupted()) host->Run(AwaitPorts(*host, settings));
  }
  while (!node.interrupted()) {
    CheckCanRun(*host, settings);
    if (settings.named_host < 0) {
      node.RunProcesses(settings, UntilNamed(*host, options, settings));
      continue;
    }
    OwnName name(*host, folder, options, settings, secret);
    if (host->Run(name.LeadsHere(false)) != false) {
      host->Run(CheckHosts(*host, folder, settings, secret));
      host->Run(CheckEtcdProgram(*host, folder, settings, secret));
      node.RunProcesses(settings, Race(*host, UntilNameLeads(true, *host, name),
                                       WatchEtcd(*host, folder, settings, secret)));
    }
    if (node.interrupted()) break;
    SayReplaced(*host, settings);
    node.Await(UntilNameLeads(false, *host, name));
  }
}

}  // namespace eshuf
