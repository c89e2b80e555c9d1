// For tests that tell a cluster step by step what happens to it.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "sim/cluster.h"

namespace eshuf::sim {

using Script = std::function<Task<>(Cluster&, ApiClient&)>;

// The script begins once the cluster has formed.
Outcome Play(uint64_t seed, const ClusterPlan& plan, const Script& script);

struct Tally {
  double useful = 0;
  double extra = 0;
};

// Of the workers' "tasks" or "pulls" so far. It first waits for their heartbeats.
Task<Tally> TallyOf(ApiClient& api, std::string_view what);

// By the path of each blob, the machines that have a sound copy.
using Places = std::map<std::string, std::set<size_t>>;

// Of the blobs whose paths hold that text.
Places PlacesOf(const Cluster& cluster, std::string_view text);

inline constexpr std::string_view kBlocks = "/block-0";

}  // namespace eshuf::sim
