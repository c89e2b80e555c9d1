#include "app/cli/cluster_shuffle.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "app/cli/api_command.h"
#include "app/cli/connection.h"
#include "app/cli/shuffle_holdings.h"
#include "app/cli/steps.h"
#include "app/launch/machine.h"
#include "cluster/client/exclusions.h"
#include "cluster/coordinator/catalog/records.h"
#include "local/mixer.h"
#include "records/files/storage.h"
#include "records/format/manifest.h"
#include "records/format/parquet_header.h"
#include "records/input/own_output.h"
#include "records/input/recipe_inputs.h"
#include "records/order/job_key.h"
#include "records/order/mixture.h"
#include "records/output/output_reader.h"
#include "records/s3/location.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

// Where the steps end on the progress bar. Each moves every byte once, but the job stays within
// the cluster.
constexpr double kLoadEnd = 0.4;
constexpr double kJobEnd = 0.6;

// Ends the name of a dataset that has the usual copies, since the workers cannot read its files.
constexpr std::string_view kStoredSuffix = "-stored";

enum class Folder : uint8_t { kEmpty, kUnfinished, kFinished };

Error Occupied(const std::string& folder, std::string_view by) {
  return {ErrorKind::kConflict,
          "{}: the output folder is not empty (it holds {}), and is never overwritten", folder, by};
}

// Refuses before the load what the export would refuse after it. Only the workers need the right to
// look, and the export has the last word.
Folder LookAtOutput(const std::string& path, const LocalShuffleOptions& options) {
  if (!IsS3Url(path)) RequireLocalPath(path);
  std::set<std::string> names = NamesIfAllowed(path).value_or(std::set<std::string>());
  names.erase("lost+found");
  if (names.empty()) return Folder::kEmpty;
  if (FindManifest(path)) {
    const Manifest manifest = ReadManifest(path);
    const bool may_be_ours =
        manifest.epoch == options.epoch &&
        options.shards.value_or(manifest.shards.size()) == manifest.shards.size();
    if (!may_be_ours) throw Occupied(path, "another manifest");
    return Folder::kFinished;
  }
  if (!names.contains(std::string(kNotesName))) throw Occupied(path, *names.begin());
  return Folder::kUnfinished;
}

uint64_t FileBytes(const Inputs& inputs) {
  uint64_t bytes = 0;
  for (const pb::InputFile& file : inputs.files) bytes += file.size();
  return bytes;
}

// Workers take shorter rows of Parquet than this process does.
bool IsRefusalOfCache(const Error& error, const pb::Format& format) {
  return error.kind() == ErrorKind::kInvalid &&
         (IsParquet(format) || std::string_view(error.what()).find("--cache") != std::string::npos);
}

class ClusterShuffle {
 public:
  ClusterShuffle(const LocalShuffleOptions& options, bool is_preview, ProgressBar& bar)
      : options_(options),
        bar_(&bar),
        path_(ExportPath(options.output)),
        holdings_(cluster_, path_),
        began_anew_(holdings_.empty()) {
    MakeJobKey(options.seed, options.epoch);  // Checks the seed.
    const Inputs inputs = ListForShuffle(options, /*as_sources=*/is_preview);
    format_ = inputs.format;
    result_ = {.files = inputs.files.size(),
               .files_left_out = inputs.files_left_out,
               .header_notes = inputs.notes};
    if (is_preview || !options.mix.empty()) {
      mixer_.emplace(options.mix, SourceNames(options), inputs, options.seed, options.epoch);
    }
    sources_.resize(mixer_ ? SourceNames(options).size() : 1, {.inputs = {.format = format_}});
    for (const pb::InputFile& file : inputs.files) {
      sources_[file.source()].inputs.files.emplace_back(file).clear_source();
      has_pipes_ |= file.stream();
    }
    for (Source& source : sources_) source.dataset = holdings_.DatasetName(source.inputs);
  }

  LocalShuffleResult Shuffle(bool seed_is_drawn) {
    seed_is_drawn_ = seed_is_drawn;
    folder_ = LookAtOutput(path_, options_);
    if (folder_ == Folder::kFinished && ReadManifest(path_).seed != options_.seed &&
        !(seed_is_drawn && holdings_.HasJobs())) {
      throw Occupied(path_, "another manifest");
    }
    try {
      MakeRoom();
      Load();
      const Json job = RunJob();
      bar_->BeginStep(kJobEnd, 1);
      ExportJob(
          cluster_,
          {.job = job.at("job"), .format = format_.name(), .path = path_, .zstd = options_.zstd},
          *bar_);
      NoteResult(job);
    } catch (const Error& error) {
      CleanUpAfter(error);
      throw;
    }
    holdings_.RemoveDatasetsBut({});
    return result_;
  }

  LocalShuffleResult Preview() {
    const std::set<std::string> earlier = holdings_.DatasetNames();
    try {
      Load();
      SettleMixture();
    } catch (const Error&) {
      holdings_.RemoveDatasetsBut(earlier);
      throw;
    }
    holdings_.RemoveDatasetsBut(earlier);
    result_.sources = mixer_->Expected();
    result_.plan = LikelyPlan();
    *result_.plan.mutable_mix() = mixer_->mix();
    return result_;
  }

 private:
  struct Source {
    Inputs inputs;
    std::string dataset{};
  };

  [[nodiscard]] std::vector<std::string> Datasets() const {
    std::vector<std::string> names;
    names.reserve(sources_.size());
    for (const Source& source : sources_) names.push_back(source.dataset);
    return names;
  }

  // An export that has begun can be finished only from its own job, which must therefore stay.
  void RequireNoOtherExport() const {
    if (folder_ != Folder::kUnfinished || !holdings_.HasJobs() || has_pipes_) return;
    throw Occupied(path_, "an unfinished shuffle of other inputs or with other flags");
  }

  // Removes what was loaded from inputs that have changed since.
  void MakeRoom() {
    if (holdings_.empty()) return;
    std::set<std::string> own;
    for (const Source& source : sources_) {
      const std::string stored = source.dataset + std::string(kStoredSuffix);
      own.insert({source.dataset, stored});
      if (holdings_.Dataset(source.dataset).is_null() && holdings_.Dataset(stored).is_null())
        RequireNoOtherExport();
    }
    if (folder_ == Folder::kEmpty) holdings_.RemoveDatasetsBut(own);
  }

  void Load() {
    double total = 1;
    for (const Source& source : sources_) total += static_cast<double>(FileBytes(source.inputs));
    for (double done = 0; Source & source : sources_) {
      const double before =
          std::exchange(done, done + static_cast<double>(FileBytes(source.inputs)));
      bar_->BeginStep(kLoadEnd * before / total, kLoadEnd * done / total);
      LoadSource(source);
    }
  }

  // The files are the durable copy, if the workers can read them.
  void LoadSource(Source& source) {
    const std::string stored = source.dataset + std::string(kStoredSuffix);
    if (holdings_.Dataset(stored).is_null()) {
      try {
        return LoadDataset(source, /*cache=*/true);
      } catch (const Error& error) {
        if (!IsRefusalOfCache(error, format_)) throw;
      }
    }
    source.dataset = stored;
    LoadDataset(source, /*cache=*/false);
  }

  void LoadDataset(const Source& source, bool cache) {
    if (const Json earlier = holdings_.Dataset(source.dataset);
        !earlier.is_null() && earlier.at("state") == "ready") {
      result_.knows_skipped = false;
      return;
    }
    const AddOptions options{.dataset = source.dataset, .cache = cache, .is_own_host = IsOwnHost};
    const pb::ReadCounts counts =
        LoadFiles(cluster_, options, source.inputs, /*in_place=*/false, *bar_).counts;
    result_.skipped.blank_lines += counts.blank_lines_skipped();
    result_.skipped.headers += counts.headers_skipped();
    result_.skipped.members += counts.members_skipped();
    result_.skipped.remainder_bytes += counts.remainder_bytes_skipped();
  }

  // Returns the long lists. A dry run of a job tells what its datasets hold.
  NumberSets SettleMixture() {
    const Json request{
        {"datasets", Datasets()}, {"seed", "0"}, {"several_sets", true}, {"dry_run", true}};
    const Json plain = cluster_.Run(cluster_.api().Post("/v1/jobs", request));
    for (size_t index = 0; index < sources_.size(); ++index) {
      const Json& source = plain.at("sources").at(index);
      counted_.push_back(
          {.whole = AmountOf(source.at("records"), source.at("bytes")),
           .fingerprint = StoredId(plain.at("dataset_digests").at(index).get<std::string>())});
    }
    return mixer_->SettleCounted(counted_);
  }

  [[nodiscard]] pb::OutputPlan LikelyPlan() const {
    Digest likely;
    for (const SourceAmount& source : mixer_->Expected()) {
      likely.Merge({.records = source.amount.records(), .bytes = source.amount.bytes()});
    }
    return PlanOutput(options_, format_, likely);
  }

  // A mixture is settled here, as the local command does it, and the job gets its recipe. So
  // sources go by their paths, and --after may name a folder.
  [[nodiscard]] Json RequestWith(const std::string& seed) const {
    Json request{{"datasets", Datasets()}, {"spare", false}};
    if (!mixer_) {
      request.update({{"seed", seed}, {"epoch", options_.epoch}});
      if (options_.shards) request["shards"] = *options_.shards;
      return request;
    }
    Recipe recipe{
        .seed = seed, .epoch = options_.epoch, .shards = options_.shards, .mix = mixer_->mix()};
    NoteFormat(format_, pb::InputFile::UNSTATED, recipe);
    recipe.mix.clear_earlier_names();
    for (size_t index = 0; pb::Mixture::Source & source : *recipe.mix.mutable_sources()) {
      source.set_name(sources_[index].dataset);
      source.set_fingerprint(counted_[index++].fingerprint);
    }
    request["recipe"] = RecipeJson(recipe);
    return request;
  }

  Json RunJob() {
    bar_->BeginStep(kLoadEnd, kJobEnd);
    NumberSets long_lists;
    if (mixer_) {
      for (auto& [hash, list] : SettleMixture()) long_lists[Hex(hash)] = std::move(list);
      static_cast<void>(LikelyPlan());  // The cluster checks no recipe's count of shards.
    }
    const std::string run = holdings_.RunName(RequestWith(seed_is_drawn_ ? "" : options_.seed));
    const Json earlier = holdings_.Job(run);
    if (earlier.is_null()) RequireNoOtherExport();
    if (holdings_.HasJobs() && folder_ == Folder::kEmpty) holdings_.RemoveJobsBut(run);
    if (seed_is_drawn_) {
      if (!earlier.is_null()) options_.seed = earlier.at("seed");
      bar_->Say(fmt::format("Drew the seed {}", options_.seed));
    }
    Json request = RequestWith(options_.seed);
    request["run"] = run;
    Json job = cluster_.Run(SubmitExcluding(cluster_.api(), request, std::move(long_lists)));
    if (!HasEnded(job)) {
      job = cluster_.Run(WaitForJob(cluster_.api(), job.at("job"), /*all_copies=*/false, *bar_));
    }
    CheckNotAborted(job);
    return job;
  }

  void NoteResult(const Json& job) {
    options_.shards = job.at("shards");
    result_.plan =
        PlanOutput(options_, format_, {.records = job.at("records"), .bytes = job.at("bytes")});
    if (!mixer_) return;
    *result_.plan.mutable_mix() = mixer_->mix();
    result_.sources = mixer_->Expected();
    for (size_t index = 0; SourceAmount & source : result_.sources) {
      const Json& taken = job.at("sources").at(index++);
      source.amount = AmountOf(taken.at("records"), taken.at("bytes"));
    }
  }

  // What an earlier run has loaded outlasts a typing error in this one.
  void CleanUpAfter(const Error& failure) {
    const bool would_fail_again =
        failure.kind() == ErrorKind::kInvalid || folder_ == Folder::kFinished || has_pipes_;
    try {
      if (began_anew_ && would_fail_again) return holdings_.RemoveDatasetsBut({});
      const std::string commands = holdings_.RemovalCommands();
      if (commands.empty()) return;
      bar_->Say(fmt::format(
          "What is done stays on the cluster, so that the same command can go on. To give up: {}",
          commands));
    } catch (const Error&) {
      bar_->Say("What is done may stay on the cluster, so that the same command can go on");
    }
  }

  LocalShuffleOptions options_;
  ProgressBar* bar_;
  std::string path_;
  Connection cluster_;
  ShuffleHoldings holdings_;
  bool began_anew_;
  bool seed_is_drawn_ = false;
  bool has_pipes_ = false;
  Folder folder_ = Folder::kEmpty;  // As this run found it.
  pb::Format format_;
  std::vector<Source> sources_;  // One for all inputs, unless they are mixed.
  std::optional<Mixer> mixer_;
  std::vector<MixSource> counted_;
  LocalShuffleResult result_;
};

}  // namespace

LocalShuffleResult ShuffleOnCluster(const LocalShuffleOptions& options, bool seed_is_drawn,
                                    ProgressBar& bar) {
  return ClusterShuffle(options, /*is_preview=*/false, bar).Shuffle(seed_is_drawn);
}

LocalShuffleResult PreviewOnCluster(const LocalShuffleOptions& options, ProgressBar& bar) {
  return ClusterShuffle(options, /*is_preview=*/true, bar).Preview();
}

}  // namespace eshuf
