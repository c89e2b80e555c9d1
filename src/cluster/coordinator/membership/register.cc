#include "cluster/coordinator/membership/register.h"

#include <optional>
#include <string>
#include <utility>

#include "cluster/protocol/timing.h"

namespace eshuf {

Register::Register(Host& host, MetaStore& meta, Roster& roster,
                   std::function<Task<pb::Register>()> first)
    : host_(&host), meta_(&meta), roster_(&roster), first_(std::move(first)) {
  roster.AwaitRegister();
}

Task<> Register::Run() {
  while (true) {
    const uint64_t generation = roster_->generation();
    const bool done = (co_await Try(Reconcile({}))).ok();
    if (done && roster_->generation() == generation) {
      co_await WaitAtMost(*host_, roster_->changed(), kRegisterReadPeriod);
    }
    co_await host_->Sleep(kPauseBeforeRetry);
  }
}

Task<> Register::Reconcile(std::span<const WorkerId> forgotten) {
  co_await roster_->DrainsKnown();
  const std::optional<MetaEntry> stored = co_await meta_->Get(kRegisterKey);
  pb::Register read;
  if (!stored) {
    read = co_await first_();
  } else if (!read.ParseFromString(stored->value)) {
    read.Clear();  // The workers that are heard replace a damaged one.
  }
  WorkerList listed(read);
  for (const WorkerId worker : forgotten) listed.StrikeOff(worker);
  listed.Merge(roster_->members());
  std::string merged = listed.Stored().SerializeAsString();
  roster_->SetRegister(std::move(listed));
  const MetaEntry before = stored.value_or(MetaEntry());
  if (merged == before.value) co_return;
  MetaTransaction update{.conditions = {{kRegisterKey, before.revision}},
                         .puts = {{kRegisterKey, std::move(merged)}}};
  if (!co_await meta_->Commit(std::move(update))) {
    throw Error(ErrorKind::kConflict, "another coordinator has registered workers meanwhile");
  }
}

}  // namespace eshuf
