#include "app/cli/mix_files.h"

#include <fnmatch.h>
#include <sys/mman.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "app/audit/earlier_folder.h"
#include "app/cli/connection.h"
#include "cluster/client/exclusions.h"
#include "cluster/client/read/job.h"
#include "records/files/storage.h"
#include "records/order/exclusions.h"
#include "records/output/output_reader.h"
#include "runtime/io/environment.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

Json ParseText(const std::string& text) {
  if (text.empty()) throw Error(ErrorKind::kInvalid, "not a recipe: the file is empty");
  try {
    return Json::parse(AsUtf8(text));
  } catch (const Json::exception& error) {
    const std::string_view cause = error.what();
    throw Error(ErrorKind::kInvalid, "not a recipe, which is JSON in UTF-8:{:.300}",
                cause.substr(cause.find(']') + 1));
  }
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

using Fingerprints = std::map<std::string, uint64_t>;

std::string LastOf(const std::string& path) { return path.substr(path.rfind('/') + 1); }

std::string PathOf(const std::string& input) {
  return RealPathOf(input.substr(0, input.find_last_not_of('/') + 1));
}

// By the input's last name, with as many of its extensions as fit.
std::optional<uint64_t> FindByName(const Fingerprints& by_name, const std::string& input) {
  std::filesystem::path last = LastOf(PathOf(input));
  while (last.has_extension() && !by_name.contains(last)) last = last.stem();
  return by_name.contains(last) ? std::optional(by_name.at(last)) : std::nullopt;
}

// Whether the glob matches the path or a folder above it. `**` is any number of folders.
bool Covers(const std::string& glob, const std::string& path) {
  const size_t at = (glob + "/").find("/**/");
  std::string head = glob.substr(0, at);
  for (; fnmatch(head.c_str(), path.c_str(), FNM_PATHNAME | FNM_LEADING_DIR) == 0; head += "/*") {
    if (at == std::string::npos || Covers(head + glob.substr(at + 3), path)) return true;
  }
  return false;
}

// By a path that the folder or glob covers.
std::optional<uint64_t> FindWithin(const Fingerprints& by_path, const std::string& given) {
  const std::string fixed = given.substr(0, given.find_first_of("*?["));
  for (auto at = by_path.lower_bound(fixed); at != by_path.end(); ++at) {
    const std::string& path = at->first;
    if (!path.starts_with(fixed)) break;
    if (path.starts_with(given + "/") || Covers(given, path)) return at->second;
  }
  return std::nullopt;
}

void AddEarlierNames(const Fingerprints& names, pb::Mixture& mix) {
  for (const auto& [name, fingerprint] : names) {
    pb::Mixture::EarlierName& earlier = *mix.add_earlier_names();
    earlier.set_name(name);
    earlier.set_fingerprint(fingerprint);
  }
}

// A job knows its sources as datasets, and here they are paths. An input stands for a dataset whose
// files it has, or once had. The other datasets may have moved, so there `data/web.txt` stands for
// `web`.
void AddInputsAsNames(std::span<const std::string> names, const Inputs& inputs,
                      const Json& resting_files, Recipe& recipe) {
  Fingerprints by_path;
  Fingerprints by_name;
  const auto add_files = [&](const std::vector<std::string>& files, uint64_t fingerprint) {
    for (const std::string& file : files) {
      by_path[file] = fingerprint;  // For a glob whose wildcard stands for a link.
      by_path[RealPathOf(file)] = fingerprint;
    }
  };
  // If a resting source's files are unknown, any input may be that source, so it becomes nameless.
  for (const auto& each : std::exchange(*recipe.mix.mutable_earlier_names(), {})) {
    by_name[LastOf(each.name())] = each.fingerprint();
    if (!resting_files.contains(each.name())) continue;
    add_files(resting_files.at(each.name()), each.fingerprint());
    *recipe.mix.add_earlier_names() = each;
  }
  for (size_t index = 0; const pb::Mixture::Source& source : recipe.mix.sources()) {
    by_name[LastOf(source.name())] = source.fingerprint();
    add_files(recipe.files[index++], source.fingerprint());
  }
  Fingerprints found;
  std::set<uint64_t> placed;
  for (const pb::InputFile& file : inputs.files) {
    const auto known = by_path.find(RealPathOf(file.path()));
    if (known == by_path.end() || file.stream()) continue;
    placed.insert(found[names[file.source()]] = known->second);
  }
  std::erase_if(by_path, [&](const auto& each) { return placed.contains(each.second); });
  Fingerprints named;
  for (const std::string& name : names) {
    for (const auto known : {FindByName(by_name, name), FindWithin(by_path, name),
                             FindWithin(by_path, PathOf(name))}) {
      if (known && !placed.contains(*known)) named[name] = *known;
    }
  }
  found.merge(named);
  AddEarlierNames(found, recipe.mix);
}

void LookUpJob(const LocalShuffleOptions& next, const Inputs& inputs, EarlierEpoch& earlier) {
  Connection cluster;
  const auto get = [&](const std::string& what) {
    return cluster.Run(cluster.api().Get(JobPath(earlier.job, what)));
  };
  const Json recipe = get("recipe?resting_files=1");
  earlier.recipe = ParseRecipe(recipe);
  AddInputsAsNames(next.inputs, inputs, recipe.at("resting_files"), earlier.recipe);
  if (earlier.position) earlier.records = get("manifest").at("records");
  CheckCanFollow(earlier, next.seed, next.epoch);
  earlier.long_lists = cluster.Run(FetchLongLists(cluster.api(), earlier.job, earlier.recipe.mix));
  if (const uint64_t position = earlier.position.value_or(0); position > 0) {
    const Json last = get(fmt::format("positions/{}", position - 1));
    earlier.last_number = last.value("number", last.at("record"));
  }
}

// The folder's own long lists may be those of the first few files.
void LookUpFolder(const LocalShuffleOptions& next, const Inputs& inputs, const MixFiles& files,
                  NumberSets* excluded, EarlierEpoch& earlier) {
  Manifest manifest = ReadManifest(earlier.job);
  const auto mix = MixWithStarts(manifest, ReadFile(JoinPath(earlier.job, kDatasetCardName)));
  if (!mix) {
    throw Error(ErrorKind::kInvalid,
                "{} does not say where its sources started, since eshuf 0.4.0 or earlier wrote it "
                "or it lacks {}. Write it again with the same command, or give --consumed instead",
                earlier.job, kDatasetCardName);
  }
  manifest.mix = *mix;
  if (const auto sources = ReadFile(JoinPath(earlier.job, kSourcesName))) {
    ReadSourcesText(*sources, manifest.mix);
  }
  earlier.recipe = {.seed = manifest.seed, .epoch = manifest.epoch, .mix = manifest.mix};
  earlier.records = manifest.records;
  CheckCanFollow(earlier, next.seed, next.epoch);
  std::span<const std::string> lists = files.exclude;
  for (; HasLongLists(manifest.mix) && !lists.empty(); lists = lists.first(lists.size() - 1)) {
    earlier.long_lists.merge(ByHash(ReadExclusions(lists)));
  }
  TraceFolder(manifest, inputs, next.memory_bytes.value_or(UINT64_MAX), earlier);
  if (!files.same_sources) RequireProvableSources(manifest, earlier.job);
  if (excluded == nullptr || !HasLongLists(manifest.mix)) return;
  // Those are inherited, also if their sources now rest or have other names.
  std::vector<NumberSet> unnamed = ExcludedOf(manifest.mix, earlier.long_lists);
  const NumberSets named = ByName(*excluded);
  for (int index = 0; index < manifest.mix.sources_size(); ++index) {
    if (named.contains(next.inputs.at(index))) unnamed[index] = {};
  }
  std::erase_if(*excluded, [&](const auto& given) {
    return std::ranges::count(next.inputs, ListedSource::Parse(given.first).name) == 0 &&
           TakeEqual(unnamed, given.second);
  });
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
      .add_flag("--new-sources", files.new_sources,
                "The sources that the run does not know are no copies of one that is left out")
      ->needs("--after");
  command
      .add_option("--recipe", files.recipe,
                  "Make the epoch again that `eshuf recipe` has described")
      ->type_name("FILE")
      ->excludes("--seed", "--epoch", "--shards", "--after");
}

std::vector<std::string> InputsAfterLists(const CLI::App& command) {
  std::vector<std::string> inputs;
  bool follows_list = false;
  for (size_t index = 0; const CLI::Option* option : command.parse_order()) {
    if (!option->get_positional()) {
      follows_list = option->check_lname("exclude");
      continue;
    }
    if (follows_list) inputs.push_back(option->results().at(index));
    ++index;
  }
  return inputs;
}

void ReadMixFiles(const MixFiles& files, LocalShuffleOptions& options) {
  MixRequest& mix = options.mix;
  const auto excluded = files.exclude.empty() ? nullptr : std::make_shared<NumberSets>();
  const auto earlier =
      files.after ? std::make_shared<EarlierEpoch>(ParseAfter(*files.after)) : nullptr;
  if (earlier) earlier->others_are_new = files.new_sources;
  mix.exclude = excluded;
  mix.after = earlier;
  // A list may be a pipe, so it is read only once the command will not be begun again.
  options.on_listed = [&files, &options, excluded, earlier,
                       next = options.on_listed](const Inputs& inputs) {
    if (excluded) {
      *excluded = ReadExclusions(files.exclude, inputs);
      for (const std::string& input : files.inputs_after_lists) RefuseIfList(input);
      RefuseListsAmong(inputs, options.inputs);
    }
    if (earlier) {
      NamesJob(earlier->job) ? LookUpJob(options, inputs, *earlier)
                             : LookUpFolder(options, inputs, files, excluded.get(), *earlier);
    }
    next(inputs);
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
  if (files.new_sources) fields["new_sources"] = true;
  if (files.recipe.empty()) return fields;
  Recipe recipe = ReadRecipe(files.recipe);
  recipe.files.clear();  // They may be too many for a request.
  recipe.skip_headers.clear();
  recipe.part_starts.clear();
  recipe.keep_remainders.clear();
  fields["recipe"] = RecipeJson(recipe);
  return fields;
}

}  // namespace eshuf
