#include "cluster/coordinator/driver/wave_window.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "runtime/base/stride.h"

namespace eshuf {
namespace {

bool IsDue(uint32_t wave, std::span<const uint8_t> needed, std::span<const uint8_t> awaited) {
  return needed[wave] != 0 && (awaited.empty() || awaited[wave] == 0);
}

}  // namespace

WaveWindow::WaveWindow(uint32_t count) : count_(count), circle_(count) {
  std::iota(circle_.begin(), circle_.end(), 0);
  places_ = circle_;
}

bool WaveWindow::IsOpen(uint32_t wave) const { return std::ranges::count(open_, wave) > 0; }

bool WaveWindow::Adopt(uint32_t wave) {
  if (IsOpen(wave)) return false;
  open_.insert(std::ranges::upper_bound(open_, wave), wave);
  next_ = (places_[open_.back()] + 1) % count_;
  return true;
}

void WaveWindow::Remix() {
  const uint64_t stride = SpreadingStride(count_);
  const std::vector<uint32_t> before = circle_;
  for (uint32_t place = 0; place < count_; ++place) {
    circle_[place] = before[(next_ + (place * stride)) % count_];
    places_[circle_[place]] = place;
  }
  next_ = 0;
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
  const size_t needed_before = std::exchange(needed_, std::ranges::count(needed, 1));
  if (needed_ > needed_before) Remix();
  std::vector<uint32_t> opened;
  for (uint32_t step = 0, first = next_; step < count_ && opened.size() < most; ++step) {
    const uint32_t wave = circle_[(first + step) % count_];
    if (!IsDue(wave, needed, awaited) || IsOpen(wave)) continue;
    open_.push_back(wave);
    opened.push_back(wave);
    next_ = (first + step + 1) % count_;
  }
  return opened;
}

}  // namespace eshuf
