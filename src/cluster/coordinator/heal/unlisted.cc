#include "cluster/coordinator/heal/unlisted.h"

#include <algorithm>
#include <deque>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "cluster/coordinator/heal/newer_data.h"
#include "cluster/coordinator/membership/absence_timing.h"
#include "cluster/coordinator/replicas/overdue.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/store/remote_blobs.h"
#include "cluster/store/segment.h"

namespace eshuf {
namespace {

constexpr size_t kOwnersAtOnce = 8;
constexpr size_t kAskedAtOnce = 32;

// Of one owner, the blobs whose names begin in one of these ways.
struct Charge {
  OwnerId owner;
  std::vector<std::string> prefixes;
  uint64_t mark = 0;
  std::set<WorkerId> needed;  // By the last pass.
};

// Gives each of those blobs that a draining worker has up to `copies_max` copies on others.
class Pass {
 public:
  Pass(Healer& healer, Charge& charge, uint32_t copies_max)
      : healer_(&healer),
        fleet_(healer.coordinator.fleet),
        charge_(&charge),
        copies_max_(copies_max),
        batch_(fleet_.host, healer.WatchFleet()) {}

  Task<> Run() {
    charge_->needed.clear();
    std::vector<WorkerId> leaving;
    std::vector<WorkerId> staying;
    for (const WorkerId worker : healer_->blob_summary.Of(charge_->owner).workers) {
      (fleet_.membership.Drains(worker) ? leaving : staying).push_back(worker);
    }
    co_await ForEach(fleet_.host, leaving.size(), kAskedAtOnce,
                     [&](size_t index) { return Ask(leaving[index], /*drains=*/true); });
    if (blobs_.empty()) co_return;
    co_await ForEach(fleet_.host, staying.size(), kAskedAtOnce,
                     [&](size_t index) { return Ask(staying[index], /*drains=*/false); });
    co_await healer_->copier.Run(batch_, blobs_.size(),
                                 [this](size_t index) { return Copy(blobs_[index]); });
    for (const Found& found : blobs_) {
      if (found.is_safe) continue;
      for (const CopyHolder& holder : found.holders) {
        if (holder.drains) charge_->needed.insert(holder.id);
      }
    }
  }

 private:
  struct Found {
    pb::Blob blob;
    std::vector<CopyHolder> holders;
    bool is_safe = false;
  };

  Task<> Ask(WorkerId id, bool drains) {
    const Member& worker = *fleet_.membership.Find(id);
    pb::ListBlobs request;
    request.set_owner(charge_->owner);
    request.set_as_marks(!drains);
    auto held = co_await Try(
        ListBlobsUnlessGone(fleet_, worker, request, kCallTimeout + fleet_.membership.slack()));
    if (!held.ok()) {
      if (drains) charge_->needed.insert(id);
      co_return;
    }
    const CopyHolder holder{.id = id, .machine = LocationOf(worker).machine, .drains = drains};
    const auto note = [&](uint64_t mark) {
      if (const auto found = by_mark_.find(mark); found != by_mark_.end())
        found->second->holders.push_back(holder);
    };
    std::ranges::for_each(held.value().marks(), note);
    for (pb::Blob& blob : *held.value().mutable_readable()) {
      const uint64_t mark = MarkOf(blob);
      const auto begins = [&](const std::string& prefix) {
        return blob.name().starts_with(prefix);
      };
      if (drains && !by_mark_.contains(mark) && std::ranges::any_of(charge_->prefixes, begins)) {
        blob.set_owner(charge_->owner);
        by_mark_[mark] = &blobs_.emplace_back(Found{.blob = std::move(blob)});
      }
      note(mark);
    }
  }

  // The last copies of listed blocks go first.
  Task<> Copy(Found& found) {
    const CoordinatorOptions& options = healer_->coordinator.options;
    const bool is_segment = found.blob.name().starts_with(kSegmentNamePrefix);
    const uint32_t all = is_segment ? options.copies : options.DocumentCopies();
    const uint32_t wanted = std::min(all, copies_max_);
    const CopyCounts counts{.wanted = wanted,
                            .owed = fleet_.membership.CopiesOwed(wanted),
                            .possible = fleet_.membership.CopiesPossible(wanted)};
    Copies copies = CountCopies(found.holders, counts);
    while (counts.Missing(copies) > 0) {
      if (batch_.called_off()) co_return;
      const Urgency urgency = copies.good.size() < 2 ? Urgency::kLeavingSegment : Urgency::kDataset;
      const std::optional<WorkerId> worker = co_await healer_->copier.Copy(
          found.blob, copies.Readable(), copies.good, urgency, is_segment ? 0 : all, &batch_);
      if (!worker) co_return;
      copies.good.push_back(*worker);
    }
    found.is_safe = true;
  }

  Healer* healer_;
  Fleet fleet_;
  Charge* charge_;
  uint32_t copies_max_;
  CopyBatch batch_;
  std::deque<Found> blobs_;
  std::unordered_map<uint64_t, Found*> by_mark_;
};

Task<> RunPass(Healer& healer, Charge& charge, uint32_t copies_max,
               std::function<bool()> is_outdated) {
  if (is_outdated()) throw Error(ErrorKind::kUnavailable, "the workers have changed");
  Pass pass(healer, charge, copies_max);
  co_await pass.Run();
}

std::vector<std::string> PrefixesOfLoads(std::span<const ListedLoad> loads, OwnerId upload) {
  std::vector<std::string> prefixes;
  for (const ListedLoad& listed : loads) {
    if (listed.load.upload != upload || listed.load.paused()) continue;
    for (const std::string_view kind : {"", "keys-"}) {
      prefixes.push_back(fmt::format("{}{}{}-", kBlockNamePrefix, kind, listed.load.part));
    }
  }
  return prefixes;
}

}  // namespace

Task<bool> UnlistedRescue::AnyOrphans() {
  std::vector<OwnerId> held;
  for (const auto& [owner, where] : healer_->blob_summary.owners()) held.push_back(owner);
  const Census census = co_await healer_->coordinator.catalog.owners.TakeCensus();
  co_return std::ranges::any_of(held, [&](OwnerId owner) { return census.IsOrphan(owner); });
}

Task<std::set<WorkerId>> UnlistedRescue::Run() {
  const Semaphore::Permit turn = co_await turns_.Acquire();
  CoordinatorContext& coordinator = healer_->coordinator;
  const std::function<bool()> is_outdated = healer_->WatchFleet();
  std::erase_if(settled_, [&](const auto& one) {
    return healer_->blob_summary.Of(one.first).draining_part == 0;
  });
  std::map<OwnerId, uint64_t> news;
  for (const auto& [owner, held] : healer_->blob_summary.owners()) {
    const uint64_t mark = held.draining_part + healer_->fleet_changes;
    if (held.draining_part != 0 && settled_[owner] != mark) news[owner] = mark;
  }
  std::set<WorkerId> needed;
  if (news.empty()) co_return needed;
  const Census census = co_await coordinator.catalog.owners.TakeCensus();
  const std::vector<ListedLoad> loads = co_await ListLoads(coordinator.catalog.meta);
  std::vector<Charge> charges;
  for (const auto [owner, mark] : news) {
    Charge charge{.owner = owner, .prefixes = PrefixesOfLoads(loads, owner), .mark = mark};
    if (co_await MayBeNewerThanItsRecord(*healer_, census, owner)) charge.prefixes = {""};
    if (charge.prefixes.empty()) {
      settled_[owner] = mark;
    } else {
      charges.push_back(std::move(charge));
    }
  }
  for (const uint32_t copies_max : {1U, UINT32_MAX}) {
    const auto pass = [&](size_t index) {
      return RunPass(*healer_, charges[index], copies_max, is_outdated);
    };
    co_await ForEach(coordinator.host, charges.size(), kOwnersAtOnce, pass);
  }
  for (Charge& charge : charges) {
    if (charge.needed.empty()) settled_[charge.owner] = charge.mark;
    needed.merge(charge.needed);
  }
  co_return needed;
}

}  // namespace eshuf
