// A fluid model of the exchange, for workers that hold no records.
//
// In each step of time a worker's disk makes runs, its link sends them, and its link receives what
// the senders have sent of each wave. A run stays unsent until the median receiver has it, and only
// so many may be unsent. A sender's link pays for all receivers at once, also for those that lag.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/intervals.h"
#include "runtime/base/signal.h"
#include "runtime/base/task_group.h"
#include "sim/fleets.h"

namespace eshuf::sim {

inline constexpr uint64_t kStandInRecordBytes = 300;
inline constexpr uint64_t kStandInBytesPerMicrosecond = 1200;  // What 10 Gbit/s carry.

class StandInTasks;

// What the stand-ins share. It takes steps while any of them has work.
class StandInExchange {
 public:
  // One opening of a wave.
  struct Wave {
    uint64_t opened = 0;
    double slots_sent = 0;
    double slots_received = 0;      // By the median receiver.
    std::vector<double> sent;       // The part of each of its slots, since a run may be made twice.
    std::vector<CellRange> places;  // Of its first run. Without any, it holds all.
    std::vector<double> receipts;   // The slots that each receiver has, within one step.
  };

  explicit StandInExchange(Host& host) : host_(&host), steps_(host) {}

  void Wake(StandInTasks& worker);
  Wave& WaveOf(uint64_t job, uint32_t wave) { return waves_[{job, wave}]; }

  // Returns the list's version and its number of runs. Each is unpacked only once.
  std::pair<uint64_t, uint64_t> Read(const std::string& packed_list);

 private:
  Task<> TakeSteps();

  Host* host_;
  std::vector<StandInTasks*> busy_;
  std::map<std::pair<uint64_t, uint32_t>, Wave> waves_;
  std::unordered_map<std::string, std::pair<uint64_t, uint64_t>> lists_;
  TaskGroup steps_;
};

// One worker's tasks and runs.
class StandInTasks {
 public:
  struct Key {
    uint64_t job;
    pb::TaskId::Kind kind;
    TaskRange range;
    auto operator<=>(const Key&) const = default;
  };

  struct Work {
    pb::TaskStatus status;
    size_t news = 0;  // As in a real worker's TaskContext.
    Instant began;
    double bytes = 0;  // To read, or to pull.

    // Of an order task.
    CellRange places{};
    std::vector<double> slots_lacked;  // By wave.
    std::map<uint32_t, bool> misses;   // By open wave: its runs lack the task's places.
    double slots_pulled = 0;
    uint64_t pieces = 0;

    // Of a partition task.
    double bytes_read = 0;
    double bytes_to_send = 0;
    uint64_t unsent_bytes_max = 0;
  };

  StandInTasks(Host& host, StandInExchange& exchange) : host_(&host), exchange_(&exchange) {}

  // From now on it has that life's speeds and freezes.
  void Live(const Life& life, FleetClock clock);

  // Takes up the waves, lists, tasks and narrowings of a driver's call.
  void Follow(const pb::FollowTasks& request);
  void Erase(const Key& key);
  void Release(uint64_t job);
  void Kill() { jobs_.clear(); }

  [[nodiscard]] Work* Find(const Key& key);
  [[nodiscard]] bool HasLists(uint64_t job) const;
  [[nodiscard]] uint64_t UnsentBytes(uint64_t job) const;
  Signal& changed() { return changed_; }

 private:
  friend StandInExchange;

  struct Run {
    uint32_t wave;
    SlotRange slots;
    double bytes;
    double bytes_sent = 0;
    double slots_before = 0;  // Of its wave, that had been sent when all of it was.
  };

  struct Listed {
    uint32_t wave;
    uint64_t version;
    uint64_t runs;
    StandInExchange::Wave* shared;
  };

  struct Job {
    pb::ExchangeJob job;
    pb::OpenWaves waves;
    std::map<uint64_t, uint64_t> runs_listed;  // By version.
    std::vector<Listed> listed;
    std::map<Key, Work> tasks;
    std::deque<Key> line;  // Those that have not ended, in their order.
    std::deque<Run> unsent;
  };

  void FollowWaves(Job& job, const pb::FollowTasks& request);
  void Begin(Job& job, const pb::RunTask& request);

  // False once it has no job. The others take what they use from `bytes`.
  bool Step(Duration step);
  void MakeRuns(Job& job, double& bytes);
  void SendRuns(Job& job, double& bytes);
  void Receive(Job& job, double& bytes);
  double Pull(Job& job, Work& task, double bytes);
  void Tell(Work& task);

  Host* host_;
  StandInExchange* exchange_;
  Life life_;
  FleetClock clock_;
  std::map<uint64_t, Job> jobs_;
  bool is_awake_ = false;
  Signal changed_;
};

}  // namespace eshuf::sim
