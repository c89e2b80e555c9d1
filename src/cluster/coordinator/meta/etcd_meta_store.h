// The metadata store of a real cluster.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/meta/etcd_gateway.h"
#include "cluster/coordinator/meta/etcd_pages.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

// etcd rounds a lease up to whole seconds, and to one and a half election timeouts.
class EtcdMetaStore final : public MetaStore {
 public:
  explicit EtcdMetaStore(EtcdGateway& etcd) : etcd_(&etcd) {}

  Task<std::optional<MetaEntry>> Get(std::string key) override;
  Task<MetaListing> List(std::string prefix, int64_t changed_after) override;
  Task<MetaGlimpse> Glimpse(std::string prefix) override;
  Task<std::vector<MetaEntry>> ListFirst(std::string prefix, size_t limit) override;
  Task<MetaListing> ListSpans(std::vector<KeySpan>& spans, int64_t revision, size_t bytes) override;
  Task<std::vector<MetaMember>> Members() override;
  Task<std::set<std::string>> StartMarks() override;
  Task<std::optional<int64_t>> Commit(MetaTransaction transaction) override;
  Task<int64_t> GrantLease(Duration time_to_live) override;
  Task<bool> RenewLease(int64_t lease) override;
  Task<> RevokeLease(int64_t lease) override;
  Task<> Compact(int64_t revision) override;

 private:
  struct WaitingGet : UnlinkingHook {
    std::string key;
    uint64_t call = 0;  // The last that has asked for it.
    std::optional<Result<std::optional<MetaEntry>>> answer;
  };

  Task<std::optional<MetaEntry>> GetWithOthers(std::string key);

  EtcdGateway* etcd_;
  EntrySizes sizes_;

  // A call costs etcd as much as twenty more keys in it do. So background work, which reads a
  // record for each dataset and epoch, has one call at a time, for all the keys that wait.
  Semaphore background_{1};
  UnlinkingList<WaitingGet> waiting_;
  uint64_t calls_ = 0;
};

}  // namespace eshuf
