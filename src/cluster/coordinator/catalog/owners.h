// The ids that own blobs, and the proof that one is finished.
//
// An id is a random 40-bit issuer and a rising 24-bit sequence number. The transaction that makes
// an id live also moves its issuer's watermark past it. So an id that is below a known watermark
// and not live was finished on purpose, while an emptied or restored store knows nothing of the
// ids that it lost, and says nothing about them. Those are orphans, until an operator gives them
// up.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/coordinator/meta/meta_store.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

uint64_t IssuerOf(uint64_t id);

// The owners at one moment.
class Census {
 public:
  Census() = default;
  explicit Census(const MetaListing& listing);

  [[nodiscard]] bool IsFinished(OwnerId id) const;

  // For each range of finished ids, its first id and the one after its last.
  [[nodiscard]] std::vector<uint64_t> FinishedBounds() const;

  [[nodiscard]] const std::set<OwnerId>& live() const { return live_; }

  // For an id that had blobs before the census was taken.
  [[nodiscard]] bool IsOrphan(OwnerId id) const { return !IsFinished(id) && !live_.contains(id); }

  // False for an emptied store, to which all are orphans.
  [[nodiscard]] bool knows_any() const { return !watermarks_.empty(); }

  // What finishes this orphan, and the earlier ones of its issuer. It applies only to the store
  // that was counted.
  [[nodiscard]] MetaTransaction GivingUp(OwnerId orphan) const;

 private:
  struct Watermark {
    uint64_t next_id = 0;
    MetaTransaction::Condition unchanged;
  };

  std::map<uint64_t, Watermark> watermarks_;
  std::set<OwnerId> live_;
};

class Owners {
 public:
  Owners(Host& host, MetaStore& meta) : host_(&host), meta_(&meta) {}

  // Commits the transaction that `make` returns for a new id, and with it makes the id live.
  // Returns the revision, or no value if a condition failed.
  Task<std::optional<int64_t>> Create(std::function<MetaTransaction(OwnerId id)> make);

  // Adds to `transaction` what lets workers delete the owner's blobs.
  static void Finish(OwnerId id, MetaTransaction& transaction);

  Task<Census> TakeCensus();

  // Whether the id is from a backup.
  Task<bool> IsRestored(OwnerId id);

 private:
  struct Issuer {
    uint64_t next_id;
    int64_t revision;  // Of its watermark.
  };

  // An issuer serves one transaction at a time, so this many can be under way.
  static constexpr size_t kIssuers = 8;

  Issuer TakeIssuer();

  Host* host_;
  MetaStore* meta_;
  Semaphore turns_{kIssuers};
  std::vector<Issuer> idle_;
};

}  // namespace eshuf
