#include "app/cli/cluster_shuffle.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "app/cli/api_command.h"
#include "app/cli/connection.h"
#include "app/cli/shuffle_folder.h"
#include "app/cli/shuffle_holdings.h"
#include "app/cli/steps.h"
#include "app/launch/machine.h"
#include "cluster/client/exclusions.h"
#include "cluster/client/load/coding_choice.h"
#include "cluster/coordinator/catalog/jobs.h"
#include "cluster/coordinator/catalog/records.h"
#include "local/mixer.h"
#include "records/format/manifest.h"
#include "records/format/parquet_header.h"
#include "records/input/recipe_inputs.h"
#include "records/order/job_key.h"
#include "records/order/mixture.h"
#include "records/output/output_reader.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"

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

// Loads run side by side while they have no more files, or pieces of large ones, than this. A
// larger load keeps the cluster and this process busy by itself.
constexpr uint64_t kPiecesAtOnce = 32;
constexpr uint64_t kPieceBytes = 12 * kMiB;

uint64_t PiecesOf(const Inputs& inputs) {
  uint64_t pieces = 0;
  for (const pb::InputFile& file : inputs.files) {
    if (file.stream()) return kPiecesAtOnce;
    const bool is_whole = IsNamedAsCompressed(file);
    pieces += is_whole ? 1 : 1 + (file.size() / kPieceBytes);
  }
  return std::clamp<uint64_t>(pieces, 1, kPiecesAtOnce);
}

bool Mentions(const Error& error, std::string_view words) {
  return std::string_view(error.what()).find(words) != std::string_view::npos;
}

// A quota counts records before they are compressed.
bool IsLackOfDiskRoom(const Error& error) {
  return error.kind() == ErrorKind::kExhausted && !Mentions(error, " its quota of ");
}

// Whether the cluster says that a job or a dataset does not exist.
bool IsLossOfData(const Error& error) {
  std::string_view message = error.what();
  if (message.starts_with("there is ")) message.remove_prefix(std::string_view("there is ").size());
  return message.starts_with("no job ") || message.starts_with("no dataset ") ||
         (message.starts_with("dataset ") && message.ends_with(" was removed"));
}

// Workers take shorter rows of Parquet than this process does.
bool IsRefusalOfCache(const Error& error, const pb::Format& format) {
  return error.kind() == ErrorKind::kInvalid && (IsParquet(format) || Mentions(error, "--cache"));
}

class ClusterShuffle {
 public:
  ClusterShuffle(const LocalShuffleOptions& options, ProgressBar& bar)
      : options_(options), bar_(&bar), path_(ExportPath(options.output)) {
    MakeJobKey(options.seed, options.epoch);  // Checks the seed.
  }

  LocalShuffleResult Shuffle(bool seed_is_drawn) {
    seed_is_drawn_ = seed_is_drawn;
    const ShuffleLease lease(cluster_, {LeaseNameFor(OneSpelling(path_)), path_}, *bar_);
    folder_ = LookAtOutput(path_, options_);
    List(/*as_sources=*/!options_.mix.empty());
    holdings_ = std::make_unique<ShuffleHoldings>(cluster_, lease);
    try {
      if (!seed_is_drawn || !holdings_->HasJobs()) RequireFolderOfSeed();
      MakeRoom();
      LoadWhereItFits();
      const Json job = RunJob();
      is_exporting_ = true;
      bar_->BeginStep(kJobEnd, 1);
      ExportJob(
          cluster_,
          {.job = job.at("job"), .format = format_.name(), .path = path_, .zstd = options_.zstd},
          *bar_);
      NoteResult(job);
    } catch (const Error& error) {
      CleanUpAfter(error);
      if (!IsLossOfData(error)) throw;
      throw Error(error.kind(),
                  "{}: this command's data was removed from the cluster ({}). Run it again to "
                  "check or finish the folder",
                  path_, error.what());
    }
    try {
      holdings_->RemoveDatasetsBut({});
    } catch (const Error& error) {
      throw Error(error.kind(), "{} is whole, but its data may still be on the cluster: {}", path_,
                  error.what());
    }
    return result_;
  }

  LocalShuffleResult Preview() {
    List(/*as_sources=*/true);
    std::string subject = "a dry run of";
    for (const Source& source : sources_) subject += source.identity;
    const ShuffleLease lease(cluster_, {LeaseNameFor(subject)}, *bar_);
    holdings_ = std::make_unique<ShuffleHoldings>(cluster_, lease);
    try {
      LoadWhereItFits();
    } catch (const Error&) {
      holdings_->RemoveDatasetsBut({});
      throw;
    }
    holdings_->RemoveDatasetsBut({});
    result_.sources = mixer_->Expected();
    result_.plan = PlanOutput(options_, format_, likely_);
    *result_.plan.mutable_mix() = mixer_->mix();
    return result_;
  }

 private:
  struct Source {
    Inputs inputs;
    std::string identity{};
    std::string dataset{};  // Its stem, and the way in which it is kept.
    // A dataset from which the folder was begun. Only its records can tell if it is this source's.
    std::string counterpart{};
  };

  void List(bool as_sources) {
    options_.is_output = FilesOfFolder(path_);
    const Inputs inputs = ListForShuffle(options_, as_sources);
    format_ = inputs.format;
    result_ = {.files = inputs.files.size(),
               .files_left_out = inputs.files_left_out,
               .header_notes = inputs.notes};
    sources_.resize(as_sources ? SourceNames(options_).size() : 1, {.inputs = {.format = format_}});
    if (sources_.size() > kJobDatasetsMax) {
      throw Error(ErrorKind::kInvalid,
                  "each of the {} inputs is a source, and a cluster mixes at most {}. Give files "
                  "that belong together as one input, which is a folder or a quoted glob",
                  sources_.size(), kJobDatasetsMax);
    }
    if (as_sources)
      mixer_.emplace(options_.mix, SourceNames(options_), inputs, options_.seed, options_.epoch);
    for (const pb::InputFile& file : inputs.files) {
      sources_[file.source()].inputs.files.emplace_back(file).clear_source();
      has_pipes_ |= file.stream();
    }
    for (Source& source : sources_) source.identity = IdentityOf(source.inputs);
  }

  [[nodiscard]] std::vector<std::string> Datasets() const {
    std::vector<std::string> names;
    names.reserve(sources_.size());
    for (const Source& source : sources_) names.push_back(source.dataset);
    return names;
  }

  [[nodiscard]] std::string Stem(const Source& source) const {
    return holdings_->DatasetName(source.identity);
  }

  // For a run that has no earlier job to take a seed from.
  void RequireFolderOfSeed() const {
    if (folder_ == FolderState::kFinished && ReadManifest(path_).seed != options_.seed)
      throw OccupiedFolder(path_, "another manifest");
    if (folder_ == FolderState::kBegun && seed_is_drawn_) {
      throw OccupiedFolder(
          path_, "an unfinished shuffle, which goes on only if you give its seed with --seed");
    }
  }

  [[nodiscard]] Error OtherShuffle() const {
    return OccupiedFolder(path_, folder_ == FolderState::kBegun
                                     ? "an unfinished shuffle of other inputs or with other flags"
                                     : "another manifest");
  }

  // The earlier job whose shards are in the folder, or null. It must stay, for its own command.
  [[nodiscard]] Json JobOfFolder() {
    for (const Json& job : holdings_->jobs()) {
      if (folder_ == FolderState::kEmpty || job.at("state") != "committed") continue;
      if (folder_ == FolderState::kFinished ? job.at("seed") == ReadManifest(path_).seed
                                            : MayHaveClaimed(cluster_, job.at("job"), path_)) {
        return job;
      }
    }
    return {};
  }

  // What an earlier run has called the source's dataset, or "".
  [[nodiscard]] std::string EarlierName(const Source& source) const {
    for (const char* way : {kStored, kCached, kPlain}) {
      if (!holdings_->Dataset(Stem(source) + way).is_null()) return Stem(source) + way;
    }
    return "";
  }

  // Removes what was loaded from inputs that have changed since. If the folder was begun from that,
  // the inputs are compared with it instead: a pipe, or a file with a new link, may be the same.
  void MakeRoom() {
    if (holdings_->empty()) return;
    std::set<std::string> own;
    for (const Source& source : sources_) own.insert(EarlierName(source));
    if (folder_ != FolderState::kEmpty && !own.contains("")) return;
    const Json job = JobOfFolder();
    if (job.is_null()) return holdings_->RemoveDatasetsBut(own);
    if (job.at("datasets").size() != sources_.size()) throw OtherShuffle();
    for (size_t index = 0; Source & source : sources_) {
      const std::string name = job.at("datasets").at(index++);
      if (name == EarlierName(source)) continue;
      if (holdings_->Dataset(name).is_null()) throw OtherShuffle();
      source.counterpart = name;
    }
  }

  // The size of the records is a guess until they are loaded, and so is that of a mixture. If they
  // turn out too large to stay plain, they are loaded again.
  void LoadWhereItFits() {
    uint64_t record_bytes = 0;
    for (const Source& source : sources_) record_bytes += RecordBytesLikelyMax(source.inputs);
    const auto disks = [this] { return cluster_.Run(FetchDiskCapacity(cluster_.api())); };
    const auto may_begin_anew = [this] {
      const auto is_plain = [](const Source& source) { return source.dataset.ends_with(kPlain); };
      return std::ranges::any_of(sources_, is_plain) && !holdings_->HasJobs() && !has_pipes_;
    };
    try {
      const DiskCapacity before = disks();
      // What an earlier run has loaded takes some of the room already.
      if (holdings_->empty() && !has_pipes_) plain_bytes_left_ = PlainBytesMax(before);
      Load(CodingPaysForOneEpoch(before, record_bytes) ? kCached : kPlain);
      if (!may_begin_anew() || HasRoomForEpoch(disks(), likely_.bytes)) return;
    } catch (const Error& error) {
      if (!IsLackOfDiskRoom(error) || !may_begin_anew()) throw;
    }
    bar_->Say(
        "The disks are too small for the plain records, so they are loaded again, compressed");
    holdings_->RemoveDatasetsBut({});
    result_.skipped = {};
    result_.knows_skipped = true;
    Load(kCached);
  }

  [[nodiscard]] bool IsLoaded(const Source& source) const {
    const Json earlier = holdings_->Dataset(source.dataset);
    return !earlier.is_null() && earlier.at("state") == "ready" && source.counterpart.empty();
  }

  void Load(const char* way) {
    for (Source& source : sources_) {
      source.dataset = source.counterpart.empty() ? EarlierName(source) : source.counterpart;
      if (source.dataset.empty()) source.dataset = Stem(source) + way;
      if (!IsLoaded(source)) CheckBeforeLoad(source.inputs);
    }
    bar_->BeginStep(0, kLoadEnd);
    cluster_.Run(LoadTogether());
    Count();
  }

  // An input that is given twice has one dataset.
  Task<> LoadTogether() {
    uint64_t total_bytes = 0;
    std::map<std::string, Source*> firsts;  // By identity and dataset.
    std::vector<Source*> due;
    for (Source& source : sources_) {
      if (!firsts.try_emplace(source.identity + source.dataset, &source).second) continue;
      due.push_back(&source);
      total_bytes += FileBytes(source.inputs);
    }
    std::vector<Source*> twins;
    twins.reserve(sources_.size());
    for (const Source& source : sources_) twins.push_back(firsts[source.identity + source.dataset]);
    const ByteCounter progress = ShowOn(*bar_, "loading", total_bytes);
    Semaphore line(1);
    Semaphore pieces(kPiecesAtOnce);
    co_await ForEach(cluster_.host(), due.size(), kPiecesAtOnce,
                     [&](size_t index) { return LoadInTurn(*due[index], line, pieces, progress); });
    for (size_t index = 0; Source & source : sources_) source.dataset = twins[index++]->dataset;
  }

  Task<> LoadInTurn(Source& source, Semaphore& line, Semaphore& pieces,
                    const ByteCounter& progress) {
    std::vector<Semaphore::Permit> permits(PiecesOf(source.inputs));
    {
      const Semaphore::Permit first_in_line = co_await line.Acquire();
      for (Semaphore::Permit& permit : permits) permit = co_await pieces.Acquire();
    }
    AddOptions options{.is_own_host = IsOwnHost};
    options.pool_bytes = options.pool_bytes / kPiecesAtOnce * permits.size();
    options.on_progress = [&progress, most = uint64_t{0}](uint64_t done) mutable {
      if (done > most) progress(done - std::exchange(most, done));
    };
    const Result<> loaded = co_await Try(LoadDataset(source, options));
    if (loaded.ok()) co_return;
    const bool is_no_cache =
        !source.dataset.ends_with(kStored) && IsRefusalOfCache(loaded.error(), format_);
    if (!source.counterpart.empty()) {
      const bool differs =
          loaded.Is(ErrorKind::kConflict) && Mentions(loaded.error(), source.counterpart);
      throw differs || is_no_cache ? OtherShuffle() : loaded.error();
    }
    if (!is_no_cache) throw Error(loaded.error());
    source.dataset = Stem(source) + kStored;
    co_await LoadDataset(source, options);
  }

  // A load under the name of a counterpart only compares the records.
  Task<> LoadDataset(const Source& source, AddOptions options) {
    if (IsLoaded(source)) {
      result_.knows_skipped = false;
      co_return;
    }
    options.dataset = source.dataset;
    options.cache = !source.dataset.ends_with(kStored);
    options.plain = source.dataset.ends_with(kPlain);
    if (options.plain) options.plain_bytes_max = plain_bytes_left_;
    const AddResult added =
        co_await LoadFiles(cluster_.api(), options, source.inputs, /*in_place=*/false);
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
    std::string run = holdings_->RunName(RequestWith(""));
    Json earlier = holdings_->Job(run);
    // A run may be given the seed that an earlier one drew.
    if (!seed_is_drawn_ && (earlier.is_null() || earlier.at("seed") != options_.seed)) {
      run = holdings_->RunName(RequestWith(options_.seed));
      earlier = holdings_->Job(run);
    }
    if (earlier.is_null()) {
      if (!JobOfFolder().is_null()) throw OtherShuffle();
      RequireFolderOfSeed();
    }
    if (holdings_->HasJobs() && (earlier.is_null() || folder_ == FolderState::kEmpty))
      holdings_->RemoveJobsBut(run);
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

  // What an earlier run has loaded outlasts a typing error in this one. Once the export may have
  // begun, only the job has the seed that was drawn, and the records that came from a pipe.
  void CleanUpAfter(const Error& failure) {
    const bool is_of_no_use =
        IsOccupiedFolder(failure) || folder_ == FolderState::kFinished ||
        (!is_exporting_ && (failure.kind() == ErrorKind::kInvalid || has_pipes_));
    try {
      if (is_of_no_use) holdings_->RemoveAllButEarlier();
      const std::string commands = holdings_->RemovalCommands();
      if (commands.empty()) return;
      bar_->Say(fmt::format(
          "What {} stays on the cluster for a week, so that {} command can go on. To give up: {}",
          is_of_no_use ? "an earlier run has done" : "is done", is_of_no_use ? "its" : "the same",
          commands));
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kConflict) return;  // It is another run's by now.
      bar_->Say("What is done may stay on the cluster, so that the same command can go on");
    }
  }

  LocalShuffleOptions options_;
  ProgressBar* bar_;
  std::string path_;
  Connection cluster_;
  std::unique_ptr<ShuffleHoldings> holdings_;  // Once it has the lease.
  bool seed_is_drawn_ = false;
  bool has_pipes_ = false;
  bool is_exporting_ = false;
  FolderState folder_ = FolderState::kEmpty;  // As this run found it.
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
  return ClusterShuffle(options, bar).Shuffle(seed_is_drawn);
}

LocalShuffleResult PreviewOnCluster(const LocalShuffleOptions& options, ProgressBar& bar) {
  return ClusterShuffle(options, bar).Preview();
}

}  // namespace eshuf
