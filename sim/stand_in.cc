#include "sim/stand_in.h"

#include <algorithm>

#include "cluster/protocol/run_sources.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"
#include "cluster/store/segment.h"
#include "cluster/worker/coordinator_link.h"
#include "sim/cluster.h"

namespace eshuf::sim {
namespace {

constexpr uint64_t kDiskBytes = 40'000'000'000'000;
constexpr uint64_t kDiskBytesPerMicrosecond = 2700;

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
  const bool orders = kind == pb::TaskId::ORDER;
  const uint32_t waves = orders ? std::max(request.job().waves().count(), 1U) : 1;
  uint64_t bytes = orders ? SegmentOf(request.job(), CellsOf(request.id())).blob().size() : 0;
  for (const pb::BlockSource& source : request.blocks()) bytes += source.block().blob().size();
  const uint64_t speed = orders ? kStandInBytesPerMicrosecond : kDiskBytesPerMicrosecond;
  return {.began = host_->Now(),
          .takes = 1us * bytes / waves / speed * (95 + host_->Random() % 11) / 100,
          .has_wave = std::vector(waves, Instant::max())};
}

void StandIn::NoteLists(const pb::RunTask& request) {
  uint64_t bytes = request.sources().size();
  for (const std::string& packed : request.run_lists()) {
    const auto [entry, is_new] = commons_->lists.try_emplace(packed);
    if (is_new) {
      const RunList list = UnpackRuns(packed);
      entry->second = {.version = list.version, .runs = list.runs.size()};
    }
    runs_listed_[request.job().id()][entry->second.version] = entry->second.runs;
    bytes += packed.size();
  }
  commons_->counts["bytes in lists of runs"] += bytes;
}

// An order task takes a piece of every run, and a real worker pays for each.
void StandIn::AddSegments(const pb::RunTask& request, uint64_t pieces, pb::TaskStatus& status) {
  uint64_t bytes = 0;
  for (const CellRange range : SegmentsOf(request.job(), CellsOf(request.id()))) {
    const pb::Segment& segment = *status.add_segments() = SegmentOf(request.job(), range);
    Hold(segment.blob());
    bytes += segment.digest().bytes();
  }
  commons_->counts["pieces"] += pieces;
  uint64_t& least =
      commons_->counts.try_emplace("bytes in the least piece", UINT64_MAX).first->second;
  least = std::min(least, bytes / pieces);
}

void StandIn::TakeUpWaves(const pb::RunTask& request, Timing& task) {
  Instant& busy_until = busy_until_.at(request.id().kind());
  const auto take_up = [&](uint32_t wave, uint64_t runs) {
    if (task.has_wave[wave] != Instant::max()) return;
    task.has_wave[wave] = busy_until = std::max(busy_until, host_->Now()) + task.takes;
    task.pieces += runs;
  };
  task.has_lists = true;
  if (request.id().kind() == pb::TaskId::PARTITION) {
    take_up(0, 0);
    return;
  }
  const std::map<uint64_t, uint64_t>& runs = runs_listed_[request.job().id()];
  for (const pb::ReadyWave& ready : request.open_waves().ready()) {
    const auto list = runs.find(ready.list_version());
    if (list != runs.end()) take_up(ready.wave(), list->second);
    task.has_lists &= list != runs.end();
  }
}

pb::TaskStatus StandIn::StatusOf(Timing& task) {
  const Instant now = host_->Now();
  pb::TaskStatus status;
  task.waves_told = 0;
  for (const Instant from : task.has_wave) {
    task.waves_told += from <= now ? 1 : 0;
    if (task.has_wave.size() > 1) status.add_lacks_wave(from > now);
  }
  status.set_seconds(Seconds(now - task.began));
  status.set_seconds_idle(
      std::max(Seconds(now - task.began - (task.takes * task.waves_told)), 0.0));
  status.set_fraction(task.has_wave.size() > 1
                          ? 0.9 * task.waves_told / static_cast<double>(task.has_wave.size())
                          : status.seconds() / Seconds(task.has_wave.front() - task.began));
  status.set_has_lists(task.has_lists);
  status.set_done(task.waves_told == task.has_wave.size());
  return status;
}

Task<pb::TaskStatus> StandIn::Run(const pb::RunTask& request) {
  const uint64_t job = request.job().id();
  ++commons_->counts["calls about " + pb::TaskId::Kind_Name(request.id().kind()) + " tasks"];
  NoteLists(request);
  const TaskKey key{job, request.id().kind(), TaskRangeOf(request.id())};
  if (!running_.contains(key) && !request.only_ask()) running_.emplace(key, Begin(request));
  if (const auto task = running_.find(key); task != running_.end()) {
    TakeUpWaves(request, task->second);
    std::vector<Instant> news = task->second.has_wave;
    const auto next = news.begin() + task->second.waves_told;
    std::ranges::nth_element(news, next);
    const Duration wait = std::clamp<Duration>(*next - host_->Now(), 0s, kStatusWait);
    if (!request.answer_at_once()) co_await host_->Sleep(wait);
  }
  pb::TaskStatus status;
  status.set_unknown(!running_.contains(key));
  if (status.unknown()) co_return status;
  status = StatusOf(running_.at(key));
  if (status.done() && key.kind == pb::TaskId::ORDER)
    AddSegments(request, running_.at(key).pieces, status);
  if (status.done()) running_.erase(key);
  co_return status;
}

Task<pb::Empty> StandIn::Cancel(const pb::CancelTask& request) {
  running_.erase({request.job(), request.id().kind(), TaskRangeOf(request.id())});
  co_return {};
}

Task<pb::Empty> StandIn::Keep(const pb::KeepJob& request) {
  if (request.release()) {
    std::erase_if(running_, [&](const auto& task) { return task.first.job == request.job(); });
    runs_listed_.erase(request.job());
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
