#include "sim/store_link.h"

#include <unistd.h>

#include <algorithm>
#include <functional>

namespace eshuf::sim {
namespace {

std::function<void(uint64_t bytes)>& OnRead() {
  static std::function<void(uint64_t)> on_read;
  return on_read;
}

}  // namespace

const Device& ChargeForSourceReads(Cluster& cluster, uint64_t store_bytes_per_second) {
  static Device store(store_bytes_per_second);
  OnRead() = [&cluster, &world = cluster.world](uint64_t bytes) {
    for (Server* worker : cluster.Workers()) {
      if (&worker->process != world.running() || world.offloaded == nullptr) continue;
      Instant& done = world.offloaded->disk_done;
      done = std::max({done, store.Serve(world.now(), bytes),
                       worker->disk.hardware->link_in.Serve(world.now(), bytes)});
    }
  };
  return store;
}

}  // namespace eshuf::sim

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl*,readability-identifier-naming): the linker's.
extern "C" ssize_t __real_pread(int descriptor, void* into, size_t size, off_t offset);
extern "C" ssize_t __wrap_pread(int descriptor, void* into, size_t size, off_t offset) {
  const ssize_t bytes = __real_pread(descriptor, into, size, offset);
  if (bytes > 0 && eshuf::sim::OnRead()) eshuf::sim::OnRead()(bytes);
  return bytes;
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl*,readability-identifier-naming)
