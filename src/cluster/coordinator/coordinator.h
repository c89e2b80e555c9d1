// A coordinator: it serves the HTTP API and drives jobs, and keeps only copies of documents.
#pragma once

#include "cluster/coordinator/context/options.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"
#include "runtime/io/disk.h"
#include "runtime/io/host.h"

namespace eshuf {

// Runs until cancelled. Stopping it at any moment loses nothing that it has confirmed.
// GET /healthz answers 200 while it runs, and GET /readyz while it can take jobs.
Task<> RunCoordinator(Host& host, MetaStore& meta, Disk& disk, Listener& rpc_listener,
                      Listener& http_listener, CoordinatorOptions options);

}  // namespace eshuf
