#include "cluster/coordinator/api/changes.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <string>

#include "cluster/coordinator/catalog/answers.h"
#include "cluster/coordinator/catalog/leases.h"
#include "cluster/protocol/leases.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

// Equal for the attempts of one request, which may wait for different times.
std::string HashOfChange(const HttpRequest& request) {
  HttpQuery query = request.query;
  query.erase("wait");
  const std::string text =
      fmt::format("{} {:?} {} {}", request.method, request.path, query, request.body);
  return Hex(Sha256(text).substr(0, 16));
}

}  // namespace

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
  if (const std::string held(HeaderOf(call.request.headers, kLeaseHeader)); !held.empty()) {
    const size_t space = held.find(' ');
    const LeaseName lease{call.caller.team.name(), held.substr(0, space)};
    const auto fence = co_await LeaseFence(catalog.meta, lease, held.substr(space + 1));
    call.caller.fence.conditions.push_back(fence);
  }
  const std::string attempt(HeaderOf(call.request.headers, "eshuf-attempt"));
  if (attempt.empty() || call.caller.read_only) co_return;
  const MetaTransaction::Condition latest =
      co_await catalog.attempts.Begin(call.caller.team.name(), attempt);
  AddAttempt(latest, HashOfChange(call.request), call.caller.fence);
  // An export makes no transaction that could be refused.
  if (call.request.path.ends_with("/export")) co_await catalog.attempts.RequireLatest(latest);
}

MetaTransaction WithAnswer(const ApiCall& call, const nlohmann::json& answer,
                           MetaTransaction change) {
  MetaTransaction answered{.conditions = call.caller.fence.conditions};
  AddAnswer(JsonResponse(answer).body, answered);
  change.puts.insert(change.puts.end(), answered.puts.begin(), answered.puts.end());
  return change;
}

Task<std::optional<nlohmann::json>> EarlierAnswer(MetaStore& meta, const ApiCall& call) {
  const auto* attempt = AttemptIn(call.caller.fence);
  if (attempt == nullptr || attempt->revision == 0) co_return std::nullopt;
  const std::optional<MetaEntry> record = co_await meta.Get(attempt->key);
  if (!record || !IsAnswer(*record)) co_return std::nullopt;
  co_return std::optional(nlohmann::json::parse(AnswerIn(*record, call.caller.fence)));
}

}  // namespace eshuf
