#include "cluster/coordinator/fleet/register.h"

#include <optional>
#include <string>
#include <utility>

#include "cluster/protocol/timing.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr const char* kKey = "fleet/workers-3";        // A pb::Register. The 3 is the version.
constexpr const char* kCountKey = "fleet/machines-1";  // Earlier versions kept only this number.
constexpr std::string_view kDrainKeys = "catalog/board/draining/";  // They put a NAME after it.
constexpr Duration kReadPeriod = 10s;

using Entry = pb::Register::Worker;

// Stands for a machine that an earlier version has counted, until one is heard in its place. True
// ids are odd.
Entry StandIn(uint64_t number) {
  Entry entry;
  entry.set_id(2 * number);
  entry.set_name(fmt::format("unheard-{}", number));
  entry.set_machine(entry.name());
  entry.set_stands_in(true);
  return entry;
}

Task<pb::Register> Read(MetaStore& meta, const std::optional<MetaEntry>& stored) {
  pb::Register listed;
  if (stored) {
    if (listed.ParseFromString(stored->value)) co_return listed;
    co_return pb::Register();  // The workers that are heard replace a damaged one.
  }
  const std::optional<MetaEntry> count = co_await meta.Get(kCountKey);
  const uint64_t machines = count ? ParseWholeNumber(count->value).value_or(0) : 0;
  for (uint64_t number = 1; number <= machines; ++number) *listed.add_workers() = StandIn(number);
  if (machines == 0) co_return listed;
  for (const MetaEntry& drain : (co_await meta.List(std::string(kDrainKeys), 0)).entries) {
    if (!drain.value.empty()) {  // The healer has converted it, so its age is unknown.
      listed.add_uncounted(drain.value);
    } else if (drain.revision <= count->revision) {
      listed.add_uncounted(drain.key.substr(kDrainKeys.size()));
    }
  }
  co_return listed;
}

Task<> Reconcile(MetaStore& meta, Roster& roster) {
  co_await roster.DrainsKnown();
  const std::optional<MetaEntry> stored = co_await meta.Get(kKey);
  WorkerList listed(co_await Read(meta, stored));
  listed.Merge(roster.members());
  const pb::Register merged = listed.Stored();
  roster.SetRegister(std::move(listed));
  const MetaEntry before = stored.value_or(MetaEntry());
  if (merged.SerializeAsString() == before.value) co_return;
  MetaTransaction update{.conditions = {{kKey, before.revision}},
                         .puts = {{kKey, merged.SerializeAsString()}}};
  if (!co_await meta.Commit(std::move(update))) {
    throw Error(ErrorKind::kConflict, "another coordinator has registered workers meanwhile");
  }
}

}  // namespace

Task<> KeepRegister(Host& host, MetaStore& meta, Roster& roster) {
  roster.AwaitRegister();
  while (true) {
    const uint64_t generation = roster.generation();
    const bool done = (co_await Try(Reconcile(meta, roster))).ok();
    if (done && roster.generation() == generation) {
      co_await WaitAtMost(host, roster.changed(), kReadPeriod);
    }
    co_await host.Sleep(kPauseBeforeRetry);
  }
}

}  // namespace eshuf
