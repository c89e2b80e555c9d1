// For tests: a coordinator's fleet over loopback, whose workers are all played by its own server.
#pragma once

#include <memory>
#include <string>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"
#include "runtime/io/real_host.h"
#include "runtime/io/stream_io.h"
#include "runtime/io/test_address.h"

namespace eshuf {

struct TestFleet {
  static constexpr uint64_t kServerId = 1;  // Calls to workers with other ids fail.

  TestFleet() { serving.Spawn(server.Serve(*listener)); }

  void AddWorker(WorkerId id, uint64_t memory_bytes = 0, uint32_t cores = 1,
                 uint64_t workers_per_machine = 1) {
    pb::Peer coordinator;
    coordinator.set_id(kServerId);
    coordinator.set_address(listener->address());
    pb::Heartbeat heartbeat;
    heartbeat.mutable_peer()->set_id(id);
    heartbeat.mutable_peer()->set_address(listener->address());
    heartbeat.set_name(std::to_string(id));
    heartbeat.set_machine(std::to_string((id - 1) / workers_per_machine));
    heartbeat.set_memory_bytes(memory_bytes);
    heartbeat.set_cores(cores);
    heartbeat.set_disk_total_bytes(kGiB);
    heartbeat.set_disk_free_bytes(kGiB);
    heartbeat.set_link_users(workers_per_machine);
    host->Run(rpc.Ask<pb::HeartbeatReply>(coordinator, heartbeat, kForever));
  }

  Fleet fleet() { return {*host, rpc, membership, scheduler}; }

  std::unique_ptr<RealHost> host = RealHost::Make();
  std::unique_ptr<Listener> listener = host->network().Listen(AnyOwnPort());
  RpcServer server{*host, "secret", kServerId, [] { return 0; }};
  RpcClient rpc{*host, MakeClusterPass("secret")};
  Membership membership{*host, server};
  Scheduler scheduler{*host, membership};
  TaskGroup serving{*host};
};

}  // namespace eshuf
