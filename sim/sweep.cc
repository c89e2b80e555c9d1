#include "sim/sweep.h"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>
#include <vector>

#include "runtime/base/bytes.h"
#include "sim/mass_loss.h"

namespace eshuf::sim {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outcome, violation, trace, counts)

namespace {

constexpr uint64_t kSeedsPerChildMax = 50;

// In real time, for code that loops without ever waiting.
constexpr unsigned kSecondsPerSeedMax = 300;

// The outcomes of the seeds from `first` on, up to and including one that kills the child.
std::vector<Outcome> RunChild(uint64_t first, uint64_t seeds) {
  const std::string command =
      fmt::format("exec /proc/{}/exe --child --first {} --seeds {}", getpid(), first, seeds);
  std::FILE* const child = popen(command.c_str(), "re");
  CHECK(child != nullptr);
  std::vector<Outcome> outcomes;
  std::string line(64 * kKiB, '\0');
  while (std::fgets(line.data(), static_cast<int>(line.size()), child) != nullptr) {
    outcomes.push_back(nlohmann::json::parse(line.c_str()));
  }
  if (const int status = pclose(child); status != 0) {
    outcomes.resize(std::min(outcomes.size() + 1, seeds));
    outcomes.back().violation = fmt::format("the process died with status {}", status);
  }
  return outcomes;
}

class Sweeper {
 public:
  Sweeper(const SweepOptions& options, uint64_t seeds, uint64_t seeds_per_child)
      : options_(options), seeds_per_child_(seeds_per_child), traces_(seeds) {
    std::vector<std::jthread> lanes(options.processes);
    for (std::jthread& lane : lanes) lane = std::jthread([this] { RunLane(); });
  }

  [[nodiscard]] const SweepResult& result() const { return result_; }
  [[nodiscard]] const std::vector<uint64_t>& traces() const { return traces_; }

 private:
  void RunLane() {
    std::unique_lock lock(mutex_);
    while (next_ < traces_.size() && result_.failures.size() < options_.failures_max) {
      uint64_t index = next_;
      const uint64_t end = next_ = std::min(next_ + seeds_per_child_, traces_.size());
      while (index < end) {
        lock.unlock();
        const std::vector<Outcome> outcomes = RunChild(options_.first + index, end - index);
        lock.lock();
        for (const Outcome& outcome : outcomes) Add(index++, outcome);
      }
    }
  }

  void Add(uint64_t index, const Outcome& outcome) {
    ++result_.seeds;
    traces_[index] = outcome.trace;
    if (!outcome.violation.empty()) result_.failures[options_.first + index] = outcome.violation;
    for (const auto& [what, count] : outcome.counts) {
      result_.totals[what] += count;
      ++result_.seeds_with[what];
    }
  }

  SweepOptions options_;
  uint64_t seeds_per_child_;
  std::mutex mutex_;
  uint64_t next_ = 0;
  std::vector<uint64_t> traces_;
  SweepResult result_;
};

}  // namespace

SweepResult Sweep(const SweepOptions& options) {
  // Seeds that fail may be slow, and a child runs all of its own.
  const uint64_t share = std::min(options.seeds / options.processes / 4, 5 * options.failures_max);
  const Sweeper all(options, options.seeds, std::clamp<uint64_t>(share, 2, kSeedsPerChildMax));
  SweepResult result = all.result();
  // Each now has a process to itself, so whatever one seed leaves behind for the next shows too.
  const Sweeper again(options, std::min(options.repeats, result.seeds), 1);
  for (uint64_t index = 0; index < again.result().seeds; ++index) {
    if (again.traces()[index] == all.traces()[index]) continue;
    result.failures.emplace(options.first + index, "it ran differently the second time");
  }
  return result;
}

void PrintOutcomes(uint64_t first, uint64_t seeds) {
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    alarm(kSecondsPerSeedMax);
    const nlohmann::json outcome = SimulateSeed(seed, false);
    fmt::print("{}\n", outcome.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    static_cast<void>(std::fflush(stdout));
  }
}

}  // namespace eshuf::sim
