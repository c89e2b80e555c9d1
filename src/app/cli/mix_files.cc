#include "app/cli/mix_files.h"

#include <sys/mman.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <iterator>
#include <memory>
#include <nlohmann/json.hpp>
#include <utility>

#include "app/audit/earlier_folder.h"
#include "app/audit/whole_records.h"
#include "app/cli/connection.h"
#include "cluster/client/exclusions.h"
#include "records/order/exclusions.h"
#include "records/output/output_reader.h"
#include "runtime/io/environment.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

// Of UTF-16, as PowerShell writes it. Other characters then name no source, and so are refused.
std::string AsciiOf(std::string_view wide) {
  std::string text(wide);
  std::erase(text, '\0');
  return text;
}

// PowerShell's `>` writes UTF-16.
Json ParseText(const std::string& text) {
  if (!text.starts_with("\xff\xfe")) return Json::parse(text, nullptr, false);
  std::u16string wide(text.size() / 2, u' ');
  std::memcpy(wide.data(), text.data(), 2 * wide.size());
  return Json::parse(wide, nullptr, false);
}

Recipe ReadRecipe(const std::string& path) {
  std::ifstream file(path == "-" ? "/dev/stdin" : path);
  if (!file || (file.peek(), file.bad())) throw SystemError(errno, path);
  try {
    return ParseRecipe(ParseText(std::string(std::istreambuf_iterator(file), {})));
  } catch (const Error& error) {
    throw Error(error.kind(), "{}: {}", path, error.what());
  }
}

// The recipe says what the input is, and for Parquet the command then begins again in another
// program. That one inherits a copy, since a pipe would be empty by then.
Recipe ReadRecipeOnce(const std::string& path) {
  constexpr const char* kCopy = "ESHUF_RECIPE_COPY";
  if (const char* copy = std::getenv(kCopy)) return ReadRecipe(copy);
  Recipe recipe = ReadRecipe(path);
  const std::string copy = fmt::format("/proc/self/fd/{}", memfd_create("recipe", 0));
  if (!(std::ofstream(copy) << RecipeJson(recipe) << std::flush)) throw SystemError(errno, copy);
  SetOwnVariable(kCopy, copy.c_str());
  return recipe;
}

void LookUpJob(const LocalShuffleOptions& next, EarlierEpoch& earlier) {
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
}

// The folder's own long lists may be those of the first few files.
void LookUpFolder(const LocalShuffleOptions& next, std::span<const std::string> lists,
                  EarlierEpoch& earlier) {
  const Manifest manifest = ReadManifest(earlier.job);
  earlier.recipe = {.seed = manifest.seed, .epoch = manifest.epoch, .mix = manifest.mix};
  earlier.records = manifest.records;
  CheckCanFollow(earlier, next.seed, next.epoch);
  for (; HasLongLists(manifest.mix) && !lists.empty(); lists = lists.first(lists.size() - 1)) {
    earlier.long_lists.merge(ByHash(ReadExclusions(lists)));
  }
  TraceFolder(
      manifest,
      ListSources(next.inputs, next.format, {.sets = Sets::kSeveral, .columns = next.columns}),
      earlier);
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
    bool is_utf16 = false;
    ForEachInputRecord(
        ListInputs({&path, 1}, "lines", {.sets = Sets::kSeveral}), [&](std::string_view line) {
          try {
            if (++lines == 1)
              is_utf16 = line.starts_with("\xff\xfe") || line.starts_with("\xfe\xff");
            is_utf16 ? reader.AddLine(AsciiOf(line.substr(lines == 1 ? 2 : 0)))
                     : reader.AddLine(line);
          } catch (const Error& error) {
            throw Error(error.kind(), "{}, line {}: {}", path, lines, error.what());
          }
        });
  }
  return reader.Finish();
}

void ReadMixFiles(const MixFiles& files, LocalShuffleOptions& options) {
  MixRequest& mix = options.mix;
  const auto excluded = files.exclude.empty() ? nullptr : std::make_shared<NumberSets>();
  const auto earlier =
      files.after ? std::make_shared<EarlierEpoch>(ParseAfter(*files.after)) : nullptr;
  mix.exclude = excluded;
  mix.after = earlier;
  // A list may be a pipe, so it is read only once the command will not be begun again.
  options.on_listed = [&files, &options, excluded, earlier, next = options.on_listed] {
    if (excluded) *excluded = ReadExclusions(files.exclude);
    if (earlier) {
      NamesJob(earlier->job) ? LookUpJob(options, *earlier)
                             : LookUpFolder(options, files.exclude, *earlier);
    }
    next();
  };
  if (files.recipe.empty()) return;
  mix.recipe = std::make_shared<Recipe>(ReadRecipeOnce(files.recipe));
  options.seed = mix.recipe->seed;
  options.epoch = mix.recipe->epoch;
  options.shards = mix.recipe->shards;
}

Json FieldsOf(const MixFiles& files) {
  Json fields = Json::object();
  if (files.after) fields["after"] = *files.after;
  if (files.recipe.empty()) return fields;
  Recipe recipe = ReadRecipe(files.recipe);
  recipe.files.clear();  // They may be too many for a request.
  fields["recipe"] = RecipeJson(recipe);
  return fields;
}

}  // namespace eshuf
