// Keeps a coordinator on the board, and takes dead ones off it. The jobs of a coordinator that is
// not on the board are free for others to take. A mistake here costs work, never a right answer.
//
// Two probes in a row that are refused or go unanswered take a coordinator off. One that proves
// them wrong by coming back is left to its longer lease for a while.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/jobs/board.h"
#include "cluster/protocol/control.pb.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class Presence {
 public:
  Presence(CoordinatorContext& coordinator, Board& board, const std::string& api_address);

  // Until cancelled.
  Task<> Run();

  [[nodiscard]] uint64_t self() const { return self_.incarnation(); }

  // Whether that coordinator is on the board, and hears more than half as many workers as the one
  // that hears most. One that is cut off from the workers is not fit to drive jobs.
  [[nodiscard]] bool IsFit(uint64_t incarnation) const;

  // Whether this one is fit, and has lately reached etcd. Without that its board is out of date.
  [[nodiscard]] bool IsReady() const;

  // Whether this is the one that does the cluster's chores. For a moment two may think so.
  [[nodiscard]] bool IsJanitor() const;

  // No value if it is not on the board.
  [[nodiscard]] std::optional<pb::Peer> PeerOf(uint64_t incarnation) const;

  // Asks that coordinator to look at the board soon.
  void Nudge(uint64_t incarnation);

  // Returns once every coordinator that answers has read the board anew.
  Task<> HaveAllLook();

  // Unix seconds by the slowest and the fastest of the coordinators' clocks and of the workers'
  // median one. An expiry is set by the fastest and judged by the slowest, so one wrong clock
  // removes nothing early. The slowest is 0 while only one of several machines is heard.
  [[nodiscard]] int64_t EarliestTime() const;
  [[nodiscard]] int64_t LatestTime() const;

 private:
  struct Colleague {
    explicit Colleague(Host& host) : watch(host) {}

    Duration clock_offset{};    // That coordinator's Unix time less our Now().
    uint32_t workers_live = 0;  // None unless it has answered the last probe.
    bool heard = false;
    bool nudged = false;
    Signal nudge;
    TaskGroup watch;
  };

  Task<pb::ProbeReply> Answer(const pb::Probe& probe);
  Task<pb::Empty> Look(const pb::LookAtBoard& request);
  Task<> KeepRegistered();
  Task<> Register(int64_t& lease);
  uint32_t WorkersHeard();
  Task<> Watch(uint64_t incarnation, Colleague& colleague);
  Task<bool> SeemsDead(uint64_t incarnation, Colleague& colleague);
  Task<> Evict(uint64_t incarnation);
  [[nodiscard]] std::set<int64_t> Clocks() const;

  CoordinatorContext* coordinator_;
  Board* board_;
  pb::CoordinatorRecord self_;
  Instant lease_ends_;
  Instant heard_as_many_at_;  // As the colleagues, or over half.
  std::set<uint64_t> evicted_;
  std::map<uint64_t, Colleague> colleagues_;
};

}  // namespace eshuf
