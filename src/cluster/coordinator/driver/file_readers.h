// The workers that read a job's in-place files. One that finds a file missing or changed may only
// lack the mount, so the others are tried before that is believed.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/driver/crew.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

class FileReaders {
 public:
  FileReaders(Fleet fleet, Crew& crew) : fleet_(fleet), crew_(&crew) {}

  // `dataset` is its place in the job.
  void NoteRefusal(uint32_t dataset, WorkerId worker, std::string why);

  // Those to give its blocks to. Throws kInvalid once all workers have refused them, if those are
  // on most of the machines, and no other may be restarting.
  std::vector<const Member*> Of(uint32_t dataset);

  // The latest cause, or empty.
  [[nodiscard]] std::string RefusalOf(uint32_t dataset) const;

 private:
  struct Refusals {
    std::set<WorkerId> workers;
    std::string why;
  };

  Fleet fleet_;
  Crew* crew_;
  std::map<uint32_t, Refusals> refusals_;
};

}  // namespace eshuf
