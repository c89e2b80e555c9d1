// The real workers and coordinators, each in a process that can be stopped and started again.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/client/api_client.h"
#include "cluster/protocol/ids.h"
#include "sim/fake_disk.h"
#include "sim/fake_etcd.h"
#include "sim/process.h"
#include "sim/scenario.h"

namespace eshuf::sim {

inline constexpr std::string_view kSecret = "the simulated cluster's secret";

class Server {
 public:
  using Program = std::function<Task<>(Server&, Listener& rpc, Listener& http)>;

  // It is down until Resume is called.
  Server(Switchboard& board, std::string name, ComputeSpeeds speeds, Program program);

  // Halts add up: it starts again once each has been followed by its Resume.
  void Halt(bool power_lost);
  void Resume(bool power_lost);

  // Lets that many changes reach the disk, and returns with the process stopped dead in the next.
  // The caller must then Halt it.
  Task<> CatchChanging(uint64_t changes);

  [[nodiscard]] std::string Address(std::string_view port) const {
    return process.name() + std::string(port);
  }

  // Before it first starts. It is then called at that host, beside others.
  void ShareHost(std::string_view host, uint32_t index);

  // Of the worker whose folder is on its disk, or was when it was last halted. 0 before that.
  WorkerId Id();

  FakeDisk disk;
  std::set<WorkerId> ids;  // All that it is known to have had.
  Process process;
  bool is_lent =
      false;  // Its folder is another cluster's, so the run does not fail if it is refused.

 private:
  void BeforeChange();
  Task<> Serve();

  World* world_;
  Program program_;
  std::string rpc_address_ = Address(kRpcPort);
  WorkerId id_;
  int halts_ = 1;
  int power_losses_ = 0;
  bool disk_detached_ = false;
  uint64_t changes_ = 0;
  uint64_t fatal_change_ = 0;
  Signal caught_;
};

struct Machine {
  std::optional<Hardware> hardware;
  std::deque<Server> workers;
  bool present = true;  // It has joined, and is neither destroyed nor ailing for good.
  bool drained = false;
  std::optional<std::set<WorkerId>> ids_drained;  // While the operator wants it drained.
  std::optional<uint64_t> memory_bytes;           // Of its workers, from their next start.
  std::optional<std::string> worker_name;         // Likewise, if it has only one.
  std::optional<std::string> name;                // Likewise.
  std::string rack;                               // Likewise.
  std::vector<uint64_t> host_marks;               // Likewise.
};

class Cluster {
 public:
  // Starts all but the last machine, which is the spare.
  Cluster(World& world, const ClusterPlan& plan);
  ~Cluster();

  // Starts a machine that the plan does not have, for tests that do not use the spare.
  Machine& AddMachine();

  [[nodiscard]] std::vector<Server*> Servers();
  [[nodiscard]] std::vector<Server*> Workers();
  [[nodiscard]] ApiOptions Api() const;

  // Of datasets and documents.
  [[nodiscard]] uint32_t DocumentCopies() const { return plan.copies == 1 ? 1 : plan.copies + 1; }

  // Over the links of the workers' machines, if their hardware is simulated.
  [[nodiscard]] uint64_t BytesSent() const;

  // Machines that are present and not drained.
  [[nodiscard]] uint32_t MachinesInUse() const;

  World& world;
  const ClusterPlan plan;
  Switchboard board;
  FakeEtcd etcd;
  std::deque<Server> coordinators;
  std::deque<Machine> machines;
  Process client;
  bool spare_has_joined = false;
  bool a_machine_ails = false;  // For good. So does the next.
  bool a_coordinator_ails = false;

  // It has been draining since then, and is now stopped for good.
  std::function<void(Instant)> on_machine_retired;

 private:
  void Equip(size_t machine);
  Task<> Coordinate(Server& server, Listener& rpc, Listener& http);
  Task<> Work(size_t machine, Server& server, Listener& rpc, Listener& http);
};

}  // namespace eshuf::sim
