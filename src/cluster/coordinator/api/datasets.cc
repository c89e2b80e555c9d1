// /v1/datasets: listing, removing, and keeping one that is withheld.
#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "cluster/coordinator/api/changes.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/withheld.h"
#include "cluster/coordinator/cleanup/withdrawn_jobs.h"
#include "cluster/coordinator/heal/report.h"
#include "cluster/coordinator/restore/revocations.h"
#include "cluster/protocol/ids.h"
#include "records/format/tokens.h"

namespace eshuf {
namespace {

Task<nlohmann::json> Describe(Datasets& datasets, const Principal& caller,
                              const pb::DatasetRecord& dataset,
                              const std::set<std::string>& damaged,
                              const std::set<std::string>& closed) {
  std::vector<std::string> readers;
  for (const std::string& reader : dataset.shared_with()) {
    if (!closed.contains(reader) && !closed.contains(dataset.team())) readers.push_back(reader);
  }
  const bool own = dataset.team() == caller.team.name();
  const bool ready = dataset.state() == pb::DatasetRecord::READY;
  nlohmann::json json = {{"name", own ? dataset.name() : dataset.team() + '/' + dataset.name()},
                         {"id", IdText(dataset.id())},
                         {"team", dataset.team()},
                         {"state", ready ? "ready" : "uploading"},
                         {"parts", dataset.parts()},
                         {"created", dataset.created()},
                         {"shared_with", readers}};
  if (ready) {
    if (damaged.contains(IdText(dataset.id()))) json["state"] = "damaged";
    const pb::DatasetContents& contents = dataset.contents();
    json.update({{"format", contents.format().name()},
                 {"records", contents.records()},
                 {"bytes", contents.bytes()},
                 {"files", contents.files()},
                 {"in_place", contents.in_place()},
                 {"cache", contents.cached()}});
    if (const uint64_t token_bytes = TokenBytesOf(contents.format()); token_bytes > 0) {
      json["tokens"] = contents.bytes() / token_bytes;
    }
  } else {
    const uint64_t arrived = co_await datasets.CountParts(OwnerId(dataset.id()));
    json["parts_arrived"] = arrived;
  }
  if (dataset.withheld()) json["state"] = "withheld";
  co_return json;
}

// An upload is not a dataset yet, so it is listed apart.
Task<HttpResponse> List(Catalog& catalog, const ApiCall& call) {
  Datasets& datasets = catalog.datasets;
  const std::set<std::string> damaged = co_await ReadDamaged(catalog.meta);
  const std::set<std::string> closed = co_await ListClosedTeams(catalog.meta);
  nlohmann::json json = {{"datasets", nlohmann::json::array()},
                         {"uploads", nlohmann::json::array()}};
  for (const StoredDataset& dataset : co_await datasets.List(call.caller)) {
    nlohmann::json one = co_await Describe(datasets, call.caller, dataset.record, damaged, closed);
    json[dataset->state() == pb::DatasetRecord::READY ? "datasets" : "uploads"].push_back(
        std::move(one));
  }
  co_return JsonResponse(json);
}

Task<HttpResponse> Get(Catalog& catalog, const ApiCall& call) {
  const StoredDataset dataset = co_await catalog.datasets.Find(call.caller, call.arguments[0]);
  const std::set<std::string> damaged = co_await ReadDamaged(catalog.meta);
  const std::set<std::string> closed = co_await ListClosedTeams(catalog.meta);
  co_return JsonResponse(
      co_await Describe(catalog.datasets, call.caller, dataset.record, damaged, closed));
}

// The jobs that have the dataset's records, or will. Those that the caller may not see are counted.
Task<nlohmann::json> DescribeHolders(Catalog& catalog, const Principal& caller, OwnerId dataset) {
  nlohmann::json seen = nlohmann::json::array();
  size_t others = 0;
  for (const auto& [key, job] : *co_await catalog.all_jobs.Read()) {
    if (IsAborted(job.record) ||
        std::ranges::count(job->datasets(), dataset, &pb::JobRecord::Input::id) == 0) {
      continue;
    }
    if (!caller.Sees(job.record)) {
      ++others;
      continue;
    }
    seen.push_back({{"job", IdText(job->id())},
                    {"team", job->team()},
                    {"seed", job->seed()},
                    {"epoch", job->epoch()},
                    {"state", StateName(job.record)}});
  }
  co_return nlohmann::json{{"held_by", seen}, {"held_by_others", others}};
}

Task<HttpResponse> SettleRemoval(CoordinatorContext& coordinator, const Principal& caller,
                                 nlohmann::json answer) {
  const OwnerId id(StoredId(answer.at("id").get<std::string>()));
  co_await ShareRevocations(coordinator);
  answer.update(co_await DescribeHolders(coordinator.catalog, caller, id));
  co_return JsonResponse(answer);
}

Task<HttpResponse> Remove(CoordinatorContext& coordinator, const ApiCall& call) {
  Catalog& catalog = coordinator.catalog;
  if (auto earlier = co_await EarlierAnswer(catalog.meta, call)) {
    co_await FailWithdrawnJobs(coordinator);
    co_return co_await SettleRemoval(coordinator, call.caller, *earlier);
  }
  for (;;) {
    const StoredDataset dataset = co_await catalog.datasets.Find(call.caller, call.arguments[0]);
    call.caller.MustOwn(dataset.record);
    const Event event = DatasetEvent(call.actor(), dataset.record, "removed");
    const nlohmann::json answer{
        {"name", call.arguments[0]}, {"id", IdText(dataset->id())}, {"removed", true}};
    // The holders are not stored, since they may be too many for one transaction.
    const MetaTransaction note = WithAnswer(call, answer, catalog.events.Note(event));
    if (!co_await catalog.datasets.Remove(dataset, note)) continue;
    if (!dataset->shared_with().empty()) co_await FailWithdrawnJobs(coordinator);
    co_return co_await SettleRemoval(coordinator, call.caller, answer);
  }
}

Task<HttpResponse> Keep(CoordinatorContext& coordinator, const ApiCall& call) {
  Catalog& catalog = coordinator.catalog;
  if (auto earlier = co_await EarlierAnswer(catalog.meta, call)) co_return JsonResponse(*earlier);
  for (;;) {
    StoredDataset dataset = co_await catalog.datasets.Find(call.caller, call.arguments[0]);
    const nlohmann::json answer{
        {"name", call.arguments[0]}, {"id", IdText(dataset->id())}, {"kept", true}};
    if (!dataset->withheld()) co_return JsonResponse(answer);
    co_await StopWithholding(catalog.meta, dataset.record);
    const Event event = DatasetEvent(call.actor(), dataset.record, "kept");
    const MetaTransaction note = WithAnswer(call, answer, catalog.events.Note(event));
    if (co_await catalog.datasets.Replace(dataset, note)) co_return JsonResponse(answer);
  }
}

}  // namespace

void AddDatasetRoutes(CoordinatorContext& coordinator) {
  coordinator.router.Add("GET", "/v1/datasets", Access::kRead, coordinator.catalog, List);
  coordinator.router.Add("GET", "/v1/datasets/{}", Access::kRead, coordinator.catalog, Get);
  coordinator.router.Add("DELETE", "/v1/datasets/{}", Access::kWrite, coordinator, Remove);
  coordinator.router.Add("POST", "/v1/datasets/{}/keep", Access::kAdmin, coordinator, Keep);
}

}  // namespace eshuf
