// The metadata store as the catalog uses it. It refuses changes to the catalog during a restore,
// those of an attempt that its client has given up, and those whose token was revoked meanwhile.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"

namespace eshuf {

// Throws kUnavailable while a restore is unfinished.
Task<> RequireNoRestore(MetaStore& meta);

class FencedStore final : public MetaStore {
 public:
  explicit FencedStore(MetaStore& store) : store_(&store) {}

  // While the teams are yet to be closed after a forced start of etcd, reads and writes of the
  // catalog throw kUnavailable.
  void set_suspended(bool suspended) { suspended_ = suspended; }

  // How many transactions have changed the catalog.
  [[nodiscard]] uint64_t changes() const { return changes_; }

  // Also throws as RequireNoRestore does, and as RequestAttempts::RequireLatest does if one of the
  // conditions is an attempt's, and kUnavailable if one on a token or a lease's holder fails. So
  // callers that try again after a conflict do not go on for ever.
  Task<std::optional<int64_t>> Commit(MetaTransaction transaction) override;

  Task<std::optional<MetaEntry>> Get(std::string key) override {
    return suspended_ ? Refuse<std::optional<MetaEntry>>() : store_->Get(std::move(key));
  }
  Task<MetaListing> List(std::string prefix, int64_t changed_after) override {
    return suspended_ ? Refuse<MetaListing>() : store_->List(std::move(prefix), changed_after);
  }
  Task<MetaGlimpse> Glimpse(std::string prefix) override {
    return store_->Glimpse(std::move(prefix));
  }
  Task<std::vector<MetaEntry>> ListFirst(std::string prefix, size_t limit) override {
    return store_->ListFirst(std::move(prefix), limit);
  }
  Task<MetaListing> ListSpans(std::vector<KeySpan>& spans, int64_t revision,
                              size_t bytes) override {
    return store_->ListSpans(spans, revision, bytes);
  }
  Task<std::vector<MetaMember>> Members() override { return store_->Members(); }
  Task<int64_t> GrantLease(Duration time_to_live) override {
    return store_->GrantLease(time_to_live);
  }
  Task<bool> RenewLease(int64_t lease) override { return store_->RenewLease(lease); }
  Task<> RevokeLease(int64_t lease) override { return store_->RevokeLease(lease); }
  Task<> Compact(int64_t revision) override { return store_->Compact(revision); }

 private:
  static Error Suspended();

  template <typename Value>
  static Task<Value> Refuse() {
    throw Suspended();
    co_return Value();
  }

  MetaStore* store_;
  bool suspended_ = false;
  uint64_t changes_ = 0;
};

}  // namespace eshuf
