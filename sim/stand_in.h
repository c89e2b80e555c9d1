// Workers that hold no records. They answer a coordinator as real ones would, after about as long.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"
#include "cluster/worker/coordinator_link.h"
#include "runtime/net/rpc.h"
#include "sim/stand_in_blobs.h"
#include "sim/stand_in_tasks.h"

namespace eshuf::sim {

inline constexpr uint64_t kStandInMemoryBytes = 16'000'000'000;

// What all stand-ins share: the bytes of documents, by name, and what they have been asked.
struct StandInCommons {
  std::map<std::string, std::string> documents;
  std::map<std::string, uint64_t> counts;
  StandInExchange exchange;
};

class StandIn {
 public:
  // It listens on `address`, and counts as a machine of its own.
  StandIn(Host& host, StandInCommons& commons, std::string address, std::string coordinator);

  [[nodiscard]] WorkerId id() const { return id_; }
  [[nodiscard]] StandInBlobs& blobs() { return blobs_; }
  void Hold(const pb::Blob& blob) { blobs_.Hold(blob); }
  void Kill();

  // From now on it has that life's speeds and freezes.
  void Live(const Life& life, FleetClock clock);

 private:
  using TaskKey = StandInTasks::Key;

  Task<> Serve(std::string address, std::string coordinator);
  Task<> SendHeartbeats(CoordinatorLink& link, const pb::Heartbeat& heartbeat);
  [[nodiscard]] Instant NextTime(bool frozen) const;
  Task<> UntilFrozen();
  Task<> UntilThawed();
  Task<> UntilNews(const pb::FollowTasks& request, std::span<const TaskKey> keys);
  pb::TaskStatus Collect(const pb::ExchangeJob& job, const TaskKey& key);
  void AddSegments(const pb::ExchangeJob& job, CellRange cells, uint64_t pieces,
                   pb::TaskStatus& status);

  Task<> Follow(const pb::FollowTasks& request, Caller caller);
  Task<pb::Empty> Cancel(const pb::CancelTask& request);
  Task<pb::Empty> Keep(const pb::KeepJob& request);
  Task<pb::DiskProof> Prove(const pb::ProveDisk& request);
  Task<pb::CutsOfSegments> Cut(const pb::CutSegments& request);

  Host* host_;
  StandInCommons* commons_;
  WorkerId id_;
  StandInBlobs blobs_;
  StandInTasks work_;
  std::optional<Life> life_;
  FleetClock clock_;
  Signal got_life_;
  TaskGroup tasks_;
};

}  // namespace eshuf::sim
