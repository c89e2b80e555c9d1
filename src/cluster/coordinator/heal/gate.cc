#include "cluster/coordinator/heal/gate.h"

#include <algorithm>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/heal/report.h"
#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/store/segment.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr Duration kDeleteTimeout = 6 * kDiskTestMax;
constexpr size_t kAskedAtOnce = 64;
constexpr size_t kNamesInARequest = 1024;
constexpr size_t kStraysInAPass = 150'000;  // A load that failed may have left a hundred million.
constexpr const char* kPassedKey = "healing/gate";

class Gate {
 public:
  Gate(CoordinatorContext& coordinator, Holding holding)
      : coordinator_(&coordinator),
        fleet_(coordinator.fleet),
        catalog_(&coordinator.catalog),
        holding_(holding),
        permit_(coordinator.host.Random() | 1) {}

  Task<uint64_t> Pass(std::vector<WorkerId> workers) {
    co_await ForEach(fleet_.host, workers.size(), kAskedAtOnce, [&](size_t index) {
      return AskForPermit(fleet_, workers[index], holding_.owner, permit_);
    });
    MetaTransaction still_open = co_await Open();
    const bool is_upload = holding_.kind == Holding::kUpload;
    // A load that begins after this look revokes the permits by storing its blocks.
    const bool may_sweep = !is_upload || co_await IsIdleUpload();
    SurveyScope scope{.others = workers,
                      .everyone = is_upload && may_sweep,
                      .permit = permit_,
                      .strays_named_max = may_sweep ? kStraysInAPass : 0};
    const Sight sight = co_await See(*coordinator_, holding_, std::move(scope));
    if (!sight.survey.all_answered()) Hinder("a worker is silent");
    // A document may be all that speaks for the strays that have not been named.
    const bool knows_all = sight.survey.names_all_strays();
    if (may_sweep && !knows_all) Hinder("there are more leftovers");

    const bool sweeps = may_sweep && co_await SpareWhatDocumentsNeed(sight);
    const pb::JobRecord& job = sight.inventory.job.record;
    const bool still_runs = holding_.kind == Holding::kEpoch && !job.has_document();
    const auto is_spared = [&](const std::string& name) {
      return !sweeps || spared_.contains(name) || (!knows_all && IsDocumentName(name)) ||
             (still_runs && RangeOfSegmentName(job.cells(), name));
    };
    Deletions deletions = co_await PlanDeletions(fleet_.host, sight, is_spared);

    if (!deletions.empty() && !co_await Fence(sight.inventory, std::move(still_open))) {
      throw Error(ErrorKind::kConflict, "its record has changed");
    }
    auto next = deletions.begin();
    co_await ForEach(fleet_.host, deletions.size(), kAskedAtOnce, [&](size_t) {
      const auto& [worker, names] = *next++;
      return Delete(worker, names);
    });
    if (deleted_ > 0) {
      fleet_.host.Log("reclaimed", "{}: {} copies", IdText(holding_.owner), deleted_);
    }
    if (hindrance_) throw Error(*hindrance_);
    uint64_t fingerprint = 0;
    for (const WorkerId worker : sight.survey.holders()) {
      uint64_t sum = sight.survey.NameSumOf(worker);
      for (const std::string& name : deletions[worker]) sum -= HashOfBlobName(name);
      fingerprint += FingerprintOf(*fleet_.membership.Find(worker), sum);
    }
    co_return fingerprint;
  }

 private:
  void Hinder(std::string_view why) { hindrance_ = Error(ErrorKind::kUnavailable, "{}", why); }

  // Returns what holds for as long as the store is the one that was read. A restore begins only in
  // an emptied store, which has lost the healer's claim.
  Task<MetaTransaction> Open() {
    const std::optional<MetaEntry> claim = co_await catalog_->meta.Get(kHealerKey);
    if (!claim || co_await catalog_->meta.Get(keys::Of(keys::kRestoring))) {
      throw Error(ErrorKind::kUnavailable, "nothing is deleted during a restore");
    }
    co_return MetaTransaction{
        .conditions = {{kHealerKey, claim->revision}, {keys::Of(keys::kRestoring), 0}}};
  }

  // What became of a restored upload is unknown, and so are the machines that it may have gone to.
  Task<bool> IsIdleUpload() {
    const uint32_t parts = (co_await catalog_->datasets.Get(holding_.owner))->parts();
    if (co_await catalog_->datasets.CountParts(holding_.owner) == parts) {
      // They may be joined at any moment, with the holders that they had a while ago.
      throw Error(ErrorKind::kConflict, "its parts are about to be joined");
    }
    for (const ListedLoad& listed : co_await ListLoads(catalog_->meta)) {
      if (listed.load.upload == holding_.owner) co_return false;
    }
    co_return !co_await catalog_->owners.IsRestored(holding_.owner);
  }

  // An old metadata store has forgotten the parts and the commits since, but their documents were
  // on the workers before they were recorded. So a stray stays if any document lists it, and then
  // that document stays too. False if silent machines could hide such a document.
  Task<bool> SpareWhatDocumentsNeed(const Sight& sight) {
    const Survey& survey = sight.survey;
    if (holding_.kind == Holding::kDataset && !survey.documents().empty()) {
      // A backup from before the parts were joined needs their documents.
      for (const pb::PartRecord& part : co_await catalog_->datasets.Parts(holding_.owner)) {
        spared_.insert(part.contents().document().name());
      }
    }
    if (!survey.has_stray_data()) co_return true;
    const bool could_miss =
        holding_.kind == Holding::kUpload
            ? !survey.all_answered() || survey.CouldMissADocument(fleet_.membership, 1)
            : survey.CouldMissADocument(fleet_.membership, sight.document_counts.wanted);
    if (could_miss) {
      Hinder("silent workers may have a document");
      co_return false;
    }
    std::set<std::string> listed;
    co_await survey.ForEachGroup(fleet_.host, [&](const BlobGroup& group, const Copies&) {
      if (survey.strays().contains(group.blob.name())) listed.insert(group.blob.name());
    });
    // Several may have one name, and each of those is read.
    const std::set<std::string> of_parts = spared_;
    for (const auto& [mark, document] : survey.documents()) {
      if (of_parts.contains(document.name()) || listed.contains(document.name())) continue;
      // A job gives way if its document does not fit, and that one was never recorded.
      const bool is_half_saved =
          holding_.kind == Holding::kEpoch && sight.inventory.pointers.empty() &&
          std::cmp_less(document.holders_size(), sight.document_counts.possible);
      if (is_half_saved) continue;
      // Other bytes under a document's name list nothing.
      const Result<> read = co_await Try(SpareStraysOf(document, survey, listed));
      if (!read.Is(ErrorKind::kCorrupt) && !read.Is(ErrorKind::kInvalid)) read.ThrowIfFailed();
    }
    co_return true;
  }

  Task<> SpareStraysOf(const pb::Blob& document, const Survey& survey,
                       const std::set<std::string>& listed) {
    const BlobList blobs = co_await BlobsIn(*coordinator_, holding_, document);
    const auto spare = [&](const pb::Blob& blob, size_t) {
      if (!survey.strays().contains(blob.name()) || listed.contains(blob.name())) return;
      spared_.insert({blob.name(), document.name()});
    };
    co_await blobs.ForEachOffloaded(fleet_.host, std::nullopt, spare);
  }

  // Writing the record makes any change of holders that is under way save its document again. No
  // document of an upload, or of a job that still runs, is ever deleted.
  Task<bool> Fence(const Inventory& inventory, MetaTransaction still_open) {
    if (holding_.kind != Holding::kUpload && !inventory.pointers.empty()) {
      const Pointer& pointer = inventory.pointers.front();
      co_return co_await pointer.swap(pointer.document, std::move(still_open));
    }
    if (holding_.kind == Holding::kEpoch) {
      const StoredJob& job = inventory.job;
      still_open.conditions.push_back(
          {keys::Of(keys::kJobs, job->team(), job->id()), job.revision});
    }
    still_open.puts.push_back({kPassedKey, ""});
    co_return (co_await catalog_->meta.Commit(std::move(still_open))).has_value();
  }

  Task<> Delete(WorkerId worker, std::span<const std::string> names) {
    const Result<> deleted =
        co_await Try(DeleteWithPermit(fleet_, worker, holding_.owner, permit_, names));
    if (!deleted.ok()) co_return Hinder(deleted.error().what());
    deleted_ += names.size();
  }

  CoordinatorContext* coordinator_;
  Fleet fleet_;
  Catalog* catalog_;
  Holding holding_;
  uint64_t permit_;
  std::set<std::string> spared_;
  uint64_t deleted_ = 0;
  std::optional<Error> hindrance_;
};

}  // namespace

Task<> AskForPermit(Fleet fleet, WorkerId worker, OwnerId owner, uint64_t permit) {
  pb::PermitDeletion request;
  request.set_owner(owner);
  request.set_permit(permit);
  (void)co_await Try(fleet.rpc.Ask(fleet.membership.Find(worker)->peer(), request, kCallTimeout));
}

Task<> DeleteWithPermit(Fleet fleet, WorkerId worker, OwnerId owner, uint64_t permit,
                        std::span<const std::string> names) {
  while (!names.empty()) {
    const auto batch = names.first(std::min(names.size(), kNamesInARequest));
    pb::DeleteBlobs request;
    request.set_owner(owner);
    request.set_permit(permit);
    request.mutable_names()->Add(batch.begin(), batch.end());
    co_await fleet.rpc.Ask(fleet.membership.Find(worker)->peer(), request, kDeleteTimeout);
    names = names.subspan(batch.size());
  }
}

Task<uint64_t> DeleteLeftovers(CoordinatorContext& coordinator, Holding holding,
                               std::vector<WorkerId> workers) {
  Gate gate(coordinator, holding);
  co_return co_await gate.Pass(std::move(workers));
}

}  // namespace eshuf
