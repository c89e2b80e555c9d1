#include "cluster/coordinator/room/headroom.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

int64_t Signed(uint64_t bytes) { return static_cast<int64_t>(std::min(bytes, UINT64_MAX / 8)); }

uint64_t Beyond(uint64_t bytes, uint64_t others) { return bytes - std::min(bytes, others); }

// Epochs are rebuilt one after another, so the margin is for the runs of the largest. It is at
// least half of the reserves, since segments fill no disk to the last byte. Lost racks also take
// copies of most blocks, whose new ones need room beside the reserves.
uint64_t MarginOf(const Loss& loss) {
  const auto runs_of = [](uint64_t bytes) { return RoomToRebuild(bytes) - bytes; };
  if (loss.kind == Domain::kRack && loss.count > 0)
    return loss.reserve_bytes + runs_of(loss.lost_bytes);
  return std::max(loss.reserve_bytes / 2,
                  runs_of(std::min(loss.lost_bytes, loss.largest_epoch_bytes)));
}

// Copies that are under way when a machine goes cannot be called back. So once something is lost,
// further ones stop well before its room.
uint64_t LimitBy(const Loss& loss) {
  if (loss.count > 0) return std::max<int64_t>(LeftAfter(loss), 0);
  return Beyond(loss.free_bytes, loss.reserve_bytes + RoomToRebuild(loss.lost_bytes));
}

// That a spare and its first copy are both on the survivors, if copies go by the disks' sizes.
double ChanceOfBoth(const Loss& loss) {
  const double left = loss.count_left;
  return left == 1
             ? 0
             : loss.share_left * std::min(loss.share_left, (left - 1) / (left + loss.count - 1));
}

}  // namespace

int64_t LeftAfter(const Loss& loss) {
  return Signed(loss.free_bytes) - Signed(loss.lost_bytes + loss.rescued_bytes + MarginOf(loss));
}

RoomClaim RoomClaim::OfEpoch(uint64_t bytes, uint32_t copies, uint64_t cache_bytes) {
  return {.first_bytes = bytes,
          .spare_bytes = (std::max(copies, 1U) - 1) * bytes,
          .cache_bytes = cache_bytes};
}

RoomClaim& RoomClaim::operator+=(const RoomClaim& other) {
  first_bytes += other.first_bytes;
  spare_bytes += other.spare_bytes;
  cache_bytes += other.cache_bytes;
  return *this;
}

RoomClaim RoomClaim::Times(uint64_t count) const {
  return {.first_bytes = count * first_bytes,
          .spare_bytes = count * spare_bytes,
          .cache_bytes = count * cache_bytes};
}

Headroom::Headroom(std::span<const Loss> losses, uint64_t unplaced_cache_bytes) {
  for (const Loss& loss : losses) {
    Tightest& least = by_share_.at(static_cast<size_t>(std::lround(ChanceOfBoth(loss) * kShares)));
    const uint64_t caches = loss.idle_cache_bytes + (loss.count > 0 ? unplaced_cache_bytes : 0);
    const uint64_t margin = loss.kind == Domain::kRack ? 0 : MarginOf(loss);
    least.margin_bytes = std::min(least.margin_bytes, Signed(margin));
    least.size_bytes =
        std::min(least.size_bytes, Signed(loss.size_bytes - (loss.reserve_bytes / 2)));
    least.left_bytes = std::min(least.left_bytes, LeftAfter(loss));
    least.left_beside_caches = std::min(least.left_beside_caches, LeftAfter(loss) - Signed(caches));
  }
}

int64_t Headroom::Cost(const RoomClaim& claim, size_t share) const {
  return std::max(Signed(RoomToRebuild(claim.first_bytes)) - by_share_.at(share).margin_bytes,
                  Signed(claim.first_bytes + (claim.spare_bytes / kShares * share)));
}

// A loss takes no more of the claim's caches than they have, nor than it takes of all idle ones.
int64_t Headroom::Left(const RoomClaim& claim) const {
  int64_t left = Tightest::kAny;
  for (size_t share = 0; const Tightest& least : by_share_) {
    const int64_t beside_caches =
        std::max(least.left_bytes - Signed(claim.cache_bytes), least.left_beside_caches);
    left = std::min(left, beside_caches - Cost(claim, share++));
  }
  return left;
}

int64_t Headroom::LeftIfEmpty(const RoomClaim& claim) const {
  int64_t left = Tightest::kAny;
  for (size_t share = 0; const Tightest& least : by_share_) {
    left = std::min(left, least.size_bytes - Cost(claim, share++));
  }
  return left;
}

uint64_t BytesLacking(std::span<const Loss> losses) {
  uint64_t most = 0;
  for (const Loss& loss : losses) {
    most = std::max(most, Beyond(loss.lost_bytes + loss.rescued_bytes, loss.free_bytes));
  }
  return most;
}

std::vector<uint64_t> BytesToKeepFree(std::span<const WorkerRoom> workers,
                                      std::span<const Loss> losses, uint64_t more_bytes) {
  std::vector<std::pair<double, const Loss*>> by_share;  // Of the free bytes that the loss needs.
  for (const Loss& loss : losses) {
    const auto room =
        static_cast<double>(RoomToRebuild(loss.lost_bytes) + loss.rescued_bytes + more_bytes);
    by_share.emplace_back(
        room / static_cast<double>(std::max(Beyond(loss.free_bytes, loss.reserve_bytes), 1UL)),
        &loss);
  }
  std::ranges::sort(by_share, std::greater());
  std::vector<uint64_t> kept;
  for (const WorkerRoom& worker : workers) {
    const auto spares = [&](const auto& one) { return one.second->Spares(worker.location); };
    const auto worst = std::ranges::find_if(by_share, spares);
    CHECK(worst != by_share.end());
    const double bytes =
        std::min(worst->first, 1.0) * static_cast<double>(worker.free_bytes - worker.reserve_bytes);
    kept.push_back(static_cast<uint64_t>(std::ceil(bytes)));
  }
  return kept;
}

CopyLimits::CopyLimits(std::vector<Loss> losses, uint64_t stalled_bytes)
    : losses_(std::move(losses)) {
  std::erase_if(losses_, [](const Loss& loss) { return loss.lost_bytes == 0; });
  std::ranges::sort(losses_, {}, LimitBy);
  for (Loss loss : losses_) {
    if (loss.count > 0 || loss.lost_bytes <= stalled_bytes) continue;
    loss.lost_bytes -= stalled_bytes;
    for_rescues_ = std::min(for_rescues_, LimitBy(loss));
  }
}

// If a loss takes all other copies, the spare takes the place of a rebuild.
uint64_t CopyLimits::ForSpares(Location to, std::span<const Location> holders) const {
  const auto tightest = std::ranges::find_if(losses_, [&](const Loss& loss) {
    return loss.Spares(to) && std::ranges::any_of(holders, std::bind_front(&Loss::Spares, &loss));
  });
  return tightest == losses_.end() ? kNone : LimitBy(*tightest);
}

uint64_t CopyLimits::ForOthers(Location to) const { return ForSpares(to, std::span(&to, 1)); }

}  // namespace eshuf
