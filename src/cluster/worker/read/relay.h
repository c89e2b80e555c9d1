// Fetches bands from their holders, and keeps them for the ranks that share them. Each of those
// then needs one connection and few requests, however many holders there are.
#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>

#include "cluster/protocol/ids.h"
#include "cluster/reader/band.h"
#include "cluster/worker/read/service.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class Relay {
 public:
  struct Subject {
    JobId job;
    uint64_t token_bytes = 0;  // Unless it is 0, positions count tokens.

    bool operator==(const Subject& other) const = default;
  };

  explicit Relay(EpochAccess& epochs) : epochs_(&epochs), forgetting_(epochs.worker().host) {}

  // The band that covers `wanted`, which is fetched as `positions` unless a neighbour has had that
  // done. Throws kUnavailable if the reader had better ask the holders, and never waits for a
  // rebuild.
  Task<std::shared_ptr<const Band>> Get(Subject subject, StridedPositions positions,
                                        StridedPositions wanted);

 private:
  struct Kept;

  std::shared_ptr<Kept> FindOrAdd(Subject subject, const StridedPositions& positions);
  Task<> Fetch(Kept& kept);
  Task<> ForgetIdleOnes();

  EpochAccess* epochs_;
  std::list<std::shared_ptr<Kept>> kept_;  // The one that was used longest ago comes first.
  TaskGroup forgetting_;
};

}  // namespace eshuf
