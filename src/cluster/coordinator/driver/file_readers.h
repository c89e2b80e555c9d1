// The workers that read a job's in-place files. One that finds a file missing or changed may only
// lack the mount, so the others are tried before that is believed, and absent ones are awaited.
// Once all have refused a dataset, that may still have been at different times or for different
// files. So one refused block is put on trial: each worker is asked for it again, while the
// dataset's other blocks wait.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/driver/job_workers.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"

namespace eshuf {

inline constexpr WorkerId kNobody(0);

// A dataset is given by its place in the job.
class FileReaders {
 public:
  FileReaders(Fleet fleet, JobWorkers& job_workers) : fleet_(fleet), job_workers_(&job_workers) {}

  // For a file that is missing or changed, and for one that hangs or gives an I/O error.
  void NoteRefusal(uint32_t dataset, uint32_t slot, WorkerId worker, std::string why);
  void NoteFailure(uint32_t dataset, uint32_t slot, std::string why);

  // If that ends a trial, the dataset's refusals are forgotten.
  void NoteRead(SlotRange slots);

  // For blocks that are not wanted for now. If one is on trial, another takes its place.
  void PutOffTrial(SlotRange slots);

  // Those to give the dataset's blocks to in this round, of which `slot` is one that is in no run.
  // Throws kInvalid once all workers have refused the block on trial, and none is absent.
  std::span<const WorkerId> Of(uint32_t dataset, uint32_t slot);

  // One of `readers`, none of which has room, to try all the same, or kNobody. It reads before it
  // writes, so it can still refuse. Each is named in only one round.
  WorkerId PickProbeAmong(uint32_t dataset, std::span<const WorkerId> readers);
  void EndRound();

  [[nodiscard]] bool AwaitsTrial(uint32_t dataset, uint32_t slot) const;  // Of another block.
  [[nodiscard]] bool IsRefused(uint32_t dataset) const { return refusals_.contains(dataset); }

  [[nodiscard]] bool any_fails() const { return !failures_.empty(); }

  // A block that has failed too often since it was last read.
  [[nodiscard]] std::optional<uint32_t> silent_slot() const { return silent_slot_; }

  // Why the dataset's files were last not read, or empty.
  [[nodiscard]] std::string FailureOf(uint32_t dataset) const;

 private:
  struct Refusals {
    std::set<WorkerId> workers;
    std::string why;
    std::optional<uint32_t> slot;  // The last that was refused, unless it has been read since.
    bool on_trial = false;
    std::map<WorkerId, uint64_t> probes;  // With the round in which each was tried.
  };

  [[nodiscard]] std::vector<const Member*> Untried(const Refusals& refusals) const;
  [[nodiscard]] std::string UntriedAbsentees(const Refusals& refusals) const;

  Fleet fleet_;
  JobWorkers* job_workers_;
  std::map<uint32_t, Refusals> refusals_;
  std::map<uint32_t, std::vector<WorkerId>> readers_;  // By dataset, in this round.
  uint64_t round_ = 0;

  std::map<uint32_t, int> failures_;        // By slot. Only reading that block clears its count.
  std::map<uint32_t, std::string> causes_;  // By dataset, of the latest failure.
  std::optional<uint32_t> silent_slot_;
};

}  // namespace eshuf
