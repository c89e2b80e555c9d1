// Where a record of an epoch came from.
#include <nlohmann/json.hpp>

#include "cluster/coordinator/api/read/services.h"
#include "records/order/mixture.h"
#include "records/order/shards.h"

namespace eshuf {
namespace {

// Names the dataset and the file that hold an input record.
void AddOrigin(const pb::JobRecord& job,
               const std::vector<std::shared_ptr<const PackedDataset>>& datasets, uint64_t record,
               nlohmann::json& answer) {
  for (size_t i = 0; i < datasets.size(); ++i) {
    for (const pb::DatasetFile& file : datasets[i]->rest().files()) {
      if (record < file.records()) {
        answer["dataset"] = job.datasets(static_cast<int>(i)).name();
        answer["file"] = file.path();
        answer["record_in_file"] = record;
        return;
      }
      record -= file.records();
    }
  }
  throw Error(ErrorKind::kCorrupt, "the datasets' files have fewer records than the epoch");
}

// The number that the record has in the datasets, end to end.
uint64_t InputNumberOf(const pb::JobRecord& job, uint64_t number, nlohmann::json& answer) {
  if (!job.has_mix()) return number;
  const Appearance appearance = AppearanceOf(job.mix(), FirstNumbers(job.mix()), number);
  answer.update({{"number", number}, {"appearance", appearance.earlier}});
  uint64_t first = 0;
  for (int source = 0; source < appearance.source; ++source) {
    first += job.mix().sources(source).records();
  }
  return first + appearance.index;
}

Task<HttpResponse> GetOrigin(ReadContext& reads, const SegmentLocator& locator,
                             const ApiCall& call) {
  const CommittedEpoch epoch = co_await reads.epochs.Find(call);
  const EpochLayout& layout = *epoch.layout;
  const uint64_t position = ParseWholeNumber(call.arguments[1]).value_or(layout.records());
  if (position >= layout.records()) {
    throw Error(ErrorKind::kInvalid, "positions count from 0, and this epoch has {} records",
                layout.records());
  }
  EpochReader reader(reads.coordinator.fleet.rpc, locator, {.job = JobId(epoch.job.id())});
  PlacedSegment placed = co_await reader.AtPosition(position);
  const RecordRow row = (co_await reader.ReadRows(placed, position, 1)).rows.front();
  const uint64_t shard = ShardAt(layout.records(), position, layout.shards());

  nlohmann::json answer{{"position", position},
                        {"bytes", row.size},
                        {"shard", ShardName(layout.epoch().format(), shard)},
                        {"record_in_shard", position - layout.ShardPosition(shard)}};
  const uint64_t record = InputNumberOf(epoch.job, row.number, answer);
  answer["record"] = record;
  AddOrigin(epoch.job, co_await reads.epochs.Datasets(epoch.job), record, answer);
  co_return JsonResponse(answer);
}

}  // namespace

void AddOriginRoutes(ReadContext& reads, const SegmentLocator& locator) {
  AddReaderRoute(reads, "positions/{}", std::bind_front(GetOrigin, std::ref(reads), locator));
}

}  // namespace eshuf
