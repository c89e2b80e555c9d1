// What may still be written, so that every epoch can be rebuilt after each of some losses. These
// functions call nobody.
//
// The survivors of a loss must hold each segment once. So a job's first copy costs them its size
// wherever it goes: either they have it, or they must rebuild it. That is why a job can be judged
// before its segments are placed. A spare costs them room only if they have another copy too, and
// is made only where they can bear that.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "cluster/coordinator/room/losses.h"

namespace eshuf {

// With the runs that they are made from. A rebuild that lacks room for all its runs works in
// rounds, each of which scans the datasets. With this much, four rounds are enough.
constexpr uint64_t RoomToRebuild(uint64_t lost_bytes) { return lost_bytes + (lost_bytes / 4); }

// Of the lost bytes, how many the next round can make.
constexpr uint64_t RoundOfRebuild(uint64_t free_bytes) { return free_bytes / 3; }

// What the survivors would have free after they have rebuilt all that is lost, less a margin.
// Negative if that is too little.
int64_t LeftAfter(const Loss& loss);

// Data whose places are not known.
struct RoomClaim {
  uint64_t first_bytes = 0;  // Of its first copy.
  uint64_t spare_bytes = 0;  // Of the others.
  uint64_t cache_bytes = 0;  // Of the caches that it is made from.

  static RoomClaim OfEpoch(uint64_t bytes, uint32_t copies, uint64_t cache_bytes);
  RoomClaim& operator+=(const RoomClaim& other);
  friend RoomClaim operator+(RoomClaim one, const RoomClaim& other) { return one += other; }
  [[nodiscard]] RoomClaim Times(uint64_t count) const;
};

// For jobs. Without losses it has room for anything.
class Headroom {
 public:
  Headroom() = default;

  // Caches of `unplaced_cache_bytes` are in none of the losses' figures.
  Headroom(std::span<const Loss> losses, uint64_t unplaced_cache_bytes);

  // What the worst loss would leave free beside the claim. Negative if the claim does not fit.
  [[nodiscard]] int64_t Left(const RoomClaim& claim) const;

  // The same if the disks held nothing else.
  [[nodiscard]] int64_t LeftIfEmpty(const RoomClaim& claim) const;

 private:
  // The least of each figure over some losses.
  struct Tightest {
    static constexpr int64_t kAny = INT64_MAX / 2;
    int64_t size_bytes = kAny;
    int64_t left_bytes = kAny;
    int64_t left_beside_caches = kAny;
    int64_t margin_bytes = kAny;  // Of the loss with the least margin. A claim's runs may use it.
  };

  // By the share of the spares that would lie on the survivors beside another copy, in sixteenths.
  // So judging a job takes the same time however many losses there are.
  static constexpr size_t kShares = 16;
  [[nodiscard]] int64_t Cost(const RoomClaim& claim, size_t share) const;

  std::array<Tightest, kShares + 1> by_share_;
};

// How much more would have to be free after the worst loss, to hold the lost bytes alone.
uint64_t BytesLacking(std::span<const Loss> losses);

// What each worker must keep free beside its reserve, so that the survivors of every loss have its
// room and `more_bytes` between them. Each keeps the same share of what it has free.
std::vector<uint64_t> BytesToKeepFree(std::span<const WorkerRoom> workers,
                                      std::span<const Loss> losses, uint64_t more_bytes);

// How many bytes of further copies may go to a worker.
class CopyLimits {
 public:
  static constexpr uint64_t kNone = UINT64_MAX;

  CopyLimits() = default;

  // Lost data of `stalled_bytes` is not being rebuilt, so no second copy waits for it.
  CopyLimits(std::vector<Loss> losses, uint64_t stalled_bytes);

  [[nodiscard]] uint64_t ForRescues() const { return for_rescues_; }
  [[nodiscard]] uint64_t ForSpares(Location to, std::span<const Location> holders) const;
  [[nodiscard]] uint64_t ForOthers(Location to) const;

 private:
  std::vector<Loss> losses_;  // Those that lose something, the tightest first.
  uint64_t for_rescues_ = kNone;
};

}  // namespace eshuf
