// The ways to read an epoch. Each compares all that it is given with what is expected, fails the
// run if they differ, and throws what the client library throws.
#pragma once

#include <string>

#include "cluster/client/api_client.h"
#include "sim/reference.h"
#include "sim/scenario.h"
#include "sim/world.h"

namespace eshuf::sim {

struct Reading {
  World& world;
  ApiClient& api;
  std::string job;
  const ExpectedEpoch& expected;
  const ClusterPlan& cluster;
};

// Every shard, straight from the holders.
Task<> ReadWhole(Reading reading);

// Twice what the least of the readers needs for a whole epoch on a healthy cluster. On slow links
// that can be longer than any recovery.
Duration WholeReadMax(const ExpectedEpoch& expected, const ClusterPlan& cluster);

// One of: the whole, some records with their numbers, the manifest, a shard by HTTP, or the slices
// of some ranks.
Task<> ReadAnyhow(Reading reading);

}  // namespace eshuf::sim
