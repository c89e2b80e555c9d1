#include "cluster/coordinator/heal/see.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/holdings/search.h"
#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/coordinator/replicas/held_blobs.h"
#include "cluster/coordinator/replicas/overdue.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kAskedAtOnce = 64;

Task<> AskForPage(RpcClient& rpc, const Member& worker, const pb::TakeStock& request,
                  pb::StockPage& page) {
  page = co_await rpc.Ask<pb::StockPage>(worker.peer(), request, kCallTimeout);
}

void NoteMachines(const Membership& membership, bool irreplaceable, Sight& sight) {
  const Inventory& inventory = sight.inventory;
  sight.counts = {.wanted = inventory.copies,
                  .owed = membership.CopiesOwed(inventory.copies),
                  .possible = membership.CopiesPossible(inventory.copies),
                  .irreplaceable = irreplaceable};
  // A document is saved anew with each change.
  const uint32_t of_new = membership.CopiesWritable(inventory.document_copies);
  const uint32_t possible = membership.CopiesPossible(inventory.document_copies);
  sight.documents_need_leavers = of_new > possible;
  sight.document_counts = {.wanted = inventory.document_copies,
                           .owed = membership.CopiesOwed(inventory.document_copies),
                           .possible = std::min(of_new, possible),
                           .irreplaceable = irreplaceable};
  sight.machines = membership.MachinesWritable();
  sight.racks = RoomInRacks(membership);
  sight.machine_names = membership.MachineNames();
}

}  // namespace

Task<BlobSummary> BlobSummary::Take(Fleet fleet) {
  BlobSummary blob_summary;
  blob_summary.begun_ = fleet.host.Now();
  std::vector<const Member*> workers;
  for (const auto& [id, member] : fleet.membership.members()) {
    if (member.live) workers.push_back(&member);
  }
  co_await ForEach(fleet.host, workers.size(), kAskedAtOnce,
                   [&](size_t index) { return blob_summary.Ask(fleet, *workers[index]); });
  co_return blob_summary;
}

Task<> BlobSummary::Ask(Fleet fleet, const Member& worker) {
  for (pb::TakeStock request;;) {
    pb::StockPage page;
    Task<> gone =
        Race(fleet.host, ThrowOnceMissed(fleet, worker), ThrowOnceProbablyGone(fleet, worker));
    const Result<> answer = co_await Try(
        Race(fleet.host, AskForPage(fleet.rpc, worker, request, page), std::move(gone)));
    if (!answer.ok()) {
      fleet.membership.Doubt(worker.id());
      co_return unanswered_.push_back(worker.id());
    }
    for (int index = 0; index < page.owners_size(); ++index) {
      request.set_after_owner(page.owners(index));
      if (page.name_sums(index) == 0) continue;
      Owner& owner = owners_[OwnerId(page.owners(index))];
      const uint64_t part = FingerprintOf(worker, page.name_sums(index));
      owner.fingerprint += part;
      if (worker.drains()) owner.draining_part += part;
      owner.workers.push_back(worker.id());
    }
    if (!page.more()) co_return answered_.push_back(worker.id());
  }
}

const BlobSummary::Owner& BlobSummary::Of(OwnerId owner) const {
  static const Owner kNowhere;
  const auto found = owners_.find(owner);
  return found == owners_.end() ? kNowhere : found->second;
}

std::vector<OwnerId> Sight::Sources() const {
  std::vector<OwnerId> datasets;
  for (const auto& input : inventory.job->datasets()) datasets.emplace_back(input.id());
  return datasets;
}

bool Sight::SharesRacks(const std::vector<WorkerId>& holders) const {
  return CountRacks(survey.LocationsOf(holders)) < std::min(holders.size(), racks.size());
}

bool Sight::CanSpread(const std::vector<WorkerId>& holders) const {
  return SharesRacks(holders) && CopiesApart(survey.LocationsOf(holders), racks) < holders.size();
}

Task<Sight> See(CoordinatorContext& coordinator, Holding holding, SurveyScope scope,
                std::function<bool(const std::vector<OwnerId>&)> may_fail_rebuilds) {
  Sight sight{.holding = holding, .inventory = co_await FindInventory(coordinator, holding)};
  Membership& membership = coordinator.fleet.membership;
  co_await membership.Settled();
  // Even a cache counts as such, since its source may have changed.
  const bool irreplaceable =
      holding.kind != Holding::kEpoch || (may_fail_rebuilds && may_fail_rebuilds(sight.Sources()));
  NoteMachines(membership, irreplaceable, sight);
  scope.owner = holding.owner;
  if (holding.kind == Holding::kUpload && !membership.maintenance().empty()) {
    // Its parts are joined only with all their copies.
    const StoredDataset upload = co_await coordinator.catalog.datasets.Get(holding.owner);
    scope.awaits_maintenance = sight.inventory.pointers.size() < upload->parts();
  }
  scope.counts = sight.counts;
  scope.document_counts = sight.document_counts;
  sight.survey =
      co_await Survey::Take(coordinator.fleet, sight.inventory.AllBlobs(), std::move(scope));
  NoteMachines(membership, irreplaceable, sight);
  co_return sight;
}

}  // namespace eshuf
