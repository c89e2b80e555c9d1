#include "sim/stand_in.h"

#include <algorithm>

#include "cluster/protocol/run_sources.h"
#include "cluster/protocol/timing.h"
#include "cluster/store/segment.h"
#include "cluster/worker/coordinator_link.h"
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

}  // namespace

StandIn::StandIn(Host& host, StandInCommons& commons, std::string address, std::string coordinator)
    : host_(&host),
      commons_(&commons),
      id_(host.Random() | 1),
      blobs_(host, commons.documents, commons.counts),
      tasks_(host) {
  tasks_.Spawn(Serve(std::move(address), std::move(coordinator)));
}

Task<> StandIn::Serve(std::string address, std::string coordinator) {
  RpcClient rpc(*host_, MakeClusterPass(kSecret));
  CoordinatorLink link(rpc, {std::move(coordinator)});
  RpcServer server(*host_, std::string(kSecret), id_, [&] { return link.UnixSeconds(); });
  server.Handle(*this, &StandIn::Run);
  server.Handle(*this, &StandIn::Cancel);
  server.Handle(*this, &StandIn::Keep);
  server.Handle(*this, &StandIn::Cut);
  blobs_.ServeOn(server);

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
  co_await Race(*host_, server.Serve(*listener), link.SendHeartbeats([&] { return heartbeat; }));
}

StandIn::Timing StandIn::Begin(const pb::RunTask& request) {
  const pb::TaskId::Kind kind = request.id().kind();
  ++commons_->counts[pb::TaskId::Kind_Name(kind) + " tasks"];
  Timing timing{.began = host_->Now()};
  if (kind == pb::TaskId::ORDER) {
    timing.segment = SegmentOf(request.job(), CellsOf(request.id()));
  }
  uint64_t bytes = timing.segment.blob().size();
  for (const pb::BlockSource& source : request.blocks()) bytes += source.block().blob().size();
  timing.takes = 1us * bytes / kStandInBytesPerMicrosecond * (90 + host_->Random() % 21) / 100;
  return timing;
}

void StandIn::NoteSources(uint64_t job, const std::string& packed) {
  ++commons_->counts["lists of runs sent"];
  commons_->counts["bytes in a list of runs"] = packed.size();
  auto& [latest, listed] = commons_->lists[job];
  if (latest != packed) {
    const pb::RunSources list = UnpackSources(packed);
    latest = packed;
    listed = {.version = list.version()};
    for (const pb::RunSources::Source& source : list.sources()) {
      listed.runs += source.runs_size();
      for (const pb::SlotRange& run : source.runs()) listed.slots += SlotsOf(run).size();
    }
  }
  listed_[job] = listed;
}

// An order task takes a piece of every run, and a real worker pays for each.
void StandIn::CountPieces(const pb::Segment& segment, uint64_t runs) {
  commons_->counts["pieces"] += runs;
  uint64_t& least =
      commons_->counts.try_emplace("bytes in the least piece", UINT64_MAX).first->second;
  least = std::min(least, segment.digest().bytes() / runs);
}

Task<pb::TaskStatus> StandIn::Run(const pb::RunTask& request) {
  const uint64_t job = request.job().id();
  if (!request.sources().empty()) NoteSources(job, request.sources());
  pb::TaskStatus status;
  const TaskKey key{job, request.id().kind(), TaskRangeOf(request.id())};
  if (!running_.contains(key) && !request.only_ask()) running_.emplace(key, Begin(request));
  status.set_unknown(!running_.contains(key));
  if (status.unknown()) co_return status;

  const bool may_end =
      key.kind == pb::TaskId::PARTITION || listed_[job].slots == request.job().slots();
  if (Timing& waiting = running_.at(key); may_end && !waiting.ends) {
    Instant& busy_until = busy_until_.at(key.kind);
    waiting.ends = busy_until = std::max(busy_until, host_->Now()) + waiting.takes;
  }
  const Timing timing = running_.at(key);
  co_await host_->Sleep(timing.ends ? std::min(kStatusWait, *timing.ends - host_->Now())
                                    : kStatusWait);
  status.set_seconds(Seconds(host_->Now() - timing.began));
  status.set_fraction(timing.ends ? status.seconds() / Seconds(*timing.ends - timing.began)
                                  : 0.9 * listed_[job].slots / request.job().slots());
  status.set_sources_version(listed_[job].version);
  status.set_done(timing.ends && host_->Now() >= *timing.ends);
  if (status.done() && running_.erase(key) > 0 && key.kind != pb::TaskId::PARTITION) {
    *status.mutable_segment() = timing.segment;
    Hold(timing.segment.blob());
    CountPieces(timing.segment, listed_[job].runs);
  }
  co_return status;
}

Task<pb::Empty> StandIn::Cancel(const pb::CancelTask& request) {
  running_.erase({request.job(), request.id().kind(), TaskRangeOf(request.id())});
  co_return {};
}

Task<pb::Empty> StandIn::Keep(const pb::KeepJob& request) {
  if (request.release()) {
    std::erase_if(running_, [&](const auto& task) { return task.first.job == request.job(); });
  }
  co_return {};
}

Task<pb::SegmentCuts> StandIn::Cut(const pb::CutSegment& request) {
  pb::SegmentCuts cuts;
  for (const uint64_t record : request.records()) {
    cuts.add_offsets(record * kStandInRecordBytes);
    cuts.add_crcs(host_->Random());
  }
  co_return cuts;
}

}  // namespace eshuf::sim
