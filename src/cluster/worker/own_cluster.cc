// Keeps a worker away from its folder until a coordinator has said that it is of their cluster.
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "cluster/protocol/limits.h"
#include "cluster/store/blob_store.h"
#include "cluster/store/folder_identity.h"
#include "cluster/store/worker_identity.h"
#include "cluster/worker/worker.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"
#include "runtime/io/backoff.h"
#include "runtime/net/http_server.h"
#include "runtime/net/rpc.h"

namespace eshuf {
namespace {

constexpr Duration kTimeout = 3 * kPingTimeout;
constexpr size_t kProbesMax = 16;

// Throws once all the coordinators have refused, since one alone may have gone to another cluster.
Task<> AskUntilAnswered(RpcClient& rpc, std::string address, pb::FolderClaim claim,
                        std::set<std::string>& not_refusing) {
  pb::Peer peer;
  peer.set_address(std::move(address));
  Backoff pauses(kPauseBeforeRetry / 10, kHeartbeatInterval / 2);
  for (std::string failing;; co_await rpc.host().Sleep(pauses.Next())) {
    const auto answer = co_await Try(rpc.Ask<pb::ClusterId>(peer, claim, kTimeout));
    if (answer.ok()) co_return;
    if (answer.Is(ErrorKind::kConflict)) not_refusing.erase(peer.address());
    if (not_refusing.empty()) throw Error(answer.error());
    if (std::exchange(failing, answer.error().what()) != answer.error().what()) {
      rpc.host().Log("coordinator_unreachable", "{}: {}", peer.address(), failing);
    }
  }
}

// A folder of 0.5.0 or earlier names no cluster, so its data must show whose it is.
void AddData(Disk& disk, pb::FolderClaim& claim) {
  const std::optional<WorkerId> worker = FindWorkerId(disk);
  if (!worker) return;
  claim.set_worker(*worker);
  for (const std::string& name : disk.List(kBlobsFolder)) {
    if (const auto owner = ParseWholeNumber(name, 16)) claim.add_owners(*owner);
  }
}

// A probe must not take a worker that waits for one that hangs.
Task<> AnswerMeanwhile(const HttpRequest& request, HttpReply& reply) {
  if (request.path == "/healthz") co_return co_await reply.Send({.body = "ok\n"});
  throw Error(ErrorKind::kUnavailable, "this worker waits for a coordinator of its cluster");
}

}  // namespace

Task<> AwaitOwnCluster(Host& host, Disk& disk, Listener& http_listener, WorkerOptions options) {
  pb::FolderClaim claim = ClaimOf(disk);
  claim.set_process(options.name);
  if (claim.cluster() == 0) AddData(disk, claim);
  if (claim.cluster() == 0 && claim.owners().empty()) co_return;
  RpcClient rpc(host, MakePassForHosts(options.secret, options.coordinators), options.address, 1);
  std::set<std::string> not_refusing(options.coordinators.begin(), options.coordinators.end());
  TaskGroup asking(host);
  asking.Spawn(ServeHttp(host, http_listener, AnswerMeanwhile, {.connections_max = kProbesMax}));
  for (const std::string& address : options.coordinators) {
    asking.Spawn(AskUntilAnswered(rpc, address, claim, not_refusing));
  }
  co_await asking.JoinAny();
}

}  // namespace eshuf
