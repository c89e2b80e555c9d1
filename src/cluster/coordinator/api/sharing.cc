// Sharing a dataset or a job with another team, which may then read it but not change it.
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <type_traits>
#include <vector>

#include "cluster/coordinator/api/changes.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/catalog/grants.h"
#include "cluster/coordinator/cleanup/withdrawn_jobs.h"
#include "cluster/coordinator/holdings/search.h"
#include "cluster/coordinator/restore/revocations.h"
#include "records/format/parquet_header.h"
#include "records/order/mixture.h"

namespace eshuf {
namespace {

Task<> SettleUnsharing(CoordinatorContext& coordinator) {
  co_await FailWithdrawnJobs(coordinator);
  co_await ShareRevocations(coordinator);
}

bool HasAllRecords(const pb::Mixture& mix, int source) {
  if (mix.holdout() != 0 || NetRepeatOf(mix, source) < kBillion) return false;
  return mix.sources().empty() ||
         (!mix.sources(source).has_excluded() && mix.sources(source).stops().empty());
}

// Every shard lists the categories and class names of whole datasets, and all teams get the same
// shards.
Task<> RefuseIfItTellsMore(CoordinatorContext& coordinator, const pb::JobRecord& job,
                           const std::string& team) {
  if (!job.has_mix() || team == job.team()) co_return;
  Principal reader;
  reader.team.set_name(team);
  std::vector<StoredDataset> datasets = co_await DatasetsOf(coordinator, job);
  for (int source = 0; source < job.datasets_size(); ++source) {
    pb::DatasetRecord& dataset = datasets[source].record;
    if (!IsParquet(dataset.contents().format())) co_return;
    if (HasAllRecords(job.mix(), source) || reader.Sees(dataset)) continue;
    co_await coordinator.catalog.datasets.AddHeader(dataset);
    const pb::ParquetSchema schema = ParseParquetHeader(dataset.contents().format().header());
    for (const pb::ParquetField& column : schema.row().children()) {
      const bool has_classes = column.meaning().find(kClassNames) != std::string::npos;
      if (column.categories().values().empty() && !has_classes) continue;
      throw Error(ErrorKind::kConflict,
                  "job {} leaves out rows of {}, but its shards list all categories of the column "
                  "`{}`, also those that only such rows have. Share that dataset with {} first, "
                  "or load it with that column as plain text, or without it",
                  IdText(job.id()), job.datasets(source).name(), column.name(), team);
    }
  }
}

// `table` is the catalog's datasets or jobs.
template <auto kEventOf, typename Table>
Task<HttpResponse> SetSharing(Table& table, CoordinatorContext& coordinator, const ApiCall& call) {
  Teams& teams = coordinator.catalog.teams;
  const std::string& team = call.arguments[1];
  const bool share = call.request.method == "PUT";
  if (auto earlier = co_await EarlierAnswer(coordinator.catalog.meta, call)) {
    if (!share) co_await SettleUnsharing(coordinator);
    co_return JsonResponse(*earlier);
  }
  for (;;) {
    auto thing = co_await table.Find(call.caller, call.arguments[0]);
    call.caller.MustOwn(thing.record);
    std::set<std::string> readers(thing->shared_with().begin(), thing->shared_with().end());
    if (share) {
      co_await RefuseIfClosed(coordinator.catalog.meta, thing->team());
      if constexpr (std::is_same_v<Table, Jobs>)
        co_await RefuseIfItTellsMore(coordinator, thing.record, team);
      readers.insert(team);
    } else if (readers.erase(team) == 0) {
      co_await teams.Get(team);  // A misspelt name must not look like a success.
    }
    MetaTransaction ended =
        SetGrants(thing.record, {readers.begin(), readers.end()}, coordinator.host.Random());
    if (share) ended = co_await teams.BeginGift(team, std::move(ended));
    const nlohmann::json answer{{"shared_with", readers}};
    ended = WithAnswer(call, answer, std::move(ended));
    const Event event =
        kEventOf(call.actor(), thing.record, share ? "shared" : "unshared", "with " + team);
    if (!co_await table.Replace(thing, coordinator.catalog.events.Note(event, ended))) continue;
    if (!share) co_await SettleUnsharing(coordinator);
    co_return JsonResponse(answer);
  }
}

}  // namespace

void AddSharingRoutes(CoordinatorContext& coordinator) {
  for (const char* method : {"PUT", "DELETE"}) {
    coordinator.router.Add(
        method, "/v1/datasets/{}/shares/{}", Access::kWrite, [&coordinator](const ApiCall& call) {
          return SetSharing<DatasetEvent>(coordinator.catalog.datasets, coordinator, call);
        });
    coordinator.router.Add(
        method, "/v1/jobs/{}/shares/{}", Access::kWrite, [&coordinator](const ApiCall& call) {
          return SetSharing<JobEvent>(coordinator.catalog.jobs, coordinator, call);
        });
  }
}

}  // namespace eshuf
