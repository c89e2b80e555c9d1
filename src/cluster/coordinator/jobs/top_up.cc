#include "cluster/coordinator/jobs/top_up.h"

#include <optional>
#include <utility>
#include <vector>

#include "cluster/coordinator/core/holdings/holding.h"
#include "cluster/coordinator/fleet/copier.h"
#include "cluster/coordinator/fleet/survey.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// Throws if it cannot be done, since the job must then make copies of its own all the same.
Task<> Copy(Copier& copier, const pb::Blob& blob, Copies found, uint32_t copies,
            HolderChanges& changes) {
  while (found.good.size() < copies) {
    const std::optional<WorkerId> worker =
        co_await copier.Copy(blob, found.Readable(), found.good, Urgency::kCommit, copies);
    if (!worker) throw Error(ErrorKind::kUnavailable, "{} cannot be copied", blob.name());
    found.good.push_back(*worker);
  }
  NoteChange(blob, found.good, changes);
}

}  // namespace

Task<> TopUp(CoordinatorContext& coordinator, OwnerId dataset, uint32_t copies) {
  const Semaphore::Permit turn =
      co_await coordinator.topping_up.try_emplace(dataset, 1).first->second.Acquire();
  const Holding holding{Holding::kDataset, dataset};
  const Inventory inventory = co_await TakeInventory(coordinator, holding);
  const pb::Blob& document = inventory.pointers.front().document;
  const Survey survey = co_await Survey::Recall(coordinator.fleet, inventory.AllBlobs(),
                                                HasShown(coordinator.fleet.roster, document));
  std::vector<pb::Blob> lacking;
  co_await inventory.blobs.ForEachInSteps(coordinator.host, [&](const pb::Blob& blob, WorkerId) {
    if (CountListed(blob, survey.Of(blob).good) < copies) lacking.push_back(blob);
  });
  HolderChanges changes;
  if (CountListed(document, survey.Of(document).good) < copies) changes[document.name()];
  Copier copier(coordinator.fleet);
  (void)co_await Try(ForEach(coordinator.host, lacking.size(), copier.Width(), [&](size_t index) {
    return Copy(copier, lacking[index], survey.Of(lacking[index]), copies, changes);
  }));
  if (changes.empty()) co_return;
  co_await PublishHolders(coordinator, holding, std::move(changes), inventory.pointers);
  coordinator.host.Log("topped_up", "{:016x}: {} blobs lacked copies", dataset, lacking.size());
}

}  // namespace eshuf
