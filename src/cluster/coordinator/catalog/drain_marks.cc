#include "cluster/coordinator/catalog/drain_marks.h"

#include <cstdint>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/teams.h"
#include "cluster/coordinator/catalog/tokens.h"

namespace eshuf {
namespace {

// Marks with even numbers begin a drain, and the others end it.
std::string Mark(const std::string& worker, uint64_t number) {
  return HashOfToken(fmt::format("drain:{}:{}", worker, number));
}

}  // namespace

Task<> AddDrainMark(MetaStore& meta, std::string worker, bool drain, MetaTransaction& change) {
  uint64_t next = 0;
  while (co_await meta.Get(keys::Of(keys::kTokens, Mark(worker, next)))) ++next;
  change.conditions.push_back({keys::Of(keys::kTokens, Mark(worker, next)), 0});
  // An earlier release may have begun the drain, and left no mark.
  if (!drain && next == 0) change.puts.push_back(Revocation(Mark(worker, next++)));
  if (drain == (next % 2 == 0)) change.puts.push_back(Revocation(Mark(worker, next)));
}

std::optional<bool> IsMarkedAsDrained(const std::string& worker,
                                      const std::set<std::string>& revoked) {
  uint64_t next = 0;
  while (revoked.contains(Mark(worker, next))) ++next;
  return next == 0 ? std::nullopt : std::optional(next % 2 == 1);
}

}  // namespace eshuf
