// All that is needed to make an epoch again, given its sources. docs/recipes.md gives the fields.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "records/order/mixture.pb.h"

namespace eshuf {

struct Recipe {
  std::string seed;
  uint64_t epoch = 0;
  std::optional<uint64_t> shards;  // Unless it is the default, and not yet known.
  pb::Mixture mix;                 // It has every source, with its name and fingerprint.
  std::string format;              // As in the manifest.
  std::string header;              // Its hash, if the format has one.
  std::string types{};       // Of Parquet: a hash of all that gives a row's bytes their meaning.
  std::string categories{};  // Of Parquet: a hash of the values that each code stands for.
  std::vector<std::string> zones{};  // Of Parquet's timestamps, as far as they are known.

  // The rest only says how to read the sources again.
  std::vector<std::vector<std::string>> files{};  // Of each source.
  std::string read_as{};                          // A value of --format.
  std::vector<std::string> columns{};
  std::set<std::string> skip_headers{};  // Files that are read so, though `read_as` keeps headers.
  std::set<std::string> part_starts{};   // With new keys: the first file of each later part.
  std::set<std::string> keep_remainders{};  // Files that are read so, though `read_as` drops them.
};

nlohmann::json RecipeJson(const Recipe& recipe);
Recipe ParseRecipe(const nlohmann::json& json);  // Throws kInvalid.

std::vector<std::string> SourceNamesOf(const Recipe& recipe);

}  // namespace eshuf
