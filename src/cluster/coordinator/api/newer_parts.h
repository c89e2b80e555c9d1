// The parts of uploads that workers hold and the metadata has forgotten. A load that was under way
// at a backup may have been confirmed since. Its id is then known, so that no census calls it an
// orphan, but it is one: nothing heals its blobs, and only a newer backup knows them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "records/order/digest.h"
#include "runtime/base/task.h"

namespace eshuf {

class NewerPartWatch {
 public:
  explicit NewerPartWatch(CoordinatorContext& coordinator) : coordinator_(&coordinator) {}

  // The uploads that have such parts, each with the number of workers that hold some of them. What
  // the workers hold may be from a while ago.
  Task<std::map<OwnerId, size_t>> Find();

  // Deletes those parts, keeps the recorded ones, and then commits `note`. After kUnavailable,
  // call it again. Throws kConflict if the upload has all its parts.
  Task<> GiveUp(OwnerId upload, MetaTransaction note);

 private:
  // What one worker has of an upload.
  struct Held {
    std::map<uint32_t, std::vector<std::string>> blocks;  // By part. Named only under a permit.
    std::vector<pb::Blob> documents;
  };
  using HeldByWorker = std::map<WorkerId, Held>;

  struct Listing {
    Instant taken;
    uint64_t workers = 0;  // As HashOfWorkers was then.
    int64_t given_up = 0;  // The revision at which parts had last been given up.
    std::shared_ptr<const HeldByWorker> held;
  };

  Task<std::set<OwnerId>> ListUploadsFromBefore();
  Task<std::shared_ptr<const HeldByWorker>> Recall(OwnerId upload);
  Task<HeldByWorker> List(OwnerId upload, uint64_t permit);
  Task<> Ask(const Member& worker, OwnerId upload, uint64_t permit, HeldByWorker& all);
  Task<HeldByWorker> OnlyNewer(OwnerId upload, HeldByWorker held);
  Task<std::optional<Digest>> DigestOf(pb::Blob document);

  CoordinatorContext* coordinator_;
  std::map<OwnerId, Listing> listings_;
  std::map<uint64_t, std::optional<Digest>> digests_;  // Of documents, by their marks.
};

}  // namespace eshuf
