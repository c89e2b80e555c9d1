#include "app/cli/mix_files.h"

#include <cerrno>
#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>
#include <utility>

#include "app/audit/whole_records.h"
#include "app/cli/connection.h"
#include "cluster/client/exclusions.h"
#include "records/order/exclusions.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

Recipe ReadRecipe(const std::string& path) {
  std::ifstream file(path);
  if (!file || (file.peek(), file.bad())) throw SystemError(errno, path);
  try {
    return ParseRecipe(Json::parse(file, nullptr, false));
  } catch (const Error& error) {
    throw Error(error.kind(), "{}: {}", path, error.what());
  }
}

EarlierEpoch FetchEarlier(const std::string& after, const LocalShuffleOptions& next) {
  EarlierEpoch earlier = ParseAfter(after);
  Connection cluster;
  const auto get = [&](const std::string& what) {
    return cluster.Run(cluster.api().Get(JobPath(earlier.job, what)));
  };
  earlier.recipe = ParseRecipe(get("recipe"));
  if (earlier.position) earlier.records = get("manifest").at("records");
  CheckCanFollow(earlier, next.seed, next.epoch);
  earlier.long_lists = cluster.Run(FetchLongLists(cluster.api(), earlier.job, earlier.recipe.mix));
  if (const uint64_t position = earlier.position.value_or(0); position > 0) {
    const Json last = get(fmt::format("positions/{}", position - 1));
    earlier.last_number = last.value("number", last.at("record"));
  }
  return earlier;
}

}  // namespace

void AddMixFileOptions(CLI::App& command, MixFiles& files) {
  command
      .add_option("--exclude", files.exclude,
                  "Leave out the records that its lines name, as SOURCE:NUMBER")
      ->type_name("FILE")
      ->allow_extra_args(false);
  command
      .add_option("--after", files.after,
                  "Go on with what that job has not given, or had not at that position")
      ->type_name("JOB[:POSITION]");
  command
      .add_option("--recipe", files.recipe,
                  "Make the epoch again that `eshuf recipe` has described")
      ->type_name("FILE")
      ->excludes("--seed", "--epoch", "--shards", "--after");
}

NumberSets ReadExclusions(std::span<const std::string> paths) {
  ExclusionReader reader;
  for (const std::string& path : paths) {
    uint64_t lines = 0;
    ForEachInputRecord(ListInputs({&path, 1}, "lines", {.sets = Sets::kSeveral}),
                       [&](std::string_view line) {
                         try {
                           ++lines;
                           reader.AddLine(line);
                         } catch (const Error& error) {
                           throw Error(error.kind(), "{}, line {}: {}", path, lines, error.what());
                         }
                       });
  }
  return reader.Finish();
}

void ReadMixFiles(const MixFiles& files, LocalShuffleOptions& options) {
  MixRequest& mix = options.mix;
  if (files.after) mix.after = std::make_shared<EarlierEpoch>(FetchEarlier(*files.after, options));
  if (!files.exclude.empty()) {
    // The list may be a pipe, so it is read only once the command will not be begun again.
    const auto excluded = std::make_shared<NumberSets>();
    mix.exclude = excluded;
    options.on_listed = [excluded, paths = files.exclude, next = options.on_listed] {
      *excluded = ReadExclusions(paths);
      next();
    };
  }
  if (files.recipe.empty()) return;
  mix.recipe = std::make_shared<Recipe>(ReadRecipe(files.recipe));
  options.seed = mix.recipe->seed;
  options.epoch = mix.recipe->epoch;
  options.shards = mix.recipe->shards;
}

Task<Json> SendMixFiles(ApiClient& api, const MixFiles& files) {
  Json fields = co_await SendExclusions(api, ReadExclusions(files.exclude));
  if (files.after) fields["after"] = *files.after;
  if (files.recipe.empty()) co_return fields;
  Recipe recipe = ReadRecipe(files.recipe);
  recipe.files.clear();  // They may be too many for a request.
  fields["recipe"] = RecipeJson(recipe);
  co_return fields;
}

}  // namespace eshuf
