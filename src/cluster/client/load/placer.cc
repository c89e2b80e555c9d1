#include "cluster/client/load/placer.h"

#include <algorithm>
#include <limits>

#include "cluster/protocol/load_proofs.h"
#include "cluster/protocol/load_refusals.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr uint64_t kWhole = std::numeric_limits<uint64_t>::max();

// A worker is lagging when it has this many times its share of the calls under way.
constexpr size_t kLagFactor = 4;

}  // namespace

Placer::Placer(Host& host, const pb::UploadRequest& upload)
    : host_(&host),
      start_(LoadAs<uint64_t>(Sha256(upload.dataset()).data()) +
             ShareStart(kWhole, upload.part(), upload.parts())),
      parts_(upload.parts()) {}

void Placer::Offer(const pb::UploadGrant& grant) {
  for (auto& [id, worker] : workers_) worker.offered = false;
  offered_.clear();
  std::vector<Location> locations;
  const uint64_t count = grant.workers().size();
  uint64_t turn = count - ShareStart(count, start_, kWhole);
  std::set<std::string_view> machines;
  for (const pb::UploadGrant::Worker& listed : grant.workers()) {
    machines.insert(listed.machine());
    const WorkerId id(listed.address().peer().id());
    const auto [entry, is_new] = workers_.try_emplace(id);
    Worker& worker = entry->second;
    if (is_new) worker.turn = turn % count;
    ++turn;
    worker.listed = listed;
    worker.location = LocationNamed(listed.machine(), listed.rack());
    worker.offered = true;
    offered_.push_back(&worker);
    locations.push_back(worker.location);
  }
  racks_ = CountRacks(locations);
  topology_ = Topology(std::move(locations));
  copies_ = grant.copies();
  for (const pb::Peer& peer : grant.only_readable()) only_readable_[WorkerId(peer.id())] = peer;
  // Uneven parts then make first copies uneven, and only further copies let a job even that out.
  may_keep_first_ = parts_ >= machines.size() && grant.copies() > 1;
}

Placer::Worker* Placer::Place(std::span<const Location> holders, size_t hop,
                              const std::function<bool(const Worker&)>& fits) {
  const size_t calls_max = kLagFactor * DivideUp(calls_ + 1, std::max<size_t>(offered_.size(), 1));
  const auto bid = [&](size_t index) -> std::optional<Bid> {
    const Worker& worker = *offered_[index];
    if (IsShunned(worker) || !fits(worker)) return std::nullopt;
    if (worker.calls >= calls_max)
      return Bid{.is_late = true, .load = static_cast<int64_t>(worker.calls)};
    const auto [firsts, seconds, all] = worker.bytes;
    if (hop == 0) return Bid{.load = firsts, .turn = worker.turn};
    if (hop == 1) return Bid{.load = all + seconds, .turn = static_cast<uint64_t>(seconds)};
    return Bid{.load = all};
  };
  const std::optional<size_t> chosen = PlaceCopy(
      topology_, {.holders = holders, .set_size = copies_, .chance = host_->Random()}, bid);
  if (!chosen) return nullptr;
  const auto has_copy = [&](const Worker* one) {
    return CountInRack(holders, one->location.rack) > 0;
  };
  const auto is_owed_one = [&](const Worker* one) { return !one->is_excused && !has_copy(one); };
  Worker* const worker = offered_[*chosen];
  return has_copy(worker) && std::ranges::any_of(offered_, is_owed_one) ? nullptr : worker;
}

std::optional<Placer::Choice> Placer::Choose(const pb::Blob& blob,
                                             std::span<const WorkerId> failed) {
  const size_t hop = std::min<size_t>(blob.holders().size(), kHops - 1);
  const std::vector<Location> holders = LocationsOf(blob);
  Worker* chosen = nullptr;
  if (hop == 0 && own_machine_ && may_keep_first_ && failed.empty()) {
    chosen = Place(holders, hop,
                   [&](const Worker& one) { return one.listed.machine() == own_machine_; });
  }
  const bool stays_here = chosen != nullptr;
  // If all others have failed, the one that did so longest ago is tried again.
  for (size_t forgiven = 0; chosen == nullptr && forgiven <= failed.size(); ++forgiven) {
    std::vector<Location> avoided;
    for (const WorkerId worker : failed.subspan(forgiven))
      avoided.push_back(workers_.at(worker).location);
    chosen =
        Place(holders, hop, [&](const Worker& one) { return !HasMachine(avoided, one.location); });
  }
  if (chosen == nullptr) return std::nullopt;
  Choice choice = Begin(*chosen, blob);
  choice.stays_here = stays_here;
  return choice;
}

std::optional<Placer::Choice> Placer::ChooseThis(WorkerId worker, const pb::Blob& blob) {
  return Takes(worker) ? std::optional(Begin(workers_.at(worker), blob)) : std::nullopt;
}

Placer::Choice Placer::Begin(Worker& worker, const pb::Blob& blob) {
  const Choice choice{.worker = WorkerId(worker.listed.address().peer().id()),
                      .bytes = blob.size(),
                      .hop = std::min<size_t>(blob.holders().size(), kHops - 1)};
  ++worker.calls;
  ++calls_;
  Give(worker, choice.hop, static_cast<int64_t>(choice.bytes));
  return choice;
}

void Placer::Settle(const Choice& choice, const Result<>& outcome) {
  Worker& worker = workers_.at(choice.worker);
  --worker.calls;
  --calls_;
  worker.silent = outcome.Is(ErrorKind::kUnavailable);
  worker.is_excused = !outcome.ok() && !IsRoomKept(outcome.error());
  if (outcome.ok()) {
    worker.failures = 0;
    return;
  }
  Give(worker, choice.hop, -static_cast<int64_t>(choice.bytes));
  if (host_->Now() < worker.shunned_until) return;  // Calls that fail together count once.
  worker.shunned_until = host_->Now() + (kShunMax / (32 >> std::min(worker.failures++, 5)));
}

bool Placer::IsStale(const pb::LoadedBlock& loaded, int holder_index) const {
  const Worker& worker = workers_.at(WorkerId(loaded.block().blob().holders(holder_index)));
  return worker.offered &&
         worker.listed.state() != LoadProofs::StateIn(loaded.receipts(holder_index));
}

void Placer::ForgetSilences() {
  for (auto& [id, worker] : workers_) worker.silent = false;
}

bool Placer::IsNeeded(WorkerId worker, uint32_t copies) const {
  std::set<std::string_view> machines;
  std::set<uint64_t> racks;
  for (const auto& [id, other] : workers_) {
    if (!other.offered || id == worker) continue;
    machines.insert(other.listed.machine());
    racks.insert(other.location.rack);
    if (machines.size() >= copies && racks.size() >= std::min<size_t>(copies, racks_)) return false;
  }
  return true;
}

bool Placer::Spreads(WorkerId worker, const pb::Blob& blob) const {
  const std::vector<Location> holders = LocationsOf(blob);
  const Location location = workers_.at(worker).location;
  return !HasMachine(holders, location) &&
         (CountInRack(holders, location.rack) == 0 || CountRacks(holders) == racks_);
}

std::vector<pb::Peer> Placer::Holders(const pb::Blob& blob) const {
  std::vector<pb::Peer> peers;
  for (const WorkerId holder : HoldersOf(blob)) {
    if (workers_.contains(holder)) peers.push_back(Address(holder).peer());
  }
  for (const WorkerId holder : HoldersOf(blob)) {
    if (!workers_.contains(holder) && only_readable_.contains(holder)) {
      peers.push_back(only_readable_.at(holder));
    }
  }
  return peers;
}

std::set<std::string_view> Placer::MachinesOf(const pb::Blob& blob) const {
  std::set<std::string_view> machines;
  for (const WorkerId holder : HoldersOf(blob)) {
    if (const Worker& worker = workers_.at(holder); worker.offered)
      machines.insert(worker.listed.machine());
  }
  return machines;
}

// Of the holders that are offered now.
std::vector<Location> Placer::LocationsOf(const pb::Blob& blob) const {
  std::vector<Location> locations;
  for (const WorkerId holder : HoldersOf(blob)) {
    if (IsOffered(holder)) locations.push_back(workers_.at(holder).location);
  }
  return locations;
}

size_t Placer::RacksOf(const pb::Blob& blob) const { return CountRacks(LocationsOf(blob)); }

std::optional<int> Placer::SurplusHolder(const pb::Blob& blob) const {
  if (std::cmp_less_equal(blob.holders_size(), copies_)) return std::nullopt;
  for (int index = blob.holders_size() - 1; index >= 0; --index) {
    pb::Blob rest = blob;
    rest.mutable_holders()->erase(rest.holders().begin() + index);
    if (IsOffered(WorkerId(blob.holders(index))) && MachinesOf(rest).size() >= copies_ &&
        RacksOf(rest) >= std::min<size_t>(RacksOf(blob), copies_)) {
      return index;
    }
  }
  return std::nullopt;
}

// After a failure, and then until one call at a time has succeeded.
bool Placer::IsShunned(const Worker& worker) const {
  return worker.failures > 0 && (worker.calls > 0 || host_->Now() < worker.shunned_until);
}

void Placer::Give(Worker& worker, size_t hop, int64_t bytes) {
  for (const size_t counted : std::set{hop, kHops - 1}) worker.bytes[counted] += bytes;
}

}  // namespace eshuf
