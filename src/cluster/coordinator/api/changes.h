// What precedes every request that may change something.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/http/router.h"
#include "cluster/reader/fresh_answers.h"
#include "runtime/base/task.h"

namespace eshuf {

class ChangeGate {
 public:
  ChangeGate(Host& host, Catalog& catalog)
      : catalog_(&catalog), restore_checks_(host, kPaceOfRanks) {}

  // Refuses it during a restore. Makes the earlier attempts of a repeated request void, and gives
  // the caller the fence that lets a later attempt do the same to this one.
  Task<> Admit(ApiCall& call);

 private:
  Catalog* catalog_;
  FreshAnswers<std::string, void> restore_checks_;
};

// Equal for requests that have the same token, method, path and body.
std::string HashOfRequest(const ApiCall& call);

// Adds the answer to the transaction that applies the request, which must be the last one that
// carries the caller's fence.
MetaTransaction WithAnswer(const ApiCall& call, const nlohmann::json& answer,
                           MetaTransaction change);

// What an earlier attempt has stored that way. If there is one, the request must not act again.
// Throws kConflict if the client has used the attempt's ID for another request.
Task<std::optional<nlohmann::json>> EarlierAnswer(MetaStore& meta, const ApiCall& call);

}  // namespace eshuf
