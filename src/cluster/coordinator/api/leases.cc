// /v1/leases: how `shuffle --cluster` takes, renews and gives back its lease.
#include "cluster/coordinator/catalog/leases.h"

#include <nlohmann/json.hpp>
#include <string>

#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/http/fields.h"
#include "cluster/protocol/leases.h"

namespace eshuf {
namespace {

constexpr size_t kHolderBytesMax = 256;

// What a lease owns expires, so its name must be none that a user's datasets might begin with.
LeaseName NameIn(const ApiCall& call) {
  const std::string& name = call.arguments[0];
  if (!name.starts_with(kLeaseNameStart) || !ParseId(name.substr(kLeaseNameStart.size()))) {
    throw Error(ErrorKind::kInvalid, "a lease's name is `{}` and 16 hex digits", kLeaseNameStart);
  }
  return {call.caller.team.name(), name};
}

std::string HolderIn(const nlohmann::json& body) {
  std::string holder = body.at("holder");
  if (holder.empty() || holder.size() > kHolderBytesMax) {
    throw Error(ErrorKind::kInvalid, "`holder` must be text of 1 to {} bytes", kHolderBytesMax);
  }
  return holder;
}

Task<HttpResponse> Hold(Catalog& catalog, const ApiCall& call) {
  const nlohmann::json body = call.Json();
  CheckFields(body, {"holder", "sign", "brief"});
  const LeaseRequest request{.holder = HolderIn(body),
                             .sign = NumberField(body, "sign", 0, INT64_MAX),
                             .brief = FlagField(body, "brief") == true};
  const LeaseName lease = NameIn(call);
  const LeaseState state = co_await HoldLease(catalog.meta, lease, request, call.caller.fence);
  co_return JsonResponse({{"holder", state.holder}, {"sign", state.sign}});
}

Task<HttpResponse> Release(Catalog& catalog, const ApiCall& call) {
  const nlohmann::json body = call.Json();
  CheckFields(body, {"holder"});
  const LeaseName lease = NameIn(call);
  co_await ReleaseLease(catalog.meta, lease, HolderIn(body));
  co_return JsonResponse({{"released", true}});
}

}  // namespace

void AddLeaseRoutes(CoordinatorContext& coordinator) {
  Catalog& catalog = coordinator.catalog;
  coordinator.router.Add("POST", "/v1/leases/{}", Access::kWrite, catalog, Hold);
  coordinator.router.Add("POST", "/v1/leases/{}/release", Access::kWrite, catalog, Release);
}

}  // namespace eshuf
