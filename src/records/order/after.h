// An epoch that goes on where an earlier one stopped. docs/internals/order.md defines it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "records/order/mixture.pb.h"
#include "records/order/number_set.h"
#include "records/order/recipe.h"

namespace eshuf {

struct EarlierEpoch {
  std::string job;
  std::optional<uint64_t> position;
  Recipe recipe{};
  NumberSets long_lists{};
  uint64_t records = 0;         // These two matter only with a position.
  uint64_t last_number = 0;     // Of the record before it.
  bool others_are_new = false;  // The user has said so of the sources that it does not know.
};

// Reads JOB or JOB:POSITION, and leaves the rest to be looked up. Throws kInvalid, as do the
// others.
EarlierEpoch ParseAfter(std::string_view text);

// Before `last_number` is looked up.
void CheckCanFollow(const EarlierEpoch& earlier, std::string_view seed, uint64_t epoch);

// `mix` has the repeats that were asked for, and its sources' names and fingerprints. With
// `takes_rest`, those of the earlier epoch keep their spans instead. A source that has changed is
// refused.
void GoOnAfter(const EarlierEpoch& earlier, bool takes_rest, pb::Mixture& mix);

// Notes in `mix` the names of `before` that its own sources lack. Both have names and fingerprints.
void RememberNames(const pb::Mixture& before, pb::Mixture& mix);

}  // namespace eshuf
