// The pb::UseMark on the disk of a worker or a coordinator.
#pragma once

#include "cluster/protocol/revocations.pb.h"
#include "runtime/base/task.h"
#include "runtime/io/disk.h"
#include "runtime/io/host.h"

namespace eshuf {

class UseMarkFile {
 public:
  UseMarkFile(Host& host, Disk& disk) : host_(&host), disk_(&disk) {}

  Task<pb::UseMark> Exchange(const pb::UseMark& told);

 private:
  Host* host_;
  Disk* disk_;
  Semaphore turns_{1};
  bool is_marked_ = false;
};

}  // namespace eshuf
