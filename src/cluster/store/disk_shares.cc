#include "cluster/store/disk_shares.h"

#include <algorithm>
#include <numeric>

namespace eshuf {
namespace {

// Measured speeds of equal disks differ by up to this factor.
constexpr double kSpeedNoise = 1.25;

// A slow disk keeps so much, which shows when it is fast again.
constexpr double kSpeedShareMin = 1.0 / 64;

// A disk gets less once another has this many times its room.
constexpr double kRoomRatio = 4;

constexpr double kSmallShare = 1.0 / 8;
constexpr double kCreditMax = 4;

}  // namespace

std::vector<double> SharesOfDisks(std::span<const DiskOffer> disks) {
  double fastest = 0;
  uint64_t roomiest = 0;
  for (const DiskOffer& disk : disks) {
    if (!disk.usable) continue;
    fastest = std::max(fastest, disk.bytes_per_second);
    roomiest = std::max(roomiest, disk.free_bytes);
  }
  std::vector<double> shares;
  for (const DiskOffer& disk : disks) {
    const bool is_full = disk.free_bytes <= disk.reserve_bytes && disk.free_bytes < roomiest;
    const double by_speed =
        disk.bytes_per_second == 0
            ? 1
            : std::clamp(kSpeedNoise * disk.bytes_per_second / fastest, kSpeedShareMin, 1.0);
    const double by_room = std::min(1.0, kRoomRatio * static_cast<double>(disk.free_bytes + 1) /
                                             static_cast<double>(roomiest + 1));
    shares.push_back(disk.usable && !is_full ? by_speed * by_room : 0);
  }
  return shares;
}

// Smooth weighted round robin.
std::optional<size_t> DiskTurns::Next(std::span<const double> shares) {
  const double sum = std::reduce(shares.begin(), shares.end());
  std::optional<size_t> next;
  for (size_t disk = 0; disk < shares.size(); ++disk) {
    if (shares[disk] == 0) continue;
    credits_[disk] += shares[disk] / sum;
    if (!next || credits_[disk] > credits_[*next]) next = disk;
  }
  if (!next) return std::nullopt;
  // Turns that were given back have raised the credits, and only their differences count.
  const double lead = credits_[*next];
  for (double& credit : credits_) credit = std::clamp(credit - lead, -kCreditMax, 0.0);
  credits_[*next] -= 1;
  return next;
}

void DiskTurns::Ended(size_t disk, uint64_t bytes) {
  const auto size = static_cast<double>(bytes);
  if (size < kSmallShare * usual_bytes_) credits_[disk] += 1 - kSmallShare;
  usual_bytes_ += (size - usual_bytes_) / 16;
}

}  // namespace eshuf
