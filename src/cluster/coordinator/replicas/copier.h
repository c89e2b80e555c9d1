// Has workers fetch copies from each other: as many as the links carry, the most urgent first.
// Workers share their links between these copies and jobs: see cluster/worker/link_share.h.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/coordinator/membership/placement_candidates.h"
#include "cluster/coordinator/replicas/link_announcer.h"
#include "cluster/protocol/blobs.pb.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

// Copies are made in this order. Those after kSegment only trickle while a large job runs. Up to
// kDataset, a worker that dawdles is given up for another.
enum class Urgency : uint8_t {
  kCommit,          // A job waits for it.
  kLeavingBlock,    // Only draining workers have it. It may use the disks' reserve.
  kLastCopy,        // Of a block. It may use the reserve while no segment is lost.
  kLeavingSegment,  // Only draining workers have it.
  kLastSegment,     // The last copy of one that may not be possible to rebuild.
  kLeavingCache,    // Only draining workers have the block, whose source is its durable copy.
  kMakingRoom,      // For a lost segment that fits on no disk. It may use the reserve too.
  kDrain,           // Any other copy that a drain waits for.
  kDataset,
  kSegment,     // Of an epoch that has lost copies.
  kSmallEpoch,  // A spare. So is the next.
  kLargeEpoch,
  kEvening,
};

// How long the copies that have been made took, to tell which are slow.
struct CopySpeeds {
  struct Times {
    Duration taken{};
    Duration allowed{};
  };

  Times all;
  std::unordered_map<WorkerId, Times> by_source;
};

// Copies that were planned together, and that something more urgent may overtake.
class CopyBatch {
 public:
  // What becomes of the copies that are under way when the batch is called off.
  enum class Rest : uint8_t {
    kAwaited,
    kHandedOn,  // They go on, and the next batch that wants the same copies takes them over.
    kNoted,     // The same, and it also takes over those that this batch has made.
  };

  CopyBatch(Host& host, std::function<bool()> is_outdated, Rest rest = Rest::kAwaited)
      : host_(&host), is_outdated_(std::move(is_outdated)), rest_(rest) {}

  [[nodiscard]] bool called_off() const { return called_off_; }
  void CallOff() { called_off_ = true; }

  // Returns once the batch is outdated or called off, and its awaited copies have ended.
  Task<> Watch();

  // For a batch that continues another. Its own first few copies are a poor measure.
  void set_speeds(std::shared_ptr<CopySpeeds> speeds) { speeds_ = std::move(speeds); }

  // The copies leave the fixed sets of holders, and each goes to the emptiest worker whose link is
  // free. So no two losses leave one machine with more last copies than it can send before a third.
  // All copies then go as last ones do, and fill the gaps beside those, since the next loss makes
  // last copies of them.
  void Scatter() { scatters_ = true; }
  [[nodiscard]] bool scatters() const { return scatters_; }

 private:
  friend class Copier;

  Host* host_;
  std::function<bool()> is_outdated_;
  Rest rest_;
  bool called_off_ = false;
  bool scatters_ = false;
  size_t under_way_ = 0;  // Of the copies that are awaited.
  std::shared_ptr<CopySpeeds> speeds_ = std::make_shared<CopySpeeds>();
};

// Several copies at once fill a link better than one, since each also waits for two disks.
inline constexpr uint32_t kCopiesForEachLink = 4;

// For one holding.
inline constexpr size_t kCopiesAskedMax = 8192;

// How many such copies the worker sends at once. See CopyBatch::Scatter.
size_t SendsAtOnce(const Member& worker, Urgency urgency, bool are_scattered = false);

// A blob, or several that go the same way in one call. It does not own them.
struct Cargo {
  explicit(false) Cargo(const pb::Blob& blob) : blobs(&blob, 1), bytes(blob.size()) {}
  explicit Cargo(std::span<const pb::Blob> several) : blobs(several) {
    for (const pb::Blob& blob : blobs) bytes += blob.size();
  }

  [[nodiscard]] uint64_t Mark() const;

  std::span<const pb::Blob> blobs;
  uint64_t bytes = 0;
};

class Copier {
 public:
  explicit Copier(Fleet fleet) : fleet_(fleet) {}

  // Copies the cargo from the least busy of `sources`, or else the first, to a worker with room,
  // which PlaceCopy chooses beside the holders `apart`. Returns that worker, or nothing if none
  // could get it.
  Task<std::optional<WorkerId>> Copy(Cargo cargo, std::vector<WorkerId> sources,
                                     std::vector<WorkerId> apart, Urgency urgency,
                                     size_t set_size = 0, CopyBatch* batch = nullptr);

  // The same to one worker.
  Task<bool> CopyTo(Cargo cargo, std::vector<WorkerId> sources, const Member& destination,
                    Urgency urgency, CopyBatch& batch);

  // Runs the steps that ask for a batch's copies, enough at once to keep all links busy. They are
  // taken from all over their list, since neighbours in a document often have the same holder.
  // Once the plan is outdated no more begin. See CopyBatch::Rest.
  Task<> Run(CopyBatch& batch, size_t count, std::function<Task<>(size_t)> step);

  // To await before each copy that is asked for without Run.
  Task<> Pace();

  // The destinations of the owner's copies that have been handed on, by the mark of their cargo.
  [[nodiscard]] std::multimap<uint64_t, WorkerId> HandedOn(OwnerId owner) const;

  // Forgets the copies that were handed on, and had been made by then. A survey finds those.
  void ForgetCopiesMadeBefore(Instant time);

  // Beside large jobs, spares and evening out only trickle. Spares that have fallen behind go as
  // repairs do.
  void SetLargeJobsRunning(bool running, bool spares_are_behind);

  // Of datasets, by worker. See CopyBatch::Scatter.
  void set_stored_bytes(std::map<WorkerId, uint64_t> bytes);

  // For a job's own copies. They leave the machines equal shares of what it has yet to write.
  void LeaveRoomFor(uint64_t bytes) { unwritten_bytes_ = bytes; }

  [[nodiscard]] uint64_t bytes_copied() const { return bytes_copied_; }

 private:
  // Lets a number of transfers run at once, the most urgent first. A last copy waits only for
  // last copies that are as urgent, and nothing else begins beside it unless that `fills_gaps`.
  // No repair waits for a spare.
  struct Gate {
    size_t limit = SIZE_MAX;
    size_t limit_for_last = 0;  // If that is higher, and the copy `fills_gaps`.
    std::multiset<Urgency> running;
    size_t load = 0;                           // Running or waiting.
    uint64_t bytes_given = 0;                  // To a receiver, so far.
    Instant slow_until = Instant::min();       // Of a receiver that has dawdled.
    Instant last_made_began = Instant::min();  // Of the youngest copy that a receiver has made.
    uint64_t last_made_bytes = 0;
    std::vector<WorkerId> chosen;  // The destinations of a source's latest spares.
    TurnLine line;

    [[nodiscard]] size_t RunningUpTo(Urgency urgency) const;
    [[nodiscard]] bool HasRoomFor(Urgency urgency, bool fills_gaps) const;
  };
  class Passage;
  struct Order;

  // A copy that may outlast the batch which began it.
  struct Ongoing {
    const Member* destination = nullptr;
    uint64_t incarnation = 0;  // Of the destination.
    Order* order = nullptr;    // Until it ends.
    bool made = false;
    std::optional<Instant> ended_at;
    Signal ended;
  };
  using CargoKey = std::pair<uint64_t, uint64_t>;

  [[nodiscard]] pb::LinkClass LinkClassOf(Urgency urgency, bool is_scattered) const;
  Task<> Paced(Task<> step);
  [[nodiscard]] bool HasRoom(const Member& worker, Cargo cargo, Urgency urgency) const;
  const Member* ChooseDestination(Cargo cargo, std::span<const WorkerId> apart,
                                  const std::set<WorkerId>& tried, Urgency urgency,
                                  size_t set_size);
  const Member* ChooseFreeLink(Cargo cargo, std::span<const WorkerId> apart,
                               const std::set<WorkerId>& tried, Urgency urgency);

  // `choose` is called when a source is free. It names the destination, or null for none. A copy
  // that dawdles is given up after `timeout` times the usual wait, or never if that is 0.
  Task<bool> Transfer(Cargo cargo, std::vector<WorkerId> sources, Urgency urgency,
                      std::function<const Member*()> choose, CopyBatch* batch, int timeout = 0,
                      bool is_retry = false);
  Task<> EnterSharedLink(Order& order, const Member& worker, bool sends);
  Task<bool> Begin(std::unique_ptr<Order> order, CargoKey key, CopyBatch* batch);
  Task<bool> Carry(std::unique_ptr<Order> order);
  Task<> CarryOn(std::unique_ptr<Order> order, std::shared_ptr<Ongoing> copy);
  Task<bool> Await(CargoKey key, std::shared_ptr<Ongoing> copy, const CopyBatch* batch);
  [[nodiscard]] std::shared_ptr<Ongoing> EarlierCopy(Cargo cargo, std::span<const WorkerId> apart,
                                                     bool hurries) const;
  Task<> ThrowIfItStalls(Order& order);
  Task<> ThrowIfItDawdles(const Order& order);
  Task<> ThrowIfOutrun(const Order& order);
  [[nodiscard]] bool AreManySlowBeside(WorkerId receiver) const;

  Fleet fleet_;
  PlacementCandidates candidates_{fleet_.membership, fleet_.is_for_job};
  Semaphore pacing_{1};
  size_t steps_ = 0;
  Gate evening_beside_jobs_;
  Gate spares_beside_jobs_;
  bool spares_are_behind_ = false;
  std::optional<uint64_t> trickles_in_;  // The generation of the membership.
  std::map<WorkerId, uint64_t> stored_bytes_;
  uint64_t stored_share_ = 0;
  std::unordered_map<WorkerId, Gate> sending_;  // By worker. So is the next.
  std::unordered_map<WorkerId, Gate> receiving_;
  std::map<std::string, Gate> links_out_;  // By machine, if it has several workers. So is the next.
  std::map<std::string, Gate> links_in_;
  LinkAnnouncer announcer_{fleet_};
  uint64_t unwritten_bytes_ = 0;
  uint64_t bytes_given_ = 0;
  uint64_t bytes_copied_ = 0;
  Duration time_taken_{};  // By the copies that have been made. So is the next.
  Duration time_allowed_{};
  std::multimap<CargoKey, std::shared_ptr<Ongoing>> ongoing_;
  TaskGroup carriers_{fleet_.host};
};

}  // namespace eshuf
