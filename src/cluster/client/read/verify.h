// Checks a committed job where it lies: each holder reads its own copies, and only CRCs travel.
#pragma once

#include <cstdint>

#include "cluster/client/read/job.h"
#include "runtime/base/task.h"

namespace eshuf {

struct VerifiedCopies {
  uint64_t good = 0;
  uint64_t bad = 0;        // Damaged or missing.
  uint64_t unchecked = 0;  // Their holders did not answer.
};

// Returns if every segment has a good copy, and every shard has the records, the size and the CRC
// that the manifest gives. Throws kCorrupt, or as reading does.
Task<VerifiedCopies> VerifyJob(JobReader& job, ByteCounter progress);

}  // namespace eshuf
