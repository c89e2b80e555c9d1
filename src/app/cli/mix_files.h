// --exclude, --after and --recipe: the options of a mixture that name something to be read.
#pragma once

#include <CLI/CLI.hpp>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "local/shuffle.h"
#include "records/order/number_set.h"

namespace eshuf {

struct MixFiles {
  std::vector<std::string> exclude;
  std::optional<std::string> after;
  std::string recipe;
};

// The command has --seed, --epoch and --shards already. `files` must outlive it.
void AddMixFileOptions(CLI::App& command, MixFiles& files);

// By the sources' names. Throws kInvalid, naming the file and the line.
NumberSets ReadExclusions(std::span<const std::string> paths);

// For `shuffle`. A recipe also sets the seed, the epoch and the shards. Both arguments must stay
// where they are until the shuffle has ended.
void ReadMixFiles(const MixFiles& files, LocalShuffleOptions& options);

// For `submit`: --after and --recipe as fields of POST /v1/jobs.
nlohmann::json FieldsOf(const MixFiles& files);

}  // namespace eshuf
