#include "cluster/coordinator/coordinator.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/api/changes.h"
#include "cluster/coordinator/api/cluster_identity.h"
#include "cluster/coordinator/api/misdirected.h"
#include "cluster/coordinator/api/own_probes.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/cleanup/chores.h"
#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/context/mirror_keeper.h"
#include "cluster/coordinator/probes/reach.h"
#include "cluster/coordinator/restore/forced_starts.h"
#include "cluster/coordinator/restore/revocations.h"
#include "cluster/coordinator/restore/rollbacks.h"
#include "cluster/coordinator/room/keeper.h"
#include "cluster/coordinator/source/withdrawn_roots.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"
#include "runtime/io/address.h"
#include "runtime/net/connection_limiter.h"
#include "runtime/net/handshake.h"
#include "runtime/net/http_server.h"

namespace eshuf {
namespace {

// Every trainer may hold a connection.
constexpr size_t kOpenRequestsMax = 16'000;
constexpr HttpServerLimits kHttpLimits{.body_bytes_max = kMiB, .connections_max = 16'384};

// What an answer needs beside the router.
struct Answering {
  CoordinatorContext& coordinator;
  const Board& board;
  ClusterIdentity& identity;
  RollbackWatch& rollbacks;
};

Task<> Respond(const Answering& answering, const HttpRequest& request, HttpReply& reply) {
  RefuseIfMisdirected(request, answering.coordinator.options.all_api_addresses);
  Router::Place place;
  HttpResponse response = co_await answering.coordinator.router.Answer(request, place);
  if (MayBeFirstUse(request) && response.status < 300) co_await answering.identity.AfterChange();
  if (IsWithdrawal(request) && response.status < 300)
    co_await answering.rollbacks.AfterWithdrawal();
  if (RecordsPart(request) && response.status < 300) co_await answering.rollbacks.AfterPart();
  // So that a client that knows only this coordinator can outlive it.
  if (response.status == 200 && request.path.starts_with("/v1/")) {
    response.headers[kProtocolHeader] = std::to_string(kProtocolVersion);
    std::string& addresses = response.headers["eshuf-coordinators"];
    for (const auto& [run, record] : answering.board.coordinators()) {
      addresses += (addresses.empty() ? "" : ",") + record->api_address();
    }
  }
  co_await reply.Send(std::move(response));
}

// Tasks start in order, so by the time this one does, all routes and handlers have been added.
Task<> Listen(const Answering& answering, Listener& rpc_listener, Listener& http_listener) {
  CoordinatorContext& coordinator = answering.coordinator;
  const auto respond = std::bind_front(Respond, std::cref(answering));
  return Race(coordinator.host, coordinator.server.Serve(rpc_listener),
              ServeHttp(coordinator.host, http_listener, respond, kHttpLimits));
}

}  // namespace

Task<> RunCoordinator(Host& host, MetaStore& meta, Disk& disk, Listener& rpc_listener,
                      Listener& http_listener, CoordinatorOptions options) {
  if (options.address.empty()) options.address = rpc_listener.address();
  RpcClient rpc(host, MakeClusterPass(options.secret));
  // Large jobs keep calls open to every worker, so one idle connection each would leave none, and
  // every step of a small job would begin with two round trips for a new one.
  rpc.set_spare_max(4096);
  RpcServer server(host, options.secret, 0, [&host] { return host.UnixSeconds(); });
  FolderIdentity folder(host, disk, options.name, MarksOf(options.secret, options.all_addresses));
  folder.KeepToOwnCluster(rpc, server, options.secret);
  Membership membership(host, server);
  Scheduler scheduler(host, membership);
  const Fleet fleet{host, rpc, membership, scheduler};
  Catalog catalog(host, meta);
  DocumentMirrors mirrors(fleet, disk, server, options.address, options.all_addresses);
  Documents documents(fleet, mirrors);
  Gatekeeper gatekeeper(host, membership.clock(), catalog.teams, options.secret);
  Metrics counters;
  Router router(host, gatekeeper, counters,
                std::min(kOpenRequestsMax, OpenRequestsMax(host.network())));
  RoomKeeper room(host, catalog, membership, options.copies);
  CoordinatorContext coordinator{host,   disk,       fleet,  catalog,  documents,         room,
                                 server, gatekeeper, router, counters, std::move(options)};
  ClusterIdentity identity(coordinator, folder);
  RollbackWatch rollbacks(coordinator, folder);
  Board board(host, meta, membership);
  const HostAndPort api{SplitAddress(coordinator.options.address).host,
                        SplitAddress(http_listener.address()).port};
  Presence presence(coordinator, board, JoinAddress(api));

  ForcedStartWatch forced_starts(coordinator);
  co_await forced_starts.Load();

  ChangeGate changes(host, catalog);
  router.set_before_change(std::bind_front(&ChangeGate::Admit, &changes));
  OwnProbes probes(coordinator, presence);
  AddStatusPage(router);
  AddDatasetRoutes(coordinator);
  AddLeaseRoutes(coordinator);
  AddSharingRoutes(coordinator);
  AddTeamRoutes(coordinator);
  AddConfirmationRoute(coordinator);
  AddWorkerRoutes(coordinator, presence);
  AddBackupRoutes(coordinator);
  AddOrphanRoutes(coordinator);
  AddCapacityRoute(coordinator);

  TaskGroup services(host);
  services.Spawn(identity.Run());
  services.Spawn(membership.Run());
  services.Spawn(ServeMembership(coordinator));
  services.Spawn(ServeNotices(coordinator));
  services.Spawn(KeepCallingDoubtedWorkers(fleet));
  services.Spawn(board.Run());
  services.Spawn(room.Run());
  services.Spawn(presence.Run());
  services.Spawn(ServeJobs(coordinator, board, presence));
  services.Spawn(ServeMixtures(coordinator, presence));
  services.Spawn(ServeEvents(coordinator));
  services.Spawn(ServeGarbage(coordinator));
  services.Spawn(KeepMirror(coordinator));
  services.Spawn(KeepExchangingRevocations(coordinator));
  services.Spawn(forced_starts.Run());
  services.Spawn(rollbacks.Run());
  services.Spawn(ResolveOldRoots(coordinator));
  services.Spawn(ServePresentRoots(coordinator));
  services.Spawn(ServeLoadApi(coordinator));
  services.Spawn(ServeReadApi(coordinator, board));
  services.Spawn(RunJanitor(coordinator, board, presence));
  const Answering answering{coordinator, board, identity, rollbacks};
  // Declared last, so that requests are cancelled before the services that they use.
  TaskGroup listening(host);
  listening.Spawn(Listen(answering, rpc_listener, http_listener));
  co_await Race(host, services.Join(), listening.Join());
}

}  // namespace eshuf
