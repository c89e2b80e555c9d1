// When a worker may read a unit of a team's files, at their load or later, and for how long.
//
// Only a few units are read at once. One that its store holds up gives its turn to other teams and
// other stores, and begins again later. One whose root is withdrawn is checked against the rest.
#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "cluster/protocol/load_messages.pb.h"
#include "cluster/protocol/recent_roots.h"
#include "cluster/worker/context.h"
#include "cluster/worker/load/rows_helpers.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

class ReadingTurns {
 public:
  explicit ReadingTurns(WorkerContext& worker);

  // A turn for work that a unit does beside its reading. Null unless a core is idle, and no unit
  // waits.
  Task<std::shared_ptr<void>> TakeIfSpare();

  [[nodiscard]] RowsHelpers& helpers() { return helpers_; }

 private:
  friend class UnitReading;

  // The units of one team from one store. Only as many as there are turns hold or await one, so
  // that another lane waits behind no long line.
  struct Lane {
    explicit Lane(size_t turns) : places(turns) {}

    Semaphore places;
    size_t waiting = 0;  // For a turn.
  };

  Task<std::shared_ptr<void>> Take();
  std::shared_ptr<Lane> LaneFor(const std::string& team, const std::string& path);

  Host* host_;
  size_t count_;
  Semaphore turns_;
  size_t taken_ = 0;
  size_t waiting_ = 0;
  RowsHelpers helpers_;
  std::map<std::pair<std::string, std::string>, std::weak_ptr<Lane>> lanes_;
  RecentRoots roots_;
};

class UnitReading {
 public:
  // A Read must check the files against these roots, and keep what an earlier call has done.
  using Read = std::function<Task<>(const pb::SignedRoots&)>;

  // `path` is one of the unit's.
  UnitReading(ReadingTurns& turns, pb::SignedRoots roots, std::string path,
              const std::atomic<bool>& caller_has_gone);

  // Calls `read` until it ends without having been interrupted. It must not be cancelled.
  Task<> Run(Read read, bool takes_turns = true);

  // For the blocking steps of `read`. Throws kUnavailable to interrupt them.
  Task<> Offload(std::function<void()> step);

 private:
  Task<> InTurn(const Read& read);
  Task<> Attempt(const Read& read);
  Task<> GiveWayIfHeldUp();
  Task<> FollowRoots();

  ReadingTurns* turns_;
  Host* host_;
  pb::SignedRoots roots_;
  std::string path_;
  std::shared_ptr<ReadingTurns::Lane> lane_;
  const std::atomic<bool>* caller_has_gone_;
  std::atomic<bool> interrupted_ = false;
  std::atomic<Duration> held_up_{};
  std::optional<Instant> first_gave_way_;
  std::optional<Error> ended_;
};

}  // namespace eshuf
