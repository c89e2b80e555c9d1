#include "cluster/coordinator/api/changes.h"

#include <nlohmann/json.hpp>
#include <string>

#include "cluster/coordinator/catalog/answers.h"

namespace eshuf {

Task<> AdmitChange(Catalog& catalog, ApiCall& call) {
  // A restore overwrites nothing, and changes nothing once it has ended.
  if (call.request.path == "/v1/restore") co_return;
  // Writes are refused anyway, but an answer must not rest on half of the catalog either.
  co_await RequireNoRestore(catalog.meta);
  const std::string attempt(HeaderOf(call.request.headers, "eshuf-attempt"));
  if (attempt.empty() || call.caller.read_only) co_return;
  const MetaTransaction::Condition latest =
      co_await catalog.attempts.Begin(call.caller.team.name(), attempt);
  call.caller.fence.conditions.push_back(latest);
  // An export makes no transaction that could be refused.
  if (call.request.path.ends_with("/export")) co_await catalog.attempts.RequireLatest(latest);
}

MetaTransaction WithAnswer(const ApiCall& call, const nlohmann::json& answer,
                           MetaTransaction change) {
  if (const auto* attempt = AttemptIn(call.caller.fence))
    change.puts.push_back({attempt->key, JsonResponse(answer).body});
  return change;
}

Task<std::optional<nlohmann::json>> EarlierAnswer(MetaStore& meta, const ApiCall& call) {
  const auto* attempt = AttemptIn(call.caller.fence);
  if (attempt == nullptr || attempt->revision == 0) co_return std::nullopt;
  const std::optional<MetaEntry> record = co_await meta.Get(attempt->key);
  if (!record || !IsAnswer(*record)) co_return std::nullopt;
  co_return std::optional(nlohmann::json::parse(record->value));
}

}  // namespace eshuf
