// Measures in virtual time what one failing or slow machine costs a job, whenever it fails. Each
// trial is a fork of one loaded cluster. See docs/internals/simulator.md.
#include <malloc.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <span>
#include <tuple>
#include <vector>

#include "cluster/client/load/upload.h"
#include "runtime/base/bytes.h"
#include "sim/beds.h"
#include "sim/cluster.h"
#include "sim/source_files.h"
#include "sim/store_link.h"
#include "sim/strikes.h"

namespace eshuf::sim {
namespace {

constexpr int kSlowness = 10;
constexpr Duration kPauseBeforeWaking = 22s;
constexpr Duration kHiccup = 4s;
constexpr uint32_t kRacks = 10;
constexpr uint64_t kSmallJobsInALarge = 100;
constexpr uint64_t kBlocksInAFile = 12;

// Files are cut into blocks for the smallest worker, and a bed has far less data than a real one.
constexpr uint64_t kMemoryBytesForSmallBlocks = 22'500'000;

struct Target {
  Cluster& cluster;
  Machine& machine;
  const RunQueue* driver;
};

void Pause(const Target& target) {
  for (Server& worker : target.machine.workers) ++worker.process.pauses;
}

void Wake(const Target& target) {
  for (Server& worker : target.machine.workers) --worker.process.pauses;
}

void Kill(const Target& target) {
  for (Server& worker : target.machine.workers) worker.Halt(false);
}

void DestroyRack(const Target& target) {
  for (Machine& machine : target.cluster.machines) {
    if (machine.present && machine.rack == target.machine.rack) Destroy(machine);
  }
}

void CutOff(const Target& target) {
  for (Server& worker : target.machine.workers) worker.process.network().SetPower(false);
}

template <Device Hardware::*... kDevices>
void Slow(const Target& target) {
  CHECK(target.machine.hardware.has_value());
  (((*target.machine.hardware.*kDevices).slowness = kSlowness), ...);
}

void NarrowLink(const Target& target) {
  CHECK(target.machine.hardware.has_value());
  target.machine.hardware->link_in.slowness = 1.5;
}

Task<> EndHiccup(Target target) {
  co_await target.cluster.client.Sleep(kHiccup);
  CHECK(target.machine.hardware.has_value());
  target.machine.hardware->link_in.slowness = 1;
  for (Server& worker : target.machine.workers) worker.process.pauses = 0;
}

template <void (*kStrike)(const Target&)>
void Briefly(const Target& target) {
  kStrike(target);
  target.cluster.client.Start(EndHiccup(target));
}

void KillCoordinator(const Target& target) {
  for (Server& coordinator : target.cluster.coordinators) {
    if (&coordinator.process == target.driver) coordinator.Halt(false);
  }
}

struct Kind {
  std::string_view name;
  void (*strike)(const Target&);
};

constexpr auto kKinds = std::to_array<Kind>({
    {"none", [](const Target& /*target*/) {}},
    {"killed", Kill},
    {"rack", DestroyRack},
    {"paused", Pause},
    {"woken", Wake},
    {"cut_off", CutOff},
    {"short_pause", Briefly<Pause>},
    {"hiccup", Briefly<Slow<&Hardware::link_in>>},
    {"narrow_link", NarrowLink},
    {"slow_link", Slow<&Hardware::link_in, &Hardware::link_out>},
    {"slow_disk", Slow<&Hardware::disk_reads, &Hardware::disk_writes>},
    {"slow_cores", Slow<&Hardware::cores>},
    {"coordinator", KillCoordinator},
});

struct Options {
  std::string bed = "small";
  std::vector<std::string> faults;
  bool next = false;
  bool cache = false;
  double store = 0.5;
  size_t jobs = 1;
  size_t beside = 0;
  size_t trials = 10;
  size_t processes = 4;
  std::optional<size_t> replay;
};

struct Figures {
  double seconds = 0;  // Or 0 if the trial failed.
  double sent = 0;     // Bytes for each byte of the job.
  double next_seconds = 0;
  double small_seconds = 0;  // Of the slowest job beside it.
};

double Median(std::span<const Figures> trials, double Figures::* figure) {
  std::vector<double> values;
  for (const Figures& trial : trials) values.push_back(trial.*figure);
  std::ranges::sort(values);
  return values[values.size() / 2];
}

class FaultTimes {
 public:
  FaultTimes(World& world, Options options)
      : world_(&world),
        options_(std::move(options)),
        bed_(BedNamed(options_.bed)),
        cluster_(world, bed_.cluster),
        api_(cluster_.client, cluster_.Api()) {
    world.on_logged = [this](std::string_view event) {
      if (event == "job_started") driver_ = world_->running();
    };
    for (size_t index = 0; Machine & machine : cluster_.machines) {
      machine.rack = fmt::format("r{}", index++ % kRacks);
    }
    if (options_.cache) cluster_.machines.front().memory_bytes = kMemoryBytesForSmallBlocks;
    cluster_.client.Start(Run());
  }
  ~FaultTimes() { cluster_.client.Kill(); }

 private:
  Task<> Run() {
    co_await cluster_.client.Sleep(2s);
    co_await (options_.cache ? AddCache() : AddDataset(api_, "data", bed_.job_bytes, bed_.blocks));
    if (options_.beside > 0) {
      co_await AddDataset(api_, "small", bed_.job_bytes / kSmallJobsInALarge,
                          4 * bed_.cluster.machines);
    }
    first_seconds_ = co_await TimeJobs("first");
    co_await RemoveEpochs();
    co_await Settle();
    fmt::print("{:13}{:>8}{:>8}{:>8}{:>8}{:>10}{:>12}{:>13}  seconds of each trial\n", "fault",
               "median", "worst", "times", "more", "most sent", "worst next", "worst small");
    for (const Kind& kind : kKinds) {
      const bool wanted = std::ranges::count(options_.faults, kind.name) > 0;
      if (options_.replay && wanted) {
        world_->verbose = true;
        TaskGroup watch(cluster_.client);
        watch.Spawn(LogUse());
        const Figures trial = co_await Trial(kind, *options_.replay);
        fmt::print("{:.2f} s, and {:.3f} bytes sent for each\n", trial.seconds, trial.sent);
      } else if (!options_.replay && (wanted || options_.faults.empty() || kind.name == "none")) {
        co_await Measure(kind);
      }
    }
    world_->Stop();
  }

  Task<> AddCache() {
    const Records records = IncompressibleRecords(bed_.job_bytes);
    const SourceFiles& files = source_.emplace(records, 1, bed_.blocks / kBlocksInAFile);
    const Inputs inputs = ListInputs(files.parts().front(), "lines");
    AddOptions options{.dataset = "data", .cache = true};
    co_await AddFiles(api_, std::move(options), inputs, /*in_place=*/false);
    Machine& first = cluster_.machines.front();
    first.memory_bytes.reset();
    for (Server& worker : first.workers) {
      worker.Halt(false);
      worker.Resume(false);
    }
    co_await cluster_.client.Sleep(5s);
    CHECK(bed_.cluster.hardware.has_value());
    const uint64_t links = bed_.cluster.machines * bed_.cluster.hardware->link_bytes_per_second;
    source_reads_.emplace(cluster_, static_cast<uint64_t>(options_.store * links));
  }

  Task<> LogUse() {
    constexpr Duration kStep = 2s;
    CHECK(bed_.cluster.hardware.has_value());
    const HardwareSpeeds speeds = *bed_.cluster.hardware;
    const auto devices = std::to_array<std::tuple<std::string_view, Device Hardware::*, uint64_t>>(
        {{"out", &Hardware::link_out, speeds.link_bytes_per_second},
         {"in", &Hardware::link_in, speeds.link_bytes_per_second},
         {"read", &Hardware::disk_reads, speeds.disk_bytes_per_second},
         {"write", &Hardware::disk_writes, speeds.disk_bytes_per_second}});
    for (std::map<const Device*, uint64_t> before;; co_await cluster_.client.Sleep(kStep)) {
      std::string line = "mean and most %:";
      for (const auto& [name, member, speed] : devices) {
        std::vector<uint64_t> used;
        for (Machine& machine : cluster_.machines) {
          if (!machine.present || !machine.hardware) continue;
          const Device& device = *machine.hardware.*member;
          uint64_t& last = before.try_emplace(&device, device.bytes_served).first->second;
          const uint64_t bytes = device.bytes_served - std::exchange(last, device.bytes_served);
          used.push_back(
              static_cast<uint64_t>(100 * bytes * device.slowness / speed / Seconds(kStep)));
        }
        line +=
            fmt::format("  {} {:3} {:3}", name, std::reduce(used.begin(), used.end()) / used.size(),
                        std::ranges::max(used));
      }
      fmt::print("{:.3f} {}\n", Seconds(world_->now().time_since_epoch()), line);
    }
  }

  Task<> Measure(const Kind& kind) {
    void* const shared = mmap(nullptr, options_.trials * sizeof(Figures), PROT_READ | PROT_WRITE,
                              MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    CHECK(shared != MAP_FAILED);
    const std::span trials(static_cast<Figures*>(shared), options_.trials);
    static_cast<void>(std::fflush(stdout));
    for (size_t index = 0; index < trials.size(); ++index) {
      if (index >= options_.processes) wait(nullptr);
      if (fork() != 0) continue;
      trials[index] = co_await Trial(kind, index);
      _exit(0);
    }
    while (wait(nullptr) > 0) {
    }
    Print(kind, trials);
  }

  // The first strikes before the job, and the others at even steps through it.
  Task<Figures> Trial(const Kind& kind, size_t index) {
    Host& host = cluster_.client;
    world_->dice() = Dice(index);
    Machine& machine = cluster_.machines[world_->dice().Below(bed_.cluster.machines)];
    TaskGroup fault(host);
    if (kind.strike == Wake) {
      fault.Spawn(StrikeAfter(first_seconds_ / 2, {"paused", Pause}, machine));
      co_await TimeJobs("before");
      co_await host.Sleep(kPauseBeforeWaking);
    }
    co_await host.Sleep(world_->dice().UpTo(1s));
    fault.Spawn(StrikeAfter(first_seconds_ * index / options_.trials, kind, machine));

    Figures figures;
    const uint64_t sent_before = cluster_.BytesSent();
    TaskGroup small_jobs(host);
    for (size_t job = 0; job < options_.beside; ++job) small_jobs.Spawn(TimeSmallJob(job, figures));
    figures.seconds = co_await TimeJobs(fmt::format("a{}", index));
    co_await small_jobs.Join();
    figures.sent =
        static_cast<double>(cluster_.BytesSent() - sent_before) / (options_.jobs * bed_.job_bytes);
    if (options_.next) figures.next_seconds = co_await TimeJobs(fmt::format("b{}", index));
    co_return figures;
  }

  // Until the last commit.
  Task<double> TimeJobs(std::string seed) {
    const Instant began = world_->now();
    co_await ForEach(cluster_.client, options_.jobs, options_.jobs,
                     [&](size_t job) { return RunJob(fmt::format("{}-{}", seed, job)); });
    co_return Seconds(world_->now() - began);
  }

  // They come at even steps through the first three quarters of a large job's time.
  Task<> TimeSmallJob(size_t job, Figures& figures) {
    const double after = 0.75 * first_seconds_ * job / options_.beside;
    co_await cluster_.client.Sleep(std::chrono::duration_cast<Duration>(1s * after));
    const double seconds = co_await TimeJob(api_, "small", fmt::format("small-{}", job));
    figures.small_seconds = std::max(figures.small_seconds, seconds);
  }

  Task<> RunJob(std::string seed) { co_await TimeJob(api_, "data", std::move(seed)); }

  Task<> StrikeAfter(double seconds, Kind kind, Machine& machine) {
    co_await cluster_.client.Sleep(std::chrono::duration_cast<Duration>(1s * seconds));
    while (kind.strike == KillCoordinator && driver_ == nullptr)
      co_await cluster_.client.Sleep(1ms);
    world_->Log("fault", kind.name, machine.workers.front().process.name());
    kind.strike({cluster_, machine, driver_});
  }

  Task<> RemoveEpochs() {
    const nlohmann::json listed = co_await api_.Get("/v1/jobs");
    for (const nlohmann::json& job : listed.at("jobs")) {
      co_await api_.Delete("/v1/jobs/" + job.at("job").get<std::string>());
    }
  }

  // Until all copies are made.
  Task<> Settle() {
    for (uint64_t before = 0; cluster_.BytesSent() - before > kMiB;) {
      before = cluster_.BytesSent();
      co_await cluster_.client.Sleep(5s);
    }
    driver_ = nullptr;
    malloc_trim(0);
  }

  void Print(const Kind& kind, std::span<const Figures> trials) {
    const double median = Median(trials, &Figures::seconds);
    if (kind.name == "none") usual_seconds_ = median;
    const auto most = [&](double Figures::* figure) {
      return std::ranges::max(trials, {}, figure).*figure;
    };
    const double worst = most(&Figures::seconds);
    fmt::print("{:13}{:8.2f}{:8.2f}{:8.2f}{:8.2f}{:10.3f}{:12.2f}{:13.2f} ", kind.name, median,
               worst, worst / usual_seconds_, worst - usual_seconds_, most(&Figures::sent),
               most(&Figures::next_seconds), most(&Figures::small_seconds));
    for (const Figures& trial : trials) fmt::print(" {:.1f}", trial.seconds);
    fmt::print("\n");
  }

  World* world_;
  Options options_;
  Bed bed_;
  std::optional<SourceFiles> source_;
  Cluster cluster_;
  std::optional<SourceReads> source_reads_;
  ApiClient api_;
  const RunQueue* driver_ = nullptr;
  double first_seconds_ = 0;
  double usual_seconds_ = 0;
};

int Main(int argc, char** argv) {
  Options options;
  CLI::App app("Measures, in virtual time, what one failing or slow machine costs a job.");
  app.add_option("--bed", options.bed,
                 "Small workers, more of them than cores, a few large ones, or with more data")
      ->capture_default_str()
      ->check(CLI::IsMember({"small", "shared", "large", "deep"}));
  app.add_option("--faults", options.faults, "Only these rows of the table");
  app.add_option("--trials", options.trials, "For each fault")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  app.add_option("--processes", options.processes, "Each takes about 2 GB")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.jobs, "Submitted together in each trial")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  app.add_option("--beside", options.beside,
                 "Jobs of a hundredth of the size, which come meanwhile");
  app.add_flag("--cache", options.cache, "Load the data as a cache of files in $TMPDIR");
  app.add_option("--store", options.store, "The speed of a cache's source, as a share of all links")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  app.add_flag("--next", options.next, "Also time the job that follows, while the fault lasts");
  app.add_option("--replay", options.replay, "Print the log of this trial of the one fault");
  CLI11_PARSE(app, argc, argv);

  mallopt(M_TRIM_THRESHOLD, kGiB);
  mallopt(M_MMAP_THRESHOLD, 32 * kMiB);
  World world(1, false);
  FaultTimes times(world, options);
  return world.RunAsProgram();
}

}  // namespace
}  // namespace eshuf::sim

int main(int argc, char** argv) { return eshuf::sim::Main(argc, argv); }
