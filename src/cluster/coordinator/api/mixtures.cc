// Recipes, and long lists of excluded records.
#include <nlohmann/json.hpp>

#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/lists.h"
#include "cluster/coordinator/cleanup/chores.h"
#include "cluster/coordinator/context/repeat.h"
#include "cluster/coordinator/http/fields.h"
#include "cluster/coordinator/jobs/mix_fields.h"
#include "cluster/coordinator/jobs/recipes.h"
#include "records/order/exclusions.h"

namespace eshuf {
namespace {

// A part lasts at least this long without a job.
constexpr Duration kSweepPeriod = 60 * kUpkeepPeriod;

Task<HttpResponse> GetRecipe(CoordinatorContext& coordinator, const ApiCall& call) {
  const StoredJob job = co_await coordinator.catalog.jobs.Find(call.caller, call.arguments[0]);
  Recipe recipe = co_await RecipeOf(coordinator, call.caller, job.record);
  const std::string& team = call.caller.team.name();
  if (team != job->team()) ShortenNames(job->team(), team, recipe.mix);
  std::optional<FilesByName> resting;  // For `shuffle --after`.
  if (call.request.query.contains("resting_files")) {
    resting = co_await RestingFiles(coordinator, call.caller, recipe.mix);
  }
  HttpResponse response;
  co_await coordinator.host.Offload([&] {
    nlohmann::json json = RecipeJson(recipe);
    if (resting) json["resting_files"] = *resting;
    response = JsonResponse(json);
  });
  co_return response;
}

Task<HttpResponse> GetLongLists(CoordinatorContext& coordinator, const ApiCall& call) {
  const StoredJob job = co_await coordinator.catalog.jobs.Find(call.caller, call.arguments[0]);
  const NumberSets lists =
      co_await GetLists(coordinator.host, coordinator.catalog.meta, job.record);
  HttpResponse response{.headers = {{"content-type", "application/x-protobuf"}},
                        .body = PackSets(lists)};
  co_return response;
}

// Resting sources are counted after the others.
Task<HttpResponse> GetExclusion(CoordinatorContext& coordinator, const ApiCall& call) {
  const StoredJob job = co_await coordinator.catalog.jobs.Find(call.caller, call.arguments[0]);
  const std::vector<NumberSet> lists = ExcludedOf(
      job->mix(), co_await GetLists(coordinator.host, coordinator.catalog.meta, job.record));
  const uint64_t source = ParseWholeNumber(call.arguments[1]).value_or(lists.size());
  const uint64_t record = ParseWholeNumber(call.arguments[2]).value_or(NumberSet::kEnd);
  if (source >= lists.size() || record >= NumberSet::kEnd) {
    throw Error(ErrorKind::kInvalid, "the job's mixture has no such source and record");
  }
  co_return JsonResponse({{"excluded", lists[source].From(record, 1) == std::vector{record}}});
}

Task<HttpResponse> PostPart(CoordinatorContext& coordinator, const ApiCall& call) {
  std::string packed;
  co_await coordinator.host.Offload([&] {
    const nlohmann::json body = call.Json();
    CheckFields(body, {"exclude"});
    packed = PackSets(ReadExcluded(body));
  });
  const std::string name =
      co_await PutPiece(coordinator.catalog.meta, call.caller.team.name(), packed);
  co_return JsonResponse({{"part", name}});
}

Task<> Sweep(Catalog& catalog, const Presence& presence, int64_t& revision) {
  if (presence.IsJanitor()) {
    revision = co_await SweepPieces(catalog.meta, catalog.all_jobs, revision);
  }
}

}  // namespace

Task<> ServeMixtures(CoordinatorContext& coordinator, const Presence& presence) {
  Router& router = coordinator.router;
  router.Add("GET", "/v1/jobs/{}/recipe", Access::kRead, coordinator, GetRecipe);
  router.Add("GET", "/v1/jobs/{}/exclusions", Access::kRead, coordinator, GetLongLists);
  router.Add("GET", "/v1/jobs/{}/exclusions/{}/{}", Access::kRead, coordinator, GetExclusion);
  router.Add("POST", "/v1/exclusions", Access::kWrite, coordinator, PostPart);
  int64_t revision = 0;
  const auto sweep = [&] { return Sweep(coordinator.catalog, presence, revision); };
  co_await Repeat(coordinator.host, "chore_failed", kSweepPeriod, sweep);
}

}  // namespace eshuf
