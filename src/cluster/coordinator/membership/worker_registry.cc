#include "cluster/coordinator/membership/worker_registry.h"

#include <optional>
#include <string>
#include <utility>

#include "cluster/protocol/timing.h"

namespace eshuf {

WorkerRegistry::WorkerRegistry(Host& host, MetaStore& meta, Membership& membership,
                               std::function<Task<pb::Registry>()> first)
    : host_(&host), meta_(&meta), membership_(&membership), first_(std::move(first)) {
  membership.AwaitRegistry();
}

Task<> WorkerRegistry::Run() {
  while (true) {
    const uint64_t generation = membership_->generation();
    const bool done = (co_await Try(Reconcile({}))).ok();
    if (done && membership_->generation() == generation) {
      co_await WaitAtMost(*host_, membership_->changed(), kRegistryReadPeriod);
    }
    co_await host_->Sleep(kPauseBeforeRetry);
  }
}

Task<> WorkerRegistry::Reconcile(std::span<const WorkerId> forgotten) {
  co_await membership_->DrainsKnown();
  const std::optional<MetaEntry> stored = co_await meta_->Get(kRegistryKey);
  pb::Registry read;
  if (!stored) {
    read = co_await first_();
  } else if (!read.ParseFromString(stored->value)) {
    read.Clear();  // The workers that are heard replace a damaged one.
  }
  WorkerList listed(read);
  for (const WorkerId worker : forgotten) listed.StrikeOff(worker);
  listed.Merge(membership_->members());
  std::string merged = listed.Stored().SerializeAsString();
  membership_->SetRegistry(std::move(listed));
  const MetaEntry before = stored.value_or(MetaEntry());
  if (merged == before.value) co_return;
  MetaTransaction update{.conditions = {{kRegistryKey, before.revision}},
                         .puts = {{kRegistryKey, std::move(merged)}}};
  if (!co_await meta_->Commit(std::move(update))) {
    throw Error(ErrorKind::kConflict, "another coordinator has registered workers meanwhile");
  }
}

}  // namespace eshuf
