// The lists of a job's runs go to every worker that pulls, so they travel compressed.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/intervals.h"

namespace eshuf {

struct ListedRun {
  uint32_t source = 0;  // The index of the run's worker in the job's pb::Sources.
  SlotRange slots;

  auto operator<=>(const ListedRun&) const = default;
};

// The runs of one wave. No two overlap.
struct RunList {
  uint64_t version = 0;
  std::vector<ListedRun> runs;  // Runs take the least room in the order of their slots.
};

std::string PackRuns(const RunList& list);
RunList UnpackRuns(std::string_view packed);  // Throws kInvalid.

std::string PackSources(const pb::Sources& sources);
pb::Sources UnpackSources(std::string_view packed);  // Throws kInvalid.

}  // namespace eshuf
