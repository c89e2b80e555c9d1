#include "cluster/coordinator/jobs/job_request.h"

#include <fnmatch.h>

#include <algorithm>
#include <limits>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "cluster/coordinator/catalog/jobs.h"
#include "cluster/coordinator/catalog/lists.h"
#include "cluster/coordinator/catalog/withheld.h"
#include "cluster/coordinator/http/fields.h"
#include "cluster/coordinator/jobs/admission.h"
#include "cluster/coordinator/jobs/mix_fields.h"
#include "cluster/coordinator/jobs/recipes.h"
#include "cluster/coordinator/jobs/run_name.h"
#include "cluster/coordinator/jobs/stored_lists.h"
#include "cluster/protocol/ids.h"
#include "records/format/megatron_index.h"
#include "records/format/tokens.h"
#include "records/input/holdout.h"
#include "records/input/input.h"
#include "records/input/recipe_inputs.h"
#include "records/order/exclusions.h"
#include "records/order/job_key.h"
#include "records/order/mixture.h"
#include "records/order/shards.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr uint64_t kExpirySecondsMax = uint64_t{100} * 365 * 24 * 3600;
constexpr uint64_t kKeepLastMax = 1000;
constexpr size_t kReadsAtOnce = 8;
constexpr size_t kNamesReadSinglyMax = 100;  // More could outlast the client's timeout.
constexpr size_t kPatternBytesMax = 500;

std::string SeedOf(const nlohmann::json& body) {
  const nlohmann::json seed = body.value("seed", nlohmann::json());
  if (seed.is_string()) return seed;
  if (seed.is_number_integer()) return seed.dump();
  throw Error(ErrorKind::kInvalid, "the seed is required, as a string or an integer");
}

pb::JobRecord ReadOptions(const nlohmann::json& body) {
  pb::JobRecord job;
  job.set_seed(SeedOf(body));
  job.set_epoch(NumberField(body, "epoch", 0, std::numeric_limits<uint64_t>::max()).value_or(0));
  job.set_shards(NumberField(body, "shards", 1, kShardsMax).value_or(0));
  job.set_expire_after_seconds(
      NumberField(body, "expire_after_seconds", 1, kExpirySecondsMax).value_or(0));
  job.set_keep_last(NumberField(body, "keep_last", 1, kKeepLastMax).value_or(0));
  job.set_run(RunField(body).value_or(""));
  for (const uint64_t input : ContinuesField(body)) job.add_continues(input);
  job.set_no_spare(FlagField(body, "spare") == false);
  job.set_for_export(FlagField(body, "for_export") == true);
  MakeJobKey(job.seed(), job.epoch());  // Checks the seed.
  return job;
}

pb::Format CommonFormat(const std::vector<StoredDataset>& inputs) {
  const StoredDataset& first = inputs.front();
  pb::Format format = first->contents().format();
  for (const StoredDataset& input : std::span(inputs).subspan(1)) {
    try {
      format = JoinFormats(format, input->contents().format());
    } catch (const Error& error) {
      throw Error(error.kind(), "datasets {} and {} cannot be shuffled as one: {}", first->name(),
                  input->name(), error.what());
    }
  }
  return format;
}

// A request whose datasets have been named, and perhaps found.
struct Draft {
  pb::JobRecord job;
  MixRequest mix;
  std::vector<MixSource> sources;
  std::vector<StoredDataset> inputs;  // One for each source. Until it is found, its revision is 0.
  std::map<std::string, std::vector<std::string>>
      matches{};             // What some patterns are to stand for.
  std::string as_written{};  // See SourcesAsWritten.
  std::optional<Consumed> consumed{};
  bool begins_run = true;  // False if its run is known to have other epochs.
  bool changes_mixture = false;
};

bool IsPattern(const MixSource& source) {
  return source.name.find_first_of("*?[") != std::string::npos;
}

void CheckCount(size_t datasets) {
  if (datasets > 0 && datasets <= kJobDatasetsMax) return;
  throw Error(ErrorKind::kInvalid, "datasets must name 1 to {} datasets", kJobDatasetsMax);
}

// A recipe stands for some of the fields.
nlohmann::json WithFieldsOf(const Recipe& recipe, nlohmann::json body) {
  for (const char* field : {"seed", "epoch", "shards"}) {
    if (body[field].is_null()) continue;
    throw Error(ErrorKind::kInvalid, "a recipe has its own {}, so give none beside it", field);
  }
  body.update({{"seed", recipe.seed}, {"epoch", recipe.epoch}});
  if (recipe.shards) body["shards"] = *recipe.shards;
  if (body["datasets"].empty()) body["datasets"] = SourceNamesOf(recipe);
  return body;
}

Draft ReadFields(const Principal& caller, const nlohmann::json& body, const MixRequest& mix) {
  Draft draft{.job = ReadOptions(body), .mix = mix};
  draft.job.set_team(caller.team.name());
  const auto names = TextsField(body, "datasets").value_or(std::vector<std::string>());
  CheckCount(names.size());
  for (const std::string& name : names) {
    if (name.size() > kPatternBytesMax) {
      throw Error(ErrorKind::kInvalid, "a dataset's name or pattern has {} bytes, and may have {}",
                  name.size(), kPatternBytesMax);
    }
    draft.sources.push_back({.name = name, .named_by = draft.sources.size()});
  }
  draft.inputs.resize(names.size());
  draft.consumed = ConsumedByDigest(body);
  draft.changes_mixture = FlagField(body, "changes_mixture") == true;
  std::vector<std::string> short_names = names;
  for (std::string& name : short_names) name = ShortName(name, draft.job.team(), draft.job.team());
  draft.as_written = SourcesAsWritten(short_names, mix);
  if (FlagField(body, "new_sources") == true && body.value("after", nlohmann::json()).is_null()) {
    throw Error(ErrorKind::kInvalid, "new_sources goes with after");
  }
  const nlohmann::json matches = body.value("matches", nlohmann::json::object());
  if (!matches.is_object())
    throw Error(ErrorKind::kInvalid, R"(matches must be like {{"web-*": ["web-de", "web-en"]}})");
  for (const auto& [pattern, value] : matches.items()) {
    if (auto matched = TextsField(matches, pattern)) draft.matches[pattern] = std::move(*matched);
  }
  return draft;
}

Draft ReadBody(const Principal& caller, const nlohmann::json& body) {
  CheckFields(body, {"datasets",
                     "seed",
                     "epoch",
                     "shards",
                     "expire_after_seconds",
                     "keep_last",  //
                     "spare",
                     "repeat",
                     "weights",
                     "size",
                     "records",
                     "max_repeat",
                     "holdout",
                     "holdout_by",
                     "only_holdout",
                     "consumed",
                     "dry_run",
                     "exclude",
                     "exclude_parts",
                     "exclude_hashes",
                     "after",
                     "recipe",
                     "matches",
                     "run",
                     "new_sources",
                     "several_sets",
                     "for_export",
                     "continues",
                     "changes_mixture"});
  const MixRequest mix = ReadMixFields(body);
  if (mix.recipe) return ReadFields(caller, WithFieldsOf(*mix.recipe, body), mix);
  return ReadFields(caller, body, mix);
}

// A pattern stands for the whole datasets that it matches, in the order of their names, less those
// that are `taken` by a name or an earlier pattern.
void AddMatches(const MixSource& pattern, std::span<const StoredDataset> visible,
                std::set<std::string>& taken, Draft& draft) {
  const bool with_team = pattern.name.find('/') != std::string::npos;
  const size_t before = draft.sources.size();
  const auto given = draft.matches.find(pattern.name);
  std::set<std::string> missing;
  if (given != draft.matches.end()) missing.insert(given->second.begin(), given->second.end());
  for (const StoredDataset& dataset : visible) {
    if (dataset->state() != pb::DatasetRecord::READY) continue;
    if (!with_team && dataset->team() != draft.job.team()) continue;
    const std::string name = (with_team ? dataset->team() + '/' : "") + dataset->name();
    if (fnmatch(pattern.name.c_str(), name.c_str(), FNM_PATHNAME) != 0) continue;
    if (given != draft.matches.end() && missing.erase(name) == 0) continue;
    if (!taken.insert(dataset->team() + '/' + dataset->name()).second) continue;
    draft.sources.push_back({.name = name, .named_by = pattern.named_by});
    draft.inputs.push_back(dataset);
  }
  if (!missing.empty()) {
    throw Error(ErrorKind::kNotFound, "there is no dataset {:.200}, for which {:.200} stood",
                *missing.begin(), pattern.name);
  }
  if (draft.sources.size() == before) {
    throw Error(ErrorKind::kNotFound,
                "no dataset matches {:.200}, other than any that the job has already",
                pattern.name);
  }
}

void FindInListing(std::span<const StoredDataset> visible, Draft& draft) {
  const auto full_name = [&](const MixSource& named) {
    return named.name.find('/') != std::string::npos ? named.name
                                                     : draft.job.team() + '/' + named.name;
  };
  std::map<std::string, const StoredDataset*> by_name;
  for (const StoredDataset& dataset : visible) {
    by_name[dataset->team() + '/' + dataset->name()] = &dataset;
  }
  draft.inputs.clear();
  std::set<std::string> taken;
  for (const MixSource& named : draft.sources) taken.insert(full_name(named));
  for (const MixSource& named : std::exchange(draft.sources, {})) {
    if (IsPattern(named)) {
      AddMatches(named, visible, taken, draft);
    } else {
      const auto found = by_name.find(full_name(named));
      draft.sources.push_back(named);
      draft.inputs.push_back(found == by_name.end() ? StoredDataset() : *found->second);
    }
    CheckCount(draft.sources.size());
  }
}

Task<> FindWhole(Datasets& datasets, const Principal& caller, const std::string& name,
                 StoredDataset& dataset) {
  if (dataset.revision == 0) dataset = co_await datasets.Find(caller, name);
  RequireNotWithheld(dataset.record);
  if (dataset->state() == pb::DatasetRecord::READY)
    co_return co_await datasets.AddHeader(dataset.record);
  const uint64_t arrived = co_await datasets.CountParts(OwnerId(dataset->id()));
  throw Error(ErrorKind::kConflict,
              "dataset {} is not whole yet: {} of its {} part(s) have arrived", name, arrived,
              dataset->parts());
}

JobRequest Completed(Draft draft) {
  const pb::Format format = CommonFormat(draft.inputs);
  draft.job.set_token_bytes(TokenBytesOf(format));
  CountSizeInBytes(draft.mix, draft.job.token_bytes());
  CheckHoldout(draft.mix, draft.sources, format);
  for (size_t index = 0; const StoredDataset& dataset : draft.inputs) {
    MixSource& source = draft.sources[index++];
    source.short_name = ShortName(source.name, draft.job.team(), draft.job.team());
    source.whole = AmountOf(dataset->contents().records(), dataset->contents().bytes());
  }
  pb::JobRecord& job = draft.job;
  if (draft.consumed) draft.mix.consumed = draft.consumed->StartsOf(draft.sources);
  pb::Mixture mix = ResolveMixture(draft.mix, draft.sources, job.epoch());
  if (draft.mix.recipe) RequireFormat(format, *draft.mix.recipe);
  NumberSets long_lists = AddExclusions(draft.mix, draft.sources, mix);
  CheckExclusions(draft.mix, ExcludedOf(mix, long_lists), draft.sources);
  if (draft.begins_run) CheckWeightsSurviveExclusions(draft.mix, draft.sources, mix, job.epoch());
  if (job.run().empty()) job.set_run(DefaultRunName(job.seed(), draft.as_written, mix));
  for (int index = 0; const StoredDataset& dataset : draft.inputs) {
    const uint64_t found = draft.sources[index].fingerprint;
    mix.mutable_sources(index++)->set_fingerprint(found != 0 ? found
                                                             : dataset->contents().fingerprint());
  }
  std::vector<uint64_t> digests;
  for (const StoredDataset& dataset : draft.inputs) {
    const uint64_t digest = dataset->contents().fingerprint();
    digests.push_back(digest != 0 ? digest : dataset->id());  // Early releases stored no digest.
  }
  job.set_input(InputOf(digests, mix));
  if (draft.changes_mixture) job.set_input(InputOfOneEpoch(job.input(), mix, job.epoch()));
  if (draft.consumed) draft.consumed->Add(mix);
  if (IsWorthKeeping(mix)) *job.mutable_mix() = mix;
  for (size_t index = 0; index < draft.inputs.size(); ++index) {
    const pb::Amount stored = AmountOf(0, BytesAsStored(draft.inputs[index]->contents()));
    pb::JobRecord::Input& input = *job.add_datasets();
    input.set_id(draft.inputs[index]->id());
    input.set_name(draft.sources[index].name);
    *input.mutable_amount() = LikelyAmount(mix, index, draft.sources[index].whole);
    job.set_records(job.records() + input.amount().records());
    job.set_bytes(job.bytes() + input.amount().bytes());
    job.set_input_bytes(job.input_bytes() + stored.bytes());
    job.set_coded_bytes(job.coded_bytes() + LikelyAmount(mix, index, stored).bytes());
  }
  if (!draft.mix.recipe) RequireRecordsForShards(format.name(), job.records(), job.shards());
  if (job.shards() == 0) {
    job.set_shards(DefaultShardCount(job.records(), job.bytes()));
    job.set_default_shards(job.has_mix());
  }
  return {.job = std::move(job),
          .inputs = std::move(draft.inputs),
          .long_lists = std::move(long_lists),
          .consumed_after = std::move(draft.consumed)};
}

Task<Draft> ReadAndFind(Host& host, Datasets& datasets, const Principal& caller,
                        const nlohmann::json& body) {
  Draft draft = ReadBody(caller, body);
  if (draft.sources.size() > kNamesReadSinglyMax || std::ranges::any_of(draft.sources, IsPattern)) {
    const std::vector<StoredDataset> visible = co_await datasets.List(caller);
    co_await host.Offload([&] { FindInListing(visible, draft); });
  }
  co_await ForEach(host, draft.inputs.size(), kReadsAtOnce, [&](size_t index) {
    return FindWhole(datasets, caller, draft.sources[index].name, draft.inputs[index]);
  });
  co_return draft;
}

// Once the earlier job has been removed, the same request must still find the job that it made.
Task<> AddAfter(CoordinatorContext& coordinator, const Principal& caller, nlohmann::json body,
                Draft& draft) {
  if (!body["after"].is_string())
    throw Error(ErrorKind::kInvalid, "after must be JOB or JOB:POSITION");
  const bool others_are_new = FlagField(body, "new_sources") == true;
  for (const char* field : {"dry_run", "run", "new_sources", "several_sets"}) body.erase(field);
  if (body.contains("exclude_hashes")) {  // It is one request, whether or not the lists were sent.
    body.erase("exclude_parts");
    body["exclude"] = Hex(Sha256(PackSets(*draft.mix.exclude)));
  }
  draft.job.set_after_request(Sha256(body.dump()));
  const std::string after = body["after"];
  Result<EarlierEpoch> earlier = co_await Try(FindEarlier(coordinator, caller, after, draft.job));
  if (earlier.Is(ErrorKind::kNotFound)) {
    const std::vector<StoredJob> jobs = co_await coordinator.catalog.jobs.List(draft.job.team());
    for (const StoredJob& job : jobs) {
      if (job->after_request() != draft.job.after_request() || IsAborted(job.record)) continue;
      draft.mix = {};
      draft.mix.recipe =
          std::make_shared<Recipe>(co_await RecipeOf(coordinator, caller, job.record));
      draft.mix.exclude = std::make_shared<NumberSets>(
          co_await GetLists(coordinator.host, coordinator.catalog.meta, job.record));
      co_return;
    }
  }
  earlier.value().others_are_new = others_are_new;
  draft.job.add_ancestors(StoredId(earlier.value().job));
  draft.mix.after = std::make_shared<EarlierEpoch>(std::move(earlier.value()));
}

// As for the inputs of `shuffle`, whoever gives several weights or repeats has counted the sets.
std::vector<DatasetInSet> SetsOf(const Draft& draft) {
  const size_t values = std::max(draft.mix.repeats.size(), draft.mix.weights.size());
  std::vector<DatasetInSet> sets;
  for (size_t index = 0; const MixSource& source : draft.sources) {
    const size_t counted = values == draft.sources.size() ? index : source.named_by;
    sets.push_back({source.name, draft.inputs[index++], values > 1 ? counted : 0});
  }
  return sets;
}

Task<bool> HasEpochs(Jobs& jobs, const pb::JobRecord& next) {
  co_return std::ranges::any_of(co_await jobs.List(next.team()), [&](const StoredJob& job) {
    return job->run() == next.run() && !IsAborted(job.record);
  });
}

}  // namespace

Task<JobRequest> ReadJobRequest(CoordinatorContext& coordinator, SharedFileCheck& shared_files,
                                const Principal& caller, const nlohmann::json& body) {
  Draft draft = co_await ReadAndFind(coordinator.host, coordinator.catalog.datasets, caller, body);
  co_await AddStoredLists(coordinator, draft.job.team(), body, draft.mix);
  if (!body.value("after", nlohmann::json()).is_null())
    co_await AddAfter(coordinator, caller, body, draft);
  if (draft.mix.exclude && !draft.mix.weights.empty() && HasNamedRun(draft.job))
    draft.begins_run = !co_await HasEpochs(coordinator.catalog.jobs, draft.job);
  const bool needs_fingerprints = draft.mix.NeedsFingerprints() || draft.consumed;
  const bool compares =
      needs_fingerprints ||
      (draft.mix.exclude && (draft.inputs.size() > 1 || HasFingerprints(*draft.mix.exclude)));
  for (size_t index = 0; compares && index < draft.inputs.size(); ++index) {
    draft.sources[index].fingerprint = co_await FingerprintOf(coordinator, draft.inputs[index]);
  }
  std::vector<DatasetInSet> sets;
  if (!draft.mix.recipe && FlagField(body, "several_sets") != true) sets = SetsOf(draft);
  JobRequest request;
  const auto complete = [&] { request = Completed(std::move(draft)); };
  if (needs_fingerprints || draft.mix.exclude) {
    co_await coordinator.host.Offload(complete);
  } else {
    complete();
  }
  // A job that exists is found even while the lists of its datasets' files cannot be read.
  const Result<> compared = co_await Try(shared_files.Check(std::move(sets)));
  if (compared.Is(ErrorKind::kUnavailable)) {
    if (co_await coordinator.catalog.jobs.FindSame(request.job)) co_return request;
  }
  if (!compared.ok()) throw Error(compared.error());
  co_return request;
}

Task<std::vector<StoredDataset>> FindJobInputs(Host& host, Datasets& datasets,
                                               const Principal& caller,
                                               const nlohmann::json& body) {
  co_return (co_await ReadAndFind(host, datasets, caller, body)).inputs;
}

std::optional<JobRequest> RecallJobRequest(const Datasets& datasets, const Principal& caller,
                                           const nlohmann::json& body) {
  for (const char* field : {"exclude", "exclude_parts", "exclude_hashes", "after", "recipe"}) {
    if (body.contains(field)) return std::nullopt;
  }
  Draft draft = ReadBody(caller, body);
  // Several datasets' files may have to be compared.
  if (draft.sources.size() > 1 || draft.consumed) return std::nullopt;
  std::optional<StoredDataset> dataset = datasets.Recall(caller, draft.sources[0].name);
  if (!dataset) return std::nullopt;
  draft.inputs[0] = std::move(*dataset);
  return Completed(std::move(draft));
}

void KeepDigitsOfSeed(std::string_view text, nlohmann::json& body) {
  constexpr std::string_view kName = "\"seed\"";
  const auto seed = body.find("seed");
  if (seed == body.end() || !seed->is_number_float()) return;
  for (size_t at = text.find(kName); at != std::string_view::npos; at = text.find(kName)) {
    text.remove_prefix(
        std::min(text.size(), text.find_first_not_of(": \t\r\n", at + kName.size())));
    const std::string_view digits = text.substr(0, text.find_first_not_of("-0123456789"));
    const bool whole = text.find_first_of(",} \t\r\n") == digits.size();
    if (whole && nlohmann::json::parse(digits, nullptr, false) == *seed) *seed = digits;
  }
}

}  // namespace eshuf
