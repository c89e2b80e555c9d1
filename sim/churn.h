// Machines keep leaving and joining, on links with a given multiple of the capacity that their
// copies need.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "cluster/client/api_client.h"
#include "runtime/io/host.h"
#include "sim/scenario.h"

namespace eshuf::sim {

enum class Victim : uint8_t {
  kRandom,
  kOldest,
  kWorst,  // The machine with the most last copies, or else with the most blocks.
};

// A gap of 0 means never. A new machine joins for each one that leaves or is lost.
struct Churn {
  Duration notice_gap{};
  Duration loss_gap{};
  Duration join_gap{};  // Of further machines.
  Victim victim = Victim::kRandom;
  Duration notice = 30s;
  Duration length = 120s;
  uint32_t machines = 12;
  uint64_t bytes = 24'000'000;  // Of all datasets together. So is the next.
  uint64_t blocks = 400;
  uint64_t datasets = 1;
  double capacity = 2;
  bool beside_jobs = false;  // One epoch after another is shuffled.
  bool keeps_epochs = true;  // Their copies are not counted in what the links need.
  uint64_t seed = 1;
  bool verbose = false;
};

struct ChurnOutcome {
  std::string violation;
  size_t blocks_lost = 0;
  // How many of the losses would take a block, on average over the machines that they could strike.
  double risk = 0;
  size_t epochs = 0;  // That were committed.
  size_t drained = 0;
  size_t undrained = 0;  // Their notice ran out.
  Duration longest_drain{};
  size_t forgotten = 0;
};

ChurnOutcome PlayChurn(const Churn& churn);

Task<> RemoveEpochs(ApiClient& api);  // And the jobs that have yet to commit.

// Small workers, of whose hardware only the links bind.
ClusterPlan SlowLinks(uint32_t machines = 12, uint64_t link_bytes_per_second = 200'000);

}  // namespace eshuf::sim
