// /v1/events: the audit trail, to which this also adds refused requests.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/http/refusals.h"

namespace eshuf {
namespace {

constexpr uint64_t kListedDefault = 100;
constexpr std::array kKinds = {"cluster", "dataset", "job", "request", "team", "token"};

std::string QueryText(const ApiCall& call, std::string_view name) {
  const auto found = call.request.query.find(name);
  return found == call.request.query.end() ? "" : found->second;
}

Task<HttpResponse> List(Events& events, const ApiCall& call) {
  std::string team = QueryText(call, "team");
  if (!team.empty()) CheckName("team", team);
  if (!call.caller.admin) {
    if (!team.empty() && team != call.caller.team.name()) {
      throw Error(ErrorKind::kDenied, "another team's events need an administrator's token");
    }
    team = call.caller.team.name();
  }
  const std::string kind = QueryText(call, "kind");
  if (!kind.empty() && std::ranges::count(kKinds, kind) == 0) {
    throw Error(ErrorKind::kInvalid, "the kinds of event are {}", fmt::join(kKinds, ", "));
  }
  const uint64_t limit = std::min(call.QueryNumber("limit", kListedDefault), kEventsKept);
  // What an earlier team of the same name did is not this one's to see.
  int64_t since = 0;
  if (!call.caller.admin) {
    for (const auto& event : co_await events.List(team, "team", kEventsKept)) {
      if (event->action() == "team.removed") since = std::max(since, event.revision);
    }
  }
  nlohmann::json listed = nlohmann::json::array();
  for (const auto& event : co_await events.List(team, kind, limit)) {
    if (event.revision <= since) break;
    listed.push_back({{"time", event->time()},
                      {"team", event->team()},
                      {"action", event->action()},
                      {"subject", event->subject()},
                      {"detail", event->detail()},
                      {"by_team", event->by_team()},
                      {"by_token", event->by_token()},
                      {"from", event->from()}});
  }
  co_return JsonResponse({{"events", listed}});
}

}  // namespace

Task<> ServeEvents(CoordinatorContext& coordinator) {
  Refusals refusals(coordinator.host, coordinator.catalog.meta, coordinator.catalog.events);
  coordinator.router.set_on_refusal(std::bind_front(&Refusals::Add, &refusals));
  coordinator.router.Add("GET", "/v1/events", Access::kWrite, coordinator.catalog.events, List);
  co_await refusals.Run();
}

}  // namespace eshuf
