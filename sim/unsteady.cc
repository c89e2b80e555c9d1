// Times a first job of the real workers and coordinators on unsteady fleets, in virtual time and
// against the ideal, and checks its epoch. See docs/internals/simulator.md.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/client/load/upload.h"
#include "cluster/protocol/limits.h"
#include "runtime/base/bytes.h"
#include "sim/beds.h"
#include "sim/fleet_player.h"
#include "sim/reads.h"
#include "sim/record_source.h"
#include "sim/source_files.h"
#include "sim/store_link.h"

namespace eshuf::sim {
namespace {

// A worker at scale 1 is one of the preset `full` of bench/epoch/unsteady.
constexpr WorkerMemory kFullMemory{.total_bytes = 96'000'000};
constexpr uint64_t kFullLinkBytesPerSecond = 5'000'000;
constexpr uint64_t kFullWindowBytes = 256 * kKiB;

// At a quarter, a steady job on a cache takes a fifth longer than at any larger scale.
constexpr double kScaleMin = 0.33;

// A job uses waves only if a block has 16 KiB for each worker, which these many still leave.
constexpr double kWorkersAtFullScale = 96;

constexpr uint64_t kStoreBytesPerSecond = 1'000'000'000'000;
constexpr uint64_t kBlocksInAFile = 12;
constexpr uint64_t kShards = 16;
constexpr std::string_view kJobSeed = "unsteady";

struct Options {
  std::vector<std::string> fleets = FleetNames();
  std::vector<std::string> datasets;
  std::vector<uint64_t> seeds{1};
  uint32_t workers = 16;
  double seconds = 30;
  double scale = 0;
  double memory_mb = 0;
  uint64_t uneven_up_to = 0;
  double ample = 4;
  uint32_t copies = 3;
  double limit = 8;
  bool verbose = false;
  bool timeline = false;

  [[nodiscard]] uint64_t Scaled(uint64_t bytes) const {
    return static_cast<uint64_t>(scale * static_cast<double>(bytes));
  }
  [[nodiscard]] uint64_t LinkBytesPerSecond() const { return Scaled(kFullLinkBytesPerSecond); }
  [[nodiscard]] uint64_t Bytes() const {
    return static_cast<uint64_t>(seconds * workers * LinkBytesPerSecond());
  }
  [[nodiscard]] uint64_t Blocks() const {
    return DivideUp(Bytes(), Scaled(kFullMemory.BlockBytes()));
  }

  // The pools for runs scale, so that they hold as many seconds of the link. The rest cannot.
  [[nodiscard]] uint64_t MemoryBytes() const {
    if (memory_mb > 0) return static_cast<uint64_t>(memory_mb * 1e6);
    return kFullMemory.total_bytes - kFullMemory.AmpleBytes() + Scaled(kFullMemory.AmpleBytes());
  }
};

struct Case {
  std::string fleet;
  std::string dataset;
  uint64_t seed;
};

// All cases share it.
struct Data {
  explicit Data(const Options& options)
      : records(options.uneven_up_to > 0 ? UnevenRecords(options.Bytes(), options.uneven_up_to)
                                         : IncompressibleRecords(options.Bytes())) {}

  Records records;
  ExpectedEpoch epoch{{&records, 1},
                      {.datasets = {0}, .seed = std::string(kJobSeed), .shards = kShards}};
};

ClusterPlan PlanCluster(const Options& options, size_t machines) {
  const uint64_t link = options.LinkBytesPerSecond();
  const auto ample = static_cast<uint64_t>(options.ample * static_cast<double>(link));
  return {.machines = static_cast<uint32_t>(machines),
          .coordinators = 3,
          .copies = options.copies,
          .worker_memory_bytes = options.MemoryBytes(),
          .links = {.delay = 150us, .window_bytes = options.Scaled(kFullWindowBytes)},
          .compute = {.offload = 200us, .cores = 2},
          .hardware = HardwareSpeeds{.link_bytes_per_second = link,
                                     .disk_bytes_per_second = ample,
                                     .core_bytes_per_second = kUsesOfCoresForEachByte * ample,
                                     .core_bytes_per_message = 400,
                                     .slice_bytes = 8 * kKiB,
                                     .cached = false}};
}

// These would lose a stored dataset, or could not use new machines to send it.
std::string DefaultDataset(std::string_view fleet) {
  if (fleet.starts_with("spot")) return "cached-s3";
  const std::string_view name = fleet.substr(0, fleet.find(':'));
  return name == "replaced" || name == "noticed" || name == "doubling" ? "cached" : "stored";
}

class Trial {
 public:
  Trial(World& world, const Options& options, const Data& data, Case which)
      : world_(&world),
        options_(&options),
        data_(&data),
        case_(std::move(which)),
        share_seconds_(static_cast<double>(data.records.bytes.size()) / options.workers /
                       options.LinkBytesPerSecond()),
        setting_{.machines = options.workers,
                 .steady_seconds = share_seconds_ * (options.workers - 1) / options.workers,
                 .horizon_seconds = options.limit * options.seconds,
                 .seed = case_.seed},
        fleet_(PlanFleet(case_.fleet, setting_)),
        cluster_(world, PlanCluster(options, fleet_.size())),
        player_(cluster_, fleet_),
        api_(cluster_.client, cluster_.Api()) {
    cluster_.client.Start(Run());
  }
  ~Trial() { cluster_.client.Kill(); }

  static void PrintHeading() {
    fmt::print("{:15}{:10}{:>5}{:>9}{:>8}{:>7}{:>7}{:>7}{:>9}{:>7}{:>7}  epoch\n", "fleet",
               "dataset", "seed", "seconds", "ideal", "times", "sent", "read", "written", "kB",
               "links");
  }

 private:
  struct Traffic {
    uint64_t sent = 0;
    uint64_t read = 0;  // From disks and from the source.
    uint64_t written = 0;
    uint64_t writes = 0;  // To sockets.
    uint64_t connections = 0;
  };

  Task<> Run() {
    Host& host = cluster_.client;
    source_reads_.emplace(cluster_, kStoreBytesPerSecond, case_.dataset == "cached-s3");
    co_await (case_.dataset == "stored" ? Store() : Cache());
    player_.Cap();
    co_await host.Sleep(5s + world_->dice().UpTo(1s));

    const Traffic before = CountTraffic();
    const FleetClock clock{.submit = world_->now()};
    world_->verbose = options_->verbose;
    TaskGroup faults(host);
    faults.Spawn(player_.Play());
    if (options_->timeline) faults.Spawn(PrintTimeline());
    co_await Race(host, Shuffle(), world_->SleepUntil(clock.At(setting_.horizon_seconds)));
    faults.Cancel();
    world_->verbose = false;
    const bool committed = job_.at("state") == "committed";
    PrintFigures(committed ? clock.MomentOf(world_->now()) : kNever, before);
    if (!committed) {
      co_return world_->Fail("none: the job is {} at {:.1f}%: {}",
                             job_.at("state").get<std::string>(),
                             100 * job_.at("progress").get<double>(),
                             job_.value("error", job_.value("waiting_for", "")));
    }

    player_.Uncap();
    const Reading reading{*world_, api_, job_.at("job"), data_->epoch, cluster_.plan};
    co_await ReadWhole(reading);
    world_->Stop();
  }

  // Each line has what the machines have received, and then sent, in tenths of a usual link.
  Task<> PrintTimeline() {
    std::map<const Device*, uint64_t> served;
    for (int second = 0;; ++second) {
      std::string line;
      for (const auto link : {&Hardware::link_in, &Hardware::link_out}) {
        line += " |";
        for (Machine& machine : cluster_.machines) {
          if (!machine.hardware) continue;
          const Device& device = (*machine.hardware).*link;
          const uint64_t bytes =
              device.bytes_served - std::exchange(served[&device], device.bytes_served);
          line += fmt::format("{:3.0f}", 10.0 * bytes / options_->LinkBytesPerSecond());
        }
      }
      if (second > 0) fmt::print("{:3} s{}\n", second, line);
      co_await cluster_.client.Sleep(1s);
    }
  }

  Task<> Store() {
    player_.Uncap();
    co_await cluster_.client.Sleep(2s);
    const Records& records = data_->records;
    // Uneven records are cut by the workers' size of a block alone.
    const DatasetPlan plan{
        .records = records.size(),
        .blocks = options_->uneven_up_to > 0 ? options_->workers : options_->Blocks()};
    const std::unique_ptr<BatchSource> source = MakeSource(records, plan, 0);
    AddOptions options{.dataset = "data"};
    co_await AddFromSource(api_, std::move(options), *source);
  }

  // The load sees the machines' speeds, since it alone decides who holds a block. Files are cut
  // into blocks for the smallest worker, so one is small meanwhile.
  Task<> Cache() {
    player_.Cap();
    RestartFirstWorker(
        std::min(options_->Scaled(kFullMemory.total_bytes), options_->MemoryBytes()));
    co_await cluster_.client.Sleep(2s);
    const uint64_t files =
        RoundUp(DivideUp(options_->Blocks(), kBlocksInAFile), uint64_t{options_->workers});
    const Inputs inputs = ListInputs(files_.emplace(data_->records, 1, files).parts()[0], "lines");
    AddOptions options{.dataset = "data", .cache = true};
    co_await AddFiles(api_, std::move(options), inputs, /*in_place=*/false);
    RestartFirstWorker(options_->MemoryBytes());
  }

  void RestartFirstWorker(uint64_t memory_bytes) {
    Machine& machine = cluster_.machines.front();
    machine.memory_bytes = memory_bytes;
    machine.workers.front().Halt(/*power_lost=*/false);
    machine.workers.front().Resume(/*power_lost=*/false);
  }

  Task<> Shuffle() {
    const nlohmann::json request{{"datasets", {"data"}}, {"seed", kJobSeed}, {"shards", kShards}};
    job_ = co_await api_.Post("/v1/jobs", request);
    const HttpRequest wait{.method = "GET",
                           .path = "/v1/jobs/" + job_.at("job").get<std::string>(),
                           .query = {{"wait", "10"}}};
    while (job_.at("state") == "queued" || job_.at("state") == "running") {
      job_ = co_await api_.SendForJson(wait);
    }
  }

  Traffic CountTraffic() {
    CHECK(source_reads_.has_value());
    Traffic traffic{.sent = cluster_.BytesSent(), .read = source_reads_->bytes()};
    for (Machine& machine : cluster_.machines) {
      for (Server& worker : machine.workers) {
        traffic.writes += worker.process.network().writes;
        traffic.connections += worker.process.network().connections_opened;
      }
      if (!machine.hardware) continue;
      traffic.read += machine.hardware->disk_reads.bytes_served;
      traffic.written += machine.hardware->disk_writes.bytes_served;
    }
    return traffic;
  }

  void PrintFigures(double seconds, const Traffic& before) {
    const double ideal =
        IdealSeconds(fleet_, setting_, case_.dataset == "cached-s3" ? share_seconds_ : 0);
    const Traffic after = CountTraffic();
    const auto for_each = [&](uint64_t Traffic::* bytes) {
      return static_cast<double>(after.*bytes - before.*bytes) / data_->records.bytes.size();
    };
    fmt::print("{:15}{:10}{:5}{:>9.1f}{:>8.1f}{:>7.2f}{:7.2f}{:7.2f}{:9.2f}{:7.1f}{:7.1f}  ",
               case_.fleet, case_.dataset, case_.seed, seconds, ideal, seconds / ideal,
               for_each(&Traffic::sent), for_each(&Traffic::read), for_each(&Traffic::written),
               2e-3 / for_each(&Traffic::writes),
               static_cast<double>(after.connections - before.connections) / options_->workers /
                   options_->workers);
  }

  World* world_;
  const Options* options_;
  const Data* data_;
  Case case_;
  double share_seconds_;  // In which a usual link carries one worker's share of the records.
  FleetSetting setting_;
  std::vector<Life> fleet_;
  std::optional<SourceFiles> files_;
  Cluster cluster_;
  std::optional<SourceReads> source_reads_;
  FleetPlayer player_;
  ApiClient api_;
  nlohmann::json job_{{"state", "not submitted"}, {"progress", 0}};
};

// False unless the job has committed the right epoch.
bool RunCase(const Options& options, const Data& data, Case which) {
  World world(which.seed, false);
  Trial trial(world, options, data, std::move(which));
  world.Run();
  const std::string& violation = world.outcome().violation;
  fmt::print("{}\n", violation.empty() ? "right" : violation);
  static_cast<void>(std::fflush(stdout));
  return violation.empty();
}

int Main(int argc, char** argv) {
  Options options;
  CLI::App app(
      "Times a first job on unsteady fleets, in virtual time. Bytes sent, read and written are "
      "the\n"
      "workers' up to the commit, for each byte of records. kB is the records\n"
      "for each write to a socket, and links the connections opened for each pair.\n"
      "It needs 12 times the data in memory.");
  app.footer(DescribeFleets());
  app.option_defaults()->always_capture_default();
  app.add_option("fleets", options.fleets)->default_str("all")->check(WhyNoFleet);
  app.add_option("--datasets", options.datasets, "Only cached-s3 reads its source over the links")
      ->default_str("by fleet")
      ->check(CLI::IsMember({"stored", "cached", "cached-s3"}));
  app.add_option("--seeds", options.seeds, "Of the fleet and of all delays");
  app.add_option("--workers", options.workers, "One on each machine")->check(CLI::Range(8, 4000));
  app.add_option("--seconds", options.seconds, "Of data for each usual link")
      ->check(CLI::Range(1.0, 10'000.0));
  app.add_option("--scale", options.scale, "Of links of 5 MB/s, blocks of 2 MB and memory for runs")
      ->default_str("enough for waves")
      ->check(CLI::Range(kScaleMin, 100.0));
  app.add_option("--memory-mb", options.memory_mb, "Of each worker")
      ->default_str("by scale")
      ->check(CLI::Range(24.0, 16'000.0));
  app.add_option("--uneven-up-to", options.uneven_up_to,
                 "Very uneven records, of up to so many bytes")
      ->check(CLI::Range(100, 100'000'000));
  app.add_option("--ample", options.ample, "Usual disks and cores keep up with so many links")
      ->check(CLI::Range(2.0, 1000.0));
  app.add_option("--copies", options.copies, "Of a stored block")->check(CLI::Range(1, 3));
  app.add_option("--limit", options.limit, "Give a job up after so many times --seconds")
      ->check(CLI::PositiveNumber);
  app.add_flag("--verbose", options.verbose, "Print the log of each job");
  app.add_flag("--timeline", options.timeline, "Print what each link carries in each second");
  CLI11_PARSE(app, argc, argv);
  if (options.scale == 0)
    options.scale = std::max(kScaleMin, options.workers / kWorkersAtFullScale);

  fmt::print("{} workers of {} with links of {}/s, and {} in {} blocks.\n\n", options.workers,
             FormatSize(options.MemoryBytes()), FormatSize(options.LinkBytesPerSecond()),
             FormatSize(options.Bytes()), options.Blocks());
  Trial::PrintHeading();
  const Data data(options);
  bool all_right = true;
  for (const std::string& fleet : options.fleets) {
    const std::vector<std::string> datasets =
        options.datasets.empty() ? std::vector{DefaultDataset(fleet)} : options.datasets;
    for (const std::string& dataset : datasets) {
      for (const uint64_t seed : options.seeds) {
        all_right &= RunCase(options, data, {.fleet = fleet, .dataset = dataset, .seed = seed});
      }
    }
  }
  return all_right ? 0 : 1;
}

}  // namespace
}  // namespace eshuf::sim

int main(int argc, char** argv) { return eshuf::sim::Main(argc, argv); }
