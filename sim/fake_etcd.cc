#include "sim/fake_etcd.h"

#include <algorithm>
#include <map>
#include <span>
#include <utility>

namespace eshuf::sim {
namespace {

constexpr Duration kTimeoutMax = 3s;
constexpr Duration kLateWriteMax = 8s;
constexpr size_t kDeposed = 0;  // Also the member that every coordinator asks first.

MetaPage PageOf(const MetaListing& all, const KeyRange& range, size_t entries_max) {
  MetaPage page{.count = all.count, .revision = all.revision};
  const auto first = std::ranges::lower_bound(all.entries, range.begin, {}, &MetaEntry::key);
  const std::span rest(first, all.entries.end());
  const std::span taken = rest.first(std::min({rest.size(), range.limit, entries_max}));
  page.entries.assign(taken.begin(), taken.end());
  page.more = taken.size() < rest.size();
  return page;
}

Task<std::optional<int64_t>> Apply(FakeEtcd& etcd, MetaTransaction transaction) {
  const std::optional<int64_t> revision = co_await etcd.store.Commit(transaction);
  if (revision && etcd.on_applied) etcd.on_applied(transaction);
  co_return revision;
}

Task<> ApplyLater(FakeEtcd& etcd, MetaTransaction transaction) {
  co_await etcd.process.Sleep(etcd.world->dice().Magnitude(1ms, kLateWriteMax));
  Result<std::optional<int64_t>> applied = co_await Try(Apply(etcd, std::move(transaction)));
  if (applied.ok() && applied.value()) etcd.world->Count("hit_write_applied_unanswered");
}

}  // namespace

Task<> FakeEtcdClient::TimeOut() {
  etcd_->world->Count("hit_metadata_timeout");
  co_await caller_->Sleep(etcd_->world->dice().Magnitude(10ms, kTimeoutMax));
  throw Error(ErrorKind::kUnavailable, "etcd: request timed out");
}

Task<> FakeEtcdClient::Travel(FakeNetwork& from, FakeNetwork& to) {
  const bool arrives = from.Reaches(to) && etcd_->quorum_losses == 0;
  return arrives ? caller_->Sleep(from.Delay(to)) : TimeOut();
}

template <typename T>
Task<T> FakeEtcdClient::Call(Task<T> request) {
  FakeNetwork& server = etcd_->process.network();
  co_await Travel(caller_->network(), server);
  Result<T> answer = co_await Try(std::move(request));
  co_await Travel(server, caller_->network());
  co_return static_cast<T>(std::move(answer.value()));
}

Task<std::optional<int64_t>> FakeEtcdClient::Commit(MetaTransaction transaction) {
  if (etcd_->on_sent) etcd_->on_sent(*caller_, transaction);
  Dice& dice = etcd_->world->dice();
  if (etcd_->doubt_percent > 0 && dice.Percent(etcd_->doubt_percent)) {
    if (dice.Percent(75)) etcd_->process.Start(ApplyLater(*etcd_, transaction));
    co_await TimeOut();
  }
  co_return co_await Call(Apply(*etcd_, std::move(transaction)));
}

// All pages of one listing, or one key.
namespace {

MetaListing ListingOf(const auto& entries, const std::string& key, const KeyRange& range) {
  MetaListing listing;
  for (const MetaEntry& entry : entries) {
    if (range.end.empty() ? entry.key != key : !entry.key.starts_with(key)) continue;
    if (!range.end.empty()) ++listing.count;
    if (entry.revision > range.changed_after) listing.entries.push_back(entry);
  }
  return listing;
}

}  // namespace

struct FakeEtcdClient::Reading {
  std::string key;  // Or prefix.
  size_t entries_max = SIZE_MAX;
  std::map<int64_t, MetaListing> history;  // By revision, since the store keeps none.
};

Task<MetaPage> FakeEtcdClient::Answer(Reading& reading, const KeyRange& range, size_t member,
                                      int64_t revision) {
  const std::string& key = reading.key;
  MetaListing now;
  if (member == kDeposed && etcd_->deposed) {
    now = ListingOf(etcd_->deposed->entries, key, range);
    now.revision = etcd_->deposed->revision;
    if (now.revision < etcd_->store.revision()) etcd_->world->Count("hit_stale_read");
  } else if (!range.end.empty()) {
    now = etcd_->store.ListSome(key, range.changed_after, reading.entries_max);
  } else {
    if (auto entry = co_await etcd_->store.Get(key)) now.entries.push_back(*entry);
    now.revision = etcd_->store.revision();
  }
  if (revision > now.revision) throw Error(ErrorKind::kConflict, "etcd: a future revision");
  if (revision != 0 && range.begin != key) {
    etcd_->world->Count("hit_further_page");
    // A store that has been swapped for an older one knows nothing of that compaction.
    if (revision < etcd_->compacted && etcd_->compacted <= now.revision)
      throw Error(ErrorKind::kConflict, "etcd: a compacted revision");
  }
  if (revision == 0) {
    revision = now.revision;
    reading.history[revision] = std::move(now);
  }
  co_return PageOf(reading.history.at(revision), range, etcd_->page_entries_max);
}

Task<MetaPage> FakeEtcdClient::Read(Reading& reading, KeyRange range, int64_t revision,
                                    bool everyone) {
  reads_.BeginWith(kDeposed);
  const MajorityReads::Read ask = [&](size_t member, int64_t at) {
    return Call(Answer(reading, range, member, at));
  };
  co_return co_await reads_.Run(ask, revision, everyone);
}

Task<std::optional<MetaEntry>> FakeEtcdClient::Get(std::string key) {
  Reading reading{.key = key};
  KeyRange range{.begin = std::move(key)};
  MetaPage page = co_await Read(reading, std::move(range));
  if (page.entries.empty()) co_return std::nullopt;
  co_return std::move(page.entries.front());
}

Task<MetaListing> FakeEtcdClient::List(std::string prefix, int64_t changed_after) {
  Reading reading{.key = prefix};
  const EtcdPages::Read read = std::bind_front(&FakeEtcdClient::Read, this, std::ref(reading));
  co_return co_await ListInPages(*caller_, read, sizes_, std::move(prefix), changed_after);
}

Task<MetaGlimpse> FakeEtcdClient::Glimpse(std::string prefix) {
  Reading reading{.key = prefix, .entries_max = 1};
  KeyRange range = KeyRange::Under(std::move(prefix));
  const MetaPage page = co_await Read(reading, std::move(range));
  if (page.entries.empty()) co_return MetaGlimpse();
  co_return MetaGlimpse{.count = page.count, .first = page.entries.front()};
}

Task<int64_t> FakeEtcdClient::GrantLease(Duration time_to_live) {
  return Call(etcd_->store.GrantLease(time_to_live));
}

Task<bool> FakeEtcdClient::RenewLease(int64_t lease) {
  return Call(etcd_->store.RenewLease(lease));
}

Task<> FakeEtcdClient::RevokeLease(int64_t lease) { return Call(etcd_->store.RevokeLease(lease)); }

Task<> FakeEtcdClient::Compact(int64_t revision) {
  co_await Call(etcd_->store.Compact(revision));
  etcd_->compacted = revision;
}

}  // namespace eshuf::sim
