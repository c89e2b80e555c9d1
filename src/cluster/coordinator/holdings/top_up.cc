#include "cluster/coordinator/holdings/top_up.h"

#include <optional>
#include <utility>
#include <vector>

#include "cluster/coordinator/holdings/holding.h"
#include "cluster/coordinator/replicas/copier.h"
#include "cluster/coordinator/replicas/room_for_copies.h"
#include "cluster/coordinator/replicas/survey.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

struct Topper {
  [[nodiscard]] size_t Apart(const std::vector<WorkerId>& holders) const {
    return CopiesApart(LocationsOf(membership, holders), racks);
  }

  [[nodiscard]] bool Lacks(const pb::Blob& blob) const {
    std::vector<WorkerId> good = survey.Of(blob).good;
    good.resize(CountListed(blob, good));
    return CopiesApart(survey.LocationsOf(good), racks) < copies;
  }

  // Throws if it cannot be done, since the job must then make copies of its own all the same.
  Task<> Copy(pb::Blob blob) {
    Copies found = survey.Of(blob);
    for (size_t had = 0; (had = Apart(found.good)) < copies;) {
      if (batch.called_off()) co_return;
      const std::optional<WorkerId> worker = co_await copier.Copy(
          blob, found.Readable(), found.good, Urgency::kCommit, copies, &batch);
      if (worker) found.good.push_back(*worker);
      if (Apart(found.good) <= had && !batch.called_off()) {
        throw Error(ErrorKind::kUnavailable, "{} cannot be copied", blob.name());
      }
    }
    NoteChange(blob, found.good, changes);
  }

  const Membership& membership;
  const Survey& survey;
  uint32_t copies;
  RoomByRack racks;
  Copier copier;
  CopyBatch batch;
  HolderChanges changes;
};

}  // namespace

Task<> TopUp(CoordinatorContext& coordinator, Holding holding, uint32_t copies,
             std::function<bool()> is_outdated) {
  const Semaphore::Permit turn =
      co_await coordinator.topping_up.try_emplace(holding.owner, 1).first->second.Acquire();
  const Inventory inventory = co_await TakeInventory(coordinator, holding);
  WorkerTest has_shown = [](const Member& /*member*/) { return false; };
  if (inventory.pointers.size() == 1)
    has_shown = HasShown(coordinator.fleet.membership, inventory.pointers.front().document);
  const Survey survey = co_await Survey::Recall(coordinator.fleet, inventory.AllBlobs(), has_shown);
  Topper topper{.membership = coordinator.fleet.membership,
                .survey = survey,
                .copies = copies,
                .racks = RoomInRacks(coordinator.fleet.membership),
                .copier = Copier(coordinator.fleet),
                .batch = {coordinator.host, std::move(is_outdated)}};
  const auto lacks = [&](const BlobGroup& group, const Copies& /*found*/) {
    return !IsDocumentName(group.blob.name()) && topper.Lacks(group.blob);
  };
  const std::vector<size_t> lacking = co_await survey.BlobsWhere(coordinator.host, lacks);
  for (const Pointer& pointer : inventory.pointers) {
    if (topper.Lacks(pointer.document)) topper.changes[pointer.document.name()];
  }
  const auto copy = [&](size_t index) { return topper.Copy(survey.BlobAt(lacking[index])); };
  (void)co_await Try(topper.copier.Run(topper.batch, lacking.size(), copy));
  if (topper.changes.empty()) co_return;
  co_await PublishHolders(coordinator, holding, std::move(topper.changes), inventory.pointers);
  coordinator.host.Log("topped_up", "{:016x}: {} blobs lacked copies", holding.owner,
                       lacking.size());
}

}  // namespace eshuf
