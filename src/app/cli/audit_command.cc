#include <CLI/CLI.hpp>
#include <algorithm>
#include <cerrno>
#include <fstream>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "app/audit/audit.h"
#include "app/audit/heat_map.h"
#include "app/audit/whole_records.h"
#include "app/cli/commands.h"
#include "app/cli/connection.h"
#include "app/cli/mix_files.h"
#include "app/cli/option_checks.h"
#include "app/cli/progress_bar.h"
#include "cluster/client/exclusions.h"
#include "cluster/protocol/digests.h"
#include "records/format/format_names.h"
#include "records/format/parquet_header.h"
#include "records/input/recipe_inputs.h"
#include "records/order/exclusions.h"
#include "records/output/output_reader.h"
#include "records/output/parquet_shards.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

constexpr uint64_t kRecordsPerRedraw = 1024;

struct AuditArguments {
  std::string target;
  std::vector<std::string> inputs;
  std::string format;
  std::vector<std::string> columns;
  std::vector<std::string> exclude;
  NumberSets long_lists;
  std::string heat_map;
  bool json = false;
};

using RecordSource = std::function<void(const WholeRecordSink&)>;

void ReadWithProgress(std::string_view label, const Manifest& manifest, const RecordSource& source,
                      const WholeRecordSink& take) {
  ProgressBar bar;
  uint64_t done = 0;
  source([&](std::string_view record) {
    take(record);
    ++done;
    if (done % kRecordsPerRedraw == 0 && done <= manifest.records) {
      bar.ShowFraction(label, static_cast<double>(done) / manifest.records);
    }
  });
}

// Null without a mixture.
std::unique_ptr<MixedEpoch> MixedEpochOf(const AuditArguments& arguments, const Manifest& manifest,
                                         const Inputs& inputs) {
  return manifest.mix.sources().empty()
             ? nullptr
             : std::make_unique<MixedEpoch>(manifest, inputs.format, arguments.long_lists);
}

AuditDigest ReadInputs(const Inputs& inputs, const Manifest& manifest, MixedEpoch* mixed) {
  const auto read = [&](const WholeRecordSink& take) {
    ReadWithProgress("reading the input", manifest,
                     std::bind_front(ForEachInputRecord, std::cref(inputs)), take);
  };
  if (mixed == nullptr) {
    AuditDigest digest;
    read([&](std::string_view record) { digest.Add(digest.sums.records, record); });
    return digest;
  }
  read(std::bind_front(&MixedEpoch::AddInput, mixed));
  return mixed->Finish();
}

nlohmann::json ToJson(const AuditReport& report) {
  nlohmann::json statistics = nlohmann::json::array();
  for (const TestOutcome& finding : report.findings) {
    statistics.push_back({{"test", finding.test},
                          {"observed", finding.observed},
                          {"expected", finding.expected},
                          {"p_value", finding.p_value},
                          {"unusual", finding.rejected()}});
  }
  return {{"ok", report.in_order},
          {"records", report.output_records},
          {"input_records", report.input_records},
          {"each_once", report.each_once},
          {"in_order", report.in_order},
          {"statistics", statistics}};
}

void PrintPassed(const AuditReport& report, const Manifest& manifest) {
  fmt::print("Each of the {}'s {} records is there once, in the order of seed {}, epoch {}.\n",
             manifest.mix.sources().empty() ? "input" : "mixture", report.input_records,
             nlohmann::json(manifest.seed).dump(), manifest.epoch);
  if (report.findings.empty()) {
    return fmt::print("Statistics need at least {} records.\n", OrderStatistics::kRecordsMin);
  }
  fmt::print("\n{:<32}{:>14}{:>14}{:>10}\n", "test", "observed", "expected", "p");
  for (const TestOutcome& finding : report.findings) {
    fmt::print("{:<32}{:>14.7g}{:>14.7g}{:>10.2g}{}\n", finding.test, finding.observed,
               finding.expected, finding.p_value, finding.rejected() ? "  unusual" : "");
  }
  fmt::print("\n{} of the tests have p below {}.\n",
             std::ranges::count_if(report.findings, &TestOutcome::rejected), kFalseAlarmRate);
}

Error Failure(const AuditReport& report) {
  if (report.each_once) {
    return {ErrorKind::kCorrupt,
            "the audit failed: each record is there once, but not in the order of the manifest's "
            "seed and epoch, or the inputs were named in another order for the shuffle"};
  }
  return {ErrorKind::kCorrupt,
          "the audit failed: the output's {} records are not the input's {} records, once each. "
          "The inputs and --format must be those of the shuffle",
          report.output_records, report.input_records};
}

void WriteHeatMap(const std::string& path, const Audit& audit, uint64_t records) {
  std::ofstream file(path);
  file << HeatMapSvg(audit.bands(), records) << std::flush;
  if (!file) throw SystemError(errno, path);
}

// `input` is looked at only after the output has been read.
void AuditEpoch(const AuditArguments& arguments, const Manifest& manifest, const MixedEpoch* mixed,
                const AuditDigest& input, const RecordSource& output) {
  Audit audit(MakeJobKey(manifest.seed, manifest.epoch), manifest.records, mixed);
  ReadWithProgress("auditing", manifest, output, std::bind_front(&Audit::Add, &audit));
  const AuditReport report = audit.Compare(input);
  if (arguments.json) PrintJson(ToJson(report));
  if (!report.in_order) throw Failure(report);
  if (!arguments.json) PrintPassed(report, manifest);
  if (!arguments.heat_map.empty()) WriteHeatMap(arguments.heat_map, audit, manifest.records);
}

bool Explains(const AuditArguments& arguments, const Inputs& inputs, const Manifest& manifest,
              const RecordSource& output) {
  const auto mixed = MixedEpochOf(arguments, manifest, inputs);
  const AuditDigest input = ReadInputs(inputs, manifest, mixed.get());
  Audit audit(MakeJobKey(manifest.seed, manifest.epoch), manifest.records, mixed.get());
  ReadWithProgress("comparing keys", manifest, output, std::bind_front(&Audit::Add, &audit));
  return audit.Compare(input).each_once;
}

void AuditAgainstInputs(const AuditArguments& arguments, const Manifest& manifest,
                        const pb::Format& format, const RecordSource& output) {
  Inputs inputs =
      ListSources(arguments.inputs, arguments.format.empty() ? manifest.format : arguments.format,
                  {.rules = {.mode = RuleOptions::Mode::kOff}, .columns = arguments.columns});
  AcceptAsTheyAre(inputs);
  if (IsParquet(format)) inputs.format = format;  // For the version of its rows.
  // The inputs may have been loaded together, or each as a dataset or a part.
  if (inputs.namesakes_apart && !Explains(arguments, inputs, manifest, output)) {
    CountNamesakesWithinSources(inputs);
  }
  const auto mixed = MixedEpochOf(arguments, manifest, inputs);
  AuditEpoch(arguments, manifest, mixed.get(), ReadInputs(inputs, manifest, mixed.get()), output);
}

void AuditFolder(const AuditArguments& arguments) {
  // The manifest's count decides how much work follows, so it is held against the shards first.
  const Manifest manifest = VerifyFolder(arguments.target);
  if (arguments.inputs.empty()) {
    throw Error(ErrorKind::kInvalid, "to audit a folder, name what was shuffled with --input");
  }
  pb::Format output = ParseFormatName(manifest.format);
  if (IsParquet(output)) {
    const std::string shard = JoinPath(arguments.target, manifest.shards.front().name);
    output.set_header(ParquetHeaderOfShard(StorageFor(shard).Stat(shard).value()));
  }
  AuditAgainstInputs(arguments, manifest, output,
                     std::bind_front(ForEachFolderRecord, arguments.target));
}

// The load's digests say nothing of a part of a dataset. But the commit proved which bytes go with
// each number, so it remains to check the stored numbers, and that the bytes are those committed.
void AuditStoredMixture(const AuditArguments& arguments, const Manifest& manifest,
                        Connection& cluster, JobReader& job) {
  uint32_t committed_crc = 0;
  for (const pb::Shard& shard : job.layout().epoch().shards()) {
    committed_crc = CombineCrc32(committed_crc, shard.crc(), shard.bytes());
  }
  MixedEpoch mixed(manifest, job.layout().epoch().format(), arguments.long_lists);
  if (manifest.mix.holdout_by_content()) {
    cluster.Run(ForEachJobRecord(job, std::bind_front(&MixedEpoch::AddStored, &mixed)));
  }
  AuditDigest stored;
  AuditEpoch(arguments, manifest, &mixed, stored, [&](const WholeRecordSink& take) {
    uint32_t crc = 0;
    cluster.Run(ForEachJobRecord(job, [&](uint64_t number, std::string_view record) {
      stored.Add(number, record);
      crc = Crc32(record, crc);
      take(record);
    }));
    if (crc != committed_crc) {
      throw Error(ErrorKind::kCorrupt, "the audit failed: the records differ from the manifest");
    }
  });
}

void AuditJob(AuditArguments arguments) {
  Connection cluster;
  const JobReaderOptions options{.lanes = 8, .with_input_digest = arguments.inputs.empty()};
  const auto job = cluster.Run(JobReader::Open(cluster.api(), arguments.target, options));
  const Manifest manifest = job->layout().MakeManifest();
  arguments.long_lists = cluster.Run(FetchLongLists(cluster.api(), arguments.target, manifest.mix));
  if (arguments.inputs.empty() && !manifest.mix.sources().empty()) {
    return AuditStoredMixture(arguments, manifest, cluster, *job);
  }
  const RecordSource output = [&](const WholeRecordSink& take) {
    cluster.Run(ForEachJobRecord(*job, [&](uint64_t, std::string_view record) { take(record); }));
  };
  if (!arguments.inputs.empty()) {
    return AuditAgainstInputs(arguments, manifest, job->layout().epoch().format(), output);
  }
  const AuditDigest input{.sums = FromMessage(job->input_digest()), .placed = std::nullopt};
  AuditEpoch(arguments, manifest, nullptr, input, output);
}

}  // namespace

void AddAuditCommand(CLI::App& app) {
  const auto arguments = std::make_shared<AuditArguments>();
  CLI::App* const command = app.add_subcommand(
      "audit", "Check that an epoch has each record once and in order, and show its statistics");
  command->add_option("DIR_OR_JOB", arguments->target)->required();
  command->add_option("--input", arguments->inputs,
                      "What was shuffled, in the same order. A job needs none");
  command->add_option("--format", arguments->format, "Of the input. Default: the manifest's");
  AddColumnsOption(*command, arguments->columns);
  command
      ->add_option("--exclude", arguments->exclude,
                   "For a folder: the excluded records, if they are too many for its manifest")
      ->type_name("FILE")
      ->allow_extra_args(false);
  command->add_option("--heat-map", arguments->heat_map, "Draw input against output position")
      ->type_name("FILE.svg")
      ->check([](const std::string& path) {
        return path.ends_with(".svg") ? "" : "the picture is an SVG, so its name must end in .svg";
      });
  command->add_flag("--json", arguments->json, "Print the report as JSON");
  command->callback([arguments] {
    arguments->long_lists = ByHash(ReadExclusions(arguments->exclude));
    NamesJob(arguments->target) ? AuditJob(*arguments) : AuditFolder(*arguments);
  });
}

}  // namespace eshuf
