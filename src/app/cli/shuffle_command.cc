#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <csignal>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "app/cli/cluster_shuffle.h"
#include "app/cli/commands.h"
#include "app/cli/mix_files.h"
#include "app/cli/mix_options.h"
#include "app/cli/option_checks.h"
#include "app/cli/progress_bar.h"
#include "local/shuffle.h"
#include "records/format/format_names.h"
#include "records/format/tokens.h"
#include "records/order/mixture.h"
#include "records/order/shards.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/io/process_usage.h"

namespace eshuf {
namespace {

struct Arguments {
  LocalShuffleOptions options;
  MixFiles mix_files;
  std::optional<std::string> seed;
  std::optional<std::string> memory;
  std::string compress;
  bool dry_run = false;
  bool cluster = false;
  bool json = false;
};

nlohmann::json ReportOf(const LocalShuffleResult& result) {
  return ReportSources(result.plan.mix(), result.plan.epoch(), result.sources,
                       TokenBytesOf(result.plan.format()));
}

LocalShuffleResult ShuffleWithProgress(const Arguments& arguments) {
  LocalShuffleOptions options = arguments.options;
  if (arguments.memory) options.memory_bytes = ParseSize(*arguments.memory);
  options.zstd = !arguments.compress.empty();
  if (arguments.seed) {
    options.seed = *arguments.seed;
  } else {
    options.seed = Hex(SecureRandomBytes(16));
    if (!arguments.dry_run && arguments.mix_files.recipe.empty() && !arguments.cluster)
      options.on_listed = [&](const Inputs&) {
        fmt::print(stderr, "Drew the seed {}\n", options.seed);
      };
  }
  ReadMixFiles(arguments.mix_files, options);
  ProgressBar bar;
  if (arguments.cluster) {
    const bool seed_is_drawn = !arguments.seed && arguments.mix_files.recipe.empty();
    return arguments.dry_run ? PreviewOnCluster(options, bar)
                             : ShuffleOnCluster(options, seed_is_drawn, bar);
  }
  options.progress = [&](std::string_view phase, uint64_t done_bytes, uint64_t total_bytes) {
    bar.ShowBytes(phase, done_bytes, total_bytes);
  };
  return arguments.dry_run ? PreviewLocally(options) : ShuffleLocally(options);
}

void PrintJson(const LocalShuffleResult& result, const std::string& output, double seconds) {
  const ProcessUsage usage = MeasureProcessUsage();
  nlohmann::ordered_json json{{"output", output},
                              {"seed", result.plan.seed()},
                              {"epoch", result.plan.epoch()},
                              {"format", result.plan.format().name()},
                              {"records", result.plan.records()},
                              {"bytes", result.plan.record_bytes()},
                              {"shards", result.plan.shards()},
                              {"files", result.files},
                              {"files_left_out", result.files_left_out},
                              {"blank_lines_skipped", result.skipped.blank_lines},
                              {"headers_skipped", result.skipped.headers},
                              {"header_notes", result.header_notes},
                              {"members_skipped", result.skipped.members},
                              {"remainder_bytes_skipped", result.skipped.remainder_bytes},
                              {"bytes_spilled", result.bytes_spilled},
                              {"seconds", seconds},
                              {"cpu_seconds", usage.cpu_seconds},
                              {"peak_rss_bytes", usage.peak_rss_bytes}};
  if (const uint64_t token_bytes = TokenBytesOf(result.plan.format()); token_bytes > 0) {
    json["tokens"] = result.plan.record_bytes() / token_bytes;
  }
  if (!result.knows_skipped) {
    for (const char* field : {"blank_lines", "headers", "members", "remainder_bytes"}) {
      json[fmt::format("{}_skipped", field)] = nullptr;
    }
  }
  if (!result.sources.empty()) {
    const nlohmann::json report = ReportOf(result);
    WarnOfUnevenHoldout(report);
    json.update(report);
  }
  fmt::print("{}\n", json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

void PrintSummary(const LocalShuffleResult& result, const std::string& output, double seconds) {
  fmt::print("Shuffled {} records ({}) into {} {} in {} in {:.2f} s\n", result.plan.records(),
             FormatSize(result.plan.record_bytes()), result.plan.shards(),
             result.plan.shards() == 1 ? "shard" : "shards", output, seconds);
  if (!result.sources.empty()) PrintSources(ReportOf(result));
  for (const std::string& note : result.header_notes) fmt::print("{}\n", note);
  if (result.files_left_out > 0) {
    fmt::print("Files left out for their names: {}\n", result.files_left_out);
  }
  if (result.skipped.blank_lines > 0) {
    fmt::print("Blank lines skipped: {}\n", result.skipped.blank_lines);
  }
  if (result.skipped.headers > 0) {
    fmt::print("Headers skipped: {}\n", result.skipped.headers);
  }
  if (result.skipped.members > 0) {
    fmt::print("Tar members in no sample: {}\n", result.skipped.members);
  }
  if (result.skipped.remainder_bytes > 0) {
    fmt::print("Bytes after the last whole rows of files: {}\n", result.skipped.remainder_bytes);
  }
}

void PrintPreview(const LocalShuffleResult& result, bool as_json) {
  const pb::OutputPlan& plan = result.plan;
  nlohmann::json report = ReportOf(result);
  report.update({{"estimated", DrawsAny(plan.mix())},
                 {"records", plan.records()},
                 {"bytes", plan.record_bytes()},
                 {"shards", plan.shards()},
                 {"header_notes", result.header_notes}});
  if (as_json) {
    return fmt::print("{}\n", report.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  PrintSources(report);
  for (const std::string& note : result.header_notes) fmt::print("{}\n", note);
  fmt::print("Records: {}{} ({}). Shards: {}. Nothing was written.\n",
             DrawsAny(plan.mix()) ? "about " : "", plan.records(), FormatSize(plan.record_bytes()),
             plan.shards());
}

void Run(const Arguments& arguments) {
  if (arguments.options.inputs.empty() && arguments.mix_files.recipe.empty())
    throw CLI::RequiredError("input");
  // Under `ulimit -f`, a write then fails as on a full disk, and the draft is removed.
  std::signal(SIGXFSZ, SIG_IGN);
  const auto start = std::chrono::steady_clock::now();
  const LocalShuffleResult result = ShuffleWithProgress(arguments);
  if (arguments.dry_run) return PrintPreview(result, arguments.json);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
  (arguments.json ? PrintJson : PrintSummary)(result, arguments.options.output, elapsed.count());
}

}  // namespace

void AddShuffleCommand(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  LocalShuffleOptions& options = arguments->options;
  CLI::App& command =
      *app.add_subcommand("shuffle", "Shuffle files, on this machine or on a cluster");
  command.add_option("input", options.inputs, "Files, folders, globs, or - for standard input");
  command.add_option("-o,--output", options.output, "A folder that is missing or empty")
      ->required();
  command.add_flag("--cluster", arguments->cluster,
                   "Use the cluster of ESHUF_URL, whose workers must be able to write the output");
  command.add_option("--seed", arguments->seed, "Any text; by default a random one");
  command.add_option("--epoch", options.epoch, "Another epoch gives another order; by default 0")
      ->transform(WholeNumber(0, UINT64_MAX));
  command.add_option("--shards", options.shards, "By default enough for 256 MiB each at most")
      ->transform(WholeNumber(1, kShardsMax));
  AddMixOptions(command, options.mix);
  AddMixFileOptions(command, arguments->mix_files);
  command
      .add_flag("--same-sources", arguments->mix_files.same_sources,
                "The inputs of a folder from eshuf 0.5.0 or earlier have not changed since")
      ->needs("--after");
  command.add_flag("--dry-run", arguments->dry_run,
                   "Count the inputs, show what the epoch would hold, and write nothing");
  command.add_option("--format", options.format,
                     fmt::format("{}; by default it follows the file names", kFormatNames));
  AddColumnsOption(command, options.columns);
  AddAllowOption(command, options.allowed);
  command.add_flag("--several-sets", options.several_sets,
                   "Read all files, even outputs beside other data, or copies of a file");
  command.add_option("--compress", arguments->compress, "Compress the shards")
      ->check(CLI::IsMember({"zstd"}));
  command.add_option("--memory", arguments->memory,
                     "For the whole run, such as 2GB; by default half of what is available");
  command.add_option("--threads", options.threads, "By default one for each core")
      ->transform(WholeNumber(1, 65536));
  command.add_option("--scratch", options.scratch,
                     "A folder for what does not fit in memory; by default beside the output, or "
                     "for S3 the temporary folder");
  command.add_flag("--json", arguments->json, "Print the result as JSON");
  command.callback([arguments, &command] {
    arguments->mix_files.inputs_after_lists = InputsAfterLists(command);
    Run(*arguments);
  });
}

}  // namespace eshuf
