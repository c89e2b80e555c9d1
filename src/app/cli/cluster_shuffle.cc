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
#include "cluster/client/load/coding_choice.h"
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
#include "records/output/shared_output.h"
#include "records/s3/location.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

// Where the steps end on the progress bar. Each moves every byte once, but the job stays within
// the cluster.
constexpr double kLoadEnd = 0.4;
constexpr double kJobEnd = 0.6;

// A dataset's name ends in the way in which it is kept: as a cache whose records are not coded, as
// a usual cache, or with the usual copies since the workers cannot read its files.
constexpr const char* kPlain = "-plain";
constexpr const char* kCached = "-cached";
constexpr const char* kStored = "-stored";

enum class Folder : uint8_t { kEmpty, kUnfinished, kFinished };

Error Occupied(const std::string& folder, std::string_view by) {
  return {ErrorKind::kConflict,
          "{}: the output folder is not empty (it holds {}), and is never overwritten", folder, by};
}

// A failed export tells only its message, and not the kind of its error.
bool IsOccupied(const Error& error) {
  return std::string_view(error.what()).find(": the output folder is not empty (") !=
         std::string_view::npos;
}

// Whether the cluster says that a job or a dataset does not exist.
bool IsLossOfData(const Error& error) {
  std::string_view message = error.what();
  if (message.starts_with("there is ")) message.remove_prefix(std::string_view("there is ").size());
  return message.starts_with("no job ") || message.starts_with("no dataset ") ||
         (message.starts_with("dataset ") && message.ends_with(" was removed"));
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
    RequireNoOtherShards(path, manifest);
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
        holdings_(cluster_, path_) {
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
    for (Source& source : sources_) source.stem = holdings_.DatasetName(source.inputs);
  }

  LocalShuffleResult Shuffle(bool seed_is_drawn) {
    seed_is_drawn_ = seed_is_drawn;
    folder_ = LookAtOutput(path_, options_);
    try {
      if (folder_ == Folder::kFinished && ReadManifest(path_).seed != options_.seed &&
          !(seed_is_drawn && holdings_.HasJobs())) {
        throw Occupied(path_, "another manifest");
      }
      MakeRoom();
      LoadWhereItFits();
      const Json job = RunJob();
      bar_->BeginStep(kJobEnd, 1);
      ExportJob(
          cluster_,
          {.job = job.at("job"), .format = format_.name(), .path = path_, .zstd = options_.zstd},
          *bar_);
      NoteResult(job);
    } catch (const Error& error) {
      CleanUpAfter(error);
      if (!IsLossOfData(error)) throw;
      // Only the job could tell whether a folder that is finished by now has this run's records.
      throw Error(error.kind(),
                  "{}: this command's data was removed from the cluster ({}), as when another "
                  "`shuffle --cluster` writes the same folder. Run it again to check or finish "
                  "the folder",
                  path_, error.what());
    }
    try {
      holdings_.RemoveDatasetsBut({});
    } catch (const Error& error) {
      throw Error(error.kind(), "{} is whole, but its data may still be on the cluster: {}", path_,
                  error.what());
    }
    return result_;
  }

  LocalShuffleResult Preview() {
    try {
      LoadWhereItFits();
    } catch (const Error&) {
      holdings_.RemoveAllButEarlier();
      throw;
    }
    holdings_.RemoveAllButEarlier();
    result_.sources = mixer_->Expected();
    result_.plan = PlanOutput(options_, format_, likely_);
    *result_.plan.mutable_mix() = mixer_->mix();
    return result_;
  }

 private:
  struct Source {
    Inputs inputs;
    std::string stem{};
    std::string dataset{};  // The stem, and the way in which it is kept.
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

  // What an earlier run has called the source's dataset, or "".
  [[nodiscard]] std::string EarlierName(const Source& source) const {
    for (const char* way : {kStored, kCached, kPlain}) {
      if (!holdings_.Dataset(source.stem + way).is_null()) return source.stem + way;
    }
    return "";
  }

  // Removes what was loaded from inputs that have changed since.
  void MakeRoom() {
    if (holdings_.empty()) return;
    std::set<std::string> own;
    for (const Source& source : sources_) own.insert(EarlierName(source));
    if (own.contains("")) RequireNoOtherExport();
    if (folder_ == Folder::kEmpty) holdings_.RemoveDatasetsBut(own);
  }

  // The size of the records is a guess until they are loaded, and so is that of a mixture. If they
  // turn out too large to stay plain, they are loaded again.
  void LoadWhereItFits() {
    uint64_t record_bytes = 0;
    for (const Source& source : sources_) record_bytes += RecordBytesLikelyMax(source.inputs);
    const auto disks = [this] { return cluster_.Run(FetchDiskCapacity(cluster_.api())); };
    const auto may_begin_anew = [this] {
      const auto is_plain = [](const Source& source) { return source.dataset.ends_with(kPlain); };
      return std::ranges::any_of(sources_, is_plain) && !holdings_.HasJobs() && !has_pipes_;
    };
    try {
      const DiskCapacity before = disks();
      // What an earlier run has loaded takes some of the room already.
      if (holdings_.empty() && !has_pipes_) plain_bytes_left_ = PlainBytesMax(before);
      Load(CodingPaysForOneEpoch(before, record_bytes) ? kCached : kPlain);
      if (!may_begin_anew() || HasRoomForEpoch(disks(), likely_.bytes)) return;
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kExhausted || !may_begin_anew()) throw;
    }
    bar_->Say(
        "The disks are too small for the plain records, so they are loaded again, compressed");
    holdings_.RemoveDatasetsBut({});
    result_.skipped = {};
    result_.knows_skipped = true;
    Load(kCached);
  }

  void Load(const char* way) {
    double total = 1;
    for (const Source& source : sources_) total += static_cast<double>(FileBytes(source.inputs));
    for (double done = 0; Source & source : sources_) {
      const double before =
          std::exchange(done, done + static_cast<double>(FileBytes(source.inputs)));
      bar_->BeginStep(kLoadEnd * before / total, kLoadEnd * done / total);
      source.dataset = EarlierName(source);
      if (source.dataset.empty()) source.dataset = source.stem + way;
      try {
        LoadDataset(source);
      } catch (const Error& error) {
        if (source.dataset.ends_with(kStored) || !IsRefusalOfCache(error, format_)) throw;
        source.dataset = source.stem + kStored;
        LoadDataset(source);
      }
    }
    Count();
  }

  void LoadDataset(const Source& source) {
    if (const Json earlier = holdings_.Dataset(source.dataset);
        !earlier.is_null() && earlier.at("state") == "ready") {
      result_.knows_skipped = false;
      return;
    }
    AddOptions options{.dataset = source.dataset,
                       .cache = !source.dataset.ends_with(kStored),
                       .plain = source.dataset.ends_with(kPlain),
                       .is_own_host = IsOwnHost};
    if (options.plain) options.plain_bytes_max = plain_bytes_left_;
    const AddResult added = LoadFiles(cluster_, options, source.inputs, /*in_place=*/false, *bar_);
    if (plain_bytes_left_)
      *plain_bytes_left_ -= std::min(*plain_bytes_left_, added.summary.digest().bytes());
    const pb::ReadCounts& counts = added.counts;
    result_.skipped.blank_lines += counts.blank_lines_skipped();
    result_.skipped.headers += counts.headers_skipped();
    result_.skipped.members += counts.members_skipped();
    result_.skipped.remainder_bytes += counts.remainder_bytes_skipped();
  }

  // A dry run of a job tells what the datasets hold, and the mixture follows from that.
  void Count() {
    const Json request{
        {"datasets", Datasets()}, {"seed", "0"}, {"several_sets", true}, {"dry_run", true}};
    const Json whole = cluster_.Run(cluster_.api().Post("/v1/jobs", request));
    likely_ = {.records = whole.at("records"), .bytes = whole.at("bytes")};
    if (!mixer_) return;
    counted_.clear();
    for (size_t index = 0; index < sources_.size(); ++index) {
      const Json& source = whole.at("sources").at(index);
      const std::string digest = whole.at("dataset_digests").at(index);
      counted_.push_back({.whole = AmountOf(source.at("records"), source.at("bytes")),
                          .fingerprint = StoredId(digest)});
    }
    long_lists_.clear();
    for (auto& [hash, list] : mixer_->SettleCounted(counted_))
      long_lists_[Hex(hash)] = std::move(list);
    likely_ = {};
    for (const SourceAmount& source : mixer_->Expected()) {
      likely_.Merge({.records = source.amount.records(), .bytes = source.amount.bytes()});
    }
  }

  // A mixture is settled here, as the local command does it, and the job gets its recipe. So
  // sources go by their paths, and --after may name a folder.
  [[nodiscard]] Json RequestWith(const std::string& seed) const {
    Json request{{"datasets", Datasets()}, {"spare", false}, {"for_export", true}};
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
    PlanOutput(options_, format_, likely_);  // The cluster checks no recipe's count of shards.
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
    Json job = cluster_.Run(SubmitExcluding(cluster_.api(), request, std::move(long_lists_)));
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
    const bool would_fail_again = failure.kind() == ErrorKind::kInvalid || IsOccupied(failure) ||
                                  folder_ == Folder::kFinished || has_pipes_;
    try {
      if (would_fail_again) holdings_.RemoveAllButEarlier();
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
  bool seed_is_drawn_ = false;
  bool has_pipes_ = false;
  Folder folder_ = Folder::kEmpty;  // As this run found it.
  pb::Format format_;
  std::vector<Source> sources_;  // One for all inputs, unless they are mixed.
  std::optional<Mixer> mixer_;
  std::vector<MixSource> counted_;
  std::optional<uint64_t> plain_bytes_left_;
  NumberSets long_lists_;
  Digest likely_;  // Only the size that the epoch is likely to have.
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
