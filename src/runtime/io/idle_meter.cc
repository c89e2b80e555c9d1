#include "runtime/io/idle_meter.h"

#include <array>
#include <fstream>
#include <numeric>
#include <string>

namespace eshuf {

double IdleMeter::Share(Instant now) {
  if (now - looked_ < kFastPoll) return share_;
  looked_ = now;
  std::ifstream stat("/proc/stat");
  std::string label;
  std::array<uint64_t, 7> ticks{};  // User, nice, system, idle, iowait, irq and softirq.
  stat >> label;
  for (uint64_t& count : ticks) stat >> count;
  const uint64_t idle = ticks[3] + ticks[4];
  const uint64_t all = std::reduce(ticks.begin(), ticks.end());
  if (all > all_ticks_ && idle >= idle_ticks_) {
    share_ = static_cast<double>(idle - idle_ticks_) / static_cast<double>(all - all_ticks_);
  }
  idle_ticks_ = idle;
  all_ticks_ = all;
  return share_;
}

}  // namespace eshuf
