#include "sim/stand_in.h"

#include <algorithm>
#include <ranges>

#include "cluster/protocol/finished_owners.pb.h"
#include "cluster/protocol/revocations.pb.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"
#include "cluster/store/segment.h"
#include "sim/cluster.h"

namespace eshuf::sim {
namespace {

constexpr uint64_t kDiskBytes = 40'000'000'000'000;
constexpr uint64_t kDiskBytesPerMicrosecond = 2700;
constexpr double kDiskSpeed = 1.0 * kDiskBytesPerMicrosecond / kStandInBytesPerMicrosecond;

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
struct Witness {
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
      tasks_(host) {
  tasks_.Spawn(Serve(std::move(address), std::move(coordinator)));
}

Task<> StandIn::Serve(std::string address, std::string coordinator) {
  RpcClient rpc(*host_, MakeClusterPass(kSecret));
  CoordinatorLink link(rpc, {std::move(coordinator)});
  Witness witness;
  RpcServer server(*host_, std::string(kSecret), id_, [&] { return link.UnixSeconds(); });
  server.Handle(*this, &StandIn::Follow);
  server.Handle(*this, &StandIn::Cancel);
  server.Handle(*this, &StandIn::Keep);
  server.Handle(*this, &StandIn::Prove);
  server.Handle(*this, &StandIn::Cut);
  blobs_.ServeOn(server);
  server.Handle(witness, &Witness::Add);
  server.Handle(witness, &Witness::Acknowledge<pb::RevokedSums>);
  server.Handle(witness, &Witness::Acknowledge<pb::WhichAreFinished>);
  server.Handle(witness, &Witness::Acknowledge<pb::FinishedOwners, pb::Empty>);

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
  running_.clear();
}

void StandIn::Live(const Life& life, FleetClock clock) {
  pace_.emplace(life, clock, kDiskSpeed);
  commons_->sending.workers.push_back(this);
  got_pace_.NotifyAll();
}

Task<> StandIn::SendHeartbeats(CoordinatorLink& link, const pb::Heartbeat& heartbeat) {
  while (true) {
    co_await Race(*host_, link.SendHeartbeats([&] { return heartbeat; }), UntilFrozen());
    co_await UntilThawed();
  }
}

Task<> StandIn::UntilFrozen() {
  while (!pace_) co_await got_pace_.Wait();
  co_await host_->Sleep(pace_->BeginOfFreeze(host_->Now()) - host_->Now());
}

Task<> StandIn::UntilThawed() {
  const Duration left = pace_ ? pace_->EndOfFreeze(host_->Now()) - host_->Now() : 0s;
  if (left > 0s) co_await host_->Sleep(left);
}

// Returns when the slowest sender will have sent its pieces. A sender serves all tasks that lack
// the wave side by side, so none of them has the wave before that.
Instant StandIn::SendWave(const pb::ExchangeJob& job, const pb::ReadyWave& ready) {
  Sending& sending = commons_->sending;
  Sending::Wave& wave = sending.waves.at(ready.list_version());
  if (wave.sent) return *wave.sent;
  uint64_t cells_wanted = 0;
  for (const StandIn* worker : sending.workers) {
    for (const auto& [key, task] : worker->running_) {
      const bool lacks =
          key.kind == pb::TaskId::ORDER && task.has_wave[ready.wave()] == Instant::max();
      cells_wanted += lacks ? key.range.end - key.range.begin : 0;
    }
  }
  Instant sent = host_->Now();
  for (const ListedRun& listed : std::exchange(wave.runs, {})) {
    const Sending::Run& run = sending.runs.at(listed.slots);
    sent = std::max(sent, run.sender->Send(host_->Now(), run.takes * cells_wanted / job.cells()));
  }
  return wave.sent.emplace(sent);
}

StandIn::Timing StandIn::Begin(const pb::ExchangeJob& job, const pb::RunTask& request) {
  const pb::TaskId::Kind kind = request.id().kind();
  ++commons_->counts[pb::TaskId::Kind_Name(kind) + " tasks"];
  const bool orders = kind == pb::TaskId::ORDER;
  const uint32_t waves = orders ? std::max(job.waves().count(), 1U) : 1;
  uint64_t bytes = orders ? SegmentOf(job, CellsOf(request.id())).blob().size() : 0;
  for (const pb::BlockSource& source : request.blocks()) bytes += source.block().blob().size();
  const uint64_t speed = orders || pace_ ? kStandInBytesPerMicrosecond : kDiskBytesPerMicrosecond;
  return {.began = host_->Now(),
          .takes = 1us * bytes / waves / speed * (95 + host_->Random() % 11) / 100,
          .has_wave = std::vector(waves, Instant::max()),
          .sent = std::vector<Instant>(waves),
          .took = std::vector<Duration>(waves)};
}

void StandIn::NoteLists(const pb::FollowTasks& request) {
  uint64_t bytes = request.sources().size();
  for (const std::string& packed : request.run_lists()) {
    const auto [entry, is_new] = commons_->lists.try_emplace(packed);
    if (is_new) {
      const RunList list = UnpackRuns(packed);
      entry->second = {.version = list.version, .runs = list.runs.size()};
      if (pace_) commons_->sending.waves[list.version].runs = list.runs;
    }
    runs_listed_[request.job().id()][entry->second.version] = entry->second.runs;
    bytes += packed.size();
  }
  commons_->counts["bytes in lists of runs"] += bytes;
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

// Puts one wave of the task behind all other work of its kind.
void StandIn::Queue(pb::TaskId::Kind kind, Timing& task, size_t wave) {
  Instant& busy_until = busy_until_.at(kind);
  const Instant begin = std::max(busy_until, host_->Now());
  if (!pace_) {
    busy_until = begin + task.takes;
  } else if (kind == pb::TaskId::PARTITION) {
    busy_until = pace_->EndOfReading(begin, task.takes);
  } else {
    busy_until = pace_->EndOfReceiving(begin, task.takes);
  }
  task.has_wave[wave] = std::min(task.has_wave[wave], std::max(busy_until, task.sent[wave]));
  task.took[wave] = task.has_wave[wave] - std::min(begin, task.has_wave[wave]);
}

// Gives the time that a cancelled task had reserved to the others.
void StandIn::QueueAgain(pb::TaskId::Kind kind) {
  std::multimap<Instant, std::pair<Timing*, size_t>> waiting;
  for (auto& [key, task] : running_) {
    for (size_t wave = 0; key.kind == kind && wave < task.has_wave.size(); ++wave) {
      const Instant due = task.has_wave[wave];
      if (due > host_->Now() && due != Instant::max()) waiting.emplace(due, std::pair(&task, wave));
    }
  }
  const Instant before = std::exchange(busy_until_.at(kind), host_->Now());
  for (const auto& [task, wave] : waiting | std::views::values) Queue(kind, *task, wave);
  busy_until_.at(kind) = std::min(busy_until_.at(kind), before);
}

// False if it lacks the list of a ready wave.
bool StandIn::TakeUpWaves(const pb::FollowTasks& request, pb::TaskId::Kind kind, Timing& task) {
  const auto take_up = [&](const pb::ReadyWave& ready, uint64_t runs) {
    if (task.has_wave[ready.wave()] != Instant::max()) return;
    if (pace_ && kind == pb::TaskId::ORDER)
      task.sent[ready.wave()] = SendWave(request.job(), ready);
    Queue(kind, task, ready.wave());
    task.pieces += runs;
  };
  if (kind == pb::TaskId::PARTITION) {
    take_up({}, 0);
    return true;
  }
  const std::map<uint64_t, uint64_t>& runs = runs_listed_[request.job().id()];
  return std::ranges::all_of(request.open_waves().ready(), [&](const pb::ReadyWave& ready) {
    const auto list = runs.find(ready.list_version());
    if (list != runs.end()) take_up(ready, list->second);
    return list != runs.end();
  });
}

pb::TaskStatus StandIn::Collect(const pb::ExchangeJob& job, const TaskKey& key) {
  pb::TaskStatus status;
  status.set_unknown(!running_.contains(key));
  if (status.unknown()) return status;
  const Instant now = host_->Now();
  Timing& task = running_.at(key);
  task.waves_told = 0;
  Duration busy{};
  for (size_t wave = 0; wave < task.has_wave.size(); ++wave) {
    const Instant from = task.has_wave[wave];
    task.waves_told += from <= now ? 1 : 0;
    busy += from <= now ? task.took[wave] : 0s;
    if (task.has_wave.size() > 1) status.add_lacks_wave(from > now);
  }
  status.set_seconds(Seconds(now - task.began));
  status.set_seconds_idle(std::max(Seconds(now - task.began - busy), 0.0));
  status.set_fraction(task.has_wave.size() > 1
                          ? 0.9 * task.waves_told / static_cast<double>(task.has_wave.size())
                          : status.seconds() / Seconds(task.has_wave.front() - task.began));
  status.set_done(task.waves_told == task.has_wave.size());
  if (status.done() && key.kind == pb::TaskId::ORDER) {
    AddSegments(job, {.begin = key.range.begin, .end = key.range.end}, task.pieces, status);
  }
  if (status.done() && key.kind == pb::TaskId::PARTITION && pace_) {
    const SlotRange slots{.begin = key.range.begin, .end = key.range.end};
    commons_->sending.runs[slots] = {.sender = &*pace_, .takes = task.takes};
  }
  if (status.done()) running_.erase(key);
  PackWavesLacked(status);
  return status;
}

Task<> StandIn::Follow(const pb::FollowTasks& request, Caller caller) {
  co_await UntilThawed();
  const pb::ExchangeJob& job = request.job();
  ++commons_->counts["calls about tasks"];
  NoteLists(request);
  std::vector<TaskKey> keys;
  for (const pb::TaskId& id : request.asked())
    keys.push_back({job.id(), id.kind(), TaskRangeOf(id)});
  for (const pb::RunTask& task : request.started()) {
    keys.push_back({job.id(), task.id().kind(), TaskRangeOf(task.id())});
    if (!running_.contains(keys.back())) running_.emplace(keys.back(), Begin(job, task));
  }
  pb::TaskStatuses reply;
  reply.set_has_lists(true);
  const Instant asked = host_->Now();
  Instant due = asked + kStatusWait;
  for (const TaskKey& key : keys) {
    if (!running_.contains(key)) continue;
    Timing& task = running_.at(key);
    if (!TakeUpWaves(request, key.kind, task)) reply.set_has_lists(false);
    std::vector<Instant> news = task.has_wave;
    std::erase(news, Instant::max());
    std::ranges::sort(news);
    news.resize(task.waves_told + kWavesUnreportedMax + 1, Instant::max());
    due = std::min(
        {due, news.back(), std::max(news[task.waves_told], asked + (1ms * request.gather_ms()))});
  }
  if (due > asked && caller.channel.Quiet()) {
    co_await Race(*host_, host_->Sleep(due - asked), caller.channel.Arrival());
  }
  co_await UntilThawed();
  for (const TaskKey& key : keys) *reply.add_statuses() = Collect(job, key);
  co_await caller.channel.Send(reply);
}

Task<pb::Empty> StandIn::Cancel(const pb::CancelTask& request) {
  running_.erase({request.job(), request.id().kind(), TaskRangeOf(request.id())});
  if (pace_) QueueAgain(request.id().kind());
  co_return {};
}

Task<pb::Empty> StandIn::Keep(const pb::KeepJob& request) {
  if (request.release()) {
    std::erase_if(running_, [&](const auto& task) { return task.first.job == request.job(); });
    runs_listed_.erase(request.job());
  }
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
