// Makes the real files that simulated workers read cost what an object store's would. A program
// that uses this must be linked with --wrap=pread.
#pragma once

#include <cstdint>

#include "sim/cluster.h"

namespace eshuf::sim {

// While this lives, each byte passes the link of a store which all share. With `over_links` it
// passes the reader's link too. Only one may live at a time.
class SourceReads {
 public:
  SourceReads(Cluster& cluster, uint64_t store_bytes_per_second, bool over_links = true);
  SourceReads(const SourceReads&) = delete;
  SourceReads& operator=(const SourceReads&) = delete;
  ~SourceReads();

  [[nodiscard]] uint64_t bytes() const { return store_.bytes_served; }

 private:
  Device store_;
};

}  // namespace eshuf::sim
