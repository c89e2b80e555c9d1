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

SourceReads::SourceReads(Cluster& cluster, uint64_t store_bytes_per_second, bool over_links)
    : store_(store_bytes_per_second) {
  CHECK(!OnRead());
  OnRead() = [this, over_links, &cluster, &world = cluster.world](uint64_t bytes) {
    for (Server* worker : cluster.Workers()) {
      if (&worker->process != world.running() || world.offloaded == nullptr) continue;
      Instant& done = world.offloaded->disk_done;
      done = std::max(done, store_.Serve(world.now(), bytes));
      if (over_links)
        done = std::max(done, worker->disk.hardware->link_in.Serve(world.now(), bytes));
    }
  };
}

SourceReads::~SourceReads() { OnRead() = nullptr; }

}  // namespace eshuf::sim

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl*,readability-identifier-naming): the linker's.
extern "C" ssize_t __real_pread(int descriptor, void* into, size_t size, off_t offset);
extern "C" ssize_t __wrap_pread(int descriptor, void* into, size_t size, off_t offset) {
  const ssize_t bytes = __real_pread(descriptor, into, size, offset);
  if (bytes > 0 && eshuf::sim::OnRead()) eshuf::sim::OnRead()(bytes);
  return bytes;
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl*,readability-identifier-naming)
