#include "cluster/coordinator/catalog/owners.h"

#include <algorithm>

#include "cluster/coordinator/catalog/keys.h"

namespace eshuf {
namespace {

constexpr uint64_t kSequenceMask = (uint64_t{1} << 24) - 1;

}  // namespace

uint64_t IssuerOf(uint64_t id) { return id & ~kSequenceMask; }

Census::Census(const MetaListing& listing) {
  for (const MetaEntry& entry : listing.entries) {
    if (entry.key.starts_with(keys::kLive)) {
      live_.insert(OwnerId(StoredId(entry.key)));
    } else {
      watermarks_[StoredId(entry.key)] = {StoredId(entry.value), {entry.key, entry.revision}};
    }
  }
}

bool Census::IsFinished(OwnerId id) const {
  const auto watermark = watermarks_.find(IssuerOf(id));
  return watermark != watermarks_.end() && id < watermark->second.next_id && !live_.contains(id);
}

std::vector<uint64_t> Census::FinishedBounds() const {
  std::vector<uint64_t> bounds;
  for (const auto& [issuer, watermark] : watermarks_) {
    // A watermark that lies beyond its own issuer says nothing.
    if (IssuerOf(watermark.next_id - 1) != issuer) continue;
    auto live = live_.lower_bound(OwnerId(issuer));
    for (uint64_t begin = issuer + 1; begin < watermark.next_id;) {
      const uint64_t end =
          live == live_.end() ? watermark.next_id : std::min<uint64_t>(*live++, watermark.next_id);
      if (begin < end) bounds.insert(bounds.end(), {begin, end});
      begin = end + 1;
    }
  }
  return bounds;
}

// The issuer is closed, as by a restore. Only its own live ids are at stake if the store has
// changed, and one without a watermark has none.
MetaTransaction Census::GivingUp(OwnerId orphan) const {
  const std::string open = keys::Of(keys::kIssuers, IssuerOf(orphan));
  const std::string closed = keys::Of(keys::kRestored, IssuerOf(orphan));
  MetaTransaction transaction{.conditions = {{keys::Of(keys::kRestoring), 0}},
                              .puts = {{closed, IdText(orphan + 1)}, {keys::Of(keys::kFreed), ""}},
                              .deletes = {open}};
  if (const auto known = watermarks_.find(IssuerOf(orphan)); known != watermarks_.end()) {
    transaction.conditions.push_back(known->second.unchanged);
  } else {
    transaction.conditions.insert(transaction.conditions.end(), {{open, 0}, {closed, 0}});
  }
  return transaction;
}

Owners::Issuer Owners::TakeIssuer() {
  if (idle_.empty()) return {.next_id = IssuerOf(host_->Random()) + 1, .revision = 0};
  const Issuer issuer = idle_.back();
  idle_.pop_back();
  return issuer;
}

// An issuer is used again only while its watermark is known to be the one that it last wrote.
Task<std::optional<int64_t>> Owners::Create(std::function<MetaTransaction(OwnerId id)> make) {
  const Semaphore::Permit turn = co_await turns_.Acquire();
  for (;;) {
    const Issuer issuer = TakeIssuer();
    const uint64_t id = issuer.next_id;
    const std::string watermark = keys::Of(keys::kIssuers, IssuerOf(id));
    MetaTransaction transaction = make(OwnerId(id));
    transaction.conditions.push_back({watermark, issuer.revision});
    transaction.conditions.push_back({keys::Of(keys::kRestored, IssuerOf(id)), 0});
    transaction.puts.push_back({watermark, IdText(id + 1)});
    transaction.puts.push_back({keys::Of(keys::kLive, id), ""});
    if (const std::optional<int64_t> revision = co_await meta_->Commit(std::move(transaction))) {
      if (IssuerOf(id + 2) == IssuerOf(id)) idle_.push_back({id + 1, *revision});
      co_return revision;
    }
    if (issuer.revision == 0) co_return std::nullopt;
    const std::optional<MetaEntry> stored = co_await meta_->Get(watermark);
    if (stored && stored->revision == issuer.revision && !co_await IsRestored(OwnerId(id))) {
      idle_.push_back(issuer);
      co_return std::nullopt;
    }
  }
}

void Owners::Finish(OwnerId id, MetaTransaction& transaction) {
  transaction.deletes.push_back(keys::Of(keys::kLive, id));
  transaction.puts.push_back({keys::Of(keys::kFreed), ""});
}

Task<bool> Owners::IsRestored(OwnerId id) {
  co_return (co_await meta_->Get(keys::Of(keys::kRestored, IssuerOf(id)))).has_value();
}

Task<Census> Owners::TakeCensus() {
  co_return Census(co_await meta_->List(keys::Of(keys::kOwners), 0));
}

}  // namespace eshuf
