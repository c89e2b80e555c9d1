#include "cluster/coordinator/api/changes.h"

#include <nlohmann/json.hpp>
#include <string>

#include "cluster/coordinator/catalog/answers.h"
#include "runtime/base/crypto.h"

namespace eshuf {

std::string HashOfRequest(const ApiCall& call) {
  const HttpRequest& request = call.request;
  return Sha256(fmt::format("{} {} {} {}", call.caller.token_hash, request.method, request.path,
                            request.body));
}

Task<> ChangeGate::Admit(ApiCall& call) {
  Catalog& catalog = *catalog_;
  // A restore overwrites nothing, and changes nothing once it has ended.
  if (call.request.path == "/v1/restore") co_return;
  // A stop changes no metadata, and must work without a quorum.
  if (call.request.path == "/v1/cluster/stop") co_return;
  // Writes are refused anyway, but an answer must not rest on half of the catalog either.
  const auto check = [&] { return RequireNoRestore(catalog.meta); };
  co_await restore_checks_.Get(HashOfRequest(call), check);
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
