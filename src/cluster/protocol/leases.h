// What `shuffle --cluster` and the coordinators agree on about its lease. See catalog/leases.h.
#pragma once

#include <string_view>

#include "runtime/base/times.h"

namespace eshuf {

inline constexpr std::string_view kLeaseNameStart = "shuffle-";

// The lease's name, a space and its holder. A change with this header is made only for that holder.
inline constexpr const char* kLeaseHeader = "eshuf-lease";

// A holder renews this often. Another command takes the lease once it has seen no renewal for so
// long, which costs a holder that still lives its run, but nothing that it has done.
inline constexpr Duration kShuffleLeaseRenewalPeriod = kSlowPoll;
inline constexpr Duration kShuffleLeaseSilenceMax = 2 * kCallTimeout;

// What a lease owns is removed this long after its last renewal.
inline constexpr FixedDuration kShuffleLeaseLife = 168h;
inline constexpr Duration kBriefLeaseLife = 5 * kOutageTolerated;

// A holder outlasts a frozen coordinator and an election of etcd.
static_assert(kShuffleLeaseRenewalPeriod + kLookupTimeout + kEtcdCallTimeout <
              kShuffleLeaseSilenceMax);

}  // namespace eshuf
