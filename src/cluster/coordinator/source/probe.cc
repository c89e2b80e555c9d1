#include "cluster/coordinator/source/probe.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/coordinator/source/stretches.h"
#include "cluster/coordinator/source/withdrawn_roots.h"
#include "cluster/protocol/load_timing.h"
#include "records/s3/location.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kMachinesProbedMax = 4;

// A client waits for these.
constexpr size_t kProbersMax = 32;
constexpr int kFilesShownMax = 512;
constexpr int kObjectsShownMax = 16;
constexpr size_t kFilesSpread = 4;

// One worker of each, from a random one on.
std::vector<pb::Peer> SomeMachines(Fleet fleet, size_t count) {
  std::vector<const Member*> workers = fleet.membership.Unstuck();
  if (workers.empty()) throw Error(ErrorKind::kUnavailable, "no worker is live");
  const auto first = static_cast<ptrdiff_t>(fleet.host.Random() % workers.size());
  std::ranges::rotate(workers, workers.begin() + first);
  std::set<std::string_view> machines;
  std::vector<pb::Peer> peers;
  for (const Member* worker : workers) {
    if (peers.size() == count) break;
    if (machines.insert(worker->machine()).second) peers.push_back(worker->peer());
  }
  return peers;
}

// Mounts and rights go by folders. So it has one file of each, the sooner the higher its folder
// branches off, and then a few more.
pb::InputUnit SampleOf(const google::protobuf::RepeatedPtrField<pb::DatasetFile>& files) {
  std::map<std::string_view, const pb::DatasetFile*> by_folder;
  std::multimap<ptrdiff_t, const pb::DatasetFile*> by_depth;
  const size_t step = DivideUp(files.size(), kFilesSpread);
  for (size_t left = files.size(); const pb::DatasetFile& file : files) {
    const std::string_view path = file.real_path().empty() ? SourcePathOf(file) : file.real_path();
    const bool is_first = by_folder.emplace(path.substr(0, path.rfind('/') + 1), &file).second;
    if (--left % step == 0 && !is_first) by_depth.emplace(PTRDIFF_MAX, &file);
  }
  for (std::string_view before; const auto& [folder, file] : by_folder) {
    const auto branch = std::ranges::mismatch(folder, std::exchange(before, folder));
    by_depth.emplace(std::count(folder.begin(), branch.in1, '/'), file);
  }
  pb::InputUnit sample;
  for (int objects = 0; const auto& [depth, file] : by_depth) {
    if (IsS3Url(SourcePathOf(*file)) && ++objects > kObjectsShownMax) continue;
    *sample.add_extents() = WholeSourceOf(*file);
    if (sample.extents_size() == kFilesShownMax) break;
  }
  return sample;
}

Task<> Check(RpcClient& rpc, const pb::Peer& worker, const pb::CheckFiles& request) {
  co_await rpc.Ask(worker, request, CheckTimeout(request.is_awaited()));
}

Task<> ThrowOnceSilent(Fleet fleet, WorkerId worker) {
  while (fleet.membership.IsLive(worker)) co_await fleet.membership.changed().Wait();
  throw Error(ErrorKind::kUnavailable, "a worker has fallen silent");
}

struct Answers {
  Task<> Ask(Fleet fleet, pb::Peer worker, const pb::CheckFiles& request) {
    const Result<> checked = co_await Try(Race(fleet.host, Check(fleet.rpc, worker, request),
                                               ThrowOnceSilent(fleet, WorkerId(worker.id()))));
    proofs += checked.Is(ErrorKind::kInvalid) ? 1 : 0;
    if (checked.ok()) {
      ++seen;
    } else if (!failure || Weight(checked.error()) > Weight(*failure)) {
      failure = checked.error();
      failed_at = worker.address();
    }
    came.NotifyAll();
  }

  static int Weight(const Error& error) {
    if (error.kind() == ErrorKind::kInvalid) return 3;
    if (error.kind() == ErrorKind::kDenied) return 2;
    return error.kind() == ErrorKind::kUnavailable ? 0 : 1;
  }

  size_t seen = 0;
  size_t proofs = 0;
  std::optional<Error> failure;  // The most telling.
  std::string failed_at;
  Signal came;
};

}  // namespace

Task<> ProbeFiles(Fleet fleet, const pb::CheckFiles& request) {
  const std::vector<pb::Peer> workers = SomeMachines(fleet, kMachinesProbedMax);
  const auto in_s3 = [](const pb::Extent& extent) { return IsS3Url(extent.file().path()); };
  const size_t needed =
      std::ranges::all_of(request.unit().extents(), in_s3) ? 1 : std::min(workers.size(), 2UL);
  Answers answers;
  for (const pb::Peer& worker : workers) {
    co_await answers.Ask(fleet, worker, request);
    if (answers.seen == needed) co_return;
    if (needed == 1 && answers.proofs == 2) break;  // A store tells all machines the same.
  }
  CHECK(answers.failure.has_value());
  throw Error(*answers.failure);
}

Task<> RequireSeenByAll(CoordinatorContext& coordinator, std::string team,
                        const google::protobuf::RepeatedPtrField<pb::DatasetFile>& files) {
  if (files.empty()) co_return;
  const Fleet& fleet = coordinator.fleet;
  pb::CheckFiles request;
  *request.mutable_roots() = co_await PresentRoots(coordinator, std::move(team));
  co_await fleet.host.Offload([&] { *request.mutable_unit() = SampleOf(files); });
  request.set_is_awaited(true);
  const size_t needed = fleet.membership.CopiesOwed(2);
  Answers answers;
  TaskGroup asking(fleet.host);
  for (const pb::Peer& worker : SomeMachines(fleet, kProbersMax)) {
    asking.Spawn(answers.Ask(fleet, worker, request));
  }
  while (asking.running() > 0 && answers.seen < needed) co_await answers.came.Wait();
  co_await Race(fleet.host, asking.Join(), fleet.host.Sleep(kPingTimeout));
  const Error failure =
      answers.failure.value_or(Error(ErrorKind::kUnavailable, "no other is live"));
  if (failure.kind() == ErrorKind::kInvalid) {
    throw Error(ErrorKind::kInvalid,
                "--cache is refused, since the worker at {} cannot read the input: {}",
                answers.failed_at, failure.what());
  }
  if (failure.kind() == ErrorKind::kDenied) {
    throw Error(ErrorKind::kUnavailable, "the worker at {} may not read the cache's files: {}",
                answers.failed_at, failure.what());
  }
  if (answers.seen >= needed) co_return;
  throw Error(ErrorKind::kUnavailable, "a cache needs {} machines that see its files: {}", needed,
              failure.what());
}

}  // namespace eshuf
