// The runs that a worker keeps for one job, and what their receivers have yet to acknowledge.
//
// In waves a sender keeps pace with its median receiver: a run counts as unsent until half of its
// places have been pulled, and only so many bytes may be unsent. What the other receivers still
// lack is packed in memory, then goes to disk, and beyond a bound is given up. So no receiver holds
// up a sender. See docs/internals/exchange.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <ranges>
#include <string>
#include <vector>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/intervals.h"
#include "cluster/worker/context.h"
#include "cluster/worker/exchange/runs/kept_run.h"
#include "cluster/worker/exchange/runs/run_room.h"
#include "runtime/base/counted.h"
#include "runtime/base/signal.h"

namespace eshuf {

class Outbox {
 public:
  struct NewRun {
    KeptRun parts;
    std::vector<CellRange> places;
    std::string appearances;       // A serialized TaskStatus.
    bool is_acknowledged = false;  // Its receivers acknowledge their pieces.
    bool is_paced = false;         // It counts as unsent until half of its places are.
  };

  Outbox(WorkerContext& worker, RunRoom& room, uint32_t cells)
      : worker_(&worker), room_(&room), cells_(cells) {}

  // Returns once fewer than `unsent_bytes_max` are unsent or being made, to callers in their order.
  // A run of about `bytes` then counts as being made while the result lasts.
  Task<std::unique_ptr<Counted>> AwaitPace(uint64_t bytes, uint64_t unsent_bytes_max);

  // A place for a part of a new run. Runs that are sent make way for it. See RunRoom::Take.
  Task<RunPart> TakeRoom(uint64_t bytes, uint64_t bytes_to_follow);

  // Moves to disk the runs whose borrowed memory a task waits for.
  Task<> GiveBackMemory();

  // It takes the place of any run of the same slots.
  void Add(SlotRange slots, NewRun run);
  void Drop(SlotRange slots);

  [[nodiscard]] auto slots() const { return std::views::keys(runs_); }
  [[nodiscard]] pb::PullReply::Run StateOf(SlotRange slots, CellRange places) const;

  // These two are for a run that is ready for some places.
  [[nodiscard]] std::shared_ptr<const KeptRun> Get(SlotRange slots) const {
    return runs_.at(slots).parts;
  }
  [[nodiscard]] const std::string& AppearancesOf(SlotRange slots) const {
    return runs_.at(slots).appearances;
  }

  // Each result is to last for as long as the pull is served, or held.
  [[nodiscard]] Counted BeginPull() { return Counted(pulls_); }
  [[nodiscard]] Counted HoldPull() { return Counted(pulls_held_); }
  void Acknowledge(SlotRange slots, CellRange places);

  [[nodiscard]] uint64_t unsent_bytes() const;

  // Notified when a run comes, goes or is sent.
  Signal& changed() { return changed_; }

 private:
  struct Run {
    std::shared_ptr<KeptRun> parts;  // Null once they have been given up.
    std::vector<CellRange> lacked;   // By receivers, ascending.
    uint32_t places_made = 0;
    uint32_t places_held = 0;
    uint32_t places_lacked = 0;
    uint64_t bytes_made = 0;
    uint64_t serial = 0;  // Lower for an older one.
    std::string appearances;
    bool is_acknowledged = false;
    bool is_paced = false;

    [[nodiscard]] bool is_unsent() const { return is_paced && 2 * places_lacked > places_made; }
    [[nodiscard]] bool is_sent() const { return is_acknowledged && !is_unsent() && parts; }
    [[nodiscard]] uint64_t BytesOn(bool disk) const;
  };

  // The sent runs in memory that nobody is reading, those with the fewest places lacked first.
  [[nodiscard]] std::vector<SlotRange> Movable() const;
  Task<> Pack(uint64_t bytes_wanted);
  Task<> Thin(SlotRange slots, bool to_disk);
  void BoundLeftovers();
  void GiveUp(Run& run);

  WorkerContext* worker_;
  RunRoom* room_;
  uint32_t cells_;
  std::map<SlotRange, Run> runs_;
  RunFiles files_;
  uint64_t runs_added_ = 0;
  uint64_t bytes_being_made_ = 0;
  uint64_t unsent_bytes_max_ = 0;
  uint64_t pulls_ = 0;
  uint64_t pulls_held_ = 0;
  Instant last_busy_;
  bool is_unheeded_ = false;  // It has waited in vain, and nothing has been acknowledged since.
  Semaphore line_{1};
  Signal changed_;
};

}  // namespace eshuf
