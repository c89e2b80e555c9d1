#include "runtime/net/transfer_window.h"

namespace eshuf {
namespace {

constexpr Duration kLateMin = 2 * kLateMargin / 5;
constexpr Duration kLateAtFirst = 2 * kLateMargin;

}  // namespace

Duration CallTimes::limit() const {
  return usual_ ? std::max(kLateMin, *usual_ * 3) : kLateAtFirst;
}

Task<TransferWindow::Place> TransferWindow::Enter() {
  TurnLine::Place place(line_, 0);
  while (inside_ >= size_.size() || !place.first()) co_await place.Wait();
  ++inside_;
  co_return Place(this);
}

void WindowSize::Note(Duration took) {
  quickest_ = std::min(quickest_, took);
  const bool prompt = took < (2 * quickest_) + queueing_;
  size_ = std::clamp(prompt ? size_ + 1 : size_ - 1, size_min_, size_max_);
}

}  // namespace eshuf
