#include "app/launch/process_main.h"

#include <malloc.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <utility>

#include "app/launch/children.h"
#include "app/launch/etcd_access.h"
#include "app/launch/etcd_hosts.h"
#include "app/launch/etcd_member.h"
#include "app/launch/etcd_voters.h"
#include "app/launch/machine.h"
#include "app/launch/node.h"
#include "app/launch/process_lock.h"
#include "cluster/coordinator/coordinator.h"
#include "cluster/coordinator/meta/etcd_damage.h"
#include "cluster/coordinator/meta/etcd_meta_store.h"
#include "cluster/coordinator/meta/etcd_program.h"
#include "cluster/coordinator/meta/etcd_space.h"
#include "cluster/protocol/limits.h"
#include "cluster/worker/worker.h"
#include "records/files/storage.h"
#include "runtime/base/bytes.h"
#include "runtime/io/address.h"
#include "runtime/io/machine_limits.h"
#include "runtime/io/process_usage.h"
#include "runtime/io/real_host.h"
#include "runtime/io/unmap_code.h"

namespace eshuf {
namespace {

// A smaller worker cannot take its TLS sessions out of its tasks' memory. So it keeps only the code
// that it has used since its last heartbeat.
constexpr uint64_t kTlsMemoryAmple = 48'000'000;

// In a smaller worker, the code of all that it has ever done would be much of the slack. So it
// gives that back whenever it has worked for a while, which costs an idle one nothing.
constexpr uint64_t kCodeMemoryAmple = 128'000'000;
constexpr double kCpuSecondsBetweenUnmappings = 0.1;

struct Process {
  Settings settings;
  std::string secret;
  uint32_t index;
  std::string name;
  std::filesystem::path data;
  ProcessLock lock;
};

void DieWith(pid_t parent) {
  CHECK(prctl(PR_SET_PDEATHSIG, SIGKILL) == 0);
  if (getppid() != parent) throw Error(ErrorKind::kUnavailable, "its node has stopped");
}

// No program that this process starts inherits it.
std::string TakeSecret() {
  std::string secret = ReadSmallFile("/proc/self/fd/0");
  if (freopen("/dev/null", "r", stdin) == nullptr) throw SystemError(errno, "/dev/null");
  return secret;
}

// A sanitizer brings its own allocator.
void LimitMemory(uint64_t bytes) {
#ifndef ESHUF_SANITIZED
  // Left alone, glibc keeps an arena for each thread, and stops returning large freed blocks.
  mallopt(M_ARENA_MAX, 1);
  // Returning one interrupts every core, so a large process keeps larger ones.
  const int kept_bytes = static_cast<int>(std::clamp(bytes / 4096, 128 * kKiB, kMiB));
  mallopt(M_MMAP_THRESHOLD, kept_bytes);
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(std::clamp(bytes / 512, 128 * kKiB, 32 * kMiB)));
#endif
  LimitOwnMemory(bytes);
}

void ReportUsage(pb::Heartbeat& heartbeat) {
  const ProcessUsage usage = MeasureProcessUsage();
  heartbeat.set_peak_rss_bytes(usage.peak_rss_bytes);
  heartbeat.set_cpu_seconds(usage.cpu_seconds);
}

// A member dies on a full disk, and then nothing can be removed. Its log grows by files of 64 MB.
uint64_t RoomForEtcd(const Process& worker, const LaunchFolder& folder) {
  constexpr uint64_t kMemberBytesMax = 512 * kMiB;
  const DiskSpace space = OpenRealDisk(worker.data)->Space();
  uint64_t members = 0;
  for (const ProcessId process : worker.settings.Processes()) {
    if (process.role != Role::kEtcd) continue;
    struct stat status{};
    const bool found = stat(folder.DataOf(process).c_str(), &status) == 0 ||
                       stat(folder.path().c_str(), &status) == 0;
    if (found && status.st_dev == space.device) ++members;
  }
  return members * std::min(space.total_bytes / 10, kMemberBytesMax);
}

// Stopping waits for the disk calls that are under way. If one hangs, the alarm ends the process,
// which is as safe as any crash.
Task<> UntilToldToStop(RealHost& host) {
  constexpr unsigned kStopSecondsMax = 5;
  co_await host.Interrupted();
  alarm(kStopSecondsMax);
}

CertificateState CertificateOf(const Settings& settings) {
  if (settings.tls_key_file.empty()) return {};
  return InspectCertificate(ReadSmallFile(settings.tls_certificate_file), settings.advertised_host);
}

Task<> Work(Host& host, Disk& disk, Listener& rpc, Listener& http, WorkerOptions options) {
  co_await AwaitOwnCluster(host, disk, http, options);
  co_await RunWorker(host, disk, rpc, http, std::move(options));
}

void RunWorkerProcess(Process& process, const LaunchFolder& folder) {
  const Settings& settings = process.settings;
  LimitMemory(settings.memory_bytes);
  const unsigned cores = std::clamp<uint64_t>(CoresAllowed() / settings.workers, 1,
                                              WorkerMemory{settings.memory_bytes}.CoresMax());
  const auto host = RealHost::Make({.cores = cores, .log_name = process.name});
  const auto listen = [&](uint32_t which) {
    const uint16_t port =
        settings.local ? 0 : settings.first_worker_port + (2 * process.index) + which;
    return host->network().Listen(JoinAddress({settings.listen_host, port}));
  };
  const auto advertised = [&](const Listener& listener) {
    return JoinAddress({settings.advertised_host, SplitAddress(listener.address()).port});
  };
  const auto rpc = listen(0);
  const auto http = WithTls(listen(1), settings);
  const std::vector<std::string> ips = Resolve(settings.advertised_host);
  const CertificateState certificate = CertificateOf(settings);
  const std::string first_name =
      folder.FirstNamePrefix().value_or("") + ProcessId{Role::kWorker, process.index}.Name();
  bool published = false;
  double unmapped_at_cpu_seconds = 0;
  const uint64_t kernel_mark = KernelMark(settings);
  const uint64_t network_mark = NetworkMark(settings);
  const auto report = [&](pb::Heartbeat& heartbeat) {
    // By its first heartbeat, the worker has opened its folder and serves.
    const bool first = !std::exchange(published, true);
    if (first) process.lock.Publish(heartbeat.peer().address());
    ReportUsage(heartbeat);
    const bool worked =
        heartbeat.cpu_seconds() >= unmapped_at_cpu_seconds + kCpuSecondsBetweenUnmappings;
    if (first || (worked && settings.memory_bytes < kCodeMemoryAmple) ||
        (!settings.tls_key_file.empty() && settings.memory_bytes < kTlsMemoryAmple)) {
      UnmapCode();
      unmapped_at_cpu_seconds = heartbeat.cpu_seconds();
    }
    heartbeat.set_version(ESHUF_VERSION);
    heartbeat.set_kernel_mark(kernel_mark);
    heartbeat.set_network_mark(network_mark);
    heartbeat.set_machine_is_given(settings.machine_is_given);
    if (first_name != process.name) heartbeat.set_first_name(first_name);
    heartbeat.set_certificate_begins(certificate.begins);
    heartbeat.set_certificate_expires(certificate.expires);
    heartbeat.set_certificate_misnamed(certificate.misnamed);
    heartbeat.mutable_ips()->Add(ips.begin(), ips.end());
  };
  WorkerOptions options{.name = process.name,
                        .machine = settings.local ? process.name : settings.machine,
                        .rack = settings.rack,
                        .host_marks = HostMarks(settings),
                        .folder = std::filesystem::canonical(process.data),
                        .secret = process.secret,
                        .on_metadata_host = settings.named_host >= 0,
                        .memory_bytes = settings.memory_bytes,
                        .link_users = settings.workers,
                        .host_cores = CoresAllowed(),
                        .address = advertised(*rpc),
                        .url = settings.UrlOf(advertised(*http)),
                        .report_usage = report};
  for (const std::string& base : settings.coordinators) {
    options.coordinators.push_back(AddressAt(base, kRpcPort));
  }
  const auto disk = OpenRealDisk(process.data, RoomForEtcd(process, folder));
  host->Run(Race(*host, Work(*host, *disk, *rpc, *http, options), UntilToldToStop(*host)));
}

void RunCoordinatorProcess(Process& process) {
  const Settings& settings = process.settings;
  const std::string& base = settings.coordinators.at(process.index);
  CoordinatorOptions options{.name = process.name,
                             .machine = settings.local ? process.name : settings.machine,
                             .rack = settings.rack,
                             .secret = process.secret,
                             .copies = settings.copies,
                             .has_nodes = !settings.local,
                             .address = AddressAt(base, kRpcPort),
                             .address_of_worker = AddressOfWorker,
                             .certificate = CertificateOf(settings)};
  if (settings.forget_after_seconds != 0) options.forget_after = settings.forget_after_seconds * 1s;
  for (const std::string& each : settings.coordinators)
    options.all_addresses.push_back(AddressAt(each, kRpcPort));
  options.all_api_addresses = settings.coordinators;
  const auto host = RealHost::Make({.log_name = process.name});
  const auto rpc = host->network().Listen(settings.ListenAddress(options.address));
  const auto http = WithTls(host->network().Listen(settings.ListenAddress(base)), settings);
  process.lock.Publish(base);
  EtcdAccess etcd(*host, process.secret, settings.etcd);
  etcd.gateway.Prefer(process.index);
  EtcdMetaStore meta(etcd.gateway);
  const auto disk = OpenRealDisk(process.data);
  TaskGroup tasks(*host);
  tasks.Spawn(RunCoordinator(*host, meta, *disk, *rpc, *http, options));
  tasks.Spawn(PromoteEtcdLearners(*host, etcd.gateway));
  tasks.Spawn(KeepRemovingUnlistedMembers(*host, etcd.gateway, settings.etcd));
  tasks.Spawn(KeepClearingSpaceAlarms(*host, etcd.gateway));
  tasks.Spawn(KeepRemovingDamagedMembers(*host, etcd.gateway));
  tasks.Spawn(UntilToldToStop(*host));
  host->Run(tasks.JoinAny());
}

void RunEtcdProcess(Process& process, const LaunchFolder& folder) {
  const EtcdProgram found = FindEtcdProgram();
  const std::string program = found.path;
  process.lock.Publish(AddressAt(process.settings.etcd.at(process.index), kEtcdClientPort));
  auto host = RealHost::Make({.log_name = process.name});
  std::vector<std::string> arguments = host->Run(
      PrepareEtcdMember(*host, process.settings, found, process.secret, process.index, folder));
  host.reset();
  arguments.insert(arguments.begin(), program);
  // etcd would take settings from ETCD_* variables, and send its peers' traffic to HTTPS_PROXY.
  std::vector<std::string> environment;
  execve(program.c_str(), CStrings(arguments).data(), CStrings(environment).data());
  throw SystemError(errno, program);
}

}  // namespace

std::unique_ptr<Listener> WithTls(std::unique_ptr<Listener> plain, const Settings& settings) {
  if (settings.tls_key_file.empty()) return plain;
  return MakeTlsListener(std::move(plain),
                         {.identity = {ReadSmallFile(settings.tls_certificate_file),
                                       ReadSmallFile(settings.tls_key_file)}});
}

void RunProcess(const LaunchFolder& folder, ProcessId process, pid_t parent) {
  if (parent != 0) DieWith(parent);
  std::optional<ProcessLock> lock = ProcessLock::TryTake(folder.LockOf(process.Name()));
  if (!lock) throw Error(ErrorKind::kConflict, "{} is running already", process.Name());
  const Settings settings = folder.ReadSettings();
  Process self{.settings = settings,
               .secret = TakeSecret(),
               .index = process.index,
               .name = settings.name_prefix + process.Name(),
               .data = folder.DataOf(process),
               .lock = *std::move(lock)};
  MakeFolderDurably(self.data);
  std::filesystem::permissions(self.data, std::filesystem::perms::owner_all);
  WatchLocalFiles();
  switch (process.role) {
    case Role::kEtcd:
      return RunEtcdProcess(self, folder);
    case Role::kCoordinator:
      return RunCoordinatorProcess(self);
    case Role::kWorker:
      return RunWorkerProcess(self, folder);
  }
}

}  // namespace eshuf
