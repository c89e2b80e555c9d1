// What a coordinator's services share.
#pragma once

#include "catalog/catalog.h"
#include "coordinator/documents.h"
#include "coordinator/gatekeeper.h"
#include "coordinator/metrics.h"
#include "coordinator/options.h"
#include "coordinator/router.h"
#include "fleet/fleet.h"
#include "io/host.h"
#include "net/rpc.h"

namespace eshuf {

struct CoordinatorContext {
  Host& host;
  Fleet fleet;
  Catalog& catalog;
  Documents& documents;
  RpcServer& server;
  Gatekeeper& gatekeeper;
  Router& router;
  Metrics& counters;
  CoordinatorOptions options;
  Semaphore joining{1};  // Of an upload's parts, which takes as much memory as its whole index.
};

}  // namespace eshuf
