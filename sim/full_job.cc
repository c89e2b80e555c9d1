// Drives the bookkeeping of jobs of full size through a real coordinator, with stand-ins for the
// workers, and prints what each step costs the coordinator. See docs/internals/simulator.md.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cluster/client/read/job.h"
#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/protocol/ids.h"
#include "sim/cluster.h"
#include "sim/fleets.h"
#include "sim/meter.h"
#include "sim/stand_in.h"
#include "sim/stand_in_load.h"

namespace eshuf::sim {
namespace {

struct Size {
  uint32_t workers = 800;
  uint64_t gb_each = 15;
  uint32_t parts = 0;  // Of the load.
  uint32_t crowd = 0;  // Jobs at once.
  bool faults = true;
  bool is_loaded = false;
  bool is_cache = false;
  bool with_upkeep = false;
  bool with_jobs = true;
  std::string fleet;
  uint64_t seed = 1;
  double limit = 8;

  [[nodiscard]] uint64_t Records() const {
    return gb_each * 1'000'000'000 / kStandInRecordBytes * workers;
  }

  // For one job, in which a worker sends all but its own share of its records.
  [[nodiscard]] Duration LinkTime() const {
    return 1us * (gb_each * 1'000'000'000 / kStandInBytesPerMicrosecond * (workers - 1) / workers);
  }
};

class FullJob {
 public:
  FullJob(World& world, const Size& size)
      : world_(&world),
        size_(size),
        cluster_(world, {.machines = 0,
                         .coordinators = 1,
                         .links = {.bytes_per_second = 1'200'000'000},
                         .compute = {.offload = 10us, .cores = 8}}),
        coordinator_(&cluster_.coordinators.front()),
        api_(cluster_.client, cluster_.Api()) {
    AddWorkers(size.workers);
    StartMeter(world, coordinator_->process);
    cluster_.client.Start(Run());
  }
  ~FullJob() { cluster_.client.Kill(); }

 private:
  void AddWorkers(uint32_t count) {
    for (; count > 0; --count) {
      workers_.emplace_back(cluster_.client, commons_, StandInAddress(workers_.size()),
                            coordinator_->Address(kRpcPort));
    }
  }

  Task<> Run() {
    Host& host = cluster_.client;
    co_await host.Sleep(2s);
    fmt::print("The links allow a job {:.1f} s. Seconds leave out the coordinator's CPU time.\n\n",
               Seconds(size_.LinkTime()));
    fmt::print("{:28}{:>9}{:>9}{:>9}{:>9}{:>9}{:>10}{:>11}{:>10}{:>7}\n", "step", "seconds",
               "CPU s", "on loop", "stall", "offload", "messages", "bytes", "heap", "busy");
    co_await Measure("idle", host.Sleep(10s));
    StandInLoad load(cluster_, api_, commons_, workers_, size_.Records(), size_.parts);
    if (size_.is_cache) {
      co_await load.Cache();
    } else {
      co_await Measure("load", size_.is_loaded ? load.Skip() : load.Run());
    }
    co_await Measure("checking the dataset", UntilWhole(10s));
    if (size_.with_upkeep) {
      co_await Measure("deleting a failed load", UntilDeleted(load.LeaveStrays()));
    }
    if (size_.with_jobs) co_await (size_.fleet.empty() ? RunJobs() : RunJobOnFleet());
    if (size_.with_upkeep) co_await RunUpkeep();
    fmt::print("\n{}connections at once: {}\n", facts_,
               coordinator_->process.network().streams_open_max);
    world_->Stop();
  }

  Task<> RunJobs() {
    Host& host = cluster_.client;
    const Instant began = world_->now();
    co_await Measure("job", Shuffle("first"));
    const Duration job_time = world_->now() - began;
    co_await Measure("manifest and plan", Describe());
    if (size_.faults) {
      if (size_.is_cache) {
        co_await api_.Delete("/v1/jobs/" + job_);  // Or it would be rebuilt meanwhile.
        --epochs_;
      }
      co_await Measure(size_.is_cache ? "job with a tenth killed" : "job with a worker killed",
                       Race(host, Shuffle("second"), Kill(job_time * 7 / 10)));
      if (!killed_) world_->Fail("the job ended before the worker was killed");
      co_await Measure("healing", UntilWhole(20s));
    }
    if (size_.crowd > 0) {
      co_await Measure("idle, making spares", host.Sleep(30s));
      co_await Measure(fmt::format("{} jobs at once", size_.crowd),
                       ForEach(host, size_.crowd, size_.crowd, [this](size_t index) {
                         return Shuffle(fmt::format("crowd-{}", index));
                       }));
    }
  }

  Task<> RunJobOnFleet() {
    Host& host = cluster_.client;
    const double steady_seconds = Seconds(size_.LinkTime());
    const FleetSetting setting{.machines = size_.workers,
                               .steady_seconds = steady_seconds,
                               .horizon_seconds = size_.limit * steady_seconds,
                               .seed = size_.seed};
    const std::vector<Life> fleet = PlanFleet(size_.fleet, setting);
    const FleetClock clock{.submit = host.Now()};
    TaskGroup lives(host);
    for (size_t index = 0; index < fleet.size(); ++index) {
      if (fleet[index].notice < kNever) world_->Fail("stand-ins give no notice");
      lives.Spawn(Live(index, fleet[index], clock));
    }
    co_await Measure("job", Race(host, Shuffle("first"), Until(clock.At(setting.horizon_seconds))));
    lives.Cancel();
    const double seconds = clock.MomentOf(host.Now());
    const double ideal = IdealSeconds(fleet, setting);
    fmt::print("\n{}: the ideal is {:.1f} s, and the job {} {:.2f} times that.\n", size_.fleet,
               ideal, epochs_ > 0 ? "took" : "was given up after", seconds / ideal);
    if (epochs_ == 0) world_->Fail("the job has not committed");
  }

  Task<> Live(size_t index, const Life& life, FleetClock clock) {
    if (life.joins > 0) co_await Until(clock.At(life.joins));
    if (index >= workers_.size()) AddWorkers(index + 1 - workers_.size());
    workers_[index].Live(life, clock);
    co_await Until(clock.At(life.destroyed));
    workers_[index].Kill();
  }

  // By the clock of the stand-ins.
  Task<> Until(Instant due) { return cluster_.client.Sleep(due - cluster_.client.Now()); }

  Task<> RunUpkeep() {
    if (epochs_ > 0) co_await Measure("making spares", UntilWhole(10s));
    coordinator_->Halt(/*power_lost=*/false);
    coordinator_->Resume(/*power_lost=*/false);
    co_await Measure("a restart", UntilWhole(20s));
    workers_.front().Kill();
    co_await Measure("healing one worker", UntilWhole(20s));
    for (size_t index = 1; index <= workers_.size() / 10; ++index) workers_[index].Kill();
    co_await Measure("healing a tenth", UntilWhole(20s));
    co_await Measure("evening out a new tenth", Grow(size_.workers / 10));
    co_await Measure("removing the dataset", Remove());
  }

  Task<> Measure(std::string_view name, Task<> step) {
    FakeNetwork& network = coordinator_->process.network();
    network.writes = network.bytes = 0;
    ReadMeter();
    const Instant began = world_->now();
    co_await step;
    const Usage usage = ReadMeter();
    fmt::print(
        "{:28}{:9.1f}{:9.2f}{:9.2f}{:9.3f}{:9.3f}{:10}{:>11}{:>10}{:6.0f}%\n", name,
        Seconds(world_->now() - began), Seconds(usage.cpu), Seconds(usage.loop_cpu),
        Seconds(usage.longest_stall), Seconds(usage.longest_offload), network.writes,
        FormatSize(network.bytes), FormatSize(usage.heap_bytes_max),
        100 * Seconds(usage.loop_cpu) / Seconds(std::max<Duration>(world_->now() - began, 1ms)));
    static_cast<void>(std::fflush(stdout));
    for (const auto& [what, count] : std::exchange(commons_.counts, {})) {
      facts_ += fmt::format("{}: {}: {}\n", name, what, count);
    }
  }

  Task<> Shuffle(std::string seed) {
    const nlohmann::json request{{"datasets", {"full"}}, {"seed", std::move(seed)}};
    nlohmann::json job = co_await api_.Post("/v1/jobs", request);
    job_ = job.at("job");
    const HttpRequest wait{.method = "GET", .path = "/v1/jobs/" + job_, .query = {{"wait", "10"}}};
    while (job.at("state") == "queued" || job.at("state") == "running") {
      job = co_await api_.SendForJson(wait);
    }
    if (job.at("state") != "committed") world_->Fail("{}", job.dump());
    ++epochs_;
  }

  Task<> Describe() {
    for (const std::string_view what : {"manifest", "plan"}) {
      HttpRequest request{.method = "GET", .path = JobPath(job_, what)};
      const HttpResponse response = co_await api_.Send(std::move(request));
      commons_.counts[fmt::format("bytes in the {}", what)] = response.body.size();
    }
    Catalog catalog(cluster_.client, cluster_.etcd.store);
    const StoredJob job = (co_await catalog.jobs.Get(JobId(StoredId(job_)))).value();
    const StoredDataset dataset = co_await catalog.datasets.Get(OwnerId(job->datasets(0).id()));
    commons_.counts["records"] = job->records();
    commons_.counts["shards"] = job->shards();
    commons_.counts["bytes in the epoch's document"] = job->document().size();
    commons_.counts["bytes in the dataset's document"] = dataset->contents().document().size();
  }

  Task<> Kill(Duration after) {
    co_await cluster_.client.Sleep(after);
    const size_t victims = size_.is_cache ? DivideUp(workers_.size(), 10) : 1;
    for (size_t index = 1; index <= victims; ++index) workers_[workers_.size() - index].Kill();
    killed_ = true;
    co_await Forever();
  }

  // And until the healer has had the time to delete what is left over.
  Task<> UntilWhole(Duration at_least) {
    constexpr int kQuietSeconds = 5;
    co_await cluster_.client.Sleep(at_least - (1s * kQuietSeconds));
    for (int quiet = 0; quiet < kQuietSeconds; ++quiet) {
      co_await cluster_.client.Sleep(1s);
      const nlohmann::json report = co_await api_.Get("/v1/healing");
      if (report.at("checked") != 1 + epochs_ || report.at("to_check") != 0 ||
          report.at("copies_missing") != 0 || report.at("copies_away") != 0) {
        quiet = 0;
      }
      if (report.at("blobs_lost") != 0) commons_.counts["blobs lost"] = report.at("blobs_lost");
    }
  }

  Task<> UntilDeleted(uint64_t copies) {
    while (commons_.counts["copies deleted"] < copies) co_await cluster_.client.Sleep(1s);
  }

  Task<> Grow(uint32_t workers) {
    AddWorkers(workers);
    const uint64_t& copies = commons_.counts["copies for healing"];
    for (uint64_t before = UINT64_MAX; std::exchange(before, copies) != copies;) {
      co_await UntilWhole(60s);
    }
  }

  Task<> Remove() {
    co_await api_.Delete("/v1/datasets/full");
    co_await cluster_.client.Sleep(20s);
  }

  World* world_;
  Size size_;
  Cluster cluster_;
  Server* coordinator_;
  ApiClient api_;
  StandInCommons commons_{.exchange = StandInExchange(cluster_.client)};
  std::deque<StandIn> workers_;
  uint32_t epochs_ = 0;
  bool killed_ = false;
  std::string job_;
  std::string facts_;
};

int Main(int argc, char** argv) {
  Size size;
  bool verbose = false;
  CLI::App app("Runs a full job's bookkeeping, without its data.");
  app.add_option("--workers", size.workers, "Of 16 GB each")
      ->capture_default_str()
      ->check(CLI::Range(8, 10'000));
  app.add_option("--gb-each", size.gb_each, "Of records, for each worker")
      ->capture_default_str()
      ->check(CLI::Range(1, 1000));
  app.add_option("--parts", size.parts, "Of the load; by default one for each worker");
  app.add_option("--crowd", size.crowd, "At the end, run so many jobs at once");
  app.add_flag("!--no-faults", size.faults, "Kill no worker");
  app.add_flag("--loaded", size.is_loaded, "Put the dataset there without the coordinator");
  app.add_flag("--cache", size.is_cache, "Put it there as a cache, and kill a tenth in a job");
  app.add_flag("!--no-jobs", size.with_jobs, "Run no job");
  app.add_flag("--upkeep", size.with_upkeep, "Also delete, restart, heal, even out and remove");
  app.add_option("--fleet", size.fleet, "Run only one job, on this fleet, against the ideal")
      ->check(WhyNoFleet)
      ->excludes("--crowd", "--upkeep", "--no-jobs");
  app.add_option("--seed", size.seed, "Of the fleet")->capture_default_str();
  app.add_option("--limit", size.limit, "Give that job up after so many steady ideals")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  app.footer(DescribeFleets());
  app.add_flag("--verbose", verbose, "Print the coordinator's log");
  CLI11_PARSE(app, argc, argv);

  if (size.parts == 0) size.parts = size.workers;

  // With fast bins, the coordinator's next large allocation would merge all that stand-ins free.
  mallopt(M_MXFAST, 0);
  World world(1, verbose);
  FullJob job(world, size);
  return world.RunAsProgram();
}

}  // namespace
}  // namespace eshuf::sim

int main(int argc, char** argv) { return eshuf::sim::Main(argc, argv); }
