// The cluster to which a worker's or a coordinator's folder belongs, and how far that had got.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/protocol/membership.pb.h"
#include "cluster/store/cluster_id.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/disk.h"
#include "runtime/io/host.h"
#include "runtime/net/rpc.h"

namespace eshuf {

// The marks of a process that has this secret, and these coordinators in any order.
pb::ClusterMarks MarksOf(std::string_view secret, std::vector<std::string> coordinators);

pb::ClusterName ClusterNameOf(const pb::ClusterMarks& marks, uint64_t cluster);

// The pass of a process that knows its cluster only by these coordinators.
pb::Pass MakePassForHosts(std::string_view secret, std::vector<std::string> coordinators);

// The kConflict that refuses a folder. `instead` says what differs.
Error ForeignFolder(const pb::FolderClaim& claim, std::string_view instead);

// What the folder says, without a process. It only lists the folder, and blocks.
pb::FolderClaim ClaimOf(Disk& disk);

// The id and the milestone are kept in the names of empty files, which need no room and cannot be
// damaged.
class FolderIdentity {
 public:
  // Lists the folder, and changes nothing. `marks` are those of the process.
  FolderIdentity(Host& host, Disk& disk, std::string process, pb::ClusterMarks marks);

  [[nodiscard]] const pb::FolderClaim& claim() const { return claim_; }

  // From now on each call of `rpc` names this cluster, and `server` refuses the calls of any other
  // with kUnavailable, so that two clusters are silent to each other.
  void KeepToOwnCluster(RpcClient& rpc, RpcServer& server, std::string secret);

  // Takes the id from the metadata, unless it is 0. Throws kConflict if it cannot continue the
  // folder's.
  void Learn(uint64_t cluster);

  // Takes the milestone if it is a later one. The earlier must have been checked.
  void Learn(const pb::Milestone& milestone);

  // Learns both, and gives the disk a moment to store them.
  Task<pb::Empty> Adopt(const pb::ClusterId& cluster);

  // Stores what is learned, until cancelled. It keeps trying on a disk that takes no writes.
  Task<> KeepStored();

 private:
  [[nodiscard]] std::set<std::string> FileNames() const;
  void Store(const std::set<std::string>& names);
  void RenewPass();
  void RequireOwnCluster(const pb::ClusterName& caller, uint32_t request) const;

  Host* host_;
  Disk* disk_;
  pb::ClusterMarks marks_;
  pb::FolderClaim claim_;
  RpcClient* rpc_ = nullptr;
  std::string secret_;
  std::set<std::string> stored_names_;
  Signal learned_;
  Signal stored_;
};

}  // namespace eshuf
