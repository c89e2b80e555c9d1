#include "cluster/coordinator/probes/paths.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string_view>

#include "cluster/protocol/echo.pb.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"
#include "runtime/io/address.h"
#include "runtime/net/url.h"

namespace eshuf {
namespace {

constexpr size_t kLargeBytes = 10 * kKiB;  // More than a jumbo frame.
constexpr size_t kWorkersAtOnce = 64;
constexpr int kSmallCalls = 15;
constexpr size_t kOutsidersMax = 3;

Task<> Echo(Fleet fleet, pb::Peer peer, size_t bytes) {
  pb::Echo echo;
  echo.mutable_padding()->resize(bytes);
  co_await fleet.rpc.Ask<pb::Echo>(std::move(peer), echo, kPingTimeout);
}

// Until it has passed, `fault` names the step at which it is.
Task<> TryPaths(Fleet fleet, const Member& worker, std::string_view& fault) {
  fault = "large packets are lost";
  co_await Echo(fleet, worker.peer(), kLargeBytes);
  fault = "its download port takes no connections";
  const std::string address = SplitUrl(worker.heartbeat.url()).address;
  co_await Within(fleet.host, kPingTimeout, address, fleet.host.network().Connect(address));
  fault = "";
}

Task<> AnswersSmallCalls(Fleet fleet, const Member& worker) {
  for (int call = 0; call < kSmallCalls; ++call) {
    co_await fleet.host.Sleep(kPauseBeforeRetry);
    co_await Echo(fleet, worker.peer(), 0);
  }
}

// One worker each of a few other machines.
std::vector<const Member*> Outsiders(const std::vector<const Member*>& workers,
                                     const Member& insider,
                                     const std::vector<std::string>& coordinators) {
  std::set<std::string> machines{insider.machine()};
  std::vector<const Member*> outsiders;
  std::ranges::copy_if(workers, std::back_inserter(outsiders),
                       [&](const Member* one) { return machines.insert(one->machine()).second; });
  std::ranges::partition(outsiders, [&](const Member* one) {
    const auto host_of = [](const std::string& address) { return SplitAddress(address).host; };
    return std::ranges::count(coordinators, host_of(one->peer().address()), host_of) > 0;
  });
  outsiders.resize(std::min(outsiders.size(), kOutsidersMax));
  return outsiders;
}

Task<> TryFrom(Fleet fleet, const Member& outsider, const Member& worker, std::set<bool>& fails) {
  pb::Echo echo;
  echo.set_address(SplitUrl(worker.heartbeat.url()).address);
  auto answer = co_await Try(fleet.rpc.Ask<pb::Echo>(outsider.peer(), echo, 2 * kPingTimeout));
  if (answer.ok()) fails.insert(answer.value().address_fails());
}

// An outsider that is silent, or is the only one to fail, proves nothing.
Task<> UntilOutsidersConnect(Fleet fleet, const Member& worker,
                             std::vector<const Member*> outsiders, std::string_view& fault) {
  for (;; co_await fleet.host.Sleep(kPauseBeforeRetry)) {
    std::set<bool> fails;
    co_await ForEach(fleet.host, outsiders.size(), kOutsidersMax, [&](size_t index) {
      return TryFrom(fleet, *outsiders[index], worker, fails);
    });
    if (fails != std::set{true}) break;
    fault = "its download port takes no connections from other machines";
  }
  fault = "";
}

Task<> UntilPathsWork(Fleet fleet, const Member& worker, std::vector<const Member*> outsiders,
                      std::string_view& fault) {
  while (!(co_await Try(TryPaths(fleet, worker, fault))).ok())
    co_await fleet.host.Sleep(kPauseBeforeRetry);
  co_await UntilOutsidersConnect(fleet, worker, std::move(outsiders), fault);
}

Task<> Examine(Fleet fleet, const Member& worker, std::vector<const Member*> outsiders,
               std::vector<std::string>& broken) {
  if (!worker.live || !broken.empty()) co_return;
  std::string_view fault;
  const Result<> ended =
      co_await Try(Race(fleet.host, UntilPathsWork(fleet, worker, std::move(outsiders), fault),
                        AnswersSmallCalls(fleet, worker)));
  if (ended.ok() && !fault.empty())
    broken.push_back(fmt::format("{} ({})", worker.heartbeat.name(), fault));
}

}  // namespace

Task<std::vector<std::string>> FindBrokenPaths(Fleet fleet, std::string machine,
                                               std::vector<std::string> coordinators) {
  const std::vector<const Member*> workers = fleet.membership.Usable();
  std::vector<std::string> broken;
  co_await ForEach(fleet.host, workers.size(), kWorkersAtOnce, [&](size_t index) {
    const Member& worker = *workers[index];
    std::vector<const Member*> outsiders;
    if (worker.site.machine == machine) outsiders = Outsiders(workers, worker, coordinators);
    return Examine(fleet, worker, std::move(outsiders), broken);
  });
  std::ranges::sort(broken);
  co_return broken;
}

}  // namespace eshuf
