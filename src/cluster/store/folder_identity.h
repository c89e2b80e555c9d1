// The cluster to which a worker's or a coordinator's folder belongs.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/protocol/membership.pb.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/disk.h"
#include "runtime/io/host.h"

namespace eshuf {

// The low bits of an id count the restores that may have left the earlier cluster running. The
// origin is the id without them.
constexpr uint64_t OriginOf(uint64_t cluster) { return cluster & ~uint64_t{0xffff}; }

// Whether `cluster` is `earlier`, or has taken over from it.
constexpr bool Continues(uint64_t cluster, uint64_t earlier) {
  return OriginOf(cluster) == OriginOf(earlier) && cluster >= earlier;
}

// The marks of a process that has this secret, and these coordinators in any order.
pb::ClusterMarks MarksOf(std::string_view secret, std::vector<std::string> coordinators);

// The kConflict that refuses a folder. `instead` says what differs.
Error ForeignFolder(const pb::FolderClaim& claim, std::string_view instead);

// The id is kept in the name of an empty file, which needs no room and cannot be damaged.
class FolderIdentity {
 public:
  // Lists the folder, and changes nothing. `marks` are those of the process.
  FolderIdentity(Host& host, Disk& disk, std::string process, pb::ClusterMarks marks);

  [[nodiscard]] const pb::FolderClaim& claim() const { return claim_; }

  // Takes the id from the metadata, unless it is 0. Throws kConflict if it does not continue the
  // folder's.
  void Learn(uint64_t cluster);

  // As Learn, but gives the disk a moment to store it.
  Task<pb::Empty> Adopt(const pb::ClusterId& cluster);

  // Stores what is learned, until cancelled. It keeps trying on a disk that takes no writes.
  Task<> KeepStored();

 private:
  [[nodiscard]] std::string FileName() const;
  void Store(const std::string& name);

  Host* host_;
  Disk* disk_;
  pb::ClusterMarks marks_;
  pb::FolderClaim claim_;
  std::string stored_name_;
  Signal learned_;
  Signal stored_;
};

}  // namespace eshuf
