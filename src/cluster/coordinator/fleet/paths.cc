#include "cluster/coordinator/fleet/paths.h"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>

#include "cluster/protocol/echo.pb.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"
#include "runtime/net/url.h"

namespace eshuf {
namespace {

constexpr size_t kLargeBytes = 10 * kKiB;  // More than a jumbo frame.
constexpr size_t kWorkersAtOnce = 64;
constexpr Duration kCallPatience = 1s;
constexpr Duration kPause = 200ms;
constexpr int kSmallCalls = 15;

Task<> Echo(Fleet fleet, pb::Peer peer, size_t bytes) {
  pb::Echo echo;
  echo.mutable_padding()->resize(bytes);
  co_await fleet.rpc.Ask<pb::Echo>(std::move(peer), echo, kCallPatience);
}

// Until it has passed, `fault` names the step at which it is.
Task<> TryPaths(Fleet fleet, const Member& worker, std::string_view& fault) {
  fault = "large packets are lost";
  co_await Echo(fleet, worker.peer(), kLargeBytes);
  fault = "its download port takes no connections";
  const std::string address = SplitUrl(worker.heartbeat.url()).address;
  co_await Within(fleet.host, kCallPatience, address, fleet.host.network().Connect(address));
  fault = "";
}

Task<> UntilPathsWork(Fleet fleet, const Member& worker, std::string_view& fault) {
  while (!(co_await Try(TryPaths(fleet, worker, fault))).ok()) co_await fleet.host.Sleep(kPause);
}

Task<> AnswersSmallCalls(Fleet fleet, const Member& worker) {
  for (int call = 0; call < kSmallCalls; ++call) {
    co_await fleet.host.Sleep(kPause);
    co_await Echo(fleet, worker.peer(), 0);
  }
}

Task<> Examine(Fleet fleet, const Member& worker, std::vector<std::string>& broken) {
  if (!worker.live || !broken.empty()) co_return;
  std::string_view fault;
  const Result<> ended = co_await Try(
      Race(fleet.host, UntilPathsWork(fleet, worker, fault), AnswersSmallCalls(fleet, worker)));
  if (ended.ok() && !fault.empty())
    broken.push_back(fmt::format("{} ({})", worker.heartbeat.name(), fault));
}

}  // namespace

Task<std::vector<std::string>> FindBrokenPaths(Fleet fleet) {
  const std::vector<const Member*> workers = fleet.roster.Usable();
  std::vector<std::string> broken;
  co_await ForEach(fleet.host, workers.size(), kWorkersAtOnce,
                   [&](size_t index) { return Examine(fleet, *workers[index], broken); });
  std::ranges::sort(broken);
  co_return broken;
}

}  // namespace eshuf
