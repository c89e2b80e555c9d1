// Opens the real disks of a worker.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "app/launch/settings.h"
#include "cluster/store/disk_set.h"

namespace eshuf {

struct OpenDisks {
  std::vector<std::unique_ptr<Disk>> owned;
  std::vector<WorkerDisk> disks;
};

// `threads` may call them at once. Of several disks, none but the node's `home` is called yet.
OpenDisks OpenWorkerDisks(const LaunchFolder& home, const Settings& settings, ProcessId worker,
                          unsigned threads);

}  // namespace eshuf
