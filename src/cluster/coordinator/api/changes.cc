#include "cluster/coordinator/api/changes.h"

#include <string>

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

}  // namespace eshuf
