#include "sim/stand_in.h"

#include <algorithm>

#include "cluster/protocol/finished_owners.pb.h"
#include "cluster/protocol/revocations.pb.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"
#include "cluster/store/segment.h"
#include "sim/cluster.h"

namespace eshuf::sim {
namespace {

constexpr uint64_t kDiskBytes = 40'000'000'000'000;

pb::Segment SegmentOf(const pb::ExchangeJob& job, CellRange range) {
  const uint32_t crc = ~range.begin * 0x9e3779b1U;  // The same if it is made again.
  const uint64_t records = ShareStart(job.records(), range.end, job.cells()) -
                           ShareStart(job.records(), range.begin, job.cells());
  pb::Segment segment;
  SetRange(segment, range);
  segment.mutable_digest()->set_records(records);
  segment.mutable_digest()->set_bytes(records * kStandInRecordBytes);
  segment.set_records_crc(crc);
  pb::Blob& blob = *segment.mutable_blob();
  blob.set_owner(job.id());
  blob.set_name(SegmentName(job.cells(), range));
  blob.set_size(records * (kStandInRecordBytes + 7));
  blob.set_crc(crc);
  return segment;
}

// Acknowledges what has ended, and keeps nothing, since no stand-in ever serves a restore.
struct RevocationSink {
  template <typename Request, typename Reply = Request>
  Task<Reply> Acknowledge(const Request& /*request*/) {
    co_return Reply();
  }

  Task<pb::RevokedTokens> Add(const pb::RevokedTokens& told) {
    answer.set_last(told.last());
    co_return answer;
  }

  pb::RevokedTokens answer;
};

}  // namespace

StandIn::StandIn(Host& host, StandInCommons& commons, std::string address, std::string coordinator)
    : host_(&host),
      commons_(&commons),
      id_(host.Random() | 1),
      blobs_(host, commons.documents, commons.counts),
      work_(host, commons.exchange),
      tasks_(host) {
  tasks_.Spawn(Serve(std::move(address), std::move(coordinator)));
}

Task<> StandIn::Serve(std::string address, std::string coordinator) {
  RpcClient rpc(*host_, MakeClusterPass(kSecret));
  CoordinatorLink link(rpc, {std::move(coordinator)});
  RevocationSink revocations;
  RpcServer server(*host_, std::string(kSecret), id_, [&] { return link.UnixSeconds(); });
  server.Handle(*this, &StandIn::Follow);
  server.Handle(*this, &StandIn::Cancel);
  server.Handle(*this, &StandIn::Keep);
  server.Handle(*this, &StandIn::Prove);
  server.Handle(*this, &StandIn::Cut);
  blobs_.ServeOn(server);
  server.Handle(revocations, &RevocationSink::Add);
  server.Handle(revocations, &RevocationSink::Acknowledge<pb::RevokedSums>);
  server.Handle(revocations, &RevocationSink::Acknowledge<pb::WhichAreFinished>);
  server.Handle(revocations, &RevocationSink::Acknowledge<pb::FinishedOwners, pb::Empty>);

  pb::Heartbeat heartbeat;
  heartbeat.mutable_peer()->set_id(id_);
  heartbeat.mutable_peer()->set_address(address);
  heartbeat.set_name(address);
  heartbeat.set_machine(address);
  heartbeat.set_url("http://" + address);
  heartbeat.set_incarnation(id_);
  heartbeat.set_memory_bytes(kStandInMemoryBytes);
  heartbeat.set_cores(8);
  heartbeat.set_disk_device(id_);
  heartbeat.set_disk_total_bytes(kDiskBytes);
  heartbeat.set_disk_free_bytes(kDiskBytes);
  const std::unique_ptr<Listener> listener = host_->network().Listen(address);
  co_await host_->Sleep(1ms * (id_ % 500));
  co_await Race(*host_, server.Serve(*listener), SendHeartbeats(link, heartbeat));
}

void StandIn::Kill() {
  tasks_.Cancel();
  work_.Kill();
}

void StandIn::Live(const Life& life, FleetClock clock) {
  life_ = life;
  clock_ = clock;
  work_.Live(life, clock);
  got_life_.NotifyAll();
}

Task<> StandIn::SendHeartbeats(CoordinatorLink& link, const pb::Heartbeat& heartbeat) {
  while (true) {
    co_await Race(*host_, link.SendHeartbeats([&] { return heartbeat; }), UntilFrozen());
    co_await UntilThawed();
  }
}

Instant StandIn::NextTime(bool frozen) const {
  double moment = clock_.MomentOf(host_->Now());
  if (!life_ || life_->IsFrozenAt(moment) == frozen) return host_->Now();
  while (moment < kNever && life_->IsFrozenAt(moment) != frozen) moment = life_->NextChange(moment);
  return clock_.At(moment);
}

Task<> StandIn::UntilFrozen() {
  while (!life_) co_await got_life_.Wait();
  co_await host_->Sleep(NextTime(/*frozen=*/true) - host_->Now());
}

Task<> StandIn::UntilThawed() {
  const Duration left = NextTime(/*frozen=*/false) - host_->Now();
  if (left > 0s) co_await host_->Sleep(left);
}

// An order task takes a piece of every run, and a real worker pays for each.
void StandIn::AddSegments(const pb::ExchangeJob& job, CellRange cells, uint64_t pieces,
                          pb::TaskStatus& status) {
  uint64_t bytes = 0;
  for (const CellRange range : SegmentsOf(job, cells)) {
    const pb::Segment& segment = *status.add_segments() = SegmentOf(job, range);
    Hold(segment.blob());
    bytes += segment.digest().bytes();
  }
  commons_->counts["pieces"] += pieces;
  uint64_t& least =
      commons_->counts.try_emplace("bytes in the least piece", UINT64_MAX).first->second;
  least = std::min(least, bytes / pieces);
}

pb::TaskStatus StandIn::Collect(const pb::ExchangeJob& job, const TaskKey& key) {
  StandInTasks::Work* const task = work_.Find(key);
  pb::TaskStatus status;
  status.set_unknown(true);
  if (task == nullptr) return status;
  status = task->status;
  task->news = 0;
  const bool orders = key.kind == pb::TaskId::ORDER;
  if (orders || (task->bytes_read > 0 && !status.done()))
    status.set_seconds(Seconds(host_->Now() - task->began));
  if (status.done() && orders) AddSegments(job, task->places, task->pieces, status);
  if (status.done()) work_.Erase(key);
  PackWavesLacked(status);
  return status;
}

Task<> StandIn::UntilNews(const pb::FollowTasks& request, std::span<const TaskKey> keys) {
  for (const Instant asked = host_->Now();;) {
    Duration hold = keys.empty() ? 0s : kStatusWait;
    for (const TaskKey& key : keys) {
      const StandInTasks::Work* const task = work_.Find(key);
      if (task == nullptr || task->news > kWavesUnreportedMax) co_return;
      if (task->news > 0) hold = std::min<Duration>(hold, 1ms * request.gather_ms());
    }
    const Duration left = asked + hold - host_->Now();
    if (left <= 0s) co_return;
    co_await WaitAtMost(*host_, work_.changed(), left);
  }
}

Task<> StandIn::Follow(const pb::FollowTasks& request, Caller caller) {
  co_await UntilThawed();
  const pb::ExchangeJob& job = request.job();
  ++commons_->counts["calls about tasks"];
  uint64_t& list_bytes = commons_->counts["bytes in lists of runs"] += request.sources().size();
  for (const std::string& packed : request.run_lists()) list_bytes += packed.size();
  std::vector<TaskKey> keys;
  for (const pb::TaskId& id : request.asked())
    keys.push_back({job.id(), id.kind(), TaskRangeOf(id)});
  for (const pb::RunTask& task : request.started()) {
    keys.push_back({job.id(), task.id().kind(), TaskRangeOf(task.id())});
    ++commons_->counts[pb::TaskId::Kind_Name(task.id().kind()) + " tasks"];
  }
  work_.Follow(request);
  if (caller.channel.Quiet())
    co_await Race(*host_, UntilNews(request, keys), caller.channel.Arrival());
  co_await UntilThawed();
  pb::TaskStatuses reply;
  reply.set_has_lists(work_.HasLists(job.id()));
  reply.set_unsent_bytes(work_.UnsentBytes(job.id()));
  for (const TaskKey& key : keys) *reply.add_statuses() = Collect(job, key);
  co_await caller.channel.Send(reply);
}

Task<pb::Empty> StandIn::Cancel(const pb::CancelTask& request) {
  work_.Erase({request.job(), request.id().kind(), TaskRangeOf(request.id())});
  co_return {};
}

Task<pb::Empty> StandIn::Keep(const pb::KeepJob& request) {
  if (request.release()) work_.Release(request.job());
  co_return {};
}

Task<pb::DiskProof> StandIn::Prove(const pb::ProveDisk& /*request*/) {
  pb::DiskProof proof;
  proof.set_state(id_);
  co_return proof;
}

Task<pb::CutsOfSegments> StandIn::Cut(const pb::CutSegments& request) {
  co_await UntilThawed();
  ++commons_->counts["calls for the ends of shards"];
  pb::CutsOfSegments reply;
  for (const pb::CutSegment& segment : request.segments()) {
    pb::SegmentCuts& cuts = *reply.add_segments();
    for (const uint64_t record : segment.records()) {
      cuts.add_offsets(record * kStandInRecordBytes);
      cuts.add_crcs(host_->Random());
    }
  }
  co_return reply;
}

}  // namespace eshuf::sim
