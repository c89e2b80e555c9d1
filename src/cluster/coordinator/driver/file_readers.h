// The workers that read a job's in-place files. One that finds a file missing or changed may only
// lack the mount, so the others are tried before that is believed. Once all have refused a dataset,
// that may still have been at different times or for different files. So one refused block is put
// on trial: each worker is asked for it again, while the dataset's other blocks wait.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/driver/crew.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"

namespace eshuf {

class FileReaders {
 public:
  FileReaders(Fleet fleet, Crew& crew) : fleet_(fleet), crew_(&crew) {}

  // `dataset` is its place in the job.
  void NoteRefusal(uint32_t dataset, uint32_t slot, WorkerId worker, std::string why);

  // True if that ends a trial. The dataset's refusals are then forgotten.
  bool NoteRead(SlotRange slots);

  // Those to give its blocks to, of which `slot` is one that is in no run. Throws kInvalid once all
  // workers have refused the block on trial, if those are on most of the machines, and no other may
  // be restarting.
  std::vector<const Member*> Of(uint32_t dataset, uint32_t slot);

  [[nodiscard]] bool AwaitsTrial(uint32_t dataset, uint32_t slot) const;  // Of another block.

  // One of `readers`, none of which has room, to try all the same, or kNobody. It reads before it
  // writes, so it can still refuse. Each is named only until the next call of EndRound.
  WorkerId WitnessAmong(uint32_t dataset, const std::vector<const Member*>& readers);
  void EndRound() { ++round_; }

  // The latest cause, or empty.
  [[nodiscard]] std::string RefusalOf(uint32_t dataset) const;

 private:
  struct Refusals {
    std::set<WorkerId> workers;
    std::string why;
    std::optional<uint32_t> slot;  // The last that was refused, unless it has been read since.
    bool on_trial = false;
    std::map<WorkerId, uint64_t> witnesses;  // With the round in which each was tried.
  };

  Fleet fleet_;
  Crew* crew_;
  std::map<uint32_t, Refusals> refusals_;
  uint64_t round_ = 0;
};

}  // namespace eshuf
