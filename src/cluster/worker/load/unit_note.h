// What a worker has made of a unit of input, so that a load that is repeated after a crash need not
// read it again. No document lists a note, so it is deleted with the load's other leftovers.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_messages.pb.h"
#include "cluster/store/blob_store.h"

namespace eshuf {

// Calls block.
class UnitNote {
 public:
  // The note's name follows from all that decides the blocks, the files' stamp too.
  UnitNote(BlobStore& blobs, const pb::LoadUnit& request, std::string_view dictionary,
           uint64_t stamp);

  // All the unit's steps as one, if the note and all its blocks are here and whole.
  std::optional<pb::UnitStep> Recall();

  // For each step. The last one stores the note, unless that has grown too long.
  void Add(pb::UnitStep step);

 private:
  BlobStore* blobs_;
  OwnerId owner_;
  std::string name_;
  std::string steps_;  // Serialized, and end to end, which merges them.
};

}  // namespace eshuf
