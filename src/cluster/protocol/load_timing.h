// The waits by which a loading client and the coordinators keep an upload alive, and follow
// the workers that read its files.
#pragma once

#include <chrono>
#include <cstdint>

#include "runtime/io/host.h"

namespace eshuf {

// An upload without a recorded part is abandoned when it has not been kept alive for this long, and
// its blocks may then be deleted. One with a recorded part stays until it is removed.
inline constexpr Duration kUploadIdleMax = kOutageTolerated;

// A load that has sent this much, and is then killed or meets a fault that may pass, keeps its
// blocks for so long, so that it can be resumed.
inline constexpr uint64_t kPausedLoadBytesMin = 100'000'000;
inline constexpr FixedDuration kPausedLoadLife = 6h;

// A coordinator writes down at most this often that an upload, or one of its loads, is alive.
inline constexpr Duration kUploadWritePeriod = 2 * kSlowPoll;
inline constexpr Duration kLoadWritePeriod = 2 * kUpkeepPeriod;

// A client gives its load up after this long without a renewal. A metadata store that was rolled
// back would forget that the upload was abandoned, so the load remembers it too.
inline constexpr Duration kLoadSilenceMax = kUploadIdleMax - kTransferTimeout;

// A grant lasts for kUploadIdleMax, or only this long if each renewal must check a quota.
inline constexpr auto kGrantLifeUnderQuota =
    std::chrono::floor<std::chrono::seconds>(8 * kSlowPoll);

// A client renews this many times in the life of a grant, and sooner if a worker fails.
inline constexpr int kRenewalsInAGrant = 4;
inline constexpr Duration kRenewalGapMin = kHeartbeatInterval;
inline constexpr Duration kRenewalTimeout = kCallTimeout / 2;

// A load from a pipe looks this often for holders that are gone. Many parts must each ask less.
constexpr Duration RereplicationPeriod(uint32_t parts) {
  return 4 * kSlowPoll * (1 + (parts / 100));
}

// Any load renews this often, so that a machine that joins soon takes some of its work.
constexpr Duration RenewalPeriod(uint32_t parts) { return RereplicationPeriod(parts) / 2; }

// Before a cache is dealt out, each worker fetches filler from so many peers for so long. What
// arrives during the warm-up does not count.
inline constexpr int kLinkTestPeersMax = 12;
inline constexpr FixedDuration kLinkTestTime = 1s;
inline constexpr Duration kLinkWarmUp = kLinkTestTime / 4;

// A worker that reads a file sends a step at least this often. A client waits so long for one, and
// a coordinator, which has lost blocks read again, a little longer.
inline constexpr Duration kUnitStepInterval = kHeartbeatInterval;
inline constexpr Duration kUnitStepTimeout = 6 * kUnitStepInterval;
inline constexpr Duration kRereadStepTimeout = 10 * kUnitStepInterval;

// Work on a team's files asks this often whether its roots still stand. A worker that gets no
// answer goes on for as long as a grant lasts.
inline constexpr Duration kRootsRenewalPeriod = kSlowPoll / 2;
inline constexpr Duration kRootsUnconfirmedMax = kUploadIdleMax;

// A load's end waits for a new test of a disk, and so for the one before it too, and for the news
// of a stall.
inline constexpr Duration kDiskProofMax = 3 * kDiskTestMax;

// How long a coordinator waits for a worker to check some files.
constexpr Duration CheckTimeout(bool is_awaited) {
  return is_awaited ? 3 * kLookupTimeout : 6 * kDiskTestMax;
}

static_assert(4 * kUnitStepInterval < kUnitStepTimeout && kUnitStepTimeout <= kRereadStepTimeout);

// The client gives up before the cluster can, even if its last renewal was not written down.
static_assert(kLoadSilenceMax + kLoadWritePeriod + kRenewalTimeout < kUploadIdleMax);
static_assert(kUploadWritePeriod <= kLoadWritePeriod);

// The shortest grant outlasts one lost renewal.
static_assert(kRenewalGapMin + (kGrantLifeUnderQuota / kRenewalsInAGrant) + (2 * kRenewalTimeout) <
              kGrantLifeUnderQuota);

}  // namespace eshuf
