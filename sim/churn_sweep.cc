// Tries many rates of notices, losses and joins, and fails if any loses a block. See
// docs/internals/simulator.md.
#include <CLI/CLI.hpp>
#include <array>
#include <cstdio>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "sim/churn.h"

namespace eshuf::sim {
namespace {

// The gaps between notices, and between losses.
constexpr std::array<std::pair<Duration, Duration>, 10> kGaps{{{1s, 0s},
                                                               {2s, 0s},
                                                               {5s, 0s},
                                                               {10s, 0s},
                                                               {0s, 5s},
                                                               {0s, 7s},
                                                               {0s, 10s},
                                                               {2s, 7s},
                                                               {2s, 19s},
                                                               {5s, 11s}}};

// Returns whether nothing was lost.
bool PlayAndPrint(const Churn& churn) {
  const ChurnOutcome outcome = PlayChurn(churn);
  fmt::print("{:6} {:6} {:6} {:8} {:6} {:7} {:9} {:9.1f} {:9} {:5.2f} {:6} {}\n",
             churn.notice_gap / 1s, churn.loss_gap / 1s, churn.join_gap / 1s, churn.datasets,
             outcome.blocks_lost, outcome.drained, outcome.undrained,
             Seconds(outcome.longest_drain), outcome.forgotten, outcome.risk, outcome.epochs,
             outcome.violation);
  (void)std::fflush(stdout);
  return outcome.blocks_lost == 0 && outcome.violation.empty();
}

int Main(int argc, char** argv) {
  Churn churn;
  std::vector<uint64_t> counts_of_datasets{1, 200};
  std::vector<int> only;
  CLI::App app("Has machines leave and join at many rates, and counts the blocks that are lost.");
  app.option_defaults()->always_capture_default();
  app.add_option("--capacity", churn.capacity, "Of the links, in multiples of what copies need");
  app.add_option("--machines", churn.machines);
  app.add_option("--bytes", churn.bytes, "Of all datasets together");
  app.add_option_function<int>("--seconds", [&](int seconds) { churn.length = seconds * 1s; });
  app.add_option("--blocks", churn.blocks, "Of all datasets together");
  app.add_option("--datasets", counts_of_datasets);
  app.add_option("--seed", churn.seed);
  const std::map<std::string, Victim> victims{
      {"random", Victim::kRandom}, {"oldest", Victim::kOldest}, {"worst", Victim::kWorst}};
  app.add_option("--victim", churn.victim, "Which machine goes")
      ->transform(CLI::CheckedTransformer(victims));
  app.add_flag("--jobs", churn.beside_jobs, "Shuffle one epoch after another meanwhile");
  app.add_flag("!--remove-epochs", churn.keeps_epochs, "Remove each one after its commit");
  app.add_option("--only", only, "The seconds between notices, losses and joins; prints the log")
      ->expected(3);
  CLI11_PARSE(app, argc, argv);

  if (!only.empty()) {
    churn.notice_gap = only[0] * 1s;
    churn.loss_gap = only[1] * 1s;
    churn.join_gap = only[2] * 1s;
    churn.datasets = counts_of_datasets.front();
    churn.verbose = true;
    return PlayAndPrint(churn) ? 0 : 1;
  }
  fmt::print("seconds between each\n");
  fmt::print(
      "notice   loss   join datasets   lost drained undrained longest s forgotten  risk epochs\n");
  bool is_whole = true;
  for (const uint64_t datasets : counts_of_datasets) {
    churn.datasets = datasets;
    for (const auto& [notice_gap, loss_gap] : kGaps) {
      churn.notice_gap = notice_gap;
      churn.loss_gap = loss_gap;
      for (const Duration join_gap : {0s, 3s}) {
        churn.join_gap = join_gap;
        is_whole &= PlayAndPrint(churn);
      }
    }
  }
  return is_whole ? 0 : 1;
}

}  // namespace
}  // namespace eshuf::sim

int main(int argc, char** argv) { return eshuf::sim::Main(argc, argv); }
