// --exclude, --after and --recipe: the options of a mixture that name something to be read.
#pragma once

#include <CLI/CLI.hpp>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "app/cli/exclusion_files.h"
#include "local/shuffle.h"

namespace eshuf {

struct MixFiles {
  std::vector<std::string> exclude;
  std::optional<std::string> after;
  bool new_sources = false;
  bool same_sources = false;  // Only for `shuffle`.
  std::string recipe;
  std::vector<std::string> inputs_after_lists;
};

// The command has --seed, --epoch and --shards already. `files` must outlive it.
void AddMixFileOptions(CLI::App& command, MixFiles& files);

// The inputs that directly follow `--exclude FILE` in a command that has been parsed.
std::vector<std::string> InputsAfterLists(const CLI::App& command);

// For `shuffle`. A recipe also sets the seed, the epoch and the shards. Both arguments must stay
// where they are until the shuffle has ended.
void ReadMixFiles(const MixFiles& files, LocalShuffleOptions& options);

// For `submit`: --after, --new-sources and --recipe as fields of POST /v1/jobs.
nlohmann::json FieldsOf(const MixFiles& files);

}  // namespace eshuf
