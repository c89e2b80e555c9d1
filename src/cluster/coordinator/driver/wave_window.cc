#include "cluster/coordinator/driver/wave_window.h"

#include <algorithm>
#include <deque>
#include <numbers>
#include <numeric>

namespace eshuf {
namespace {

bool IsDue(uint32_t wave, std::span<const uint8_t> needed, std::span<const uint8_t> awaited) {
  return needed[wave] != 0 && (awaited.empty() || awaited[wave] == 0);
}

// Steps of this size visit every wave once, and any stretch of waves at nearly even intervals.
uint64_t GoldenStep(uint32_t count) {
  auto step = static_cast<uint64_t>(count / std::numbers::phi);
  while (std::gcd(step, count) != 1) ++step;
  return step;
}

}  // namespace

WaveWindow::WaveWindow(uint32_t count, bool scatters) : ranks_(count) {
  const uint64_t step = scatters ? GoldenStep(count) : 1;
  for (uint32_t rank = 0; rank < count; ++rank) {
    ranks_[line_.emplace_back(rank * step % count)] = rank;
  }
}

bool WaveWindow::IsOpen(uint32_t wave) const { return std::ranges::count(open_, wave) > 0; }

bool WaveWindow::Adopt(uint32_t wave) {
  if (IsOpen(wave)) return false;
  const auto rank_of = [this](uint32_t one) { return ranks_[one]; };
  open_.insert(std::ranges::upper_bound(open_, ranks_[wave], {}, rank_of), wave);
  first_new_ = ranks_[open_.back()] + 1;
  return true;
}

void WaveWindow::MoveToBack(uint32_t wave) {
  std::erase(line_, wave);
  line_.push_back(wave);
  first_new_ = std::max(first_new_, ranks_[wave] + 1);
}

std::vector<uint32_t> WaveWindow::Close(std::span<const uint8_t> needed,
                                        std::span<const uint8_t> awaited) {
  std::vector<uint32_t> closed;
  std::erase_if(open_, [&](uint32_t wave) {
    if (!IsDue(wave, needed, awaited)) closed.push_back(wave);
    return !IsDue(wave, needed, awaited);
  });
  return closed;
}

std::vector<uint32_t> WaveWindow::Open(std::span<const uint8_t> needed, size_t most,
                                       std::span<const uint8_t> awaited) {
  std::deque<uint32_t> fresh;
  std::deque<uint32_t> repeats;
  for (const uint32_t wave : line_) {
    if (most == 0 || !IsDue(wave, needed, awaited) || IsOpen(wave)) continue;
    (ranks_[wave] < first_new_ ? repeats : fresh).push_back(wave);
  }
  std::vector<uint32_t> opened;
  while (opened.size() < most && !(fresh.empty() && repeats.empty())) {
    const bool is_repeat = !repeats.empty() && (fresh.empty() || repeats_owed_ >= 1);
    repeats_owed_ +=
        is_repeat ? -1 : static_cast<double>(repeats.size()) / static_cast<double>(fresh.size());
    if (repeats.empty() || fresh.empty()) repeats_owed_ = 0;
    std::deque<uint32_t>& kind = is_repeat ? repeats : fresh;
    MoveToBack(open_.emplace_back(opened.emplace_back(kind.front())));
    kind.pop_front();
  }
  return opened;
}

}  // namespace eshuf
