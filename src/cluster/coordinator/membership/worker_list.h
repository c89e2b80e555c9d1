// The workers that a cluster has, and the rules by which one takes another's place. The membership
// applies them at once to its own copy, and worker_registry.h applies the same to the stored one.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/membership/member.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/membership.pb.h"

namespace eshuf {

class WorkerList {
 public:
  using Entry = pb::Registry::Worker;

  WorkerList() = default;
  explicit WorkerList(const pb::Registry& stored);

  [[nodiscard]] pb::Registry Stored() const;
  [[nodiscard]] const std::map<WorkerId, Entry>& entries() const { return entries_; }

  // Lists the `live` workers as they now are, and returns whether that has changed another's entry.
  // A new worker replaces the silent one that had its name. A known one that has moved to a name
  // replaces its holder only if that has been silent since before the mover joined. Otherwise the
  // holder still counts, as NAME-former-ID.
  bool Enrol(std::span<const Member* const> live, const Members& members);

  // Enrols all live members. Also adds the silent ones that the list has never had, as after a loss
  // of the metadata. Of the others it may know more than `members` does.
  void Merge(const Members& members);

  void StrikeOff(WorkerId worker);

 private:
  // Returns whether it has displaced any of the `silent`.
  bool EnrolOne(const Member& member, std::vector<WorkerId>& silent, const Members& members);
  void NoteReplaceable(const Member& member, bool is_known, std::span<const WorkerId> silent,
                       const Members& members);
  bool TakeStandInsPlace(const Member& member, std::vector<WorkerId>& silent);

  std::map<WorkerId, Entry> entries_;
  std::vector<uint64_t> struck_off_;  // The latest ones, oldest first.
};

}  // namespace eshuf
