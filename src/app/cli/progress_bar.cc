#include "app/cli/progress_bar.h"

#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdio>

#include "runtime/base/bytes.h"
#include "runtime/base/times.h"

namespace eshuf {
namespace {

constexpr size_t kBarColumns = 30;
constexpr const char* kEraseLine = "\r\033[K";

// A line that wraps could not be erased.
size_t ColumnsMax() {
  winsize window{};
  ioctl(STDERR_FILENO, TIOCGWINSZ, &window);
  return window.ws_col == 0 ? 79 : window.ws_col - 1;
}

}  // namespace

ProgressBar::ProgressBar()
    : on_terminal_(isatty(STDERR_FILENO) == 1), next_draw_(Clock::now() + kFastPoll) {}

ProgressBar::~ProgressBar() {
  if (drawn_) std::fputs(kEraseLine, stderr);
}

void ProgressBar::BeginStep(double from, double to) {
  from_ = from;
  to_ = to;
}

void ProgressBar::ShowBytes(std::string_view label, uint64_t done_bytes, uint64_t total_bytes) {
  if (!on_terminal_) return;
  if (total_bytes == 0) {
    Draw(fmt::format("{} {}", label, FormatSize(done_bytes)));
    return;
  }
  const double fraction = static_cast<double>(done_bytes) / static_cast<double>(total_bytes);
  Draw(fmt::format("{}  {} of {}", Bar(label, fraction), FormatSize(done_bytes),
                   FormatSize(total_bytes)));
}

void ProgressBar::ShowFraction(std::string_view label, double fraction) {
  if (on_terminal_) Draw(Bar(label, fraction));
}

void ProgressBar::Say(std::string_view line) {
  const std::scoped_lock lock(mutex_);
  fmt::print(stderr, "{}{}\n", drawn_ ? kEraseLine : "", line);
}

std::string ProgressBar::Bar(std::string_view label, double fraction) const {
  fraction = std::lerp(from_, to_, std::clamp(fraction, 0.0, 1.0));
  const std::string filled(static_cast<size_t>(fraction * kBarColumns), '=');
  return fmt::format("{} [{:<{}}] {:3.0f}%", label, filled, kBarColumns, 100 * fraction);
}

void ProgressBar::Draw(std::string_view line) {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  if (now < next_draw_) return;
  next_draw_ = now + kFastPoll;
  drawn_ = true;
  std::fputs(fmt::format("{}{}", kEraseLine, line.substr(0, ColumnsMax())).c_str(), stderr);
}

}  // namespace eshuf
