// A client that gets no answer repeats its request elsewhere, and the first attempt may still be
// carried out, however much later. So each later attempt first records its number, and every change
// that an attempt makes is on condition that no later one has done so.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"

namespace eshuf {

inline constexpr size_t kRepeatedRequestsKept = 10'000;  // Of each team, at least.

class RequestAttempts {
 public:
  explicit RequestAttempts(MetaStore& meta) : meta_(&meta) {}

  // `attempt` is "REQUEST/NUMBER", counted from 1. Returns the condition for its changes. Throws
  // kInvalid, or as RequireLatest. The first attempt costs no call to the store.
  Task<MetaTransaction::Condition> Begin(std::string team, std::string attempt);

  // Throws kConflict unless the condition, which Begin returned, still holds.
  Task<> RequireLatest(MetaTransaction::Condition attempt);

  // Forgets the oldest requests of the teams that have repeated some since the last call.
  Task<> Trim();

 private:
  MetaStore* meta_;
  int64_t trimmed_to_ = 0;
};

}  // namespace eshuf
