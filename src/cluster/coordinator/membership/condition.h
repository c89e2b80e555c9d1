// What state a worker is in. Others only observe and measure; every verdict is made here, with no
// I/O. A worker is compared with the rest, so a cluster that is slow all over blames nobody.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "cluster/protocol/timing.h"
#include "runtime/io/host.h"

namespace eshuf {

enum class Reach : uint8_t {
  kAnswers,
  kNoBlobReport,  // The worker sends heartbeats, but leaves the question for its blobs open.
  kUnreachable,   // The worker is heard, but takes no connections. That counts as silence.
  kSilent,
};

enum class DiskState : uint8_t {
  kSound,
  kFails,  // The disk gets no copies, and those that it has are in doubt.
  kStuck,  // The disk also hangs, unlike others. All the worker's threads may be waiting for it.
};

enum class Duty : uint8_t {
  kServes,
  kMaintained,  // While the worker is away, only its last copies are made again.
  kLeaves,      // The worker is drained until it stops, but its machine still owes copies.
  kDrained,     // The worker serves what it holds, gets nothing new, and no longer counts.
};

struct Condition {
  Reach reach = Reach::kSilent;
  bool live = false;     // The worker can be called, and what it holds counts.
  bool stalls = false;   // Not live, but others have lately come back from as long a silence.
  bool expected = true;  // Only an expected worker's silence suggests a cut-off coordinator.
  bool suspect = false;  // The worker's score stands out, so it is late for every job.
  bool overdue = false;  // The worker's heartbeat is overdue, compared with the others'.
  DiskState disk = DiskState::kSound;
  Duty duty = Duty::kServes;

  [[nodiscard]] bool late() const { return suspect || overdue; }
  [[nodiscard]] bool drains() const { return duty >= Duty::kLeaves; }
  [[nodiscard]] bool takes_work() const { return live && !drains(); }
  [[nodiscard]] bool disk_fails() const { return disk != DiskState::kSound; }
  [[nodiscard]] bool stuck() const { return disk == DiskState::kStuck; }

  bool operator==(const Condition&) const = default;
};

// What a coordinator has observed of a worker.
struct Observed {
  std::string_view machine;
  Duration silence{};        // Since its last heartbeat, less the coordinator's own pauses.
  Duration stall{};          // By how much its heartbeats have lately been late, at most.
  bool ousted = false;       // The worker was never heard, or another has taken its name.
  bool was_overdue = false;  // The worker was judged overdue earlier in this silence.
  bool left_unanswered = false;
  bool refuses_calls = false;  // Such a worker's heartbeats are ignored, so its silence grows.
  bool disk_unwritable = false;
  bool disk_stalls = false;
  bool disk_hangs = false;  // See disk_stalls.h, also for the next.
  bool disk_stalled_lately = false;
  double score = 0;  // See score.h.
  bool drained = false;
  bool gave_notice = false;
  bool maintained = false;
};

// What is usual among the live workers just now.
struct Norm {
  Duration silence = kUsualSilenceMin;

  // Where cores are short, most heartbeats are on time, but any may be late by seconds. So every
  // wait grows by this, which follows from the stalls that several machines have come back from.
  Duration slack{};

  // What is slow is usually a machine, so each worker is also charged with its machine's median.
  std::map<std::string, double, std::less<>> machine_scores;
  double suspect_score = std::numeric_limits<double>::infinity();

  bool most_disks_stall = false;  // The disks are then only slow, and none fails for a stall.
  bool all_disks_hang = false;
};

Norm NormOf(std::span<const Observed> workers);
Duration SlackOf(std::span<const Observed> workers);  // Only the Norm's slack.

// Never more than half of the workers are suspects.
Condition ConditionOf(const Observed& worker, const Norm& norm);

}  // namespace eshuf
