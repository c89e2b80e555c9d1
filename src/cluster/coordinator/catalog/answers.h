// The record of a request (see attempts.h) holds the number of its latest attempt, or, once one has
// been applied, its answer, which is a JSON object.
#pragma once

#include <string>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/meta/meta_store.h"

namespace eshuf {

inline bool IsAnswer(const MetaEntry& record) { return record.value.starts_with('{'); }

// Null if the client does not number its attempts.
inline const MetaTransaction::Condition* AttemptIn(const MetaTransaction& transaction) {
  for (const MetaTransaction::Condition& condition : transaction.conditions) {
    if (condition.key.starts_with(keys::kAttempts)) return &condition;
  }
  return nullptr;
}

// `change` applies the request, and must be the last transaction that carries the caller's fence.
inline void AddAnswer(std::string answer, MetaTransaction& change) {
  if (const auto* attempt = AttemptIn(change))
    change.puts.push_back({attempt->key, std::move(answer)});
}

}  // namespace eshuf
