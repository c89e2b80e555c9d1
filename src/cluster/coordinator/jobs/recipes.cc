#include "cluster/coordinator/jobs/recipes.h"

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <vector>

#include "cluster/coordinator/catalog/lists.h"
#include "cluster/coordinator/holdings/search.h"
#include "cluster/protocol/coding.h"
#include "cluster/protocol/digests.h"
#include "records/format/tokens.h"
#include "records/input/input.h"
#include "records/input/recipe_inputs.h"
#include "records/order/mixture.h"
#include "records/s3/location.h"

namespace eshuf {
namespace {

// All but the format and the files, which would need the datasets' documents.
Task<Recipe> OutlineOf(CoordinatorContext& coordinator, const pb::JobRecord& job,
                       std::vector<StoredDataset>& datasets) {
  if (IsAborted(job)) {
    throw Error(ErrorKind::kConflict, "job {} has no epoch: its state is {}", IdText(job.id()),
                StateName(job));
  }
  datasets = co_await DatasetsOf(coordinator, job);
  Recipe recipe{.seed = job.seed(), .epoch = job.epoch(), .mix = job.mix()};
  if (!IsActive(job) || !job.default_shards()) recipe.shards = job.shards();
  for (int index = 0; const StoredDataset& dataset : datasets) {
    if (!job.has_mix()) recipe.mix.add_sources()->set_repeat(kBillion);
    pb::Mixture::Source& source = *recipe.mix.mutable_sources(index);
    source.set_records(dataset->contents().records());
    source.set_name(job.datasets(index++).name());
    source.set_fingerprint(co_await FingerprintOf(coordinator, dataset));
  }
  co_return recipe;
}

// Whether remainders were dropped, from each of these records of a dataset on.
using DropsByRecord = std::map<uint64_t, bool, std::greater<>>;

Task<DropsByRecord> DropsOf(CoordinatorContext& coordinator, const StoredDataset& dataset,
                            const pb::Dataset& document) {
  DropsByRecord drops{{0, document.format().drop_remainder()}};
  if (dataset->parts() > 1) {
    const auto parts = co_await coordinator.catalog.datasets.Parts(OwnerId(dataset->id()));
    for (uint64_t first = 0; const pb::PartRecord& part : parts) {
      // The option of a part without records counts too, though for no record.
      const bool drop = part.contents().format().drop_remainder();
      if (drop || part.contents().records() > 0)
        drops[part.contents().records() > 0 ? first : UINT64_MAX] = drop;
      first += part.contents().records();
    }
  }
  for (uint64_t first = 0; const pb::DatasetFile& file : document.files()) {
    if (file.has_read_as()) drops[first] = file.read_as().drop_remainder();
    first += file.records();
  }
  co_return drops;
}

// Returns the highest of the ways in which their header rows were read.
pb::InputFile::HeaderRows AddFiles(const pb::Dataset& dataset, Recipe& recipe,
                                   const DropsByRecord& drops = {{0, true}}) {
  uint64_t records = 0;
  pb::InputFile::HeaderRows header_rows = pb::InputFile::UNSTATED;
  std::vector<std::string>& paths = recipe.files.emplace_back();
  pb::InputFile::HeaderRows of_part = pb::InputFile::UNSTATED;
  for (std::filesystem::path folder; const pb::DatasetFile& file : dataset.files()) {
    if (!file.working_folder().empty()) folder = file.working_folder();
    const std::string& path = file.source().path().empty() ? file.path() : file.source().path();
    const size_t first = paths.size();
    paths.insert(paths.end(), file.empty_before().begin(), file.empty_before().end());
    paths.push_back(path == "-" || IsS3Url(path) ? path : (folder / path).string());
    if (!file.working_folder().empty() && first > 0 && dataset.format().new_keys()) {
      recipe.part_starts.insert(paths[first]);
    }
    if (!file.working_folder().empty() || file.header_rows() != pb::InputFile::UNSTATED) {
      of_part = file.header_rows();
    }
    if (of_part == pb::InputFile::SKIPPED) recipe.skip_headers.insert(paths.back());
    if (!drops.lower_bound(records)->second) recipe.keep_remainders.insert(paths.back());
    records += file.records();
    header_rows = std::max(header_rows, of_part);
    paths.insert(paths.end(), file.empty_after().begin(), file.empty_after().end());
  }
  return header_rows;
}

}  // namespace

Task<uint64_t> FingerprintOf(CoordinatorContext& coordinator, const StoredDataset& dataset) {
  if (dataset->contents().fingerprint() != 0) co_return dataset->contents().fingerprint();
  const auto document = co_await OrUnavailable(FindDocument(coordinator, dataset));
  Digest digest;
  co_await coordinator.host.Offload([&] {
    for (const pb::Block& block : document->items())
      digest.Append(FromMessage(DecodedDigestOf(block)));
  });
  co_return digest.Fingerprint();
}

Task<Recipe> RecipeOf(CoordinatorContext& coordinator, const Principal& caller,
                      const pb::JobRecord& job) {
  std::vector<StoredDataset> datasets;
  Recipe recipe = co_await OutlineOf(coordinator, job, datasets);
  pb::Format format;
  bool drops_remainder = false;
  pb::InputFile::HeaderRows header_rows = pb::InputFile::UNSTATED;
  for (const StoredDataset& dataset : datasets) {
    const auto document = co_await OrUnavailable(FindDocument(coordinator, dataset));
    const pb::Format& own = document->rest().format();
    format = recipe.files.empty() ? own : JoinFormats(format, own);
    const DropsByRecord drops = co_await DropsOf(coordinator, dataset, document->rest());
    drops_remainder |= std::ranges::count(std::views::values(drops), true) > 0;
    Recipe unseen;
    const bool is_seen = caller.Sees(dataset.record);
    header_rows =
        std::max(header_rows, AddFiles(document->rest(), is_seen ? recipe : unseen, drops));
    if (!is_seen) recipe.files.emplace_back();
  }
  if (header_rows != pb::InputFile::KEPT) recipe.skip_headers.clear();
  if (!drops_remainder || TokenBytesOf(format) == 0) recipe.keep_remainders.clear();
  format.set_drop_remainder(drops_remainder);
  NoteFormat(format, header_rows, recipe);
  co_return recipe;
}

Task<FilesByName> RestingFiles(CoordinatorContext& coordinator, const Principal& caller,
                               const pb::Mixture& mix) {
  std::map<uint64_t, std::string> names;  // By fingerprint.
  for (const auto& earlier : mix.earlier_names()) {
    const auto fingerprint = &pb::Mixture::Source::fingerprint;
    if (std::ranges::count(mix.resting(), earlier.fingerprint(), fingerprint) > 0) {
      names[earlier.fingerprint()] = earlier.name();
    }
  }
  FilesByName files;
  if (names.empty()) co_return files;
  MetaStore& meta = coordinator.catalog.meta;
  const auto datasets = co_await ListRecords<pb::DatasetRecord>(meta, keys::Of(keys::kDatasets));
  for (const StoredDataset& dataset : datasets) {
    const auto name = names.find(dataset->contents().fingerprint());
    if (name == names.end() || !caller.Sees(dataset.record)) continue;
    const auto document = co_await OrUnavailable(FindDocument(coordinator, dataset));
    Recipe alone;
    AddFiles(document->rest(), alone);
    std::ranges::move(alone.files.front(), std::back_inserter(files[name->second]));
  }
  co_return files;
}

Task<EarlierEpoch> FindEarlier(CoordinatorContext& coordinator, const Principal& caller,
                               std::string after, const pb::JobRecord& next) {
  Jobs& jobs = coordinator.catalog.jobs;
  EarlierEpoch earlier = ParseAfter(after);
  Task<StoredJob> find =
      earlier.position ? jobs.FindCommitted(caller, earlier.job) : jobs.Find(caller, earlier.job);
  const StoredJob job = co_await std::move(find);
  std::vector<StoredDataset> datasets;
  earlier.recipe = co_await OutlineOf(coordinator, job.record, datasets);
  ShortenNames(job->team(), next.team(), earlier.recipe.mix);
  earlier.records = job->records();
  CheckCanFollow(earlier, next.seed(), next.epoch());
  earlier.long_lists = co_await GetLists(coordinator.host, coordinator.catalog.meta, job.record);
  if (const uint64_t position = earlier.position.value_or(0); position > 0) {
    earlier.last_number = co_await coordinator.number_at(JobId(job->id()), position - 1);
  }
  co_return earlier;
}

void ShortenNames(const std::string& speaker, const std::string& team, pb::Mixture& mix) {
  const auto shorten = [&](auto& all) {
    for (auto& each : all) each.set_name(ShortName(each.name(), speaker, team));
  };
  shorten(*mix.mutable_sources());
  shorten(*mix.mutable_earlier_names());
}

std::string ShortName(std::string name, const std::string& speaker, const std::string& team) {
  if (name.find('/') == std::string::npos) name = speaker + '/' + name;
  return name.starts_with(team + '/') ? name.substr(team.size() + 1) : name;
}

}  // namespace eshuf
