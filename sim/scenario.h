// What one run is made of. It is plain data, and follows from the seed alone.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sim/process.h"

namespace eshuf::sim {

// What all seeds of a billion have in common.
enum class Theme : uint8_t { kNone, kMassLoss, kWaves, kRestore };
constexpr Theme ThemeOf(uint64_t seed) { return static_cast<Theme>(seed / 1'000'000'000 % 4); }

struct ClusterPlan {
  uint32_t machines = 5;  // Of workers. One more is kept spare, to join.
  uint32_t workers_per_machine = 1;
  uint32_t host_cores = 0;  // If set, a machine's workers share a host, and not all get tasks.
  uint32_t coordinators = 2;
  uint32_t copies = 2;
  uint64_t worker_memory_bytes = 64'000'000;
  std::vector<uint64_t> memory_bytes;  // Of each worker of the first machines, if theirs differs.
  std::vector<uint64_t> disk_bytes;  // Of each worker of the first machines. Other disks are ample.
  LinkSpeeds links;
  ComputeSpeeds compute;
  std::optional<HardwareSpeeds>
      hardware;  // Of the workers' machines. Without it they share nothing.
};

struct DatasetPlan {
  uint64_t seed = 0;
  uint64_t records = 0;
  uint64_t record_bytes_max = 0;
  uint64_t giants = 0;  // Records that are far larger than the rest, so that ranges spill.
  uint64_t blocks = 1;
  uint32_t parts = 1;
  bool compresses = true;
  bool json = false;  // Each record is then an object that ends with its `id`.
  bool repeatable = true;
  bool removed_early = false;  // As soon as its jobs have been submitted.
  Duration interrupt_after{};  // If set, the first upload is killed then, and begun again.
  Duration load_max{};         // Its load gets this long, if that is more than any other request.
};

// Every job asks to expire after this, which no run lasts.
inline constexpr int64_t kEpochLifeSeconds = int64_t{7} * 24 * 3600;

struct JobPlan {
  enum class Fate : uint8_t { kKept, kCancelled, kRemoved };

  std::vector<size_t> datasets;
  std::string seed;
  uint64_t epoch = 0;
  uint64_t shards = 1;
  bool spare = true;
  std::vector<uint64_t> repeats;  // In thousandths, as is the next. For each dataset, or for none.
  uint64_t holdout = 0;
  bool only_holdout = false;
  bool holdout_by_content = false;
  bool holdout_by_id = false;      // In place of all its content.
  std::vector<uint64_t> consumed;  // As `repeats`.
  uint64_t excluded = 0;           // Thousandths of each dataset's records. See IsExcluded.

  // Once it has been read, a sequel goes on after so many thousandths of it.
  std::optional<uint64_t> stopped_at;
  std::vector<uint64_t> sequel_repeats;

  Duration submit_after{};  // Counted from when its datasets are confirmed.
  Fate fate = Fate::kKept;
  Duration fate_after{};  // Counted from the submission.

  [[nodiscard]] const char* HoldoutBy() const {
    if (holdout_by_id) return "column:id";
    return holdout_by_content ? "content" : "position";
  }
};

// The steps of the work to which faults are tied, so that they hit while something is under way.
enum class Moment : uint8_t {
  kUploadBegun,
  kPartConfirmed,
  kDatasetConfirmed,
  kSubmitted,
  kCommitSent,
  kCommitApplied,
  kCommitReported,
  kReadBegun,
  kRecoveryBegun,  // A worker is shunned or found silent, or a rebuild begins.
  kJobTakenOver,
  kFaultBegun,
  kFaultEnded,
};

// Each kind is named, weighted and carried out by one row of the table in strikes.cc.
struct Fault {
  size_t kind = 0;
  Moment moment = Moment::kSubmitted;
  uint32_t skips = 0;  // How many such moments pass before the one that counts.
  Duration delay{};
  Duration lasts{};
  uint64_t aim = 0;  // Seeds the choice of victims.
};

// What is done to the metadata store once all is calm. The first two are then undone. For the last,
// it is restored from a backup that was taken before the workers' disks were replaced.
enum class Amnesia : uint8_t { kNone, kEmptied, kRolledBack, kRestored };

struct Scenario {
  ClusterPlan cluster;
  std::vector<DatasetPlan> datasets;
  std::vector<JobPlan> jobs;
  std::vector<Fault> faults;

  // Whether more disks may be lost than the promises cover. Then work may fail, but only clearly.
  bool reckless = false;

  Amnesia amnesia = Amnesia::kNone;
  bool loses_two_once_healed = false;

  // The machines are dealt to so many racks, if any. Once all has healed, one rack is destroyed.
  uint32_t racks = 0;

  size_t page_entries_max = SIZE_MAX;  // See FakeEtcd.

  // How long after the last fault any request may still be without its answer.
  Duration recovery_max = 45s;
};

Scenario DrawScenario(uint64_t seed);

// For the head of a log.
std::string Describe(const Scenario& scenario);

}  // namespace eshuf::sim
