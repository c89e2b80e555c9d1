// The one count of a blob's copies: which are live, which are worth waiting for, and how many must
// be made. Healing, drains, commits, `health` and the metrics all go by it. It calls nobody.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "cluster/protocol/ids.h"

namespace eshuf {

// Where a blob is. In each list, its listed holders come first.
struct Copies {
  std::vector<WorkerId> good;   // Each on a machine of its own.
  std::vector<WorkerId> other;  // On a draining worker, a failing disk or a machine that has one.
  std::vector<WorkerId> away;   // Listed and silent, and no copy is made in their place as yet.
  std::vector<WorkerId> gone;   // The other listed holders that are silent, or cannot read it.
  size_t away_but_heard = 0;    // Of `away`.

  [[nodiscard]] bool readable() const { return !good.empty() || !other.empty(); }
  [[nodiscard]] std::vector<WorkerId> Readable() const;
};

struct CopyCounts {
  size_t wanted = 0;
  size_t owed = 0;      // With the machines that the cluster has.
  size_t possible = 0;  // With those that can take a copy just now.

  // Nothing can make the blob again, so its last copy waits for no silent holder.
  bool irreplaceable = false;
  bool losses_pile_up = false;  // See Survey. Then none of an irreplaceable blob's copies waits.

  // How many copies must be made now.
  [[nodiscard]] size_t Missing(const Copies& copies) const;
};

// A worker that is listed for a blob, or has it.
struct CopyHolder {
  enum State : uint8_t {
    kHasIt,
    kRestarting,  // It has only just fallen silent.
    kGone,        // It is silent or has been replaced, or cannot read the blob.
  };
  // Why one that is gone may be waited for all the same.
  enum Excuse : uint8_t { kNone, kJobsRun, kMaintained };

  WorkerId id;
  uint64_t machine = 0;
  State state = kHasIt;
  Excuse excuse = kNone;
  bool drains = false;
  bool is_heard = false;  // It is only slow to answer, and more copying would add to the overload.
};

// `holders` has the listed ones first. Without `counts`, no last copy waits for maintenance.
Copies CountCopies(std::span<const CopyHolder> holders, CopyCounts counts = {});

}  // namespace eshuf
