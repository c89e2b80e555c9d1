// The pb::Witnesses on the disk of a worker or a coordinator.
#pragma once

#include "cluster/protocol/revocations.pb.h"
#include "runtime/base/task.h"
#include "runtime/io/disk.h"
#include "runtime/io/host.h"

namespace eshuf {

class WitnessFile {
 public:
  WitnessFile(Host& host, Disk& disk) : host_(&host), disk_(&disk) {}

  Task<pb::KeptWitnesses> Exchange(const pb::KeptWitnesses& told);

 private:
  Host* host_;
  Disk* disk_;
  Semaphore turns_{1};
  std::optional<std::string> synced_;  // Every coordinator tells the same.
};

}  // namespace eshuf
