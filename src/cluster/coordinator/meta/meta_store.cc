#include "cluster/coordinator/meta/meta_store.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

#include "runtime/base/bytes.h"

namespace eshuf {

void MetaTransaction::CheckLimits() const {
  if (conditions.size() > kOperationsMax || puts.size() + deletes.size() >= kOperationsMax) {
    throw Error(ErrorKind::kInvalid, "a transaction has more than {} conditions or {} changes",
                kOperationsMax, kOperationsMax - 1);
  }
  size_t bytes = 0;
  for (const Condition& condition : conditions) bytes += condition.key.size();
  for (const std::string& key : deletes) bytes += key.size();
  std::set<std::string_view> changed(deletes.begin(), deletes.end());
  for (const Put& put : puts) {
    bytes += put.key.size() + put.value.size();
    if (!changed.insert(put.key).second) {
      throw Error(ErrorKind::kInvalid, "a transaction changes {} twice", put.key);
    }
  }
  if (bytes > kMiB) throw Error(ErrorKind::kInvalid, "a transaction holds more than 1 MiB");
}

Task<MetaGlimpse> MetaStore::Glimpse(std::string prefix) {
  const MetaListing listing = co_await List(std::move(prefix), 0);
  if (listing.entries.empty()) co_return MetaGlimpse();
  co_return MetaGlimpse{.count = listing.entries.size(), .first = listing.entries.front()};
}

Task<std::vector<MetaEntry>> MetaStore::ListFirst(std::string prefix, size_t limit) {
  MetaListing listing = co_await List(std::move(prefix), 0);
  listing.entries.resize(std::min(limit, listing.entries.size()));
  co_return std::move(listing.entries);
}

Task<MetaListing> MetaStore::ListSpans(std::vector<KeySpan>& spans, int64_t revision,
                                       size_t /*bytes*/) {
  const MetaListing all = co_await List("", 0);
  if (revision != 0 && revision != all.revision) {
    throw Error(ErrorKind::kConflict, "the store no longer has revision {}", revision);
  }
  MetaListing listing{.revision = all.revision};
  const auto find = [&](const std::string& key) {
    return std::ranges::lower_bound(all.entries, key, {}, &MetaEntry::key);
  };
  for (const auto& [begin, end] : std::exchange(spans, {})) {
    listing.entries.insert(listing.entries.end(), find(begin), find(end));
  }
  co_return listing;
}

Task<std::set<std::string>> MetaStore::StartMarks() { co_return std::set<std::string>(); }

// A store without replicas of its own stands in for three.
Task<std::vector<MetaMember>> MetaStore::Members() {
  const bool answers = (co_await Try(Get("any"))).ok();
  std::vector<MetaMember> members;
  for (const char* name : {"memory-0", "memory-1", "memory-2"})
    members.push_back({.address = name, .version = "1", .votes = answers});
  co_return members;
}

}  // namespace eshuf
