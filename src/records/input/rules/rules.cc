#include "records/input/rules/rules.h"

#include <algorithm>
#include <array>
#include <map>

#include "records/files/in_parallel.h"
#include "records/input/rules/checks.h"

namespace eshuf {
namespace {

enum class Scope : uint8_t {
  kAll,
  kEachSet,     // The check sees one set at a time, and --several-sets turns it off.
  kStrayFiles,  // The check sees all files, and --several-sets turns it off.
};

struct Rule {
  std::string_view name;
  Stage stage;
  Scope scope;
  void (*check)(const Evidence&);
  std::string_view when_to_allow;
};

constexpr size_t kFilesWorthThreads = 1000;

constexpr std::string_view kReadAll = "To read them all";

// Within a stage, the first rule that is broken is the one reported. docs/formats.md lists them.
constexpr std::array kRules = std::to_array<Rule>({
    {"uncommitted", Stage::kListed, Scope::kStrayFiles, CheckCommits, kReadAll},
    {"lance", Stage::kListed, Scope::kAll, CheckLance, "If it is no Lance file"},
    {"energon-splits", Stage::kListed, Scope::kEachSet, CheckEnergonSplits, "To mix them all"},
    {"energon-exclusions", Stage::kListed, Scope::kAll, CheckEnergonExclusions,
     "To read what is excluded too"},
    {"token-names", Stage::kIndexesPaired, Scope::kAll, CheckNamesOfTokenFiles,
     "If all of them hold only tokens"},
    {"table-log", Stage::kParquetListed, Scope::kAll, CheckLoggedTables, kReadAll},
    {"splits", Stage::kFormatKnown, Scope::kEachSet, CheckSplits, "To mix them all"},
    {"copies", Stage::kFormatKnown, Scope::kEachSet, CheckCopies, kReadAll},
    {"links", Stage::kFormatKnown, Scope::kEachSet, CheckLinks, kReadAll},
    {"outputs", Stage::kFormatKnown, Scope::kEachSet, CheckOutputs, kReadAll},
    {"versions", Stage::kFormatKnown, Scope::kEachSet, CheckSeries, kReadAll},
    {"companions", Stage::kFormatKnown, Scope::kEachSet, CheckCompanions, kReadAll},
    {"megatron-sets", Stage::kFormatKnown, Scope::kEachSet, CheckMegatronSets, kReadAll},
    {"two-partitionings", Stage::kFormatKnown, Scope::kEachSet, CheckOnePartitioning, kReadAll},
    {"lost-partitions", Stage::kFormatKnown, Scope::kAll, CheckPartitionsOfText,
     "To go without it"},
    {"cut-text", Stage::kFormatKnown, Scope::kAll, CheckCutText, "If they are whole"},
    {"common-first-row", Stage::kFormatKnown, Scope::kAll, CheckCommonFirstRow,
     "If it is a record"},
    {"joined-parquet", Stage::kFootersRead, Scope::kAll, CheckJoinedParquet, "If it is one file"},
    {"lost-partitions", Stage::kFootersRead, Scope::kAll, CheckPartitionsAboveParquet,
     "To go without it"},
    {"lost-partitions", Stage::kFootersRead, Scope::kAll, CheckBarePartitions, "To go without it"},
    {"doubled-partitions", Stage::kFootersRead, Scope::kAll, CheckDoubledPartitions,
     "To have both"},
    {"lost-partitions", Stage::kPartListed, Scope::kAll, CheckPartitionsOfPart, "To go without it"},
});

bool IsAllowed(const Rule& rule, const RuleOptions& options) {
  return std::ranges::count(options.allowed, rule.name) > 0 ||
         (rule.scope != Scope::kAll && options.sets == Sets::kSeveral);
}

// An input that is given again, in the same spelling, is a repeat and no second set.
std::map<size_t, std::vector<const pb::InputFile*>> GroupsFor(const Rule& rule, Sets sets,
                                                              const Evidence& evidence) {
  std::map<std::string_view, size_t> times_given;
  std::vector<size_t> set_of_input;
  for (const std::string& path : evidence.paths) {
    set_of_input.push_back(sets == Sets::kOne ? times_given[path]++ : set_of_input.size());
  }
  std::map<size_t, std::vector<const pb::InputFile*>> groups;
  for (const pb::InputFile& file : evidence.inputs->files) {
    groups[rule.scope == Scope::kEachSet ? set_of_input[file.source()] : 0].push_back(&file);
  }
  return groups;
}

std::optional<Error> RefusalBy(const Rule& rule, Sets sets, Evidence evidence) try {
  for (const auto& [number, files] : GroupsFor(rule, sets, evidence)) {
    evidence.files = files;
    rule.check(evidence);
  }
  return std::nullopt;
} catch (const BrokenRule& finding) {
  return Error(ErrorKind::kInvalid, "{}. {}, add --allow {}{}", finding.what(), rule.when_to_allow,
               rule.name, rule.scope == Scope::kAll ? "" : " or --several-sets");
} catch (const Error& error) {
  return error;  // A check that cannot read what it needs must not stop a repair either.
}

}  // namespace

std::vector<std::string> RuleNames() {
  std::vector<std::string> names;
  for (const Rule& rule : kRules) {
    if (std::ranges::count(names, rule.name) == 0) names.emplace_back(rule.name);
  }
  return names;
}

void Inspect(Stage stage, const RuleOptions& options, Evidence evidence, Inputs& inputs) {
  if (options.mode == RuleOptions::Mode::kOff) return;
  evidence.inputs = &inputs;
  std::vector<const Rule*> due;
  for (const Rule& rule : kRules) {
    if (!inputs.refusal && rule.stage == stage && !IsAllowed(rule, options)) due.push_back(&rule);
  }
  const size_t at_once = inputs.files.size() < kFilesWorthThreads ? 1 : options.threads;
  for (size_t begin = 0; begin < due.size() && !inputs.refusal; begin += at_once) {
    std::vector<std::optional<Error>> refusals(std::min(at_once, due.size() - begin));
    InParallel(refusals.size(), at_once, [&](size_t index) {
      refusals[index] = RefusalBy(*due[begin + index], options.sets, evidence);
    });
    const auto first =
        std::ranges::find_if(refusals, [](const auto& one) { return one.has_value(); });
    if (first != refusals.end()) inputs.refusal = *first;
  }
  if (inputs.refusal && options.mode == RuleOptions::Mode::kRefuse) throw Error(*inputs.refusal);
}

}  // namespace eshuf
