// The record of a request (see attempts.h) holds the number of its latest attempt, or, once one has
// been applied, its answer. That is a JSON object, whose member `answers` is a hash of the request.
#pragma once

#include <string>
#include <string_view>

#include "cluster/coordinator/meta/meta_store.h"

namespace eshuf {

inline bool IsAnswer(const MetaEntry& record) { return record.value.starts_with('{'); }

// Null if the client does not number its attempts.
const MetaTransaction::Condition* AttemptIn(const MetaTransaction& transaction);

// The hash travels with the attempt in the caller's fence, as a condition that always holds.
void AddAttempt(const MetaTransaction::Condition& attempt, std::string_view request_hash,
                MetaTransaction& fence);

// `change` applies the request, and must be the last transaction that carries the caller's fence.
void AddAnswer(std::string_view answer, MetaTransaction& change);

// The answer in the record. Throws kConflict if it is to another request than that of the fence.
std::string AnswerIn(const MetaEntry& record, const MetaTransaction& fence);

}  // namespace eshuf
