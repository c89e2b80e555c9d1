// The loads that are under way. A load is one incarnation of a client that sends one part of an
// upload.
//
// No document lists a load's blocks until it ends, so only its entry here keeps them from being
// reclaimed, and their workers from counting as drained. A load that has lost its entry can no
// longer record anything.
//
// A large load that stops leaves a paused entry in its place. That keeps its blocks and counts
// against the quota, but holds up no drain.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/meta/meta_store.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

struct Load {
  OwnerId upload;
  uint32_t part = 0;
  uint64_t incarnation = 0;

  static constexpr uint64_t kPaused = UINT64_MAX;  // As an incarnation.
  [[nodiscard]] bool paused() const { return incarnation == kPaused; }
};

// A write on this condition is applied only if the load has been under way all along.
using LoadFence = MetaTransaction::Condition;

struct ListedLoad {
  Load load;
  uint64_t bytes_sent = 0;
  LoadFence fence;
};

class Loads {
 public:
  Loads(Host& host, MetaStore& meta) : host_(&host), meta_(&meta) {}

  Task<> Begin(Load load);

  // Shows that the load is alive. False if it has ended. Unless it is wanted `at_once`, that is
  // written at most every ten seconds.
  Task<bool> Renew(Load load, uint64_t bytes_sent, bool at_once);

  // Throws kNotFound if the load has ended.
  Task<LoadFence> Fence(Load load);

  // The load is only paused if it has enough `bytes_to_keep`.
  Task<> End(Load load, uint64_t bytes_to_keep = 0);

  // Ends or pauses a load unless it has been renewed since it was listed.
  Task<> Expire(ListedLoad idle);

 private:
  Host* host_;
  MetaStore* meta_;
  std::set<std::string> written_lately_;
  Instant forgotten_;
};

Task<std::vector<ListedLoad>> ListLoads(MetaStore& meta);

// What a load is told once it has ended.
Error LoadEnded();

}  // namespace eshuf
