#include "cluster/coordinator/heal/plan.h"

#include <algorithm>
#include <unordered_set>

#include "cluster/coordinator/documents/steps.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// Nearly every epoch has an old document, from before its spare copies. Deleting a tiny one would
// cost the metadata store more than the whole job did.
constexpr uint64_t kOldDocumentsBytesMax = 16 * kKiB;
constexpr uint64_t kFileBytes = 4 * kKiB;

// A worker that is found to be needed stays so, even if the repair replaces it. Only the next
// survey shows that the change has held.
void Count(const BlobGroup& group, const Copies& copies, CopyCounts counts, Shortfall& left) {
  const pb::Blob& blob = group.blob;
  const bool is_short = copies.good.size() < counts.possible;
  // A machine that is leaving stays listed while it owes a copy that no other can take.
  const size_t listed = CountListed(blob, copies.good);
  const bool has_no_heir = listed >= counts.possible && listed < counts.owed;
  for (const WorkerId worker : OthersReliedOn(blob, copies, counts)) {
    if (is_short || (Lists(blob, worker) && !has_no_heir)) left.needed.workers.insert(worker);
  }
  if (is_short) left.needed.workers.insert(copies.gone.begin(), copies.gone.end());
  if (copies.good.size() < counts.wanted) {
    left.needed.workers.insert(copies.away.begin(), copies.away.end());
    left.copies_away += copies.away.size() * group.blobs;
  }
  left.copies_missing += counts.Missing(copies) * group.blobs;
  left.bytes_missing += counts.Missing(copies) * group.bytes;
}

void CountSharing(const Sight& sight, const Copies& copies, uint64_t blobs, HealingPlan& plan) {
  if (!sight.SharesRacks(copies.good)) return;
  plan.left.blobs_sharing_racks += blobs;
  plan.can_spread |= sight.CanSpread(copies.good);
}

void CountLost(const BlobGroup& group, const Copies& copies, Shortfall& left) {
  left.needed.on_all_silent = true;
  left.needed.workers.insert(copies.away.begin(), copies.away.end());
  left.needed.workers.insert(copies.gone.begin(), copies.gone.end());
  left.bytes_lost += group.bytes;
  left.copies_away += copies.away.size() * group.blobs;
  if (!copies.away.empty()) return;
  left.blobs_lost += group.blobs;
  left.largest_lost = std::max(left.largest_lost, group.blob.size());
}

// The unlisted copies that the listed ones make needless. With fewer of those than are wanted, that
// is so only of a second copy on one machine, and only if no two machines may have been taken for
// one.
std::vector<WorkerId> Needless(const Sight& sight, const pb::Blob& blob, const Copies& copies,
                               CopyCounts counts) {
  const size_t keepers = CountListed(blob, copies.good);
  if (keepers == copies.good.size() + copies.other.size()) return {};
  std::vector<WorkerId> workers = copies.Readable();
  std::erase_if(workers, [&](WorkerId worker) { return Lists(blob, worker); });
  if (keepers >= counts.wanted) return workers;
  if (keepers < std::max(counts.owed, sight.machine_names)) return {};
  const std::vector<Location> kept = sight.survey.LocationsOf(copies.good);
  std::erase_if(workers, [&](WorkerId worker) {
    const uint64_t machine = sight.survey.LocationsOf({worker}).front().machine;
    return std::ranges::count(std::span(kept).first(keepers), machine, &Location::machine) == 0;
  });
  return workers;
}

// A holder that is away counts, since those who use the exposure know whether it is back.
void CountExposure(const Sight& sight, const BlobGroup& group, const Copies& copies,
                   Exposure& exposure) {
  if (sight.holding.kind != Holding::kEpoch && !sight.inventory.cached) return;
  std::vector<WorkerId> holders = copies.good;
  holders.insert(holders.end(), copies.away.begin(), copies.away.end());
  if (holders.empty()) holders = copies.other;
  exposure.Add(sight.survey.LocationsOf(holders), group.bytes, sight.machines, sight.racks.size());
}

BlobGroup Alone(const pb::Blob& blob) { return {.blob = blob, .bytes = blob.size()}; }

}  // namespace

void Dependence::Add(const Dependence& other) {
  workers.insert(other.workers.begin(), other.workers.end());
  on_all_silent |= other.on_all_silent;
}

void Shortfall::Add(const Shortfall& other) {
  copies_missing += other.copies_missing;
  bytes_missing += other.bytes_missing;
  copies_away += other.copies_away;
  blobs_lost += other.blobs_lost;
  bytes_lost += other.bytes_lost;
  largest_lost = std::max(largest_lost, other.largest_lost);
  blobs_sharing_racks += other.blobs_sharing_racks;
  needed.Add(other.needed);
}

std::vector<WorkerId> OthersReliedOn(const pb::Blob& blob, const Copies& copies,
                                     CopyCounts counts) {
  std::vector<WorkerId> others = copies.other;
  const size_t listed = CountListed(blob, others);
  if (!copies.good.empty() && CountListed(blob, copies.good) + listed >= counts.wanted) {
    others.resize(listed);
  }
  return others;
}

std::optional<size_t> LevelOf(const pb::Blob& blob, const Copies& copies, CopyCounts counts) {
  const size_t listed = CountListed(blob, copies.good);
  const size_t enough = std::clamp(copies.good.size(), counts.possible, counts.wanted);
  const bool is_whole = listed >= enough && std::cmp_equal(listed, blob.holders_size());
  if (is_whole || !copies.readable() || IsDocumentName(blob.name())) return std::nullopt;
  return std::min<size_t>(copies.good.size(), kLevels - 1);
}

Task<HealingPlan> PlanHealing(Host& host, const Sight& sight) {
  HealingPlan plan;
  std::unordered_set<uint64_t> sets;
  co_await sight.survey.ForEachGroup(host, [&](const BlobGroup& group, const Copies& copies) {
    const pb::Blob& blob = group.blob;
    if (IsDocumentName(blob.name())) return;
    for (const WorkerId holder : HoldersOf(blob)) plan.stored_bytes[holder] += group.bytes;
    CountExposure(sight, group, copies, plan.exposure);
    if (!copies.readable()) return CountLost(group, copies, plan.left);
    plan.fewest_copies = std::min(plan.fewest_copies, copies.good.size());
    plan.has_surplus_copies |= copies.good.size() >= sight.counts.wanted &&
                               copies.good.size() + copies.other.size() > sight.counts.wanted;
    plan.has_leftovers |= !Needless(sight, blob, copies, sight.counts).empty();
    if (const std::optional<size_t> level = LevelOf(blob, copies, sight.counts)) {
      Count(group, copies, sight.counts, plan.left);
      plan.to_rereplicate[*level] += group.blobs;
      plan.has_lost_copies |= std::cmp_less(copies.good.size(), blob.holders_size());
    } else if (std::cmp_equal(copies.good.size(), blob.holders_size())) {  // It has no surplus.
      CountSharing(sight, copies, group.blobs, plan);
      if (sight.set_size() > 1) sets.insert(HashOfMachines(sight.survey.LocationsOf(copies.good)));
    }
  });
  plan.has_too_many_sets = sets.size() > kSetsForEachMachineMax * sight.machines;

  for (const Pointer& pointer : sight.inventory.pointers) {
    const pb::Blob& document = pointer.document;
    Copies copies = sight.survey.Of(document);
    plan.has_leftovers |= copies.good.size() + copies.other.size() > sight.document_counts.wanted;
    copies.good.resize(CountListed(document, copies.good));
    copies.other.resize(CountListed(document, copies.other));
    plan.fewest_copies = std::min(plan.fewest_copies, copies.good.size());
    Count(Alone(document), copies, sight.document_counts, plan.left);
    const bool must_move = !copies.other.empty() && !sight.documents_need_leavers;
    if (must_move || sight.document_counts.Missing(copies) > 0) {
      plan.to_save.insert(document.name());
      plan.document_is_leaving |= copies.good.empty() && !copies.other.empty();
    } else {
      CountSharing(sight, copies, 1, plan);
    }
  }

  uint64_t old_bytes = 0;
  for (const auto& [mark, old] : sight.survey.documents()) old_bytes += old.size() + kFileBytes;
  plan.has_leftovers |=
      plan.has_surplus_copies || sight.survey.has_stray_data() || old_bytes > kOldDocumentsBytesMax;
  co_return plan;
}

Shortfall LostDocuments(std::span<const Pointer> pointers, const Survey& survey) {
  Shortfall left;
  for (const Pointer& pointer : pointers) {
    const Copies copies = survey.Of(pointer.document);
    if (!copies.readable()) CountLost(Alone(pointer.document), copies, left);
  }
  return left;
}

Task<Deletions> PlanDeletions(Host& host, const Sight& sight,
                              std::function<bool(const std::string&)> spared) {
  Deletions deletions;
  const auto& strays = sight.survey.strays();
  std::set<std::string_view> listed;  // Of their names.
  const auto condemn = [&](const std::string& name, const std::vector<WorkerId>& workers) {
    for (const WorkerId worker : workers) deletions[worker].push_back(name);
  };
  // Returns whether as many listed copies are good as are owed.
  const auto trim = [&](const pb::Blob& blob, const Copies& copies, CopyCounts counts) {
    const auto spoiled = strays.find(blob.name());
    const size_t keepers = CountListed(blob, copies.good);
    if (spoiled != strays.end() && listed.insert(spoiled->first).second && keepers >= counts.owed) {
      condemn(blob.name(), spoiled->second);
    }
    condemn(blob.name(), Needless(sight, blob, copies, counts));
    return keepers >= counts.owed;
  };
  bool all_readable = true;
  co_await sight.survey.ForEachGroup(host, [&](const BlobGroup& group, const Copies& copies) {
    all_readable &= copies.readable();
    if (!IsDocumentName(group.blob.name())) trim(group.blob, copies, sight.counts);
  });
  // An upload keeps all documents. Parts without records have the same one, each with holders of
  // its own, and a part that an old metadata store has forgotten is known only by its document.
  bool old_documents_go = false;
  for (const Pointer& pointer : sight.inventory.pointers) {
    if (sight.holding.kind == Holding::kUpload) continue;
    old_documents_go =
        trim(pointer.document, sight.survey.Of(pointer.document), sight.document_counts);
  }
  auto stray = strays.begin();
  co_await OffloadInSteps(host, all_readable ? strays.size() : 0, [&](size_t begin, size_t end) {
    for (; begin < end; ++begin) {
      const auto& [name, workers] = *stray++;
      if (listed.contains(name) || spared(name)) continue;
      if (old_documents_go || !IsDocumentName(name)) condemn(name, workers);
    }
  });
  co_return deletions;
}

}  // namespace eshuf
