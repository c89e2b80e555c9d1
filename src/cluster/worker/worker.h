// A worker: it holds blobs, partitions and orders records, and serves shards.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "cluster/protocol/membership.pb.h"
#include "runtime/base/task.h"
#include "runtime/io/disk.h"
#include "runtime/io/host.h"

namespace eshuf {

struct WorkerOptions {
  std::string name;
  std::string machine;
  std::string rack;
  std::vector<uint64_t> host_marks;  // Workers that share one are on one host.
  std::string folder;                // The path of its disk, which is locked while it runs.
  std::string secret;
  std::vector<std::string> coordinators;  // The coordinators' RPC addresses.
  bool on_metadata_host = false;
  uint64_t memory_bytes = 0;
  uint32_t link_users = 1;  // The workers on this host.
  uint32_t host_cores = 0;  // The cores that those workers share, if known.

  // How others reach the two listeners: "HOST:PORT" and "http://HOST:PORT".
  std::string address;
  std::string url;

  // Fills in the process's peak RSS and CPU time, if set.
  std::function<void(pb::Heartbeat&)> report_usage;
};

// Returns once the worker may run on this folder, which it only lists. Throws kConflict if the
// folder belongs to another cluster.
Task<> AwaitOwnCluster(Host& host, Disk& disk, Listener& http_listener, WorkerOptions options);

// Runs until cancelled. Stopping it at any moment loses nothing that it has confirmed. Throws as
// AwaitOwnCluster does if the coordinators become another cluster's.
Task<> RunWorker(Host& host, Disk& disk, Listener& rpc_listener, Listener& http_listener,
                 WorkerOptions options);

}  // namespace eshuf
