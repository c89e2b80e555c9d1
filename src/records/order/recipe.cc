#include "records/order/recipe.h"

#include <nlohmann/json.hpp>

#include "records/order/job_key.h"
#include "records/order/mix_json.h"
#include "records/order/mixture.h"
#include "records/order/shards.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;
using Texts = std::vector<std::string>;

// Readers of version 1 would take a holdout by a key column for one by position.
constexpr uint64_t kFirstVersion = 1;
constexpr uint64_t kKeyColumnVersion = 2;

Recipe ParseFields(const Json& json) {
  const uint64_t version = CountAt(json, "eshuf_recipe");
  if (version < kFirstVersion || version > kKeyColumnVersion) {
    throw Error(ErrorKind::kInvalid, "its version needs a newer eshuf");
  }
  Recipe recipe{.seed = json.at("seed"),
                .epoch = CountAt(json, "epoch"),
                .mix = ParseMix(json.at("mix")),
                .format = json.at("format"),
                .header = json.value("header", ""),
                .types = json.value("types", ""),
                .categories = json.value("categories", ""),
                .zones = json.value("zones", Texts()),
                .read_as = json.value("read_as", json.at("format")),
                .columns = json.value("columns", Texts()),
                .skip_headers = json.value("skip_headers", std::set<std::string>()),
                .part_starts = json.value("part_starts", std::set<std::string>()),
                .keep_remainders = json.value("keep_remainders", std::set<std::string>())};
  MakeJobKey(recipe.seed, recipe.epoch);  // Checks the seed.
  if (json.contains("shards")) recipe.shards = CountAt(json, "shards");
  if (recipe.shards == 0 || recipe.shards > kShardsMax) {
    throw Error(ErrorKind::kInvalid, "`shards` must be from 1 to {}", kShardsMax);
  }
  const Json& sources = json.at("sources");
  if (sources.empty() || std::ssize(sources) != recipe.mix.sources_size()) {
    throw Error(ErrorKind::kInvalid, "`sources` and `mix` must list the same sources");
  }
  for (int index = 0; const Json& source : sources) {
    pb::Mixture::Source& mixed = *recipe.mix.mutable_sources(index++);
    mixed.set_name(source.at("name").get<std::string>());
    mixed.set_fingerprint(DigestIn(source));
    recipe.files.push_back(source.value("files", Texts()));
  }
  for (const Json& listed : json.value("earlier_names", Json::array())) {
    pb::Mixture::EarlierName& earlier = *recipe.mix.add_earlier_names();
    earlier.set_name(listed.at("name").get<std::string>());
    earlier.set_fingerprint(DigestIn(listed));
  }
  return recipe;
}

}  // namespace

Json RecipeJson(const Recipe& recipe) {
  const bool has_key_column = !recipe.mix.holdout_column().empty();
  Json json = {{"eshuf_recipe", has_key_column ? kKeyColumnVersion : kFirstVersion},
               {"seed", recipe.seed},
               {"epoch", recipe.epoch},
               {"format", recipe.format},
               {"mix", Json::parse(MixJson(recipe.mix))}};
  if (recipe.shards) json["shards"] = *recipe.shards;
  if (!recipe.header.empty()) json["header"] = recipe.header;
  if (!recipe.types.empty()) json["types"] = recipe.types;
  if (!recipe.categories.empty()) json["categories"] = recipe.categories;
  if (!recipe.skip_headers.empty()) json["skip_headers"] = recipe.skip_headers;
  if (!recipe.part_starts.empty()) json["part_starts"] = recipe.part_starts;
  if (!recipe.keep_remainders.empty()) json["keep_remainders"] = recipe.keep_remainders;
  if (!recipe.zones.empty()) json["zones"] = recipe.zones;
  if (recipe.read_as != recipe.format) json["read_as"] = recipe.read_as;
  if (!recipe.columns.empty()) json["columns"] = recipe.columns;
  for (size_t index = 0; const pb::Mixture::Source& source : recipe.mix.sources()) {
    json["sources"].push_back({{"name", source.name()},
                               {"records", source.records()},
                               {"digest", fmt::format("{:016x}", source.fingerprint())}});
    if (index < recipe.files.size()) json["sources"].back()["files"] = recipe.files[index++];
  }
  for (const pb::Mixture::EarlierName& earlier : recipe.mix.earlier_names()) {
    json["earlier_names"].push_back(
        {{"name", earlier.name()}, {"digest", fmt::format("{:016x}", earlier.fingerprint())}});
  }
  return json;
}

Recipe ParseRecipe(const Json& json) {
  if (!json.contains("eshuf_recipe")) {
    throw Error(ErrorKind::kInvalid, "not a recipe. `eshuf recipe JOB` prints one");
  }
  try {
    return ParseFields(json);
  } catch (const std::exception& error) {
    throw Error(ErrorKind::kInvalid, "the recipe cannot be read: {}", error.what());
  }
}

Texts SourceNamesOf(const Recipe& recipe) {
  Texts names;
  for (const pb::Mixture::Source& source : recipe.mix.sources()) names.push_back(source.name());
  return names;
}

}  // namespace eshuf
