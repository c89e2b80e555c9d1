// Workers that hold no records. They answer a coordinator as real ones would, after about as long.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"
#include "cluster/protocol/run_sources.h"
#include "cluster/worker/coordinator_link.h"
#include "runtime/net/rpc.h"
#include "sim/stand_in_blobs.h"
#include "sim/stand_in_pace.h"

namespace eshuf::sim {

inline constexpr uint64_t kStandInMemoryBytes = 16'000'000'000;
inline constexpr uint64_t kStandInRecordBytes = 300;
inline constexpr uint64_t kStandInBytesPerMicrosecond = 1200;  // What 10 Gbit/s carry.

// One wave's list of runs.
struct ListedWave {
  uint64_t version = 0;
  uint64_t runs = 0;
};

class StandIn;

// What it takes to time the senders' links in one job on an unsteady fleet.
struct Sending {
  struct Run {
    StandInPace* sender;
    Duration takes;  // At the speed of a usual link.
  };
  struct Wave {
    std::vector<ListedRun> runs;
    std::optional<Instant> sent;  // Set when the first task takes the wave up.
  };

  std::vector<const StandIn*> workers;
  std::map<SlotRange, Run> runs;   // As they were last made.
  std::map<uint64_t, Wave> waves;  // By the version of their list.
};

// What all stand-ins share: the bytes of documents, by name, and what they have been asked.
struct StandInCommons {
  std::map<std::string, std::string> documents;
  std::map<std::string, uint64_t> counts;
  // By their bytes as they were sent, so that each is unpacked only once.
  std::unordered_map<std::string, ListedWave> lists;
  Sending sending;
};

class StandIn {
 public:
  // It listens on `address`, and counts as a machine of its own.
  StandIn(Host& host, StandInCommons& commons, std::string address, std::string coordinator);

  [[nodiscard]] WorkerId id() const { return id_; }
  [[nodiscard]] StandInBlobs& blobs() { return blobs_; }
  void Hold(const pb::Blob& blob) { blobs_.Hold(blob); }
  void Kill();

  // From now on it has that life's speeds and freezes, and the sending of its runs takes time.
  void Live(const Life& life, FleetClock clock);

 private:
  struct Timing {
    Instant began;
    Duration takes;                 // For each wave. With a pace, at the speed of a usual link.
    std::vector<Instant> has_wave;  // From when on. A partition task is one wave.
    std::vector<Instant> sent;      // When its senders are done with each wave.
    std::vector<Duration> took;     // For each wave, with the waits for freezes and senders.
    uint64_t pieces = 0;
    uint32_t waves_told = 0;  // That it had at its last answer.
  };
  struct TaskKey {
    uint64_t job;
    pb::TaskId::Kind kind;
    TaskRange range;
    auto operator<=>(const TaskKey&) const = default;
  };

  Task<> Serve(std::string address, std::string coordinator);
  Task<> SendHeartbeats(CoordinatorLink& link, const pb::Heartbeat& heartbeat);
  Task<> UntilFrozen();
  Task<> UntilThawed();
  Instant SendWave(const pb::ExchangeJob& job, const pb::ReadyWave& ready);
  Timing Begin(const pb::ExchangeJob& job, const pb::RunTask& request);
  void NoteLists(const pb::FollowTasks& request);
  void Queue(pb::TaskId::Kind kind, Timing& task, size_t wave);
  void QueueAgain(pb::TaskId::Kind kind);
  bool TakeUpWaves(const pb::FollowTasks& request, pb::TaskId::Kind kind, Timing& task);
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
  std::map<uint64_t, std::map<uint64_t, uint64_t>> runs_listed_;  // By job and version.
  std::array<Instant, 2> busy_until_{};  // With the tasks of each kind, which take turns.
  std::map<TaskKey, Timing> running_;
  std::optional<StandInPace> pace_;
  Signal got_pace_;
  TaskGroup tasks_;
};

}  // namespace eshuf::sim
