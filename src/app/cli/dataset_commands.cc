// eshuf dataset add, list, rm and keep.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "app/cli/api_command.h"
#include "app/cli/commands.h"
#include "app/cli/connection.h"
#include "app/cli/option_checks.h"
#include "app/cli/part.h"
#include "app/cli/progress_bar.h"
#include "app/cli/steps.h"
#include "app/cli/table.h"
#include "app/launch/machine.h"
#include "cluster/client/load/upload.h"
#include "records/format/parquet_header.h"
#include "records/format/tokens.h"
#include "records/input/input.h"
#include "records/input/rules/inspection.h"
#include "records/s3/location.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kHoldersShownMax = 20;

struct Arguments {
  std::string name;
  std::vector<std::string> inputs;
  std::string format;
  std::string part = "0/1";
  std::vector<std::string> columns;
  std::vector<std::string> allowed;
  bool several_sets = false;
  bool in_place = false;
  bool cache = false;
  bool json = false;
};

AddOptions OptionsFor(const Arguments& arguments) {
  const Part part = ParsePart(arguments.part);
  return {.dataset = arguments.name,
          .part = part.index,
          .parts = part.count,
          .cache = arguments.cache,
          .is_own_host = IsOwnHost};
}

void RequirePlainFiles(const Inputs& inputs) {
  if (IsParquet(inputs.format)) {
    throw Error(ErrorKind::kInvalid, "Parquet cannot be added --in-place; use --cache");
  }
  for (const pb::InputFile& file : inputs.files) {
    if (file.stream() || IsS3Url(file.path())) {
      throw Error(ErrorKind::kInvalid, "{}: --in-place needs plain files that all workers see",
                  file.path());
    }
  }
}

const char* ReadBy(const AddResult& result) {
  if (result.units_read_by_workers == 0) return "client";
  return result.units_read_here == 0 ? "workers" : "both";
}

void PrintAdded(const AddOptions& options, const Inputs& inputs, const AddResult& result) {
  const pb::Digest& digest = result.summary.digest();
  const std::string part =
      options.parts > 1 ? fmt::format("part {}/{} of ", options.part, options.parts) : "";
  fmt::print("{} {}{}: {} records, {}, format {}\n", result.repeated ? "Already have" : "Added",
             part, options.dataset, digest.records(), FormatSize(digest.bytes()),
             inputs.format.name());
  if (result.blocks_repaired > 0) {
    fmt::print("Sent {} blocks again, which the cluster had lost\n", result.blocks_repaired);
  }
  for (const std::string& note : inputs.notes) {
    fmt::print("{}\n", note);
  }
  if (const uint64_t token_bytes = TokenBytesOf(inputs.format); token_bytes > 0) {
    fmt::print("They hold {} tokens\n", digest.bytes() / token_bytes);
  }
  if (inputs.files_left_out > 0) {
    fmt::print("Left out {} hidden or metadata files\n", inputs.files_left_out);
  }
  if (result.counts.blank_lines_skipped() > 0) {
    fmt::print("Skipped {} blank lines\n", result.counts.blank_lines_skipped());
  }
  if (result.counts.headers_skipped() > 0) {
    fmt::print("Skipped {} headers\n", result.counts.headers_skipped());
  }
  if (result.counts.members_skipped() > 0) {
    fmt::print("Skipped {} tar members that are in no sample\n", result.counts.members_skipped());
  }
  if (result.counts.remainder_bytes_skipped() > 0) {
    fmt::print("Skipped {} bytes after the last whole rows of files\n",
               result.counts.remainder_bytes_skipped());
  }
  if (result.parts_missing > 0) fmt::print("Parts still to come: {}\n", result.parts_missing);
}

void Add(const Arguments& arguments) {
  AddOptions options = OptionsFor(arguments);
  Connection connection;
  const RuleOptions rules{.mode = RuleOptions::Mode::kDefer,
                          .sets = arguments.several_sets ? Sets::kSeveral : Sets::kOne,
                          .allowed = arguments.allowed};
  Inputs inputs = ListInputs(arguments.inputs, arguments.format,
                             {.rules = rules, .columns = arguments.columns});
  if (options.parts > 1)
    Inspect(
        Stage::kPartListed, rules,
        {.paths = arguments.inputs, .format_name = arguments.format, .columns = arguments.columns},
        inputs);
  if (arguments.in_place) RequirePlainFiles(inputs);
  CheckBeforeLoad(inputs);
  AddResult result;
  {
    ProgressBar bar;
    options.on_progress = [&bar, total = FileBytes(inputs)](uint64_t done) {
      bar.ShowBytes("loading", done, total);
    };
    result = connection.Run(LoadFiles(connection.api(), options, inputs, arguments.in_place));
  }
  if (!result.beyond_workers.empty()) {
    fmt::print(stderr,
               "eshuf: this file is no last copy, since the workers could not read it: {:?}\n",
               result.beyond_workers);
  }
  if (!arguments.json) {
    PrintAdded(options, inputs, result);
    return;
  }
  PrintJson({{"name", options.dataset},
             {"state", result.parts_missing == 0 ? "ready" : "uploading"},
             {"part", options.part},
             {"parts", options.parts},
             {"parts_missing", result.parts_missing},
             {"repeated", result.repeated},
             {"blocks_repaired", result.blocks_repaired},
             {"read_by", ReadBy(result)},
             {"format", inputs.format.name()},
             {"records", result.summary.digest().records()},
             {"bytes", result.summary.digest().bytes()},
             {"files", inputs.files.size()},
             {"files_left_out", inputs.files_left_out},
             {"blank_lines_skipped", result.counts.blank_lines_skipped()},
             {"headers_skipped", result.counts.headers_skipped()},
             {"header_notes", inputs.notes},
             {"members_skipped", result.counts.members_skipped()},
             {"remainder_bytes_skipped", result.counts.remainder_bytes_skipped()}});
}

Task<nlohmann::json> List(ApiClient& api, const Arguments& /*arguments*/) {
  return api.Get("/v1/datasets");
}

void ShowList(const nlohmann::json& listing) {
  std::vector<std::vector<std::string>> rows = {
      {"NAME", "RECORDS", "SIZE", "FORMAT", "ID", "STATE"}};
  for (const nlohmann::json& dataset : listing.at("datasets")) {
    rows.push_back({TextAt(dataset, "name"), TextAt(dataset, "records"),
                    FormatSize(dataset.at("bytes")), TextAt(dataset, "format"),
                    TextAt(dataset, "id"),
                    TextAt(dataset, "state") + (dataset.at("in_place") ? ", in place" : "") +
                        (dataset.at("cache") ? ", cache" : "")});
  }
  for (const nlohmann::json& upload : listing.at("uploads")) {
    rows.push_back({TextAt(upload, "name"), "-", "-", "-", TextAt(upload, "id"),
                    fmt::format("{}, {} of {} parts", TextAt(upload, "state"),
                                TextAt(upload, "parts_arrived"), TextAt(upload, "parts"))});
  }
  PrintTable(rows);
}

Task<nlohmann::json> Remove(ApiClient& api, const Arguments& arguments) {
  return api.Delete("/v1/datasets/" + PercentEncode(arguments.name));
}

void ShowRemoved(const nlohmann::json& removed) {
  fmt::print("Removed {}\n", TextAt(removed, "name"));
  std::vector<std::vector<std::string>> rows = {{"JOB", "TEAM", "SEED", "EPOCH", "STATE"}};
  const nlohmann::json holders = removed.value("held_by", nlohmann::json::array());
  for (const nlohmann::json& job : holders) {
    if (rows.size() > kHoldersShownMax) break;
    rows.push_back({job["job"], job["team"], job["seed"], TextAt(job, "epoch"), job["state"]});
  }
  if (!holders.empty()) {
    fmt::print("These epochs hold its records until `eshuf rm` removes them:\n");
    PrintTable(rows);
  }
  if (holders.size() > kHoldersShownMax) {
    fmt::print("and {} more, which `eshuf jobs --dataset {} --limit {}` lists\n",
               holders.size() - kHoldersShownMax, TextAt(removed, "id"), holders.size());
  }
  if (const int others = removed.value("held_by_others", 0); others != 0) {
    fmt::print(
        "Epochs of other teams that hold its records: {}. The administrator sees them with "
        "`eshuf jobs --dataset {}`\n",
        others, TextAt(removed, "id"));
  }
}

Task<nlohmann::json> Keep(ApiClient& api, const Arguments& arguments) {
  return api.Post("/v1/datasets/" + PercentEncode(arguments.name) + "/keep",
                  nlohmann::json::object());
}

void ShowKept(const nlohmann::json& kept) { fmt::print("Kept {}\n", TextAt(kept, "name")); }

}  // namespace

void AddDatasetCommands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* dataset = app.add_subcommand("dataset", "Add, list and remove a cluster's datasets");
  dataset->require_subcommand(1);

  CLI::App* add =
      dataset->add_subcommand("add", "Load files as a dataset, once for all its epochs");
  add->callback([arguments] { Add(*arguments); });
  add->add_flag("--json", arguments->json, "Print the result as JSON");
  add->add_option("NAME", arguments->name, "The dataset's name")->required();
  add->add_option("INPUT", arguments->inputs, "Files, folders, globs, s3:// URLs, or - for stdin")
      ->required();
  add->add_option("--format", arguments->format, "The format, if the file names do not settle it");
  AddColumnsOption(*add, arguments->columns);
  AddAllowOption(*add, arguments->allowed);
  add->add_flag("--several-sets", arguments->several_sets,
                "Read all files, even outputs beside other data, or copies of a file");
  add->add_flag("--in-place", arguments->in_place,
                "Only index plain files that all workers see; they must then never change");
  add->add_flag(
         "--cache", arguments->cache,
         "Keep one copy, and read lost data from the files again; they must then never change")
      ->excludes("--in-place");
  add->add_option("--part", arguments->part, "Add part I of N, with I from 0")->type_name("I/N");

  AddApiCommand(*dataset, "list", "List the datasets that you can use", arguments, List, ShowList);
  AddApiCommand(*dataset, "rm", "Remove a dataset; epochs made from it stay readable", arguments,
                Remove, ShowRemoved)
      .add_option("NAME", arguments->name, "The dataset's name")
      ->required();
  AddApiCommand(*dataset, "keep", "Let jobs use a removed dataset that a restore has brought back",
                arguments, Keep, ShowKept)
      .add_option("NAME", arguments->name, "The dataset's name, or TEAM/NAME")
      ->required();
}

}  // namespace eshuf
