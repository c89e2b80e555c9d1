#include "cluster/worker/worker.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "cluster/protocol/echo.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/timing.h"
#include "cluster/store/folder_identity.h"
#include "cluster/store/worker_identity.h"
#include "cluster/worker/context.h"
#include "cluster/worker/services.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/io/address.h"

namespace eshuf {
namespace {

// Jobs take blocks in the order of their workers' ids. Those of one host begin alike, so that its
// blocks can share a run.
WorkerId NewId(Host& host, std::string_view address) {
  const uint64_t of_host = Crc32(HostOf(address));
  return WorkerId((of_host << 48) | (host.Random() >> 16) | 1);
}

Task<> MeasureDiskSpace(WorkerContext& worker) {
  DiskSpace space;
  if ((co_await Try(worker.host.Offload([&] { space = worker.disk.Space(); }))).ok()) {
    worker.counters.disk_space = space;
  }
}

// A disk that has not told its space for the first of these stalls. After the second it fails, or
// jobs would be admitted on the strength of it.
constexpr Duration kDiskStallsAfter = 2 * kDeadAfter;
constexpr Duration kDiskHangsAfter = 3 * kDiskTestMax;

// The wait is counted in rounds, so that a pause of the whole worker is not taken for it.
Task<> WatchDiskSpace(WorkerContext& worker, Duration& disk_silence) {
  TaskGroup measuring(worker.host);
  for (int64_t rounds = 0;; ++rounds) {
    co_await worker.host.Sleep(kDiskSpacePeriod);
    if (measuring.running() == 0) {
      rounds = 0;
      measuring.Spawn(MeasureDiskSpace(worker));
    }
    disk_silence = rounds * kDiskSpacePeriod;
  }
}

pb::Heartbeat Describe(const WorkerContext& worker, const WorkerOptions& options,
                       Duration disk_silence) {
  pb::Heartbeat heartbeat;
  heartbeat.mutable_peer()->set_id(worker.id);
  heartbeat.mutable_peer()->set_address(options.address);
  heartbeat.set_name(options.name);
  heartbeat.set_machine(options.machine);
  heartbeat.set_rack(options.rack);
  heartbeat.mutable_host_marks()->Assign(options.host_marks.begin(), options.host_marks.end());
  heartbeat.set_url(options.url);
  heartbeat.set_incarnation(worker.incarnation);
  heartbeat.set_folder(options.folder);
  heartbeat.set_memory_bytes(options.memory_bytes);
  heartbeat.set_cores(worker.host.cores());
  heartbeat.set_link_users(options.link_users);
  heartbeat.set_host_cores(options.host_cores);
  const DiskSpace& space = worker.counters.disk_space;
  heartbeat.set_disk_total_bytes(space.total_bytes);
  const std::string failure =
      disk_silence >= kDiskHangsAfter ? "it does not answer" : worker.counters.disk_failure;
  heartbeat.set_disk_free_bytes(failure.empty() ? space.free_bytes : 0);
  heartbeat.set_disk_stalls(worker.counters.disk_stalls || disk_silence >= kDiskStallsAfter);
  heartbeat.set_disk_failure(failure.empty() ? worker.blobs.ReadFailure() : failure);
  heartbeat.set_disk_unwritable(!failure.empty());
  heartbeat.set_unix_seconds(worker.host.UnixSeconds());
  heartbeat.set_disk_device(space.device);
  heartbeat.set_disk_recycled_bytes(worker.counters.recycled_bytes);
  heartbeat.set_blobs_damaged(worker.blobs.blobs_damaged());
  heartbeat.set_bytes_sent(worker.counters.bytes_sent);
  heartbeat.set_bytes_spilled(worker.counters.bytes_spilled);
  heartbeat.set_task_seconds_per_byte(worker.counters.task_seconds /
                                      std::max(worker.counters.task_bytes, 1.0));
  const auto report = [](const Tally& tally, pb::Tally& message) {
    message.set_useful(tally.useful);
    message.set_extra(tally.extra);
  };
  report(worker.counters.tasks, *heartbeat.mutable_tasks());
  report(worker.counters.pulls, *heartbeat.mutable_pulls());
  report(worker.rpc.connections(), *heartbeat.mutable_connections());
  if (options.report_usage) options.report_usage(heartbeat);
  return heartbeat;
}

struct EchoService {
  Task<pb::Echo> Answer(const pb::Echo& echo) {  // NOLINT(readability-make-member-function-const)
    pb::Echo answer = echo;
    if (const std::string& address = echo.address(); !address.empty()) {
      const auto tried =
          co_await Try(Within(*host, kPingTimeout, address, host->network().Connect(address)));
      answer.set_address_fails(!tried.ok());
    }
    co_return answer;
  }

  Host* host;
};

}  // namespace

Task<> RunWorker(Host& host, Disk& disk, Listener& rpc_listener, Listener& http_listener,
                 WorkerOptions options) {
  // Without a stored id, this is a new worker: coordinators then take all copies of the old one for
  // lost, which is never wrong.
  const std::optional<WorkerId> stored_id = FindWorkerId(disk);
  const bool folder_is_new = !stored_id;
  const WorkerId id = stored_id ? *stored_id : NewId(host, options.address);
  FolderIdentity folder(host, disk, options.name, MarksOf(options.secret, options.coordinators));
  ClaimFolder(disk, id);
  const uint64_t incarnation = host.Random();
  const WorkerMemory memory = MemoryOfWorker(options.memory_bytes, options.url);
  MemoryPool work(memory.WorkBytes());
  MemoryPool transfers(memory.FramePoolBytes());
  MemoryPool intake(memory.FramePoolBytes());
  MemoryPool readers(memory.FramePoolBytes());
  BlobStore blobs(disk);
  RpcClient rpc(host, MakeClusterPass(options.secret), options.address,
                memory.PackerLanes(host.cores()));
  CoordinatorLink coordinators(rpc, options.coordinators);
  if (folder_is_new) coordinators.KeepNoDiskBytes();  // No epoch has counted on its disk.
  RpcServer server(host, options.secret, id, [&] { return coordinators.UnixSeconds(); });
  server.set_packer(rpc.packer());
  folder.KeepToOwnCluster(rpc, server, options.secret);
  coordinators.set_on_cluster([&folder](uint64_t cluster) { folder.Learn(cluster); });
  server.Handle(folder, &FolderIdentity::Adopt);
  EchoService echo{&host};
  server.Handle(echo, &EchoService::Answer);
  WorkerCounters counters{.disk_space = disk.Space()};
  WorkerContext worker{.host = host,
                       .disk = disk,
                       .blobs = blobs,
                       .rpc = rpc,
                       .server = server,
                       .coordinators = coordinators,
                       .counters = counters,
                       .work = work,
                       .transfers = transfers,
                       .intake = intake,
                       .readers = readers,
                       .memory = memory,
                       .link_users = options.link_users,
                       .id = id,
                       .incarnation = incarnation,
                       .secret = options.secret};
  host.Log("worker_started", "id {:016x} at {}", id, options.address);

  Duration disk_silence{};
  // Tasks are cancelled in reverse, so calls in progress end before the services that they use.
  TaskGroup services(host);
  services.Spawn(folder.KeepStored());
  services.Spawn(ServeBlobs(worker));
  services.Spawn(ServeSummary(worker));
  services.Spawn(ServeExchange(worker));
  services.Spawn(ServeLoads(worker));
  services.Spawn(ServeReads(worker, http_listener));
  services.Spawn(ServeRevocations(worker));
  services.Spawn(ServeFinishedOwners(worker));
  services.Spawn(TestDisk(worker));
  services.Spawn(ServeDiskSpeed(worker));
  services.Spawn(ScrubBlobs(worker));
  services.Spawn(WatchDiskSpace(worker, disk_silence));
  services.Spawn(CollectGarbage(worker));
  services.Spawn(server.Serve(rpc_listener));
  services.Spawn(coordinators.SendHeartbeats([&] {
    pb::Heartbeat heartbeat = Describe(worker, options, disk_silence);
    *heartbeat.mutable_claim() = folder.claim();
    heartbeat.mutable_claim()->set_is_new(folder_is_new);
    heartbeat.mutable_claim()->set_on_metadata_host(options.on_metadata_host);
    heartbeat.set_folder_is_new(folder_is_new);
    return heartbeat;
  }));
  co_await services.Join();
}

}  // namespace eshuf
