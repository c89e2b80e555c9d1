#include "sim/meter.h"

#include <algorithm>
#include <cstddef>
#include <cstdlib>
#include <ctime>
#include <utility>

namespace eshuf::sim {
namespace {

// It is global because operator new has no context.
struct {
  bool running = false;
  const World* world = nullptr;
  Duration lap_began{};
  Duration stall{};  // Of this turn so far.
  int64_t heap_bytes = 0;
  Usage usage;
} meter;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

// Stands before each allocation.
struct alignas(std::max_align_t) Charge {
  int64_t bytes;
};

Duration CpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (1s * time.tv_sec) + (1ns * time.tv_nsec);
}

// What is allocated once work has called its disk is taken for the bytes of simulated files.
bool IsCharged() {
  if (!meter.running) return false;
  const Offloaded* const work = meter.world->offloaded;
  return work == nullptr || work->disk_bytes == 0;
}

// Counts the time since the last lap ended.
void EndLap(bool was_offloaded) {
  const Duration now = CpuTime();
  const Duration lap = now - std::exchange(meter.lap_began, now);
  Usage& usage = meter.usage;
  usage.cpu += lap;
  if (was_offloaded) {
    usage.longest_offload = std::max(usage.longest_offload, lap);
    return;
  }
  usage.loop_cpu += lap;
  meter.stall += lap;
  usage.longest_stall = std::max(usage.longest_stall, meter.stall);
}

}  // namespace

void StartMeter(World& world, RunQueue& queue) {
  meter.world = &world;
  world.on_turn = [&queue](const RunQueue* next) {
    if (std::exchange(meter.running, next == &queue)) EndLap(/*was_offloaded=*/false);
    if (meter.running) meter.lap_began = CpuTime();
    meter.stall = {};
  };
  world.on_offload = [&world] {
    if (meter.running) EndLap(/*was_offloaded=*/world.offloaded == nullptr);
  };
}

Usage ReadMeter() { return std::exchange(meter.usage, {.heap_bytes_max = meter.heap_bytes}); }

}  // namespace eshuf::sim

// NOLINTBEGIN(cppcoreguidelines-no-malloc)
void* operator new(size_t size) {
  using namespace eshuf::sim;  // NOLINT(google-build-using-namespace)
  auto* const charge = static_cast<Charge*>(std::malloc(sizeof(Charge) + size));
  CHECK(charge != nullptr);
  charge->bytes = IsCharged() ? static_cast<int64_t>(sizeof(Charge) + size) : 0;
  meter.heap_bytes += charge->bytes;
  meter.usage.heap_bytes_max = std::max(meter.usage.heap_bytes_max, meter.heap_bytes);
  return charge + 1;
}

void operator delete(void* memory) noexcept {
  if (memory == nullptr) return;
  auto* const charge = static_cast<eshuf::sim::Charge*>(memory) - 1;
  eshuf::sim::meter.heap_bytes -= charge->bytes;
  std::free(charge);
}

void operator delete(void* memory, size_t /*size*/) noexcept { operator delete(memory); }
// NOLINTEND(cppcoreguidelines-no-malloc)
