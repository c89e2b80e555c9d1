// What a coordinator's services share.
#pragma once

#include <functional>
#include <map>

#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/context/options.h"
#include "cluster/coordinator/documents/documents.h"
#include "cluster/coordinator/documents/fleet.h"
#include "cluster/coordinator/http/gatekeeper.h"
#include "cluster/coordinator/http/metrics.h"
#include "cluster/coordinator/http/router.h"
#include "runtime/io/disk.h"
#include "runtime/io/host.h"
#include "runtime/net/rpc.h"

namespace eshuf {

class RoomKeeper;

struct CoordinatorContext {
  [[nodiscard]] const ClusterClock& clock() const { return fleet.membership.clock(); }

  Host& host;
  Disk& disk;
  Fleet fleet;
  Catalog& catalog;
  Documents& documents;
  RoomKeeper& room;
  RpcServer& server;
  Gatekeeper& gatekeeper;
  Router& router;
  Metrics& counters;
  CoordinatorOptions options;
  Semaphore joining{1};   // Of an upload's parts, which takes as much memory as its whole index.
  Semaphore sealing{16};  // Of parts with long lists, which are held while they are checked.
  std::map<OwnerId, Semaphore> topping_up{};  // One job at a time repairs a dataset. See top_up.h.
  Instant reread_progressed{};                // When a lost block last came back from its source.

  // Reads the number of the record at a position of a committed epoch. ServeReadApi sets it.
  std::function<Task<uint64_t>(JobId, uint64_t position)> number_at{};
};

}  // namespace eshuf
