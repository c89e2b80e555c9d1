// Clusters whose links, disks and cores take time, for measuring in the simulator's virtual time.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/client/api_client.h"
#include "sim/reference.h"
#include "sim/scenario.h"

namespace eshuf::sim {

struct Bed {
  ClusterPlan cluster;
  uint64_t job_bytes;
  uint64_t blocks;
};

// "small": many small workers, whose cores and messages bind. "large": a few large workers with a
// cold page cache, whose links and disks bind. "crowd": hundreds of small workers, for
// which connections are dear too. "shared": hosts with more workers than cores. "wide": 800
// machines. "deep": like "large", with far more data than memory. See docs/internals/simulator.md.
Bed BedNamed(std::string_view name);

Records IncompressibleRecords(uint64_t bytes, uint64_t record_bytes = 1000);

// Their sizes follow Pareto's law, as with `--sizes heavy` of the benchmarks.
Records UnevenRecords(uint64_t bytes, uint64_t record_bytes_max);

// Of incompressible records.
Task<> AddDataset(ApiClient& api, std::string name, uint64_t bytes, uint64_t blocks,
                  uint64_t record_bytes = 1000);

// Returns the seconds from the submission until the commit is reported. Throws if it fails.
Task<double> TimeJob(ApiClient& api, std::string dataset, std::string seed, bool spare = true);
Task<double> TimeMixture(ApiClient& api, std::vector<std::string> datasets, std::string seed,
                         bool spare = true);

}  // namespace eshuf::sim
