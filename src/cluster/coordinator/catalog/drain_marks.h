// Lets a drain outlive the metadata. Each drain of a worker, and each end of one, is noted as the
// revocation of a hash, since the workers keep those for a restore.
#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"

namespace eshuf {

struct DrainSubject {
  std::string id;
  std::string name;
  std::string first_name;  // Releases before 0.3.0 kept a drain under this.
};

// The number grows with each drain of the worker with this id, and with each undrain.
Task<uint64_t> CountDrainMarks(MetaStore& meta, std::string worker);

// Drains or undrains the worker. It fails if the worker is drained already.
MetaTransaction DrainChange(const DrainSubject& worker, bool drain);

// Adds the mark to the transaction that drains or undrains the worker with this id.
Task<> AddDrainMark(MetaStore& meta, std::string worker, bool drain, MetaTransaction& change);

// Empty or old metadata may lack earlier marks, and so misnumber this one. With this entry it is
// numbered again once the workers' marks have come, by RenumberEarlyDrains or FollowLateMarks.
MetaTransaction::Put EarlyDrain(const std::string& worker, bool drain);
Task<> RenumberEarlyDrains(MetaStore& meta);

// Repeats what the last of the worker's marks stands for, if it has any.
Task<> FollowDrainMarks(MetaStore& meta, DrainSubject worker);

// The same, but a drain that has been given since the last restore stays. A worker that comes back
// late may bring marks that are older than that.
Task<> FollowLateMarks(MetaStore& meta, DrainSubject worker);

// Repeats only a drain.
Task<> RepeatDrain(MetaStore& meta, DrainSubject worker);

// Whether the last of this worker's marks among the revoked hashes, `known` and `news`, is news.
bool HasNewDrainMark(const std::string& worker, const std::set<std::string>& known,
                     const std::set<std::string>& news);

}  // namespace eshuf
