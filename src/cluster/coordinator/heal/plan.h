// The healer's second step: from what it has seen of a holding, to what is wrong and what to do.
// These functions call nobody.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/heal/see.h"
#include "cluster/coordinator/room/exposure.h"
#include "cluster/protocol/ids.h"

namespace eshuf {

// The workers that stored data still counts on, though they are draining or silent.
struct Dependence {
  std::set<WorkerId> workers;
  bool on_all_silent = false;  // Something has not been found, and any of them may have it.

  void Add(const Dependence& other);
};

// What is wrong with stored data.
struct Shortfall {
  uint64_t copies_missing = 0;
  uint64_t bytes_missing = 0;  // Of those copies.
  uint64_t copies_away = 0;    // On workers that may only be restarting.
  uint64_t blobs_lost = 0;     // With no copy left.
  uint64_t bytes_lost = 0;     // Of those, and of blobs whose only copies are away.
  uint64_t largest_lost = 0;   // Of the blobs with no copy left.
  Dependence needed;

  // They have all their copies, but on fewer racks than they could. Not a part of none().
  uint64_t blobs_sharing_racks = 0;

  [[nodiscard]] bool none() const {
    return copies_missing + copies_away + blobs_lost + needed.workers.size() == 0;
  }
  void Add(const Shortfall& other);
};

inline constexpr size_t kLevels = 3;  // See LevelOf.

struct HealingPlan {
  Shortfall left;

  // How many blobs lack copies or are wrongly listed, by LevelOf.
  std::array<uint64_t, kLevels> to_rereplicate{};
  size_t fewest_copies = SIZE_MAX;   // The good ones of any blob that can be read.
  bool has_lost_copies = false;      // Some blob lacks one that it had, and not just its spare.
  std::set<std::string> to_save;     // Documents are not copied, but saved anew.
  bool document_is_leaving = false;  // Only draining workers have one of those.

  bool can_spread = false;         // Some blob over more racks.
  bool has_too_many_sets = false;  // See kSetsForEachMachineMax.
  bool has_surplus_copies = false;
  bool has_leftovers = false;                 // Those, or strays that are worth deleting.
  std::map<WorkerId, uint64_t> stored_bytes;  // Of listed copies.
  Exposure exposure;                          // Of an epoch or a cache.
};

Task<HealingPlan> PlanHealing(Host& host, const Sight& sight);

// Of a block or segment that is to be re-replicated: 0 with no good copy, 1 with one, and 2 with
// more.
std::optional<size_t> LevelOf(const pb::Blob& blob, const Copies& copies, CopyCounts counts);

// Of `copies.other`, those that the blob relies on. An unlisted copy has been replaced already, and
// is not called back for the sake of listed workers that are leaving in their turn.
std::vector<WorkerId> OthersReliedOn(const pb::Blob& blob, const Copies& copies, CopyCounts counts);

// What is wrong with a holding whose documents cannot be read, by a survey of those.
Shortfall LostDocuments(std::span<const Pointer> pointers, const Survey& survey);

// Names of blobs, by the worker that is to delete them.
using Deletions = std::map<WorkerId, std::vector<std::string>>;

// Of a sight with a permit. Unlisted copies of a blob go once enough listed ones are good. Other
// strays go once all that is listed can be read, and unless they are `spared`.
Task<Deletions> PlanDeletions(Host& host, const Sight& sight,
                              std::function<bool(const std::string&)> spared);

}  // namespace eshuf
