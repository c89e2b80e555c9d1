// Where the records of an epoch came from.
#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "cluster/coordinator/api/read/services.h"
#include "cluster/coordinator/holdings/search.h"
#include "cluster/coordinator/jobs/recipes.h"
#include "cluster/reader/numbers.h"
#include "records/order/exclusions.h"
#include "records/order/mixture.h"
#include "records/order/shards.h"

namespace eshuf {
namespace {

constexpr uint64_t kOriginsPerAnswerMax = 16'384;

using Json = nlohmann::json;
using DatasetDocuments = std::vector<std::shared_ptr<const PackedDataset>>;

struct PlacedRow : RecordRow {
  uint64_t position;
  uint64_t byte;  // Among the epoch's record bytes.
};

// Names records by their numbers. It takes long for many files, so it runs through Host::Offload.
class Origins {
 public:
  Origins(const CommittedEpoch& epoch, const DatasetDocuments& datasets,
          std::vector<uint64_t> fingerprints)
      : job_(&epoch.job),
        layout_(epoch.layout),
        first_numbers_(FirstNumbers(job_->mix())),
        fingerprints_(std::move(fingerprints)) {
    uint64_t records = 0;
    for (int dataset = 0; const auto& document : datasets) {
      dataset_firsts_.push_back(records);
      for (const pb::DatasetFile& file : document->rest().files()) {
        files_.push_back({.end = records += file.records(), .dataset = dataset, .file = &file});
      }
      ++dataset;
    }
  }

  // The dataset is named as `team` must name it.
  [[nodiscard]] Json Of(const PlacedRow& row, const std::string& team) const {
    const uint64_t shard = ShardAt(layout_->records(), row.position, layout_->shards());
    Json origin{{"position", row.position},
                {"bytes", row.size},
                {"shard", ShardName(layout_->epoch().format(), shard)},
                {"record_in_shard", row.position - layout_->ShardPosition(shard)}};
    uint64_t record = row.number;  // In the datasets, end to end.
    if (job_->has_mix()) {
      const Appearance appearance = AppearanceOf(job_->mix(), first_numbers_, row.number);
      origin.update({{"number", row.number}, {"appearance", appearance.earlier}});
      record = dataset_firsts_.at(appearance.source) + appearance.index;
    }
    const auto found = std::ranges::upper_bound(files_, record, {}, &File::end);
    if (found == files_.end()) {
      throw Error(ErrorKind::kCorrupt, "the datasets' files have fewer records than the epoch");
    }
    std::string name = job_->datasets(found->dataset).name();
    if (team != job_->team()) name = ShortName(name, job_->team(), team);
    const uint64_t number = record - dataset_firsts_[found->dataset];
    const ListedSource source{.name = name, .fingerprint = fingerprints_[found->dataset]};
    origin.update({{"record", record},
                   {"dataset", name},
                   {"record_in_dataset", number},
                   {"exclusion", fmt::format("{}:{}", source.Text(), number)},
                   {"file", found->file->path()},
                   {"record_in_file", record - (found->end - found->file->records())}});
    if (const uint64_t token_bytes = job_->token_bytes(); token_bytes > 0) {
      origin.update({{"first_token", row.byte / token_bytes}, {"tokens", row.size / token_bytes}});
    }
    return origin;
  }

 private:
  struct File {
    uint64_t end;  // The number after that of its last record.
    int dataset;
    const pb::DatasetFile* file;
  };

  const pb::JobRecord* job_;
  const EpochLayout* layout_;
  std::vector<uint64_t> first_numbers_;
  std::vector<uint64_t> fingerprints_;  // Of the datasets.
  std::vector<uint64_t> dataset_firsts_;
  std::vector<File> files_;
};

// The position of the record that holds one of the epoch's bytes.
Task<uint64_t> PositionAt(EpochReader& reader, uint64_t byte) {
  PlacedSegment placed = co_await reader.AtByte(byte);
  uint64_t position = placed.first_position;
  for (uint64_t end = placed.end_position(); end - position > 1;) {
    const uint64_t middle = position + ((end - position) / 2);
    const SegmentSlice slice = co_await reader.ReadRows(placed, middle, 1);
    (placed.first_byte + slice.offset <= byte ? position : end) = middle;
  }
  co_return position;
}

// JSON objects with commas between them, since a tree of them would take far more memory.
Task<std::string> OriginsOf(ReadContext& reads, const CommittedEpoch& epoch, EpochReader& reader,
                            uint64_t begin, uint64_t end, const Principal& caller) {
  std::vector<PlacedRow> rows;
  for (uint64_t position = begin; position < end;) {
    PlacedSegment placed = co_await reader.AtPosition(position);
    const SegmentSlice slice =
        co_await reader.ReadRows(placed, position, std::min(end, placed.end_position()) - position);
    for (uint64_t byte = placed.first_byte + slice.offset; const RecordRow& row : slice.rows) {
      rows.push_back({row, position++, std::exchange(byte, byte + row.size)});
    }
  }
  const DatasetDocuments datasets = co_await reads.epochs.Datasets(epoch.job);
  std::vector<uint64_t> fingerprints;
  const std::vector<StoredDataset> stored = co_await DatasetsOf(reads.coordinator, epoch.job);
  fingerprints.reserve(stored.size());
  for (const StoredDataset& dataset : stored) {
    fingerprints.push_back(co_await FingerprintOf(reads.coordinator, dataset));
  }
  std::string text;
  co_await reads.coordinator.host.Offload([&] {
    const Origins origins(epoch, datasets, std::move(fingerprints));
    for (const PlacedRow& row : rows) {
      if (!text.empty()) text += ',';
      text +=
          origins.Of(row, caller.team.name()).dump(-1, ' ', false, Json::error_handler_t::replace);
    }
  });
  co_return text;
}

HttpResponse AnswerWith(std::string json) {
  return {.headers = {{"content-type", "application/json"}}, .body = std::move(json) + '\n'};
}

Task<HttpResponse> GetOrigin(ReadContext& reads, const SegmentLocator& locator,
                             const ApiCall& call) {
  const CommittedEpoch epoch = co_await reads.epochs.Find(call);
  const uint64_t records = epoch.layout->records();
  const uint64_t position = ParseWholeNumber(call.arguments[1]).value_or(records);
  if (position >= records) {
    throw Error(ErrorKind::kInvalid, "positions count from 0, and this epoch has {} records",
                records);
  }
  EpochReader reader(reads.coordinator.fleet.rpc, locator, {.job = JobId(epoch.job.id())});
  co_return AnswerWith(
      co_await OriginsOf(reads, epoch, reader, position, position + 1, call.caller));
}

// The bytes of one of the sequences that the request counts, or 0 if it counts positions.
uint64_t SequenceBytes(const HttpRequest& request, const CommittedEpoch& epoch) {
  if (!request.query.contains("sequence_length")) return 0;
  const uint64_t length = QueryNumber(request, "sequence_length", 0);
  if (length == 0 || length > UINT32_MAX) {
    throw Error(ErrorKind::kInvalid, "a sequence has from 1 to {} tokens", UINT32_MAX);
  }
  return length * RequireTokenBytes(epoch);
}

Task<HttpResponse> GetOrigins(ReadContext& reads, const SegmentLocator& locator,
                              const ApiCall& call) {
  const CommittedEpoch epoch = co_await reads.epochs.Find(call);
  const uint64_t bytes = epoch.layout->record_bytes();
  const uint64_t step = SequenceBytes(call.request, epoch);
  const uint64_t count = step > 0 ? DivideUp(bytes, step) : epoch.layout->records();
  uint64_t begin = QueryNumber(call.request, "begin", 0);
  uint64_t end = QueryNumber(call.request, "end", count);
  if (begin > end || end > count) {
    throw Error(ErrorKind::kInvalid, "{} to {} is no range in this epoch, which has {} {}", begin,
                end, count, step > 0 ? "sequences, the last of them perhaps short" : "records");
  }
  EpochReader reader(reads.coordinator.fleet.rpc, locator, {.job = JobId(epoch.job.id())});
  if (step > 0 && begin < end) {
    begin = co_await PositionAt(reader, begin * step);
    end = 1 + co_await PositionAt(reader, std::min(end * step, bytes) - 1);
  }
  begin = std::clamp(QueryNumber(call.request, "from", 0), begin, end);
  const uint64_t next = std::min(end, begin + kOriginsPerAnswerMax);
  const std::string origins = co_await OriginsOf(reads, epoch, reader, begin, next, call.caller);
  const std::string more = next < end ? fmt::format(R"("next":{},)", next) : "";
  co_return AnswerWith(fmt::format(R"({{{}"records":[{}]}})", more, origins));
}

Task<uint64_t> NumberAt(ReadContext& reads, const SegmentLocator& locator, JobId job,
                        uint64_t position) {
  EpochReader reader(reads.coordinator.fleet.rpc, locator, {.job = job});
  PlacedSegment placed = co_await reader.AtPosition(position);
  co_return (co_await reader.ReadRows(placed, position, 1)).rows.front().number;
}

}  // namespace

void AddOriginRoutes(ReadContext& reads, const SegmentLocator& locator) {
  reads.coordinator.number_at = std::bind_front(NumberAt, std::ref(reads), locator);
  AddReaderRoute(reads, "positions", std::bind_front(GetOrigins, std::ref(reads), locator));
  AddReaderRoute(reads, "positions/{}", std::bind_front(GetOrigin, std::ref(reads), locator));
}

}  // namespace eshuf
