// POST /v1/jobs/JOB/export starts an export unless it is running here, and says how it stands.
//
// A caller is told `done` only by a run that began after the caller's first request. One that gives
// an `id` has a run of its own. Any request without one may be a first, so after an older run it
// waits for another, which reads only the shards whose stamps have changed since.
#include <boost/algorithm/string/replace.hpp>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/api/bearers.h"
#include "cluster/coordinator/api/export/run.h"
#include "cluster/coordinator/api/roots.h"
#include "cluster/coordinator/http/fields.h"
#include "cluster/coordinator/source/withdrawn_roots.h"
#include "cluster/protocol/ids.h"
#include "records/files/posix_files.h"
#include "records/format/parquet_header.h"
#include "runtime/base/task_group.h"
#include "runtime/io/offload_gate.h"

namespace eshuf {
namespace {

constexpr FixedDuration kAccessCheckPeriod = 1s;
constexpr size_t kIdBytesMax = 128;

// A run takes some 400 bytes for each shard. Those of a team that have more than this take turns.
constexpr uint64_t kShardsFew = 50'000;

// An outcome waits this long for its caller. Once it is told, nothing is remembered, so the next
// request has all shards read again.
constexpr FixedDuration kOutcomeKept = 24h;

class Exports {
 public:
  explicit Exports(ReadContext& reads) : reads_(&reads), tasks_(reads.coordinator.host) {}

  Task<HttpResponse> Post(const ApiCall& call) {
    Host& host = reads_->coordinator.host;
    const nlohmann::json body = call.Json();
    CheckFields(body, {"path", "compress", "id"});
    const CommittedEpoch epoch = co_await reads_->epochs.Find(call);
    RequireServedShards(epoch.layout->epoch().format().name());
    const Key key = co_await KeyOf(call, body, epoch.job);
    std::erase_if(runs_, [&](const auto& each) {
      return each.second->outcome && host.Now() - each.second->ended_at > kOutcomeKept;
    });

    const bool may_be_older = key.id.empty() && runs_.contains(key);
    std::shared_ptr<Run> run = JoinOrStart(key, epoch, call, {});
    if (!run->outcome) co_await WaitAtMost(host, run->ended, kSlowPoll);
    if (may_be_older && run->outcome && run->outcome->ok()) {
      Forget(key, *run);
      run = JoinOrStart(key, epoch, call, run->state.whole);
      // For the next request this run would be too old again, so a mere look is awaited.
      while (!run->outcome && !run->state.takes_long) {
        co_await WaitAtMost(host, run->ended, kSlowPoll);
      }
    }
    if (run->outcome) Forget(key, *run);
    co_return JsonResponse(Describe(*run, epoch.layout->record_bytes()));
  }

 private:
  struct Key {
    std::string bearer;  // Serialized. It names the job, and a run ends with its token and share.
    std::string folder;
    bool zstd = false;
    std::string id;

    friend auto operator<=>(const Key&, const Key&) = default;
  };

  struct Run {
    ExportState state;
    std::optional<Result<>> outcome;
    Instant ended_at;
    Signal ended;
  };

  Task<Key> KeyOf(const ApiCall& call, const nlohmann::json& body, const pb::JobRecord& job) {
    const std::string compress = body.value("compress", "");
    if (!compress.empty() && compress != "zstd") {
      throw Error(ErrorKind::kInvalid, "`compress` can only be \"zstd\"");
    }
    const nlohmann::json id = body.value("id", nlohmann::json(""));
    if (!id.is_string() || id.get<std::string>().size() > kIdBytesMax) {
      throw Error(ErrorKind::kInvalid, "`id` must be text of at most {} bytes", kIdBytesMax);
    }
    std::vector<std::string> paths{body.at("path").get<std::string>()};
    if (!paths[0].starts_with('/') && !paths[0].starts_with("s3://")) {
      throw Error(ErrorKind::kInvalid, "`path` must be an absolute folder or s3://BUCKET/PREFIX");
    }
    paths = co_await ConfineToRoots(reads_->coordinator.host, call.caller, paths);
    co_return Key{.bearer = BearerFor(call.caller, &job).SerializeAsString(),
                  .folder = paths.front(),
                  .zstd = !compress.empty(),
                  .id = id};
  }

  std::shared_ptr<Run> JoinOrStart(const Key& key, const CommittedEpoch& epoch, const ApiCall& call,
                                   std::vector<uint64_t> whole) {
    if (const auto found = runs_.find(key); found != runs_.end()) return found->second;
    const auto run = std::make_shared<Run>();
    run->state.whole = std::move(whole);
    runs_.emplace(key, run);
    tasks_.Spawn(CarryOut(key, run, epoch, call.caller));
    return run;
  }

  void Forget(const Key& key, const Run& run) {
    const auto found = runs_.find(key);
    if (found != runs_.end() && found->second.get() == &run) runs_.erase(found);
  }

  // The mark that Confine has put before the folder's path means nothing to users.
  static std::string ForUser(const std::string& text) {
    return boost::replace_all_copy(text, std::string(posix::kNoLinks) + '/', "/");
  }

  static nlohmann::json Describe(const Run& run, uint64_t bytes) {
    nlohmann::json status{
        {"state", "running"}, {"bytes", bytes}, {"bytes_done", run.state.bytes_done}};
    if (run.outcome) status["state"] = run.outcome->ok() ? "done" : "failed";
    if (run.outcome && !run.outcome->ok()) status["error"] = ForUser(run.outcome->error().what());
    if (!run.outcome && !run.state.waiting_for.empty())
      status["waiting_for"] = ForUser(run.state.waiting_for);
    return status;
  }

  Task<> UntilAccessEnds(pb::Bearer bearer) {
    while (true) {
      co_await reads_->coordinator.host.Sleep(kAccessCheckPeriod);
      const Result<std::string> holder = co_await Try(ConfirmBearer(*reads_, bearer));
      if (holder.Is(ErrorKind::kDenied)) throw Error(holder.error());
      const Result<CommittedEpoch> epoch = co_await Try(reads_->epochs.Get(JobId(bearer.job())));
      if (epoch.Is(ErrorKind::kNotFound)) throw Error(epoch.error());
    }
  }

  Task<> Work(const Key& key, CommittedEpoch epoch, pb::Bearer bearer, std::string team,
              ExportState& state) {
    Semaphore::Permit turn;
    if (epoch.layout->shards() > kShardsFew) {
      state.takes_long = true;
      state.waiting_for = "the team's other large exports";
      turn = co_await turns_.try_emplace(std::move(team), 1).first->second.Acquire();
      state.takes_long = false;
      state.waiting_for.clear();
    }
    ExportRun run(*reads_, std::move(epoch), std::move(bearer), key.folder, key.zstd, state);
    co_await run.Run();
  }

  Task<> CarryOut(Key key, std::shared_ptr<Run> run, CommittedEpoch epoch, Principal caller) {
    CoordinatorContext& coordinator = reads_->coordinator;
    const pb::Bearer bearer = BearerFor(caller, &epoch.job);
    Task<> work = Work(key, std::move(epoch), bearer, caller.team.name(), run->state);
    Task<> withdrawal = Race(coordinator.host, UntilAccessEnds(bearer),
                             UntilRootWithdrawn(coordinator, caller.team.name(), key.folder));
    run->outcome =
        co_await Try(RaceGently(coordinator.host, std::move(work), std::move(withdrawal)));
    coordinator.host.Log("export_ended", "job {}: {}", IdText(JobId(bearer.job())),
                         run->outcome->ok() ? "done" : run->outcome->error().what());
    run->ended_at = coordinator.host.Now();
    run->ended.NotifyAll();
  }

  ReadContext* reads_;
  std::map<Key, std::shared_ptr<Run>> runs_;
  std::map<std::string, Semaphore> turns_;  // By team.
  TaskGroup tasks_;
};

}  // namespace

Task<> ServeExports(ReadContext& reads) {
  Exports exports(reads);
  reads.coordinator.router.Add("POST", "/v1/jobs/{}/export", Access::kWrite, exports,
                               &Exports::Post);
  co_await Forever();
}

}  // namespace eshuf
