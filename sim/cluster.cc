#include "sim/cluster.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/catalog/tokens.h"
#include "cluster/coordinator/coordinator.h"
#include "cluster/worker/worker.h"
#include "runtime/base/bytes.h"

namespace eshuf::sim {

Server::Server(Switchboard& board, std::string name, ComputeSpeeds speeds, Program program)
    : disk(board.world),
      process(board, std::move(name), speeds),
      world_(&board.world),
      program_(std::move(program)) {
  disk.before_change = [this] { BeforeChange(); };
  disk.loop = &process;
}

void Server::ShareHost(std::string_view host, uint32_t index) {
  rpc_address_ = fmt::format("{}:{}{}", host, index + 1, kRpcPort.substr(1));
}

WorkerId Server::Id() {
  const Inode* const identity = disk.Durable("identity");
  if (identity == nullptr || identity->bytes.size() < sizeof(uint64_t)) return id_;
  id_ = WorkerId(LoadAs<uint64_t>(identity->bytes.data()));
  ids.insert(id_);
  return id_;
}

void Server::Halt(bool power_lost) {
  Id();
  ++halts_;
  if (power_lost && power_losses_++ == 0) process.network().SetPower(false);
  // A crash runs no destructors, so those that run here must not reach the disk.
  disk_detached_ = true;
  process.Kill();
  if (power_lost) disk.LosePower();
}

void Server::Resume(bool power_lost) {
  if (power_lost && --power_losses_ == 0) process.network().SetPower(true);
  if (--halts_ > 0) return;
  disk_detached_ = false;
  process.Start(Serve());
}

void Server::BeforeChange() {
  if (++changes_ == fatal_change_ && caught_.has_waiters()) {
    disk_detached_ = true;
    caught_.NotifyAll();
  }
  if (disk_detached_) throw Error(ErrorKind::kUnavailable, "Input/output error");
}

Task<> Server::CatchChanging(uint64_t changes) {
  fatal_change_ = changes_ + changes + 1;
  co_await caught_.Wait();
}

// A process that cannot start for want of its disk is started again, as a supervisor would.
Task<> Server::Serve() {
  while (true) {
    const std::unique_ptr<Listener> rpc = process.network().Listen(rpc_address_);
    const std::unique_ptr<Listener> http = process.network().Listen(Address(kHttpPort));
    disk.started = world_->now();
    Result<> ended = co_await Try(program_(*this, *rpc, *http));
    const bool disk_fails = disk_detached_ || disk.read_failures > 0 || disk.write_bans > 0;
    const bool is_refused = is_lent && ended.Is(ErrorKind::kConflict);
    if (is_refused) process.Log("folder_refused", "{}", ended.error().what());
    if (!disk_fails && !is_refused && !ended.Is(ErrorKind::kExhausted)) ended.ThrowIfFailed();
    co_await process.Sleep(1s);
  }
}

Cluster::Cluster(World& world, const ClusterPlan& plan)
    : world(world),
      plan(plan),
      board{.world = world, .speeds = plan.links},
      etcd(board),
      machines(plan.machines + 1),
      client(board, "client", plan.compute) {
  static constexpr int kNeverHeld = 0;
  world.Schedule(board.wires, kNeverHeld);
  for (uint32_t index = 0; index < plan.coordinators; ++index) {
    coordinators.emplace_back(board, fmt::format("c{}", index), plan.compute,
                              std::bind_front(&Cluster::Coordinate, this));
  }
  for (Server& coordinator : coordinators) coordinator.Resume(false);
  machines.back().present = false;
  for (size_t machine = 0; machine < machines.size(); ++machine) Equip(machine);
}

Machine& Cluster::AddMachine() {
  machines.emplace_back();
  Equip(machines.size() - 1);
  return machines.back();
}

void Cluster::Equip(size_t machine) {
  Hardware* const hardware =
      plan.hardware ? &machines[machine].hardware.emplace(*plan.hardware) : nullptr;
  for (uint32_t index = 0; index < plan.workers_per_machine; ++index) {
    Server& worker = machines[machine].workers.emplace_back(
        board, fmt::format("m{}w{}", machine, index), plan.compute,
        std::bind_front(&Cluster::Work, this, machine));
    if (plan.host_cores != 0) worker.ShareHost(fmt::format("m{}", machine), index);
    if (machine < plan.disk_bytes.size()) worker.disk.sizes.insert(plan.disk_bytes[machine]);
    worker.disk.hardware = worker.process.network().hardware = hardware;
    if (machines[machine].present) worker.Resume(false);
  }
}

// Every stream must be closed while the endpoints at both its ends are there.
Cluster::~Cluster() {
  client.Kill();
  etcd.process.Kill();
  for (Server& coordinator : coordinators) coordinator.Halt(false);
  for (Machine& machine : machines) {
    for (Server& worker : machine.workers) worker.Halt(false);
  }
  board.carriers.Cancel();
}

Task<> Cluster::Coordinate(Server& server, Listener& rpc, Listener& http) {
  FakeEtcdClient meta(etcd, server.process);
  CoordinatorOptions options{.name = server.process.name(),
                             .machine = server.process.name(),
                             .secret = std::string(kSecret),
                             .copies = plan.copies};
  for (const Server& each : coordinators) options.all_addresses.push_back(each.Address(kRpcPort));
  co_await RunCoordinator(server.process, meta, server.disk, rpc, http, std::move(options));
}

Task<> Cluster::Work(size_t machine, Server& server, Listener& rpc, Listener& http) {
  const uint64_t planned_bytes =
      machine < plan.memory_bytes.size() ? plan.memory_bytes[machine] : plan.worker_memory_bytes;
  WorkerOptions options{.name = machines[machine].worker_name.value_or(server.process.name()),
                        .machine = machines[machine].name.value_or(fmt::format("m{}", machine)),
                        .rack = machines[machine].rack,
                        .host_marks = machines[machine].host_marks,
                        .secret = std::string(kSecret),
                        .memory_bytes = machines[machine].memory_bytes.value_or(planned_bytes),
                        .link_users = plan.hardware ? plan.workers_per_machine : 1,
                        .host_cores = plan.host_cores,
                        .address = rpc.address(),
                        .url = "http://" + http.address()};
  for (const Server& coordinator : coordinators) {
    options.coordinators.push_back(coordinator.Address(kRpcPort));
  }
  // Before a fault can damage the file that holds the id.
  options.report_usage = [&server](pb::Heartbeat& heartbeat) {
    server.Id();
    heartbeat.set_version(ESHUF_VERSION);
  };
  co_await AwaitOwnCluster(server.process, server.disk, http, options);
  server.disk.started = world.now();
  co_await RunWorker(server.process, server.disk, rpc, http, std::move(options));
}

std::vector<Server*> Cluster::Workers() {
  std::vector<Server*> workers;
  for (Machine& machine : machines) {
    if (!machine.present) continue;
    for (Server& worker : machine.workers) workers.push_back(&worker);
  }
  return workers;
}

std::vector<Server*> Cluster::Servers() {
  std::vector<Server*> servers = Workers();
  for (Server& coordinator : coordinators) servers.push_back(&coordinator);
  return servers;
}

ApiOptions Cluster::Api() const {
  ApiOptions options{.token = AdminToken(kSecret)};
  for (const Server& coordinator : coordinators) {
    options.urls.push_back("http://" + coordinator.Address(kHttpPort));
  }
  return options;
}

uint64_t Cluster::BytesSent() const {
  uint64_t bytes = 0;
  for (const Machine& machine : machines) {
    if (machine.hardware) bytes += machine.hardware->link_out.bytes_served;
  }
  return bytes;
}

uint32_t Cluster::MachinesInUse() const {
  return std::ranges::count_if(machines,
                               [](const Machine& one) { return one.present && !one.drained; });
}

}  // namespace eshuf::sim
