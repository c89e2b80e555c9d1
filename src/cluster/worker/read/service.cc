#include "cluster/worker/read/service.h"

#include <algorithm>
#include <utility>

#include "cluster/reader/ticket.h"
#include "cluster/worker/read/bearer_leases.h"
#include "cluster/worker/read/records.h"
#include "cluster/worker/services.h"
#include "runtime/base/checksum.h"
#include "runtime/base/shares.h"
#include "runtime/base/task_group.h"
#include "runtime/io/offload_gate.h"
#include "runtime/net/lobby.h"

namespace eshuf {
namespace {

constexpr uint64_t kMemoryPerRead = 150 * kKiB;
constexpr uint64_t kStalledReadBytes = 8 * kKiB;  // On the heap, beside what its stream keeps.
constexpr uint64_t kReadsMax = 11'000;

uint64_t ReadsMax(const WorkerContext& worker, const Listener& listener) {
  return std::min({worker.memory.total_bytes / kMemoryPerRead, kReadsMax,
                   worker.memory.HeapBytes() / (kStalledReadBytes + listener.stream_bytes()),
                   OpenRequestsMax(worker.host.network())});
}

class ReadService {
 public:
  ReadService(EpochAccess& epochs, uint64_t reads_max)
      : epochs_(&epochs),
        worker_(&epochs.worker()),
        records_(epochs),
        bearers_(epochs),
        readers_(reads_max) {
    worker_->server.set_bearer_check(std::bind_front(&BearerLeases::Confirm, &bearers_));
  }

  Task<> Answer(const HttpRequest& request, HttpReply& reply) {
    std::string_view path = request.path;
    if (path == "/healthz") co_return co_await reply.Send({.body = "ok\n"});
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
    co_await RaceGently(worker_->host,
                        name == "records"
                            ? records_.Send(JobId(bearer.job()), request, reply)
                            : SendShard(*epochs_, JobId(bearer.job()), name, request, reply),
                        bearers_.AwaitDenial(bearer));
  }

  Task<> Check(const pb::CheckBlob& request, Caller caller) {
    caller.Require(pb::Claims::READ, request.blob().owner());
    uint32_t crc = 0;
    for (uint64_t done = 0; done < request.size();) {
      const MemoryPool::Grant grant = co_await worker_->transfers.Take(kFrameBytes);
      const std::span<char> bytes =
          grant.bytes().first(std::min(kFrameBytes, request.size() - done));
      co_await worker_->host.Offload([&] {
        BlobReader(worker_->blobs, request.blob()).Read(request.offset() + done, bytes);
        crc = Crc32(View(bytes), crc);
      });
      done += bytes.size();
    }
    pb::CheckedBlob checked;
    checked.set_crc(crc);
    co_await caller.channel.Send(checked);
  }

  Task<> CheckDecoded(const pb::CheckRecords& request, Caller caller) {
    caller.Require(pb::Claims::READ, request.job());
    EpochReader reader = epochs_->Reader(JobId(request.job()));
    pb::CheckedBlob checked;
    for (uint64_t done = 0; done < request.size();) {
      const MemoryPool::Grant grant = co_await worker_->readers.Take(kFrameBytes);
      const std::string_view bytes =
          co_await reader.ReadSome(request.byte() + done, request.size() - done, grant.bytes());
      checked.set_crc(Crc32(bytes, checked.crc()));
      done += bytes.size();
    }
    co_await caller.channel.Send(checked);
  }

 private:
  EpochAccess* epochs_;
  WorkerContext* worker_;
  RecordService records_;
  BearerLeases bearers_;
  Shares readers_;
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
  const uint64_t reads_max = ReadsMax(worker, http_listener);
  ReadService service(epochs, reads_max);
  worker.server.Handle(service, &ReadService::Check);
  worker.server.Handle(service, &ReadService::CheckDecoded);
  const HttpServerLimits limits{.body_bytes_max = 0, .connections_max = reads_max + kSeatsToSpare};
  const HttpHandler answer = std::bind_front(&ReadService::Answer, &service);
  TaskGroup parts(worker.host);
  parts.Spawn(AtPriority(worker.host, Priority::kInteractive,
                         ServeHttp(worker.host, http_listener, answer, limits)));
  parts.Spawn(WriteExports(epochs));
  parts.Spawn(epochs.codebooks().ForgetIdleOnes());
  co_await parts.Join();
}

}  // namespace eshuf
