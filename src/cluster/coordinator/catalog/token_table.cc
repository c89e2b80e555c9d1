#include "cluster/coordinator/catalog/token_table.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/keys.h"

namespace eshuf {

void TokenTable::Copy::Apply(const MetaListing& changes) {
  std::vector<Stored<pb::TokenRecord>> tokens;  // First, since a damaged one throws.
  tokens.reserve(changes.entries.size());
  for (const MetaEntry& entry : changes.entries) tokens.push_back(Decode<pb::TokenRecord>(entry));
  for (size_t i = 0; i < tokens.size(); ++i) {
    if (tokens[i]->team().empty() && (!newest || tokens[i].revision > newest->revision)) {
      newest = changes.entries[i];
    }
  }
  newer.clear();
  for (size_t i = 0; i < tokens.size(); ++i) {
    const std::string hash = changes.entries[i].key.substr(keys::kTokens.size());
    if (tokens[i]->team().empty()) {
      older.erase(hash);
      if (revoked.insert(hash).second) AddToSums(hash, sums);
    } else {
      (newest && tokens[i].revision < newest->revision ? older : newer)[hash] = tokens[i].record;
    }
  }
}

Task<> TokenTable::Refresh() {
  const uint64_t begun_before = begun_;
  const Semaphore::Permit turn = co_await turns_.Acquire();
  if (done_ > begun_before) co_return;
  const uint64_t number = ++begun_;
  const std::optional<MetaEntry> newest = copy_.newest;
  const MetaListing changes =
      co_await meta_->List(keys::Of(keys::kTokens), newest ? newest->revision - 1 : 0);
  if (!newest || std::ranges::count(changes.entries, *newest) != 0) {
    copy_.Apply(changes);
  } else {
    Copy anew;
    anew.Apply(co_await meta_->List(keys::Of(keys::kTokens), 0));
    copy_ = std::move(anew);
  }
  done_ = number;
}

TokenTable::Tokens TokenTable::Unrevoked() const {
  Tokens tokens = copy_.newer;
  tokens.insert(copy_.older.begin(), copy_.older.end());
  return tokens;
}

}  // namespace eshuf
