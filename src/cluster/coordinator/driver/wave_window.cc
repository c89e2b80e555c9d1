#include "cluster/coordinator/driver/wave_window.h"

#include <algorithm>

namespace eshuf {

bool WaveWindow::IsOpen(uint32_t wave) const { return std::ranges::count(open_, wave) > 0; }

bool WaveWindow::IsNear(uint32_t wave, uint32_t waves) const {
  return (wave + count_ - next_) % count_ < waves || IsOpen(wave);
}

bool WaveWindow::Adopt(uint32_t wave) {
  if (IsOpen(wave)) return false;
  open_.insert(std::ranges::upper_bound(open_, wave), wave);
  next_ = (open_.back() + 1) % count_;
  return true;
}

WaveWindow::Change WaveWindow::Turn(std::span<const uint8_t> needed, size_t open_max) {
  Change change;
  std::erase_if(open_, [&](uint32_t wave) {
    if (needed[wave] == 0) change.closed.push_back(wave);
    return needed[wave] == 0;
  });
  for (uint32_t step = 0, first = next_; step < count_ && open_.size() < open_max; ++step) {
    const uint32_t wave = (first + step) % count_;
    if (needed[wave] == 0 || IsOpen(wave)) continue;
    open_.push_back(wave);
    change.opened.push_back(wave);
    next_ = (wave + 1) % count_;
  }
  return change;
}

}  // namespace eshuf
