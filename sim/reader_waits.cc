// Measures in virtual time how long readers wait when a machine loses power under them. It is
// bench/faults/reader_wait.py with a hundredth of the data and of the speeds. See
// docs/internals/simulator.md.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <numeric>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/client/read/job.h"
#include "runtime/base/bytes.h"
#include "sim/beds.h"
#include "sim/cluster.h"

namespace eshuf::sim {
namespace {

constexpr uint64_t kScale = 100;
constexpr uint64_t kMachines = 16;
constexpr uint64_t kDatasetBytes = kMachines * 2'400'000'000 / kScale;

// Shorter ones come without any fault, since a frame takes a hundred times as long as a real one.
constexpr Duration kWaitMin = 1s;

// The memory gives an epoch about as many segments as a real worker's does.
ClusterPlan Plan() {
  return {.machines = kMachines,
          .coordinators = 3,
          .worker_memory_bytes = 19'500'000,
          .links = {.delay = 150us, .window_bytes = 64 * kKiB},
          .compute = {.offload = 200us, .cores = 4},
          .hardware = HardwareSpeeds{.link_bytes_per_second = 113'000'000 / kScale,
                                     .disk_bytes_per_second = 150 * kMiB / kScale,
                                     .core_bytes_per_second = 200'000'000,
                                     .core_bytes_per_message = 8000,
                                     .slice_bytes = 4 * kKiB,
                                     .cached = false}};
}

struct Options {
  size_t epochs = 8;
  uint64_t read_rate = 50'000'000;
  uint64_t seed = 1;
  bool spare = false;
  bool log = false;
};

// A trainer that takes bytes at a steady rate.
struct Trainer {
  std::string job;
  Instant asked;  // Or the end of time while it does not wait.
  std::vector<double> waits;
};

class ReaderWaits {
 public:
  ReaderWaits(World& world, Options options)
      : world_(&world),
        options_(options),
        cluster_(world, Plan()),
        api_(cluster_.client, cluster_.Api()),
        trainers_(options.epochs) {
    world.on_logged = [this](std::string_view event) {
      if (event == "worker_silent" && !noticed_) noticed_ = world_->now();
      if (event == "rebuild_done") restored_ = world_->now();
    };
    cluster_.client.Start(Run());
  }
  ~ReaderWaits() { cluster_.client.Kill(); }

 private:
  Task<> Run() {
    Host& host = cluster_.client;
    co_await host.Sleep(2s);
    co_await AddDataset(api_, "data", kDatasetBytes, kMachines * 72, 300);
    for (Trainer& trainer : trainers_) trainer.job = co_await MakeEpoch();
    TaskGroup reading(host);
    for (Trainer& trainer : trainers_) reading.Spawn(Read(trainer));
    co_await host.Sleep(20s + world_->dice().UpTo(20s));

    world_->verbose = options_.log;
    noticed_.reset();
    for (Trainer& trainer : trainers_) trainer.waits.clear();
    const Instant lost = world_->now();
    for (Server& worker : cluster_.machines.front().workers) worker.Halt(true);
    co_await Race(host, reading.Join(), host.Sleep(400s));
    for (Trainer& trainer : trainers_) (void)EndWait(trainer);
    Print(lost);
    world_->Stop();
  }

  Task<std::string> MakeEpoch() {
    const Instant began = world_->now();
    const nlohmann::json request{
        {"datasets", {"data"}}, {"seed", world_->dice().Next()}, {"spare", options_.spare}};
    nlohmann::json job = co_await api_.Post("/v1/jobs", request);
    const HttpRequest wait{.method = "GET",
                           .path = "/v1/jobs/" + job.at("job").get<std::string>(),
                           .query = {{"wait", "10"}, {"all_copies", "1"}}};
    while (job.at("all_copies") == false) job = co_await api_.SendForJson(wait);
    fmt::print("epoch committed after {:.1f} s; all copies after {:.1f} s\n",
               job.at("seconds").get<double>(), Seconds(world_->now() - began));
    co_return job.at("job");
  }

  Task<> Read(Trainer& trainer) {
    const JobReaderOptions options{.lane_bytes = 16 * kKiB,
                                   .lanes = 64 * kMiB / kScale / (16 * kKiB)};
    ApiClient api(cluster_.client, cluster_.Api());
    const std::unique_ptr<JobReader> reader = co_await JobReader::Open(api, trainer.job, options);
    segments_ = reader->layout().segments().size();
    trainer.asked = world_->now();
    const JobReader::ByteSink sink = [&](std::string_view bytes) {
      return Take(trainer, bytes.size());
    };
    co_await reader->ReadShards(0, reader->layout().shards(), sink);
    trainer.asked = Instant::max();
  }

  Duration EndWait(Trainer& trainer) const {
    const Duration waited = world_->now() - std::exchange(trainer.asked, Instant::max());
    if (waited <= kWaitMin) return waited;
    trainer.waits.push_back(Seconds(waited));
    world_->Log("client", "reader_waited",
                fmt::format("job {}: {:.1f} s", trainer.job, Seconds(waited)));
    return waited;
  }

  Task<> Take(Trainer& trainer, uint64_t bytes) {
    const Duration waited = EndWait(trainer);
    const Duration takes = Duration(1s) * bytes * kScale / options_.read_rate;
    co_await cluster_.client.Sleep(std::max<Duration>(takes - waited, 0s));
    trainer.asked = world_->now();
  }

  void Print(Instant lost) const {
    fmt::print("{} segments an epoch; noticed after {:.1f} s; last rebuild done after {:.1f} s\n",
               segments_, Seconds(noticed_.value_or(lost) - lost),
               Seconds(restored_.value_or(lost) - lost));
    double longest = 0;
    double most = 0;
    double sum = 0;
    for (const Trainer& trainer : trainers_) {
      const double total = std::reduce(trainer.waits.begin(), trainer.waits.end());
      fmt::print("  waits: {:.1f}\n", fmt::join(trainer.waits, " "));
      for (const double wait : trainer.waits) longest = std::max(longest, wait);
      most = std::max(most, total);
      sum += total;
    }
    fmt::print("longest wait {:.1f} s; a reader's waits in all: at most {:.1f} s, mean {:.1f} s\n",
               longest, most, sum / static_cast<double>(trainers_.size()));
  }

  World* world_;
  Options options_;
  Cluster cluster_;
  ApiClient api_;
  std::vector<Trainer> trainers_;
  int segments_ = 0;
  std::optional<Instant> noticed_;
  std::optional<Instant> restored_;
};

int Main(int argc, char** argv) {
  Options options;
  CLI::App app("Measures, in virtual time, how long readers wait when a machine is lost.");
  app.option_defaults()->always_capture_default();
  app.add_option("--epochs", options.epochs, "Each has one reader")->check(CLI::PositiveNumber);
  app.add_option("--read-rate", options.read_rate, "Bytes a second of each reader, before scaling")
      ->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  app.add_flag("--spare", options.spare, "For comparison, wait for the spare copies first");
  app.add_flag("--log", options.log, "Print the log from the loss on");
  CLI11_PARSE(app, argc, argv);

  World world(options.seed, false);
  ReaderWaits waits(world, options);
  return world.RunAsProgram();
}

}  // namespace
}  // namespace eshuf::sim

int main(int argc, char** argv) { return eshuf::sim::Main(argc, argv); }
