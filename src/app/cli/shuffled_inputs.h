// What was shuffled, as `audit` and `show` are told it.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "app/cli/option_checks.h"
#include "records/format/manifest.h"
#include "records/format/parquet_header.h"
#include "records/input/input.h"
#include "records/input/recipe_inputs.h"

namespace eshuf {

struct ShuffledInputs {
  void AddOptions(CLI::App& command) {
    command.add_option("--input", paths, "What was shuffled, in the same order. A job needs none");
    command.add_option("--format", format, "Of the input. Default: the manifest's");
    AddColumnsOption(command, columns);
    command
        .add_option("--exclude", exclude,
                    "For a folder: the excluded records, if they are too many for its manifest")
        ->type_name("FILE")
        ->allow_extra_args(false);
  }

  // `output` is the epoch's format.
  [[nodiscard]] Inputs List(const Manifest& manifest, const pb::Format& output) const {
    Inputs inputs = ListSources(paths, format.empty() ? manifest.format : format,
                                {.rules = {.mode = RuleOptions::Mode::kOff}, .columns = columns});
    AcceptAsTheyAre(inputs);
    if (IsParquet(output)) inputs.format = output;  // For the version of its rows.
    return inputs;
  }

  std::vector<std::string> paths;
  std::string format;
  std::vector<std::string> columns;
  std::vector<std::string> exclude;
};

}  // namespace eshuf
