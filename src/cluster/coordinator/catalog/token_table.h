// A coordinator's copy of the entries under keys::kTokens. The revoked ones are never deleted, and
// may be hundreds of thousands, so it fetches only what has changed.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator/catalog/records.h"
#include "cluster/protocol/revocations.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

class TokenTable {
 public:
  using Tokens = std::map<std::string, pb::TokenRecord>;  // By hash.

  explicit TokenTable(MetaStore& meta) : meta_(&meta) {}

  // Afterwards the copy shows the store at some moment since the call, also if the store has been
  // emptied or has gone back in time.
  Task<> Refresh();

  // The results may change whenever the caller waits.
  [[nodiscard]] const std::set<std::string>& revoked() const { return copy_.revoked; }
  [[nodiscard]] const HashSums& sums_of_revoked() const { return copy_.sums; }
  [[nodiscard]] Tokens Unrevoked() const;
  [[nodiscard]] bool empty() const {
    return !copy_.newest && copy_.older.empty() && copy_.newer.empty();
  }

 private:
  struct Copy {
    void Apply(const MetaListing& changes);

    // The latest revocation. A store that still has it at its revision has the same past.
    std::optional<MetaEntry> newest;
    std::set<std::string> revoked;
    HashSums sums{};
    Tokens older;  // Than `newest`.
    Tokens newer;  // These are fetched each time.
  };

  MetaStore* meta_;
  Semaphore turns_{1};
  uint64_t begun_ = 0;  // Counts the refreshes.
  uint64_t done_ = 0;   // The number of the last that succeeded.
  Copy copy_;
};

}  // namespace eshuf
