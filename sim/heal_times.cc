// Measures in virtual time how fast lost copies come back, and how well that uses the links and
// disks. See docs/internals/simulator.md.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <utility>

#include "cluster/coordinator/membership/absence_timing.h"
#include "runtime/base/bytes.h"
#include "sim/beds.h"
#include "sim/cluster.h"

namespace eshuf::sim {
namespace {

struct Options {
  std::string bed = "large";
  std::optional<uint32_t> machines;
  uint32_t lost = 2;
  bool spares = false;
  bool progress = false;
};

Bed BedOf(const Options& options) {
  Bed bed = BedNamed(options.bed);
  bed.cluster.machines = options.machines.value_or(bed.cluster.machines);
  return bed;
}

class HealTimes {
 public:
  HealTimes(World& world, Options options)
      : world_(&world),
        options_(std::move(options)),
        bed_(BedOf(options_)),
        cluster_(world, bed_.cluster),
        api_(cluster_.client, cluster_.Api()) {
    cluster_.client.Start(Run());
  }
  ~HealTimes() { cluster_.client.Kill(); }

 private:
  Task<> Run() {
    Host& host = cluster_.client;
    co_await host.Sleep(2s);
    co_await AddDataset(api_, "data", bed_.job_bytes, bed_.blocks);
    co_await host.Sleep(30s);
    if (options_.spares) co_return co_await TimeSpares();
    uint64_t lost_bytes = 0;
    for (uint32_t index = 0; index < options_.lost; ++index) {
      for (Server& worker : cluster_.machines[index].workers) {
        worker.Halt(true);
        for (const std::string& path : worker.disk.BlobPaths()) {
          if (path.find("/block-0") != std::string::npos)
            lost_bytes += worker.disk.Durable(path)->bytes.size();
        }
      }
    }
    const Instant lost = host.Now();
    const uint64_t before = BytesWritten();
    co_await host.Sleep(kHealingGrace - 1s);
    const uint64_t at_once = BytesWritten() - before;
    fmt::print("{} of last copies waited for no grace.\n", FormatSize(at_once));
    while (BytesWritten() < before + at_once + lost_bytes / 100) co_await host.Sleep(10ms);
    const Instant began = host.Now();
    while (BytesWritten() < before + lost_bytes) {
      co_await host.Sleep(10ms);
      if (options_.progress) (void)co_await IsHealed();
    }
    const Instant copied = host.Now();
    while (!co_await IsHealed()) co_await host.Sleep(10ms);
    Print(Seconds(began - lost), Seconds(copied - began), lost_bytes - at_once);
    fmt::print("All was listed {:.1f} s after the loss.\n", Seconds(host.Now() - lost));
    world_->Stop();
  }

  Task<> TimeSpares() {
    const double job_seconds = co_await TimeJob(api_, "data", "1");
    const Instant committed = world_->now();
    const uint64_t before = BytesWritten();
    while (BytesWritten() < before + bed_.job_bytes) co_await cluster_.client.Sleep(10ms);
    fmt::print("The job took {:.2f} s, and its spares {:.2f} s more.\n", job_seconds,
               Seconds(world_->now() - committed));
    world_->Stop();
  }

  Task<bool> IsHealed() {
    const nlohmann::json report = co_await api_.Get("/v1/healing");
    if (options_.progress && std::exchange(last_report_, report) != report) {
      fmt::print("{:8.2f} s {}\n", Seconds(world_->now().time_since_epoch()), report.dump());
    }
    co_return report.at("copies_missing") == 0 && report.at("copies_away") == 0;
  }

  [[nodiscard]] uint64_t BytesWritten() const {
    uint64_t bytes = 0;
    for (const Machine& machine : cluster_.machines) {
      if (machine.hardware) bytes += machine.hardware->disk_writes.bytes_served;
    }
    return bytes;
  }

  void Print(double grace_seconds, double seconds, uint64_t bytes) const {
    CHECK(bed_.cluster.hardware.has_value());
    const HardwareSpeeds& speeds = *bed_.cluster.hardware;
    const uint64_t bytes_per_second =
        std::min(speeds.link_bytes_per_second, speeds.disk_bytes_per_second) *
        (bed_.cluster.machines - options_.lost);
    const double least = static_cast<double>(bytes) / static_cast<double>(bytes_per_second);
    fmt::print(
        "{} of {} machines lost. After a grace of {:.1f} s, {} were copied in {:.2f} "
        "s. The links or disks need {:.2f} s, so {:.0f}% of them were used.\n",
        options_.lost, bed_.cluster.machines, grace_seconds, FormatSize(bytes), seconds, least,
        100 * least / seconds);
  }

  World* world_;
  Options options_;
  Bed bed_;
  Cluster cluster_;
  ApiClient api_;
  nlohmann::json last_report_;
};

int Main(int argc, char** argv) {
  Options options;
  CLI::App app("Measures, in virtual time, how fast the copies of lost machines come back.");
  app.option_defaults()->always_capture_default();
  app.add_option("--bed", options.bed, "See sim/beds.h")
      ->check(CLI::IsMember({"small", "large", "wide", "deep"}));
  app.add_option("--machines", options.machines,
                 "Another number of them, with the same data in all")
      ->check(CLI::Range(5, 4000));
  app.add_option("--lost", options.lost, "How many machines")->check(CLI::Range(1, 2));
  app.add_flag("--spares", options.spares, "Time the spares of a job instead");
  app.add_flag("--progress", options.progress, "Print each report of the healer");
  CLI11_PARSE(app, argc, argv);

  World world(1, false);
  HealTimes times(world, options);
  return world.RunAsProgram();
}

}  // namespace
}  // namespace eshuf::sim

int main(int argc, char** argv) { return eshuf::sim::Main(argc, argv); }
