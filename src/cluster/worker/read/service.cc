#include "cluster/worker/read/service.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/readiness.pb.h"
#include "cluster/protocol/timing.h"
#include "cluster/reader/fresh_answers.h"
#include "cluster/reader/ticket.h"
#include "cluster/worker/read/bearer_leases.h"
#include "cluster/worker/read/records.h"
#include "cluster/worker/services.h"
#include "runtime/base/shares.h"
#include "runtime/base/task_group.h"
#include "runtime/io/offload_gate.h"
#include "runtime/net/connection_limiter.h"

namespace eshuf {
namespace {

uint64_t ReadsMax(const WorkerContext& worker) {
  return std::min(worker.memory.DownloadsMax(), OpenRequestsMax(worker.host.network()));
}

// Throws kUnavailable unless this worker takes data, and the cluster can lose the next machine.
Task<> RequireReady(WorkerContext& worker) {
  pb::AskReadiness question;
  question.set_worker(worker.id);
  question.set_incarnation(worker.incarnation);
  auto answer = co_await Try(worker.coordinators.Ask<pb::Readiness>(question));
  // The error may name addresses, which a caller without a token is not told.
  const std::string problem = answer.ok() ? answer.value().problem() : "no coordinator can tell";
  if (!problem.empty()) throw Error(ErrorKind::kUnavailable, "not ready: {}", problem);
}

class ReadService {
 public:
  ReadService(EpochAccess& epochs, uint64_t reads_max)
      : epochs_(&epochs),
        worker_(&epochs.worker()),
        records_(epochs),
        bearers_(epochs),
        readers_(reads_max),
        probes_(worker_->host, kPauseBeforeRetry) {
    worker_->server.set_bearer_check(std::bind_front(&BearerLeases::Confirm, &bearers_));
  }

  Task<> Answer(const HttpRequest& request, HttpReply& reply) {
    std::string_view path = request.path;
    if (path == "/healthz") co_return co_await reply.Send({.body = "ok\n"});
    if (path == "/readyz") {
      co_await probes_.Get(true, [this] { return RequireReady(*worker_); });
      co_return co_await reply.Send({.body = "ok\n"});
    }
    if (!path.starts_with(kSignedPrefix) || (request.method != "GET" && request.method != "HEAD")) {
      throw Error(ErrorKind::kDenied, "a worker serves only signed addresses; ask a coordinator");
    }
    path.remove_prefix(kSignedPrefix.size());
    const size_t slash = path.find('/');
    const std::string_view ticket = path.substr(0, slash);
    const int64_t now = co_await worker_->server.TimeToJudge(ClaimedExpiry(ticket));
    const pb::Bearer bearer = CheckTicket(worker_->secret, ticket, now);
    const std::string name(path.substr(slash + 1));
    const auto place = readers_.TryTake(co_await bearers_.TeamOf(bearer));
    if (!place) {
      throw Error(ErrorKind::kUnavailable, "this team has too many reads open at this worker");
    }
    co_await RaceGently(worker_->host, Send(JobId(bearer.job()), name, request, reply),
                        bearers_.AwaitDenial(bearer));
  }

 private:
  Task<> Send(JobId job, const std::string& name, const HttpRequest& request, HttpReply& reply) {
    if (name == "records") return records_.Send(job, 0, request, reply);
    for (const uint64_t token_bytes : {1, 2, 4, 8}) {
      if (name == TokensName(token_bytes)) {
        return records_.Send(job, token_bytes, request, reply);
      }
    }
    return SendShard(*epochs_, job, name, request, reply);
  }

  EpochAccess* epochs_;
  WorkerContext* worker_;
  RecordService records_;
  BearerLeases bearers_;
  Shares readers_;
  FreshAnswers<bool, void> probes_;  // However many probe, one question is open at a time.
};

}  // namespace

EpochReader EpochAccess::Reader(JobId job, std::set<std::string> own_hosts) {
  return {worker_->rpc,
          std::bind_front(&EpochAccess::Ask<pb::SegmentPage, pb::LocateSegments>, this),
          {.job = job,
           .store = &worker_->blobs,
           .worker = worker_->id,
           .own_hosts = std::move(own_hosts),
           .codebook = std::bind_front(&Codebooks::Get, &codebooks_, job)}};
}

Task<> ServeReads(WorkerContext& worker, Listener& http_listener) {
  EpochAccess epochs(worker);
  const uint64_t reads_max = ReadsMax(worker);
  ReadService service(epochs, reads_max);
  const HttpServerLimits limits{.body_bytes_max = 0,
                                .connections_max = reads_max + kSpareConnectionSlots,
                                .newcomers_count_twice = worker.memory.serves_tls};
  const HttpHandler answer = std::bind_front(&ReadService::Answer, &service);
  TaskGroup parts(worker.host);
  parts.Spawn(AtPriority(worker.host, Priority::kInteractive,
                         ServeHttp(worker.host, http_listener, answer, limits)));
  parts.Spawn(WriteExports(epochs));
  parts.Spawn(ServeChecks(epochs));
  parts.Spawn(epochs.codebooks().ForgetIdleOnes());
  co_await parts.Join();
}

}  // namespace eshuf
