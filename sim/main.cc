// The simulator's command line. See docs/internals/simulator.md.
#include <malloc.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "runtime/base/bytes.h"
#include "sim/mass_loss.h"
#include "sim/strikes.h"
#include "sim/sweep.h"

namespace eshuf::sim {
namespace {

// Most of a seed's time would go to the kernel clearing memory: huge pages for pools that are
// hardly touched, and a heap that is given back after each seed.
void KeepMemoryCheap() {
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  mallopt(M_TRIM_THRESHOLD, 256 * kMiB);
  mallopt(M_MMAP_THRESHOLD, 32 * kMiB);
}

int Replay(uint64_t seed) {
  const Outcome outcome = SimulateSeed(seed, true);
  fmt::print("seed {}, trace {:016x}: {}\n", seed, outcome.trace,
             outcome.violation.empty() ? "passed" : outcome.violation);
  return outcome.violation.empty() ? 0 : 1;
}

// Seeds that pass prove little if their faults never struck.
bool ReachedAll(const Counts& totals) {
  std::vector<std::string> events{"document_found",
                                  "fault_etcd_emptied",
                                  "fault_etcd_restored",
                                  "fault_etcd_rolled_back",
                                  "fault_two_machines_lost_once_healed",
                                  "fault_restore_interrupted",
                                  "hit_disk_filled_up",
                                  "hit_further_page",
                                  "hit_read_failed",
                                  "hit_write_to_read_only_disk",
                                  "hit_wrong_blob_planted",
                                  "hit_unsynced_bytes_lost",
                                  "hit_unsynced_name_lost",
                                  "hit_wire_bit_flipped",
                                  "hit_write_applied_unanswered",
                                  "hit_write_to_full_disk",
                                  "path_commit_on_more_copies",
                                  "path_commit_on_one_copy",
                                  "path_damaged_blob_dropped",
                                  "path_job_gave_way",
                                  "path_drained_machine_stopped",
                                  "path_job_taken_over",
                                  "path_many_segments_read",
                                  "path_space_freed",
                                  "path_surplus_copy_deleted",
                                  "job_in_waves",
                                  "range_spilled",
                                  "range_woven",
                                  "rebuild_done",
                                  "repaired",
                                  "runs_given_up",
                                  "sequels",
                                  "slices_read",
                                  "slices_relayed",
                                  "uncommitted_reads_refused",
                                  "upload_kept"};
  for (const FaultKind& kind : FaultKinds()) events.push_back(fmt::format("fault_{}", kind.name));
  std::erase_if(events, [&](const std::string& event) { return totals.contains(event); });
  for (const std::string& event : events) fmt::print("never reached: {}\n", event);
  return events.empty();
}

int SweepAndReport(const SweepOptions& options, bool reach_all) {
  const Instant began = std::chrono::steady_clock::now();
  const SweepResult result = Sweep(options);
  fmt::print("{:44}{:>12}{:>10}\n", "event", "times", "seeds");
  for (const auto& [what, total] : result.totals) {
    fmt::print("{:44}{:12}{:10}\n", what, total, result.seeds_with.at(what));
  }
  for (const auto& [seed, violation] : result.failures)
    fmt::print("seed {}: {}\n", seed, violation);
  fmt::print("{} of {} seeds failed, in {:.1f} s\n", result.failures.size(), result.seeds,
             Seconds(std::chrono::steady_clock::now() - began));
  return (!reach_all || ReachedAll(result.totals)) && result.failures.empty() ? 0 : 1;
}

int Main(int argc, char** argv) {
  SweepOptions options{
      .seeds = 1000, .processes = std::thread::hardware_concurrency(), .failures_max = 100};
  std::optional<uint64_t> replay;
  bool reach_all = false;
  bool child = false;
  CLI::App app("Runs eshuf's workers, coordinators and clients under simulated faults.");
  app.option_defaults()->always_capture_default();
  app.add_option("--replay", replay, "Run this one seed, and print its log");
  app.add_option("--first", options.first, "The first seed");
  app.add_option("--seeds", options.seeds, "How many seeds to run");
  app.add_option("--repeats", options.repeats, "How many to run twice, to check that they repeat");
  app.add_option("--processes", options.processes, "How many to run at once")
      ->check(CLI::PositiveNumber);
  app.add_option("--failures", options.failures_max, "Stop after about so many failures")
      ->check(CLI::PositiveNumber);
  app.add_flag("--reach-all", reach_all, "Fail unless every fault and recovery happened");
  app.add_flag("--child", child)->group("");
  CLI11_PARSE(app, argc, argv);

  KeepMemoryCheap();
  if (replay) return Replay(*replay);
  if (!child) return SweepAndReport(options, reach_all);
  PrintOutcomes(options.first, options.seeds);
  return 0;
}

}  // namespace
}  // namespace eshuf::sim

int main(int argc, char** argv) { return eshuf::sim::Main(argc, argv); }
