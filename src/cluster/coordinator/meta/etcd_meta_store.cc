#include "cluster/coordinator/meta/etcd_meta_store.h"

#include <algorithm>
#include <iterator>
#include <nlohmann/json.hpp>
#include <string_view>
#include <utility>

#include "cluster/coordinator/meta/etcd_names.h"
#include "cluster/coordinator/meta/etcd_timing.h"
#include "runtime/base/base64.h"

namespace eshuf {
namespace {

using nlohmann::json;

// A member checks a transaction's conditions by itself, and a damaged one gets them wrong. A
// misconfigured one may even be a cluster of its own. So each transaction writes its outcome to
// this key, where a majority can be asked for it.
constexpr std::string_view kReceiptKey("\0", 1);

constexpr size_t kKeysInACall = 64;

json PutOf(std::string_view key, std::string_view value, int64_t lease = 0) {
  return {{"request_put", {{"key", Base64(key)}, {"value", Base64(value)}, {"lease", lease}}}};
}

json RequestOf(const MetaTransaction& transaction) {
  json conditions = json::array();
  for (const auto& [key, revision] : transaction.conditions) {
    conditions.push_back({{"key", Base64(key)}, {"target", "MOD"}, {"mod_revision", revision}});
  }
  json changes = json::array();
  for (const auto& [key, value, lease] : transaction.puts) {
    changes.push_back(PutOf(key, value, lease));
  }
  for (const std::string& key : transaction.deletes) {
    changes.push_back({{"request_delete_range", {{"key", Base64(key)}}}});
  }
  return {{"compare", std::move(conditions)}, {"success", std::move(changes)}};
}

// A member has no client URL until it has run.
void AddUnlistedVoters(const json& real, std::vector<MetaMember>& members) {
  const bool too_many = real.size() > members.size();
  for (const json& member : real) {
    const bool has_run = member.contains("clientURLs");
    const std::string address = member.at(has_run ? "clientURLs" : "peerURLs").at(0);
    if (member.value("isLearner", false) || (!has_run && !too_many)) continue;
    if (std::ranges::count(members, address, &MetaMember::address) > 0) continue;
    members.push_back({.address = address, .unlisted = true});
  }
}

}  // namespace

Task<std::optional<MetaEntry>> EtcdMetaStore::GetWithOthers(std::string key) {
  WaitingGet own{.key = std::move(key)};
  waiting_.push_back(own);
  const Semaphore::Permit turn = co_await background_.Acquire();
  if (own.answer) co_return std::move(own.answer->value());
  const uint64_t call = own.call = ++calls_;
  KeyRange range{.each = {own.key}};
  for (WaitingGet& other : waiting_) {
    if (other.answer || range.each.size() == kKeysInACall) continue;
    range.each.insert(other.key);
    other.call = call;
  }
  Result<MetaPage> page = co_await Try(etcd_->ReadKeys(std::move(range)));
  for (WaitingGet& one : waiting_) {
    if (one.call != call) continue;
    if (!page.ok()) {
      one.answer.emplace(page.error());
      continue;
    }
    const std::vector<MetaEntry>& entries = page.value().entries;
    const auto found = std::ranges::find(entries, one.key, &MetaEntry::key);
    one.answer.emplace(found == entries.end() ? std::nullopt : std::optional(*found));
  }
  CHECK(own.answer.has_value());
  co_return std::move(own.answer->value());
}

Task<std::optional<MetaEntry>> EtcdMetaStore::Get(std::string key) {
  if (etcd_->host().traits().priority == Priority::kBackground) {
    co_return co_await GetWithOthers(std::move(key));
  }
  const KeyRange range{.begin = std::move(key)};
  MetaPage page = co_await etcd_->ReadKeys(range);
  if (page.entries.empty()) co_return std::nullopt;
  co_return std::move(page.entries.front());
}

Task<MetaGlimpse> EtcdMetaStore::Glimpse(std::string prefix) {
  KeyRange range = KeyRange::Under(std::move(prefix));
  range.limit = 1;
  MetaPage page = co_await etcd_->ReadKeys(range);
  if (page.entries.empty()) co_return MetaGlimpse();
  co_return MetaGlimpse{.count = page.count, .first = std::move(page.entries.front())};
}

Task<MetaListing> EtcdMetaStore::List(std::string prefix, int64_t changed_after) {
  return ListInPages(etcd_->host(), std::bind_front(&EtcdGateway::ReadKeys, etcd_), sizes_,
                     std::move(prefix), changed_after);
}

Task<std::vector<MetaEntry>> EtcdMetaStore::ListFirst(std::string prefix, size_t limit) {
  if (limit == 0) co_return std::vector<MetaEntry>();  // To etcd, that is no limit.
  KeyRange range = KeyRange::Under(std::move(prefix));
  range.limit = limit;
  MetaListing listing;
  for (EtcdPages pages(*etcd_, std::move(range)); pages.more();) {
    MetaPage page = co_await pages.Next(listing.revision);
    listing.revision = page.revision;
    std::ranges::move(page.entries, std::back_inserter(listing.entries));
  }
  co_return std::move(listing.entries);
}

Task<MetaListing> EtcdMetaStore::ListSpans(std::vector<KeySpan>& spans, int64_t revision,
                                           size_t bytes) {
  MetaListing listing{.revision = revision};
  for (size_t listed_bytes = 0; !spans.empty(); spans.erase(spans.begin())) {
    EtcdPages pages(*etcd_, {.begin = spans.front().begin, .end = spans.front().end});
    for (; pages.more(); spans.front().begin = pages.next_key()) {
      if (listed_bytes >= bytes) co_return listing;
      MetaPage page = co_await pages.Next(listing.revision);
      listing.revision = page.revision;
      for (MetaEntry& entry : page.entries) {
        listed_bytes += entry.key.size() + entry.value.size();
        listing.entries.push_back(std::move(entry));
      }
    }
  }
  co_return listing;
}

Task<std::vector<MetaMember>> EtcdMetaStore::Members() {
  std::vector<MetaMember> members = co_await etcd_->Survey();
  if (const auto voter = std::ranges::find_if(members, &MetaMember::votes);
      voter != members.end()) {
    Result<json> real = co_await Try(
        etcd_->Ask(voter->address, "cluster/member/list", json::object(), kEtcdProbeTimeout));
    if (real.ok()) AddUnlistedVoters(real.value()["members"], members);
  }
  co_return members;
}

Task<std::set<std::string>> EtcdMetaStore::StartMarks() {
  std::set<std::string> marks;
  for (const std::string& name : co_await etcd_->ReadNames()) marks.merge(MarksInName(name));
  co_return marks;
}

Task<std::optional<int64_t>> EtcdMetaStore::Commit(MetaTransaction transaction) {
  transaction.CheckLimits();
  json request = RequestOf(transaction);
  const uint64_t mark = etcd_->host().Random();
  const std::string applied = fmt::format("{:016x}+", mark);
  const std::string refused = fmt::format("{:016x}-", mark);
  request["success"].push_back(PutOf(kReceiptKey, applied));
  request["failure"].push_back(PutOf(kReceiptKey, refused));
  const int64_t revision = EtcdRevision(co_await etcd_->Write("kv/txn", std::move(request)));
  const KeyRange range{.begin = std::string(kReceiptKey)};
  const MetaPage page = co_await etcd_->ReadKeys(range, revision);
  for (const MetaEntry& receipt : page.entries) {
    if (receipt.value == applied) co_return receipt.revision;
    if (receipt.value == refused) co_return std::nullopt;
  }
  throw Error(ErrorKind::kUnavailable, "most members of etcd do not confirm a write");
}

Task<int64_t> EtcdMetaStore::GrantLease(Duration time_to_live) {
  const int64_t seconds = std::chrono::ceil<std::chrono::seconds>(time_to_live).count();
  co_return EtcdNumber(co_await etcd_->Write("lease/grant", {{"TTL", seconds}}), "ID");
}

Task<bool> EtcdMetaStore::RenewLease(int64_t lease) {
  json reply = co_await etcd_->Read("lease/keepalive", {{"ID", lease}});
  co_return EtcdNumber(reply.at("result"), "TTL") > 0;
}

Task<> EtcdMetaStore::RevokeLease(int64_t lease) {
  Result<json> reply = co_await Try(etcd_->Write("lease/revoke", {{"ID", lease}}));
  if (!reply.Is(ErrorKind::kNotFound)) reply.ThrowIfFailed();
}

Task<> EtcdMetaStore::Compact(int64_t revision) {
  Result<json> reply = co_await Try(etcd_->Write("kv/compaction", {{"revision", revision}}));
  if (!reply.Is(ErrorKind::kConflict)) reply.ThrowIfFailed();  // Another has compacted further.
}

}  // namespace eshuf
