#include "sim/process.h"

#include <algorithm>
#include <exception>
#include <memory>
#include <tuple>
#include <utility>

#include "runtime/base/bytes.h"

namespace eshuf::sim {
namespace {

constexpr int64_t kUnixSecondsAtStart = 1'800'000'000;
constexpr Duration kSleepMax = 1000h;
constexpr Duration kOffloadMax = 12s;
constexpr int kStallFactor = 20;
constexpr Duration kHungDiskPoll = 100ms;
constexpr uint64_t kDiskSliceBytes = 64 * kKiB;

}  // namespace

Process::Process(Switchboard& board, std::string name, ComputeSpeeds speeds)
    : world_(&board.world),
      speeds_(speeds),
      uptime_at_start_(world_->dice().Magnitude(1s, 1000h)),
      network_(board, std::move(name)) {
  world_->Schedule(*this, pauses);
}

int64_t Process::UnixSeconds() {
  return kUnixSecondsAtStart + (world_->now().time_since_epoch() / 1s) + clock_skew_seconds;
}

Task<> Process::Sleep(Duration duration) {
  return world_->SleepUntil(world_->now() + std::min(duration, kSleepMax));
}

// The work happens at one instant, so cancelling finds it either done or not begun. Its time is
// spent before and after that.
Task<> Process::RunOnThread(std::function<void()> work) {
  const Semaphore::Permit thread = co_await threads_.Acquire();
  Dice& dice = world_->dice();
  const Duration most = speeds_.offload * slowness * (dice.Percent(1) ? kStallFactor : 1);
  const Duration half = std::min(most, kOffloadMax) / 2;
  co_await Sleep(dice.UpTo(half));
  Offloaded used;
  std::exception_ptr failure;
  world_->offloaded = &used;
  if (world_->on_offload) world_->on_offload();
  try {
    work();
  } catch (...) {
    failure = std::current_exception();
  }
  world_->offloaded = nullptr;
  if (world_->on_offload) world_->on_offload();

  const auto cancelled = [this](const int* /*disk_hangs*/) {
    if (world_->running() != this) return;
    world_->Fail("{} cancelled work that uses its disk, which holds up its event loop", name());
  };
  std::unique_ptr<const int, decltype(cancelled)> on_disk(used.disk_hangs, cancelled);
  co_await world_->SleepUntil(std::max(used.disk_done, world_->now() + dice.UpTo(half)));
  for (const auto& [disk, bytes] : used.calls_to_serve) co_await Use(*disk, bytes, kDiskSliceBytes);
  while (on_disk && *on_disk > 0) co_await Sleep(kHungDiskPoll);
  if (Hardware* const hardware = network_.hardware) {
    co_await Use(hardware->cores, used.disk_bytes, hardware->speeds.slice_bytes);
  }
  std::ignore = on_disk.release();
  if (failure) std::rethrow_exception(failure);
}

Task<> Process::Use(Device& device, uint64_t bytes, uint64_t slice_bytes) {
  for (uint64_t slice = 0; bytes > 0; bytes -= slice) {
    slice = std::min(bytes, slice_bytes);
    co_await world_->SleepUntil(device.Serve(world_->now(), slice));
  }
}

void Process::WriteLog(std::string_view event, std::string_view detail) {
  world_->Log(name(), event, detail);
}

Task<> Process::Supervise(Task<> task) {
  try {
    co_await task;
  } catch (const std::exception& error) {
    world_->Fail("{} stopped on an error: {}", name(), error.what());
  }
}

}  // namespace eshuf::sim
