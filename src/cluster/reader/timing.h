// For how long a reader waits for holders and coordinators.
#pragma once

#include "cluster/protocol/timing.h"
#include "runtime/io/host.h"

namespace eshuf {

// How long a holder may be silent while there is another to try.
inline constexpr Duration kHolderSilenceMax = kLookupTimeout;

// And the only holder, before a coordinator is asked whether it is still there.
inline constexpr Duration kSoleHolderSilenceMax = 2 * kLateMargin;

// How often a read that has failed asks whether its segment has other holders by now.
inline constexpr Duration kAskingInterval = kSlowPoll / 4;

// How often a reader whose next segments are at risk tells a coordinator where it is.
inline constexpr Duration kReportInterval = 2 * kSlowPoll;

// Whatever the user says, an attempt may be silent for this long.
inline constexpr Duration kReadSilenceMin = 2 * kDeadAfter;

static_assert(kAskingInterval < kSoleHolderSilenceMax &&
              kSoleHolderSilenceMax <= kHolderSilenceMax);

// The least patient read outlasts two silent holders, and the time until a dead one is missed.
static_assert(kReadSilenceMin > 2 * kHolderSilenceMax && kReadSilenceMin > kDeadAfter);
static_assert(kOutageTolerated > kReadSilenceMin);

}  // namespace eshuf
