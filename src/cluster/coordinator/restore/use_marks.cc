#include "cluster/coordinator/restore/use_marks.h"

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/context/repeat.h"
#include "cluster/store/use_mark_file.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kAskedAtOnce = 128;
constexpr Duration kPatience = 2s;
constexpr Duration kPeriod = 1s;

struct Process {
  uint64_t incarnation = 0;
  pb::Peer peer;
  std::optional<pb::UseMark> answer;
};

Task<std::vector<Process>> LiveProcesses(CoordinatorContext& coordinator) {
  // A coordinator that has just restarted is listed twice, or not yet.
  std::map<std::string, uint64_t> runs{{coordinator.options.address, 0}};
  for (const auto& listed : co_await ListRecords<pb::CoordinatorRecord>(
           coordinator.catalog.meta, keys::Of(keys::kCoordinators))) {
    if (listed->incarnation() != 0) runs[listed->address()] += listed->incarnation();
  }
  std::vector<Process> processes;
  for (const auto& [address, run] : runs) {
    processes.emplace_back().peer.set_address(address);
    processes.back().incarnation = run;
  }
  for (const auto& [id, member] : coordinator.fleet.roster.members()) {
    if (!member.live) continue;
    processes.push_back({.incarnation = member.heartbeat.incarnation(), .peer = member.peer()});
  }
  co_return processes;
}

Task<> Ask(RpcClient& rpc, const pb::UseMark& request, Process& process) {
  auto answer = co_await Try(rpc.Ask<pb::UseMark>(process.peer, request, kPatience));
  if (answer.ok()) process.answer = std::move(answer.value());
}

Task<> AskAll(const Fleet& fleet, std::vector<Process>& processes, bool used) {
  pb::UseMark request;
  request.set_used(used);
  const auto ask = [&](size_t i) { return Ask(fleet.rpc, request, processes[i]); };
  (void)co_await Try(Within(fleet.host, 2 * kPatience, "the disks",
                            ForEach(fleet.host, processes.size(), kAskedAtOnce, ask)));
}

}  // namespace

Task<bool> IsInUse(MetaStore& meta) {
  for (const std::string_view prefix :
       {keys::kInUse, keys::kOwners, keys::kTeams, keys::kLastRestore}) {
    if (!(co_await meta.ListFirst(keys::Of(prefix), 1)).empty()) co_return true;
  }
  co_return false;
}

Task<bool> AnyDiskShowsUse(CoordinatorContext& coordinator) {
  co_await coordinator.fleet.roster.Settled();
  std::vector<Process> processes = co_await LiveProcesses(coordinator);
  co_await AskAll(coordinator.fleet, processes, false);
  co_return std::ranges::any_of(
      processes, [](const Process& one) { return one.answer && one.answer->used(); });
}

// The metadata is marked first, so that it stays in use when its last team is removed.
Task<> MarkDisks(CoordinatorContext& coordinator, std::set<uint64_t>& marked) {
  MetaStore& meta = coordinator.catalog.meta;
  if (!co_await meta.Get(keys::Of(keys::kInUse))) {
    if (!co_await IsInUse(meta) || co_await meta.Get(keys::Of(keys::kRestoring))) co_return;
    MetaTransaction mark{.puts = {{keys::Of(keys::kInUse), ""}}};
    co_await meta.Commit(std::move(mark));
  }
  std::vector<Process> processes = co_await LiveProcesses(coordinator);
  std::erase_if(processes, [&](const Process& one) { return marked.contains(one.incarnation); });
  co_await AskAll(coordinator.fleet, processes, true);
  for (const Process& one : processes) {
    if (one.answer) marked.insert(one.incarnation);
  }
}

Task<> KeepMarkingDisks(CoordinatorContext& coordinator) {
  UseMarkFile file(coordinator.host, coordinator.disk);
  coordinator.server.Handle(file, &UseMarkFile::Exchange);
  std::set<uint64_t> marked;
  co_await Repeat(coordinator.host, "disks_unmarked", kPeriod,
                  [&] { return MarkDisks(coordinator, marked); });
}

}  // namespace eshuf
