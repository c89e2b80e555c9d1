#include "cluster/coordinator/meta/etcd_space.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/meta/etcd_meta_store.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

using nlohmann::json;

constexpr Duration kLookPeriod = 3 * kSlowPoll;
constexpr Duration kShrinkTimeout = 30 * kDiskTestMax;

// A shrunk file grows again with the first writes, by the pages that they copy.
constexpr FixedDuration kRegrowthTime = 500ms;

// About the largest transaction, so that the alarm stays while any write would be refused.
constexpr size_t kTrialBytes = kMiB - kKiB;

Task<> DropHistory(EtcdGateway& etcd, const std::string& member) {
  const json status =
      co_await etcd.Ask(member, "maintenance/status", json::object(), kEtcdCallTimeout);
  // A member that crashes while it compacts up to the latest revision can lose that revision.
  const json request{{"revision", EtcdRevision(status) - 1}, {"physical", true}};
  const Result<json> done =
      co_await Try(etcd.Ask(member, "kv/compaction", request, kShrinkTimeout));
  if (!done.ok() && !done.Is(ErrorKind::kConflict)) throw Error(done.error());
}

// etcd checks for room before it checks the condition, which never holds.
Task<bool> HasRoom(EtcdGateway& etcd) {
  EtcdMetaStore store(etcd);
  MetaTransaction trial{.conditions = {{"trial", 1}},
                        .puts = {{"trial", std::string(kTrialBytes, 'x')}}};
  co_return (co_await Try(store.Commit(std::move(trial)))).ok();
}

}  // namespace

Task<> ClearSpaceAlarm(Host& host, EtcdGateway& etcd) {
  const std::vector<MetaMember> members = co_await etcd.Survey();
  const auto alarmed = std::ranges::find_if(members, &MetaMember::full);
  if (alarmed == members.end()) co_return;
  co_await DropHistory(etcd, alarmed->address);
  // One at a time, since a member answers nothing meanwhile.
  for (size_t index = 0; index < members.size(); ++index) {
    const MetaMember member = (co_await etcd.Survey())[index];
    if (member.bytes_in_use >= member.bytes / 10 * 9) continue;
    // Before 3.4.38 and 3.5.23, a member that takes in a snapshot meanwhile can corrupt its file.
    // One that serves a linearizable read has caught up, and needs none.
    co_await etcd.ConfirmQuorum(member.address, kEtcdCallTimeout);
    co_await etcd.Ask(member.address, "maintenance/defragment", json::object(), kShrinkTimeout);
  }
  // etcd's answers about alarms name no cluster, so a member is asked that the survey knew as ours.
  const json all{{"action", "GET"}};
  json listed = co_await etcd.Ask(alarmed->address, "maintenance/alarm", all, kEtcdCallTimeout);
  for (json& alarm : listed["alarms"]) {
    if (alarm["alarm"] != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    co_await etcd.Ask(alarmed->address, "maintenance/alarm", alarm, kEtcdCallTimeout);
  }
  bool has_room = co_await HasRoom(etcd);
  if (has_room) {
    co_await host.Sleep(kRegrowthTime);
    has_room = co_await HasRoom(etcd);
  }
  etcd.set_lacks_room(!has_room);
  if (!has_room) {
    throw Error(
        ErrorKind::kExhausted,
        "etcd is full without its history too. Write a larger size, such as 4GB, to the file "
        "`quota` in each etcd member's folder, and restart the members");
  }
  host.Log("etcd_space_freed", "its file had reached {}", FormatSize(alarmed->bytes));
}

Task<> KeepClearingSpaceAlarms(Host& host, EtcdGateway& etcd) {
  for (std::string logged_failure;; co_await host.Sleep(kLookPeriod)) {
    const Result<> cleared = co_await Try(ClearSpaceAlarm(host, etcd));
    const std::string failure = cleared.ok() ? "" : cleared.error().what();
    if (std::exchange(logged_failure, failure) != failure && !cleared.ok())
      host.WriteLog("etcd_full", failure);
  }
}

}  // namespace eshuf
