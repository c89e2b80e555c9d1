#include "cluster/client/load/placer.h"

#include <algorithm>
#include <limits>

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
  lines_ = {};
  const uint64_t count = grant.workers().size();
  uint64_t turn = count - ShareStart(count, start_, kWhole);
  std::set<std::string_view> machines;
  for (const pb::UploadGrant::Worker& listed : grant.workers()) {
    machines.insert(listed.machine());
    const WorkerId id(listed.address().peer().id());
    const auto [entry, is_new] = workers_.try_emplace(id);
    Worker& worker = entry->second;
    for (size_t hop = 0; hop < kHops; ++hop) {
      if (is_new) worker.ranks[hop] = Rank(0, hop == 0 ? turn % count : host_->Random(), id);
      lines_[hop].insert(worker.ranks[hop]);
    }
    ++turn;
    worker.listed = listed;
    worker.offered = true;
  }
  for (const pb::Peer& peer : grant.only_readable()) only_readable_[WorkerId(peer.id())] = peer;
  // Uneven parts then make first copies uneven, and only further copies let a job even that out.
  may_keep_first_ = parts_ >= machines.size() && grant.copies() > 1;
}

Placer::Worker* Placer::NextInLine(size_t hop,
                                   const std::function<bool(const std::string&)>& machine_fits) {
  const std::set<Rank>& line = lines_[hop];
  Worker* chosen = nullptr;
  for (const auto& [bytes, tie, id] : line) {
    Worker& worker = workers_.at(id);
    if (IsShunned(worker) || !machine_fits(worker.listed.machine())) continue;
    if (chosen == nullptr || worker.calls < chosen->calls) chosen = &worker;
    if (worker.calls < kLagFactor * DivideUp(calls_ + 1, line.size())) break;
  }
  return chosen;
}

std::optional<Placer::Choice> Placer::Choose(const pb::Blob& blob,
                                             std::span<const WorkerId> failed) {
  const size_t hop = std::min<size_t>(blob.holders().size(), kHops - 1);
  const std::set<std::string_view> taken = MachinesOf(blob);
  Worker* chosen = nullptr;
  if (hop == 0 && own_machine_ && may_keep_first_ && failed.empty()) {
    chosen = NextInLine(hop, [&](const std::string& machine) { return machine == own_machine_; });
  }
  std::multiset<std::string_view> avoided(taken.begin(), taken.end());
  for (const WorkerId worker : failed) avoided.insert(workers_.at(worker).listed.machine());
  const auto is_fit = [&](const std::string& machine) { return !avoided.contains(machine); };
  if (chosen == nullptr) chosen = NextInLine(hop, is_fit);
  // If all others have failed, the one that did so longest ago is tried again.
  for (; chosen == nullptr && !failed.empty(); failed = failed.subspan(1)) {
    avoided.erase(avoided.find(workers_.at(failed.front()).listed.machine()));
    chosen = NextInLine(hop, is_fit);
  }
  if (chosen == nullptr) return std::nullopt;
  ++chosen->calls;
  ++calls_;
  Give(*chosen, hop, static_cast<int64_t>(blob.size()));
  return Choice{
      .worker = WorkerId(chosen->listed.address().peer().id()), .bytes = blob.size(), .hop = hop};
}

void Placer::Settle(const Choice& choice, const Result<>& outcome) {
  Worker& worker = workers_.at(choice.worker);
  --worker.calls;
  --calls_;
  worker.silent = outcome.Is(ErrorKind::kUnavailable);
  if (outcome.ok()) {
    worker.failures = 0;
    return;
  }
  Give(worker, choice.hop, -static_cast<int64_t>(choice.bytes));
  if (host_->Now() < worker.shunned_until) return;  // Calls that fail together count once.
  worker.shunned_until = host_->Now() + (kShunMax / (32 >> std::min(worker.failures++, 5)));
}

void Placer::ForgetSilences() {
  for (auto& [id, worker] : workers_) worker.silent = false;
}

bool Placer::IsNeeded(WorkerId worker, uint32_t copies) const {
  std::set<std::string_view> machines;
  for (const auto& [id, other] : workers_) {
    if (other.offered && id != worker) machines.insert(other.listed.machine());
    if (machines.size() >= copies) return false;
  }
  return true;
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

// After a failure, and then until one call at a time has succeeded.
bool Placer::IsShunned(const Worker& worker) const {
  return worker.failures > 0 && (worker.calls > 0 || host_->Now() < worker.shunned_until);
}

void Placer::Give(Worker& worker, size_t hop, int64_t bytes) {
  for (const size_t counted : std::set{hop, kHops - 1}) {
    std::set<Rank>& line = lines_[counted];
    Rank& rank = worker.ranks[counted];
    line.erase(rank);
    std::get<0>(rank) += bytes;
    if (counted > 0) std::get<1>(rank) = host_->Random();
    if (worker.offered) line.insert(rank);
  }
}

}  // namespace eshuf
