// The record of a request (see attempts.h) holds the number of its latest attempt, or, once one has
// been applied, its answer, which is a JSON object.
#pragma once

#include "cluster/coordinator/meta/meta_store.h"

namespace eshuf {

inline bool IsAnswer(const MetaEntry& record) { return record.value.starts_with('{'); }

}  // namespace eshuf
