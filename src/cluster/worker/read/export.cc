// Writes shards to storage that all workers see, and checks those that are there.
#include <algorithm>
#include <atomic>
#include <optional>

#include "cluster/protocol/export_limits.h"
#include "cluster/protocol/ids.h"
#include "cluster/reader/streaming.h"
#include "cluster/worker/read/bearer_leases.h"
#include "cluster/worker/read/service.h"
#include "records/files/watchdog.h"
#include "records/output/claim.h"
#include "records/output/marker.h"
#include "records/output/shard_check.h"
#include "records/output/shard_writer.h"
#include "records/s3/object_writer.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kLanes = 3;

class ExportService {
 public:
  explicit ExportService(EpochAccess& epochs)
      : epochs_(&epochs),
        worker_(&epochs.worker()),
        bearers_(epochs),
        slots_(ExportsAtOnce(worker_->memory.total_bytes, worker_->host.cores())),
        under_way_(ExportsAtOnce(worker_->memory.total_bytes, worker_->host.cores()) +
                   ExportsSetAsideMax(worker_->memory.total_bytes)) {}

  Task<> Export(const pb::ExportShard& request, Caller caller) {
    caller.Require(pb::Claims::CLUSTER, 0);
    Status status;
    co_await Race(worker_->host, Persist(request, status), Watch(request, caller.channel, status));
    status.progress.set_done(true);
    co_await caller.channel.Send(status.progress);
  }

  Task<pb::ExportProgress> Find(const pb::FindMarker& request) {
    co_await RequireMarker(request.path());
    co_return pb::ExportProgress();
  }

 private:
  struct Status {
    pb::ExportProgress progress;
    std::optional<Error> stop;  // Why the work must not go on.
    Semaphore::Permit slot;     // It is given up if the work stands still.
    std::atomic<bool> is_in_the_way = false;
    std::atomic<bool> gave_way = false;

    ReadMonitor::Listener monitor() {
      return [this](Duration held_up) {
        if (held_up == 0s || !is_in_the_way) return;
        gave_way = true;
        throw Error(ErrorKind::kUnavailable, "the output's storage holds up other work");
      };
    }

    void Count(uint64_t bytes) {
      if (stop) throw Error(*stop);
      progress.set_bytes(progress.bytes() + bytes);
    }
  };

  Task<> RequireMarker(const std::string& path) {
    bool seen = false;
    co_await worker_->host.Offload([&] { seen = SeesMarker(path); });
    if (!seen) throw Error(ErrorKind::kNotFound, "it does not see a file that was just written");
  }

  // A shard that has given way stays away for as long as it stood still, and then has twice the
  // timeout. So neither it nor the other work starves.
  Task<> Persist(const pb::ExportShard& request, Status& status) {
    Host& host = worker_->host;
    Instant folder_due = host.Now();  // It is refused until the call that was left has returned.
    for (Duration timeout = kExportStandstill;;) {
      const Result<> done = co_await Try(Work(request, status, timeout));
      status.slot.reset();
      status.is_in_the_way = false;
      const bool gave_way = status.gave_way.exchange(false);
      if (gave_way) folder_due = host.Now() + kLongCallTimeout;
      if (!done.Is(ErrorKind::kUnavailable) || host.Now() >= folder_due) {
        co_return done.ThrowIfFailed();
      }
      status.progress.set_bytes(0);
      status.progress.set_waiting_for("the output folder to answer");
      co_await host.Sleep(gave_way ? std::exchange(timeout, 2 * timeout) : kSlowPoll);
      if (status.stop) throw Error(*status.stop);
    }
  }

  Task<> Work(const pb::ExportShard& request, Status& status, Duration timeout) {
    status.progress.set_waiting_for("other exports");
    const Semaphore::Permit under_way = co_await under_way_.Acquire();
    Semaphore::Permit slot = co_await slots_.Acquire();
    status.progress.set_waiting_for("memory that other work is using");
    const size_t lane_bytes = std::clamp(worker_->work.capacity() / 128, kFrameBytes, 4 * kMiB);
    const size_t heap_bytes = request.target().plan().zstd() ? ShardWriter::kCompressorBytes : 0;
    const MemoryPool::Grant memory =
        co_await worker_->work.Take((kLanes * lane_bytes) + heap_bytes);
    status.progress.clear_waiting_for();
    status.slot = std::move(slot);
    TaskGroup watching(worker_->host);
    watching.Spawn(GiveWayAtStandstill(status, timeout));
    co_await bearers_.Confirm(request.bearer());
    if (!request.marker().empty()) co_await RequireMarker(request.marker());
    ReturnPages(memory.bytes().last(heap_bytes));
    const std::span<char> buffer = memory.bytes().first(kLanes * lane_bytes);
    co_await (request.only_read() ? Read(request, buffer, status) : Write(request, buffer, status));
  }

  Task<> Read(const pb::ExportShard& request, std::span<char> buffer, Status& status) {
    const pb::ShardTarget& target = request.target();
    std::unique_ptr<ShardCheck> check;
    co_await OffloadMonitored(worker_->host, status.monitor(), [&] {
      const Claim claim{.folder = target.folder(), .name = request.claim()};
      check = std::make_unique<ShardCheck>(target.folder(), target.plan(), target.shard(),
                                           target.bytes(), target.crc32(), request.index_offset(),
                                           claim.ReadNote(target.plan(), target.shard()));
    });
    const Result<> read = co_await Try(ReadToEnd(*check, buffer, status));
    co_await worker_->host.Offload([&] { check.reset(); });  // Closing blocks too.
    read.ThrowIfFailed();
  }

  Task<> ReadToEnd(ShardCheck& check, std::span<char> buffer, Status& status) {
    size_t bytes = 0;
    do {
      co_await OffloadMonitored(worker_->host, status.monitor(),
                                [&] { bytes = check.Step(buffer); });
      status.Count(bytes);
    } while (bytes > 0);
  }

  Task<> Write(const pb::ExportShard& request, std::span<char> buffer, Status& status) {
    const pb::ShardTarget& target = request.target();
    bool is_there = false;  // If two coordinators were asked for the export, they share the work.
    const Claim claim{.folder = target.folder(), .name = request.claim()};
    co_await OffloadMonitored(worker_->host, status.monitor(), [&] {
      claim.Require();
      is_there = claim.ReadNote(target.plan(), target.shard()).has_value();
    });
    if (is_there) co_return;
    // It must not wait for a rebuild, which may need this very memory.
    EpochReader reader = epochs_->Reader(JobId(request.job()));
    const auto count = std::bind_front(&Status::Count, &status);
    uint64_t stamp = 0;
    const ShardCommitter commit = [&](const pb::WrittenShard& written, FileWriter& file) {
      if (!claim.CommitShard(written, file)) return;
      stamp = StampOfShard(target.folder(), target.plan(), target.shard());
    };
    const std::optional<MemoryPool::Grant> lent = RoomForParts(target);
    co_await CopyShard(reader, target, 1, {buffer, kLanes}, count, commit,
                       lent ? lent->bytes() : std::span<char>(), status.monitor());
    status.progress.set_stamp(stamp);
  }

  // Parts can also wait in files, which costs more CPU time, so this leaves half the pool to jobs.
  std::optional<MemoryPool::Grant> RoomForParts(const pb::ShardTarget& target) {
    if (!IsS3Url(target.folder())) return std::nullopt;
    const uint64_t part_bytes = S3PartBytes(target.plan().record_bytes() / target.plan().shards());
    return worker_->work.TryTake(kS3PartsAtOnce * part_bytes, worker_->work.capacity() / 2);
  }

  // Writing stops itself between portions: cancelling a write to slow storage would hold up the
  // whole worker until that returned.
  Task<> Watch(const pb::ExportShard& request, Channel& channel, Status& status) {
    const Result<> ended = co_await Try(
        Race(worker_->host, Tell(channel, status), bearers_.AwaitDenial(request.bearer())));
    status.stop = ended.error();
    co_await Forever();
  }

  // A write that hangs cannot be told from a slow one, so it goes on, beside the next in line. Only
  // if other work stands still behind it must it give way. It then loses what it has done, so it
  // first waits as long as that took.
  Task<> GiveWayAtStandstill(Status& status, Duration timeout) {
    Duration still{};
    Duration others_still{};
    for (Duration spent = kSlowPoll;; spent += kSlowPoll) {
      const uint64_t bytes = status.progress.bytes();
      const std::optional<uint64_t> line = worker_->work.line_progress();
      co_await worker_->host.Sleep(kSlowPoll);
      still = status.progress.bytes() == bytes ? still + kSlowPoll : 0s;
      const bool any_waits =
          under_way_.contended() || (line && line == worker_->work.line_progress());
      others_still = any_waits ? others_still + kSlowPoll : 0s;
      if (still >= kExportStandstill) status.slot.reset();
      status.is_in_the_way =
          others_still >= kExportStandstill && still >= std::max(timeout, spent / 2);
    }
  }

  Task<> Tell(Channel& channel, Status& status) {
    while (true) {
      co_await worker_->host.Sleep(kSlowPoll);
      co_await channel.Send(status.progress);
    }
  }

  EpochAccess* epochs_;
  WorkerContext* worker_;
  BearerLeases bearers_;
  Semaphore slots_;
  Semaphore under_way_;
};

}  // namespace

Task<> WriteExports(EpochAccess& epochs) {
  ExportService service(epochs);
  epochs.worker().server.Handle(service, &ExportService::Export);
  epochs.worker().server.Handle(service, &ExportService::Find);
  co_await Forever();
}

}  // namespace eshuf
