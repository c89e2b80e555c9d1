// The metadata store as coordinators see it over a network: late, silent, or of unknown outcome.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator/meta/etcd_pages.h"
#include "cluster/coordinator/meta/majority_reads.h"
#include "cluster/coordinator/meta/memory_meta_store.h"
#include "sim/process.h"

namespace eshuf::sim {

struct FakeEtcd {
  explicit FakeEtcd(Switchboard& board)
      : world(&board.world), process(board, "etcd", {}), store(process) {}

  World* world;
  Process process;
  MemoryMetaStore store;

  int quorum_losses = 0;  // No call is answered unless this is 0.
  int doubt_percent = 0;  // Of writes: they time out, and were applied, will be, or never are.

  // So that the few entries of a run fill several pages.
  size_t page_entries_max = SIZE_MAX;
  int64_t compacted = 0;  // The history before it is gone.

  // While it is set, one of the three members answers reads from this, as a deposed leader may.
  std::optional<MetaListing> deposed;

  std::set<std::string> start_marks;

  std::function<void(Process& sender, const MetaTransaction&)> on_sent;
  std::function<void(const MetaTransaction&)> on_applied;
};

class FakeEtcdClient final : public MetaStore {
 public:
  FakeEtcdClient(FakeEtcd& etcd, Process& caller)
      : etcd_(&etcd), caller_(&caller), reads_(caller, 3) {}

  Task<std::optional<MetaEntry>> Get(std::string key) override;
  Task<MetaListing> List(std::string prefix, int64_t changed_after) override;
  Task<MetaGlimpse> Glimpse(std::string prefix) override;
  Task<std::optional<int64_t>> Commit(MetaTransaction transaction) override;
  Task<int64_t> GrantLease(Duration time_to_live) override;
  Task<bool> RenewLease(int64_t lease) override;
  Task<> RevokeLease(int64_t lease) override;
  Task<> Compact(int64_t revision) override;
  Task<std::set<std::string>> StartMarks() override { co_return etcd_->start_marks; }

 private:
  template <typename T>
  Task<T> Call(Task<T> request);
  Task<> Travel(FakeNetwork& from, FakeNetwork& to);
  Task<> TimeOut();

  struct Reading;
  Task<MetaPage> Read(Reading& reading, KeyRange range, int64_t revision = 0,
                      bool everyone = false);
  Task<MetaPage> Answer(Reading& reading, const KeyRange& range, size_t member, int64_t revision);

  FakeEtcd* etcd_;
  Process* caller_;
  MajorityReads reads_;
  EntrySizes sizes_;
};

}  // namespace eshuf::sim
