// Measures what a run costs for a part of its places: the bytes that it reads, its reading calls
// and its processor time, each for a GB of blocks that lie in the page cache.
//
//   eshuf-bench-picking FOLDER
#include <sys/resource.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <string>
#include <vector>

#include "cluster/protocol/waves.h"
#include "cluster/worker/exchange/test_worker.h"

namespace eshuf {
namespace {

constexpr uint64_t kMemoryBytes = 4'000'000'000;
constexpr uint32_t kBlocks = 16;
constexpr uint32_t kTasks = 2400;
constexpr uint32_t kSegmentsEach = 32;

struct Usage {
  double seconds = 0;
  std::map<std::string, double> io;
};

Usage UsageSoFar() {
  rusage own{};
  getrusage(RUSAGE_SELF, &own);
  Usage usage;
  for (const timeval time : {own.ru_utime, own.ru_stime}) {
    usage.seconds += static_cast<double>(time.tv_sec) + (1e-6 * static_cast<double>(time.tv_usec));
  }
  std::ifstream file("/proc/self/io");
  for (std::string name; file >> name;) file >> usage.io[name];
  return usage;
}

void Measure(const std::string& folder, uint32_t record_bytes) {
  LoneWorker worker(folder, kMemoryBytes);
  const std::vector<uint32_t> sizes(worker.memory.BlockBytes() / record_bytes, record_bytes);
  const std::string bytes(sizes.size() * record_bytes, 'x');
  pb::RunTask request;
  while (worker.job.slots() < kBlocks) *request.add_blocks() = worker.AddBlock(bytes, sizes);
  request.mutable_id()->set_end(kBlocks);
  worker.job.set_cells(kTasks * kSegmentsEach);
  worker.job.mutable_waves()->set_tasks(kTasks);
  worker.job.mutable_waves()->set_segments(kTasks * kSegmentsEach);

  for (const uint32_t parts : {1, 2, 8, 60, 800}) {
    const uint32_t rounds = std::clamp(parts, 4U, 60U);
    const uint32_t places = worker.job.cells() / parts;
    uint64_t memory = 0;
    Usage before;
    // The first round touches the memory.
    for (uint32_t round = 0; round <= rounds; ++round) {
      if (round == 1) before = UsageSoFar();
      const uint32_t first = round % parts * places;
      const CellRange wanted{.begin = first, .end = first + places};
      SetWanted(request, {&wanted, 1});
      JobState state = worker.NewState();
      memory = worker.MakeRun(state, request);
    }
    Usage after = UsageSoFar();
    const double all = 1.0 * rounds * static_cast<double>(worker.job.bytes());
    fmt::print("{:>10} {:>8} {:10.4f} {:10.0f} {:10.4f} {:>10}\n", FormatSize(record_bytes),
               fmt::format("1/{}", parts), (after.io["rchar:"] - before.io["rchar:"]) / all,
               (after.io["syscr:"] - before.io["syscr:"]) / all * 1e9,
               (after.seconds - before.seconds) / all * 1e9, FormatSize(memory));
  }
  worker.blobs.RemoveOwner(LoneWorker::kDataset);
}

}  // namespace
}  // namespace eshuf

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: eshuf-bench-picking FOLDER\n");
    return 2;
  }
  fmt::print("{:>10} {:>8} {:>10} {:>10} {:>10} {:>10}\n", "record", "places", "GB read", "calls",
             "CPU s", "memory");
  for (const uint32_t record_bytes : {100, 2500, 2'000'000}) eshuf::Measure(argv[1], record_bytes);
}
