// The workers that a grant offers to a load. Thousands of parts may each ask for thousands of
// workers, so the list is signed only once for each upload, and again when it changes.
#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "cluster/coordinator/context/context.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_messages.pb.h"

namespace eshuf {

class WorkerOffers {
 public:
  explicit WorkerOffers(CoordinatorContext& coordinator) : coordinator_(&coordinator) {}

  // Serializes the grant with its workers, or with only their mark if that is `known`.
  std::string Complete(pb::UploadGrant grant, uint64_t known);

 private:
  struct Offer {
    uint64_t mark;
    OwnerId upload;
    std::string fields;  // Of an UploadGrant.
  };

  const std::string& FieldsOf(uint64_t mark, OwnerId upload, bool with_failing_disks);

  CoordinatorContext* coordinator_;
  std::deque<Offer> latest_;
};

}  // namespace eshuf
