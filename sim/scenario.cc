#include "sim/scenario.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>
#include <string_view>

#include "runtime/base/bytes.h"
#include "sim/faults.h"

namespace eshuf::sim {
namespace {

constexpr uint32_t kLargeWorkerBytes = 80'000'000;
constexpr uint64_t kRelayWorkerBytes = 800'000'000;

// All sizes follow from memory, so with little of it small data takes many tasks.
// The largest workers keep their first 4 MB of runs in memory.
uint64_t DrawMemory(Dice& dice) {
  return dice.OneOf({19'500'000U, 19'500'000U, 22'000'000U, 32'000'000U, kLargeWorkerBytes});
}

ClusterPlan DrawCluster(Dice& dice) {
  const uint32_t machines = dice.Percent(3)
                                ? dice.Between(9, 24)
                                : dice.OneOf({1, 2, 3, 3, 4, 5, 5, 5, 5, 5, 5, 6, 6, 7, 8});
  return {.machines = machines,
          .workers_per_machine = machines <= 5 && dice.Percent(20) ? 2U : 1U,
          .coordinators = dice.OneOf({1U, 2U, 2U, 2U, 3U}),
          .copies = dice.OneOf({1U, 2U, 2U, 2U, 2U, 2U, 2U, 2U, 2U, 3U}),
          .worker_memory_bytes = DrawMemory(dice),
          .links = {.delay = dice.Magnitude(20us, 10ms),
                    .bytes_per_second = dice.Magnitude(2'000'000, 1'000'000'000),
                    .window_bytes = dice.Magnitude(16 * kKiB, kMiB)},
          .compute = {.offload = dice.Magnitude(100us, 40ms),
                      .cores = dice.OneOf({1U, 2U, 8U}),
                      .idle_share = dice.OneOf({0.0, 0.0, 0.5})}};
}

// About how long an undisturbed step of the work takes.
Duration PaceOf(const ClusterPlan& cluster) {
  return (40 * cluster.links.delay) + (10 * cluster.compute.offload) +
         (Duration(1s) * 100'000 / cluster.links.bytes_per_second);
}

DatasetPlan DrawDataset(Dice& dice, Duration pace) {
  // The largest make jobs that need several rounds of tasks, and the cluster's leave to start.
  const uint64_t bytes = dice.Percent(1)    ? dice.Between(2 * kMiB, 6 * kMiB)
                         : dice.Percent(85) ? dice.Magnitude(40 * kKiB, 300 * kKiB)
                                            : dice.Magnitude(1, 40 * kKiB);
  const uint64_t record_bytes_max = dice.Magnitude(std::max<uint64_t>(bytes / 1000, 16), 16 * kKiB);
  return {.seed = dice.Next(),
          .records = 2 * bytes / record_bytes_max,
          .record_bytes_max = record_bytes_max,
          .giants = dice.Percent(10) ? dice.Between(1, 3) : 0,
          .blocks = dice.Magnitude(1, 20),
          .parts = dice.OneOf({1U, 1U, 1U, 2U, 3U}),
          .repeatable = dice.Percent(80),
          .removed_early = dice.Percent(20),
          .interrupt_after = dice.Percent(10) ? dice.UpTo(pace) : 0s};
}

JobPlan DrawJob(Dice& dice, size_t datasets, Duration pace) {
  using Fate = JobPlan::Fate;
  JobPlan job{
      .datasets = {dice.Below(datasets)},
      .seed = std::to_string(dice.Next()),
      .epoch = dice.Below(3),
      .shards = dice.Magnitude(1, 12),
      .spare = dice.Percent(85),
      .submit_after = dice.Percent(50) ? 0s : dice.Magnitude(1ms, 3s),
      .fate = dice.Percent(65) ? Fate::kKept : dice.OneOf({Fate::kCancelled, Fate::kRemoved}),
      .fate_after = dice.Percent(70) ? dice.UpTo(2 * pace) : dice.Magnitude(10ms, 5s)};
  if (dice.Percent(20)) job.datasets.push_back(dice.Below(datasets));
  return job;
}

// With the smallest repeat, workers read only the records that they need.
void DrawMixture(Dice& dice, JobPlan& job) {
  job.repeats.resize(job.datasets.size());
  for (uint64_t& repeat : job.repeats) {
    repeat = dice.OneOf({30U, 30U, 300U, 750U, 1000U, 1500U, 2000U, 3250U});
  }
  job.holdout = dice.OneOf({0U, 0U, 0U, 200U});
  job.only_holdout = job.holdout != 0 && dice.Percent(30);
  // From dice of their own, so that a seed keeps its faults.
  Dice more(std::accumulate(job.repeats.begin(), job.repeats.end(), job.epoch + job.shards));
  job.holdout_by_content = more.Percent(60);
  job.consumed.resize(more.Percent(30) ? job.repeats.size() : 0);
  for (uint64_t& consumed : job.consumed) consumed = more.Below(3000);
}

Moment DrawMoment(Dice& dice, bool first) {
  using enum Moment;
  if (!first && dice.Percent(45)) {
    return dice.OneOf(
        {kFaultBegun, kFaultBegun, kFaultEnded, kRecoveryBegun, kRecoveryBegun, kJobTakenOver});
  }
  if (dice.Percent(45)) return kSubmitted;
  return dice.OneOf({kUploadBegun, kUploadBegun, kDatasetConfirmed, kCommitSent, kCommitApplied,
                     kCommitReported, kReadBegun});
}

Fault DrawFault(Dice& dice, size_t kind, bool first, Duration pace) {
  const Moment moment = DrawMoment(dice, first);
  const bool at_once = moment >= Moment::kCommitSent && moment <= Moment::kCommitReported;
  return {.kind = kind,
          .moment = moment,
          .skips = dice.Percent(70) ? 0U : dice.OneOf({1U, 1U, 2U, 3U}),
          .delay = at_once ? 0s : dice.UpTo(dice.Percent(20) ? 4s : pace),
          .lasts = dice.Percent(1)    ? dice.Magnitude(30s, 150s)
                   : dice.Percent(30) ? dice.Magnitude(1ms, 500ms)
                                      : dice.Magnitude(500ms, 30s),
          .aim = dice.Next()};
}

// A run draws from only a few kinds, so that one kind often strikes again and again.
std::vector<Fault> DrawFaults(Dice& dice, Duration pace) {
  std::vector<size_t> kinds(dice.Between(1, 6));
  for (size_t& kind : kinds) kind = Faults::DrawKind(dice);
  std::vector<Fault> faults;
  for (uint64_t left = dice.Percent(2) ? 0 : dice.Between(1, 14); left > 0; --left) {
    faults.push_back(DrawFault(dice, kinds[dice.Below(kinds.size())], faults.empty(), pace));
  }
  return faults;
}

// Loads are so short that few of the other faults begin during one and outlast the healer's rounds.
Fault DrawOperationDuringALoad(Dice& dice, Duration pace) {
  const std::string_view name = dice.Percent(70) ? "machine_drained_and_stopped" : "users_paused";
  return {.kind = KindNamed(name),
          .moment = Moment::kUploadBegun,
          .delay = dice.UpTo(pace / 2),
          .lasts = dice.Magnitude(5s, 30s),
          .aim = dice.Next()};
}

// The healer looks at an upload only once it has a part, and the others then have blocks that
// nothing lists yet.
void PauseBetweenParts(Dice& dice, Scenario& scenario) {
  scenario.datasets.front().parts = dice.Between(2, 3);
  scenario.faults.push_back({.kind = KindNamed("users_paused"),
                             .moment = Moment::kPartConfirmed,
                             .lasts = dice.Magnitude(10s, 30s),
                             .aim = dice.Next()});
}

// Only where no machine is to spare does a drain need the one that reboots.
void DrainTheOnlySpareMachine(Dice& dice, Scenario& scenario) {
  scenario.cluster.machines = scenario.cluster.copies + 2;
  scenario.faults.push_back({.kind = KindNamed("machine_drained_beside_a_reboot"),
                             .moment = Moment::kDatasetConfirmed,
                             .aim = dice.Next()});
}

// Workers that keep their runs in memory, or in files, each with several blocks of the first
// dataset.
void MakeItGoInWaves(Dice& dice, Scenario& scenario) {
  ClusterPlan& cluster = scenario.cluster;
  cluster.machines = std::min(cluster.machines, 5U);
  cluster.workers_per_machine = 1;
  cluster.worker_memory_bytes =
      dice.OneOf({kLargeWorkerBytes, 68'500'000U, 68'500'000U, 19'500'000U});
  cluster.memory_bytes = {};
  cluster.compute.offload /= 5;  // It has five times the blocks, which are loaded one by one.
  DatasetPlan& dataset = scenario.datasets.front();
  const uint64_t bytes = cluster.machines * dice.Between(1500 * kKiB, 2000 * kKiB);
  dataset.record_bytes_max = dice.Magnitude(kKiB, 16 * kKiB);
  dataset.records = 2 * bytes / dataset.record_bytes_max;
  dataset.compresses = dice.Percent(20);
  dataset.blocks = cluster.machines * dice.Between(16, 20);
  dataset.load_max = PaceOf(cluster) * static_cast<int64_t>(dataset.blocks) * 3 / 2;
}

// Workers must then decode records, with dictionaries that come with their tasks.
void HoldOutByIds(Scenario& scenario) {
  for (JobPlan& job : scenario.jobs) {
    job.holdout_by_id = job.holdout != 0 && job.holdout_by_content;
  }
  const bool any = std::ranges::any_of(scenario.jobs, &JobPlan::holdout_by_id);
  for (DatasetPlan& dataset : scenario.datasets) dataset.json = any;
}

}  // namespace

Scenario DrawScenario(uint64_t seed) {
  Dice dice(~seed);
  Scenario scenario{.cluster = DrawCluster(dice)};
  const Duration pace = PaceOf(scenario.cluster);
  scenario.datasets.resize(dice.OneOf({1, 1, 2}));
  for (DatasetPlan& dataset : scenario.datasets) dataset = DrawDataset(dice, pace);
  scenario.jobs.resize(dice.OneOf({1, 1, 2, 2, 3, 4}));
  for (JobPlan& job : scenario.jobs) job = DrawJob(dice, scenario.datasets.size(), pace);
  scenario.faults = DrawFaults(dice, pace);
  scenario.reckless = dice.Percent(8);
  if (dice.Percent(15)) {
    scenario.amnesia = dice.OneOf({Amnesia::kEmptied, Amnesia::kRolledBack, Amnesia::kRestored});
  }
  if (ThemeOf(seed) == Theme::kRestore) scenario.amnesia = Amnesia::kRestored;
  scenario.loses_two_once_healed = dice.Percent(15);
  if (dice.Percent(15)) scenario.cluster.memory_bytes = {DrawMemory(dice), DrawMemory(dice)};
  for (JobPlan& job : scenario.jobs) {
    if (dice.Percent(25)) DrawMixture(dice, job);
  }
  if (dice.Percent(10)) scenario.faults.push_back(DrawOperationDuringALoad(dice, pace));
  if (dice.Percent(12) || ThemeOf(seed) == Theme::kWaves) MakeItGoInWaves(dice, scenario);
  if (dice.Percent(4)) PauseBetweenParts(dice, scenario);
  if (dice.Percent(2)) DrainTheOnlySpareMachine(dice, scenario);
  if (dice.Percent(25)) scenario.racks = dice.Between(2, 4);
  if (dice.Percent(8)) scenario.cluster.memory_bytes = {kRelayWorkerBytes};
  if (dice.Percent(30)) scenario.page_entries_max = dice.Between(1, 3);
  if (dice.Percent(50)) HoldOutByIds(scenario);
  return scenario;
}

std::string Describe(const Scenario& scenario) {
  const ClusterPlan& cluster = scenario.cluster;
  std::string text = fmt::format(
      "{} machines of {} workers of {}, {} coordinators, {} copies; links of {:.6f} s and {}/s, "
      "offloads of {:.6f} s\n",
      cluster.machines, cluster.workers_per_machine, FormatSize(cluster.worker_memory_bytes),
      cluster.coordinators, cluster.copies, Seconds(cluster.links.delay),
      FormatSize(cluster.links.bytes_per_second), Seconds(cluster.compute.offload));
  if (scenario.racks > 0) text += fmt::format("in {} racks\n", scenario.racks);
  for (const DatasetPlan& dataset : scenario.datasets) {
    text += fmt::format(
        "dataset: {} records of up to {} bytes and {} giants, {} blocks, {} parts\n",
        dataset.records, dataset.record_bytes_max, dataset.giants, dataset.blocks, dataset.parts);
  }
  for (const JobPlan& job : scenario.jobs) {
    text += fmt::format(
        "job: datasets {}, {} shards; in thousandths, repeats {} after {}, and {} {} by {}\n",
        job.datasets, job.shards, job.repeats, job.consumed,
        job.only_holdout ? "only the holdout" : "holdout", job.holdout, job.HoldoutBy());
  }
  return text;
}

}  // namespace eshuf::sim
