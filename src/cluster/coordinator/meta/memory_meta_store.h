// A fake of etcd in memory, for tests and the simulator.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// No call ever waits, so the tasks of several hosts on one thread may share a store.
class MemoryMetaStore : public MetaStore {
 public:
  // Leases end by `clock.Now()`, which is all that the store uses of it.
  explicit MemoryMetaStore(Host& clock) : clock_(&clock) {}

  Task<std::optional<MetaEntry>> Get(std::string key) override;
  Task<MetaListing> List(std::string prefix, int64_t changed_after) override;
  Task<std::optional<int64_t>> Commit(MetaTransaction transaction) override;
  Task<int64_t> GrantLease(Duration time_to_live) override;
  Task<bool> RenewLease(int64_t lease) override;
  Task<> RevokeLease(int64_t lease) override;
  Task<> Compact(int64_t revision) override;

  // As List, but with at most `limit` entries.
  MetaListing ListSome(const std::string& prefix, int64_t changed_after, size_t limit);

  [[nodiscard]] int64_t revision() const { return revision_; }

 private:
  struct Value {
    std::string bytes;
    int64_t revision;
    int64_t lease;
  };
  struct Lease {
    Duration time_to_live;
    Instant ends;
  };

  [[nodiscard]] int64_t RevisionOf(const std::string& key) const;
  void EndLease(int64_t lease);
  void EndOverdueLeases();

  Host* clock_;
  std::map<std::string, Value> values_;
  std::map<int64_t, Lease> leases_;
  int64_t revision_ = 1;
  int64_t last_lease_ = 0;
};

}  // namespace eshuf
