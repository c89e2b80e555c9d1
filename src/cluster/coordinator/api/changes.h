// What precedes every request that may change something.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/core/router.h"
#include "runtime/base/task.h"

namespace eshuf {

// Refuses it during a restore. Makes the earlier attempts of a repeated request void, and gives the
// caller the fence that lets a later attempt do the same to this one.
Task<> AdmitChange(Catalog& catalog, ApiCall& call);

// Adds the answer to the transaction that applies the request, which must be the last one that
// carries the caller's fence.
MetaTransaction WithAnswer(const ApiCall& call, const nlohmann::json& answer,
                           MetaTransaction change);

// What an earlier attempt has stored that way. If there is one, the request must not act again.
Task<std::optional<nlohmann::json>> EarlierAnswer(MetaStore& meta, const ApiCall& call);

}  // namespace eshuf
