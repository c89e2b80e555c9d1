// One line of progress on standard error. Where that is not a terminal, it prints nothing.
#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>

namespace eshuf {

// Any thread may show progress, as often as it likes. The line is erased when the bar is destroyed.
class ProgressBar {
 public:
  ProgressBar();
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  [[nodiscard]] bool is_shown() const { return on_terminal_; }

  // For work in several steps: what is shown from now on fills this stretch of the bar.
  void BeginStep(double from, double to);

  // With a `total_bytes` of 0, for not known, only the bytes done are shown.
  void ShowBytes(std::string_view label, uint64_t done_bytes, uint64_t total_bytes);

  // For work that is not counted in bytes. `fraction` is from 0 to 1.
  void ShowFraction(std::string_view label, double fraction);

  // A line that stays, above the bar. It is printed also where there is no terminal.
  void Say(std::string_view line);

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] std::string Bar(std::string_view label, double fraction) const;
  void Draw(std::string_view line);

  bool on_terminal_;
  double from_ = 0;
  double to_ = 1;
  std::mutex mutex_;
  Clock::time_point next_draw_;
  bool drawn_ = false;
};

}  // namespace eshuf
