// Which of a worker's disks gets the next new file.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace eshuf {

struct DiskOffer {
  bool usable = true;
  uint64_t free_bytes = 0;
  uint64_t reserve_bytes = 0;   // Room for the largest file.
  double bytes_per_second = 0;  // 0 while unknown.
};

// The disks' shares of new files, the largest being at most 1. They follow the speeds, and shrink
// for a disk that has far less room than another. A usable disk has a share above 0, unless it is
// down to its reserve while another has more room.
std::vector<double> SharesOfDisks(std::span<const DiskOffer> disks);

// Deals files to disks in turn, in proportion to their shares.
class DiskTurns {
 public:
  explicit DiskTurns(size_t disks) : credits_(disks) {}

  // No value if no disk has a share.
  std::optional<size_t> Next(std::span<const double> shares);

  // A file that stayed small gives most of its turn back. Otherwise small and large files that
  // alternate would put all large ones on every other disk.
  void Ended(size_t disk, uint64_t bytes);

 private:
  std::vector<double> credits_;
  double usual_bytes_ = 0;
};

}  // namespace eshuf
