// Counts the sets of machines that hold a dataset's blocks, as machines come and go, and gives the
// chance that a loss of several at once takes a block. See docs/internals/simulator.md.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "sim/beds.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

struct Options {
  uint32_t machines = 800;
  uint32_t racks = 0;
  uint64_t blocks = 375'000;  // Those of 12 TB.
  uint32_t lost = 8;
  uint32_t changed = 40;
  uint32_t rounds = 1;
};

constexpr uint64_t kBlockBytes = 4000;  // The healer evens out no difference of under 2 MB.
constexpr Duration kQuiet = 20s;

double Triples(double machines) { return machines * (machines - 1) * (machines - 2) / 6; }

class HolderSets {
 public:
  HolderSets(Options options, Cluster& cluster, ApiClient& api)
      : options_(options), cluster_(&cluster), api_(&api) {}

  Task<> Run() {
    co_await AddDataset(*api_, "data", options_.blocks * kBlockBytes, options_.blocks, 400);
    co_await Print("loaded");
    for (uint32_t round = 0; round < options_.rounds; ++round) {
      Join(1);
      co_await Print("one joined");
      Join(options_.changed - 1);
      co_await Print(fmt::format("{} joined", options_.changed - 1));
      Destroy(cluster_->machines[left_++]);
      Destroy(cluster_->machines[left_++]);
      co_await Print("two lost");
      const size_t first = std::exchange(left_, left_ + options_.changed - 2);
      for (size_t machine = first; machine < left_; ++machine) {
        co_await SetDraining(*cluster_, cluster_->machines[machine], true);
      }
      for (size_t machine = first; machine < left_; ++machine) {
        CHECK(co_await AwaitDrained(*cluster_, cluster_->client, cluster_->machines[machine], 1h));
        Destroy(cluster_->machines[machine]);
      }
      co_await Print(fmt::format("{} drained", options_.changed - 2));
    }
  }

 private:
  void Join(size_t count) {
    for (; count > 0; --count) {
      Machine& machine = cluster_->machines[joined_++];
      machine.present = true;
      machine.workers.front().Resume(true);
    }
  }

  // Returns the bytes that the healer has copied.
  Task<uint64_t> Settle() {
    for (nlohmann::json last;;) {
      co_await cluster_->client.Sleep(kQuiet);
      const nlohmann::json report = co_await api_->Get("/v1/healing");
      if (std::exchange(last, report) == report && report.at("to_check") == 0) {
        co_return report.at("bytes_copied");
      }
    }
  }

  // Few sets overlap, so the chance is nearly that of as many independent ones.
  Task<> Print(std::string step) {
    const uint64_t copied = co_await Settle();
    std::set<std::set<size_t>> sets;
    std::map<size_t, double> copies;
    double all = 0;
    for (const auto& [path, holders] : PlacesOf(*cluster_, kBlocks)) {
      sets.insert(holders);
      for (const size_t machine : holders) ++copies[machine];
      all += static_cast<double>(holders.size());
    }
    const auto machines = static_cast<double>(joined_ - left_);
    const double chance =
        -std::expm1(-static_cast<double>(sets.size()) * Triples(options_.lost) / Triples(machines));
    const auto [least, most] = std::ranges::minmax(std::views::values(copies));
    fmt::print(
        "{:12}{:9}{:8}{:9.2f}%{:8.2f}{:7.2f}{:9.1f}%\n", step, machines, sets.size(), 100 * chance,
        least * machines / all, most * machines / all,
        100 * static_cast<double>(copied - std::exchange(copied_, copied)) / (all * kBlockBytes));
    (void)std::fflush(stdout);
  }

  Options options_;
  Cluster* cluster_;
  ApiClient* api_;
  size_t joined_ = options_.machines;
  size_t left_ = 0;
  uint64_t copied_ = 0;
};

Task<> Measure(HolderSets& sets, Cluster& cluster) {
  co_await cluster.client.Sleep(2s);
  co_await sets.Run();
  cluster.world.Stop();
}

int Main(int argc, char** argv) {
  Options options;
  CLI::App app("Counts the sets of holders of a dataset's blocks, as machines come and go.");
  app.option_defaults()->always_capture_default();
  app.add_option("--machines", options.machines, "At first")->check(CLI::Range(8, 4000));
  app.add_option("--racks", options.racks, "0 for none");
  app.add_option("--blocks", options.blocks, "Of the dataset")->check(CLI::PositiveNumber);
  app.add_option("--lost", options.lost, "The chance is of so many machines lost at once");
  app.add_option("--changed", options.changed, "So many join in a round, and as many leave")
      ->check(CLI::Range(3, 4000));
  app.add_option("--rounds", options.rounds, "Of joining and leaving");
  CLI11_PARSE(app, argc, argv);

  World world(1, false);
  const uint32_t all = options.machines + (options.rounds * options.changed);
  Cluster cluster(world, {.machines = all, .coordinators = 1, .worker_memory_bytes = 19'500'000});
  for (size_t index = 0; index < all; ++index) {
    Machine& machine = cluster.machines[index];
    if (options.racks > 0) machine.rack = fmt::format("r{}", index % options.racks);
    if (index >= options.machines) Destroy(machine);
  }
  ApiClient api(cluster.client, cluster.Api());
  HolderSets sets(options, cluster, api);
  fmt::print("{:12}{:>9}{:>8}{:>10}{:>15}{:>10}\n", "", "machines", "sets", "chance",
             "of fair share", "copied");
  cluster.client.Start(Measure(sets, cluster));
  const int status = world.RunAsProgram();
  cluster.client.Kill();
  return status;
}

}  // namespace
}  // namespace eshuf::sim

int main(int argc, char** argv) { return eshuf::sim::Main(argc, argv); }
