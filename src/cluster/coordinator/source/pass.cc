#include "cluster/coordinator/source/pass.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "cluster/coordinator/replicas/held_blobs.h"
#include "cluster/coordinator/replicas/overdue.h"
#include "cluster/coordinator/replicas/seek_each.h"
#include "cluster/coordinator/source/withdrawn_roots.h"
#include "cluster/protocol/load_timing.h"
#include "records/s3/location.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// Of tries that take long: those that fail on the way, or find other records. A worker that cannot
// open a file says so at once, and may only lack the mount or the credentials, so all are asked.
constexpr size_t kLongTriesMax = 3;

// A source that refuses so many stretches is gone, and need not be asked for each of its files.
constexpr size_t kRefusedMax = 64;

uint64_t BytesOfBlocks(const pb::RereadUnit& request) {
  uint64_t bytes = 0;
  for (const pb::LostBlock& lost : request.blocks()) bytes += lost.block().blob().size();
  return bytes;
}

// One more than a worker has cores, so that none is idle while a file is being opened.
size_t StretchesAtOnce(const Membership& membership) {
  size_t stretches = 0;
  for (const Member* worker : membership.Usable()) stretches += worker->heartbeat.cores() + 1;
  return std::max(stretches, 1UL);
}

}  // namespace

Task<> RereadOn(Fleet fleet, const Member& worker, const pb::RereadUnit& request,
                const OnRemade& on_remade) {
  RpcClient::Call call = co_await fleet.rpc.Open(worker.peer(), kRereadStepTimeout);
  co_await call->Send(request);
  int next = 0;
  for (pb::RereadStep step; !step.last();) {
    co_await call->Receive(step);
    if (next + step.stored_size() > request.blocks_size() || worker.stuck()) {
      throw Error(ErrorKind::kUnavailable, "worker {} stores nothing", worker.heartbeat.name());
    }
    for (const pb::Block& block : step.stored())
      on_remade(request.blocks(next++).block().blob(), block);
  }
  call.Finish();
  if (next < request.blocks_size())
    throw Error(ErrorKind::kUnavailable, "a worker left blocks out");
}

SourcePass::SourcePass(CoordinatorContext& coordinator, const PackedDataset& document,
                       PartFormats formats, std::string team)
    : fleet_(coordinator.fleet),
      progressed_(&coordinator.reread_progressed),
      document_(&document),
      formats_(PresentFormats(document.rest(), std::move(formats))),
      team_(std::move(team)),
      roots_(coordinator.host, std::bind_front(PresentRoots, std::ref(coordinator))),
      blocks_(document.size()) {}

Task<> SourcePass::Run(const BlocksWanted& needed, DiskUse use) {
  Membership& membership = fleet_.membership;
  for (const uint32_t block : needed.places) blocks_[block].needed = true;
  disk_use_ = use;
  cut_off_ = needed.cut_off;
  std::optional<uint64_t> generation;
  size_t width = 0;
  TaskGroup reads(fleet_.host);
  while (true) {
    if (const auto before = std::exchange(generation, membership.generation());
        before != generation) {
      const bool more = use == DiskUse::kWork && co_await MarkOutOfReach();
      if (more || !before) co_await PlanMarked(needed);
      width = StretchesAtOnce(membership);
    }
    for (; !queue_.empty() && reads.running() < width && MayBeginMore(); queue_.pop_front()) {
      if (!HoldersAreBack(queue_.front())) reads.Spawn(ReadAndTell(std::move(queue_.front())));
    }
    if (reads.running() == 0) break;
    co_await WaitAtMost(fleet_.host, one_ended_, kHeartbeatInterval);
  }
  if (std::ranges::any_of(queue_, std::bind_front(&SourcePass::IsNeeded, this))) {
    NoteFailure(setback_.value_or(Error(ErrorKind::kUnavailable, "other files were refused")));
  }
  if (failure_) throw Error(*failure_);
}

bool SourcePass::IsOfUse(const Member& holder) const {
  return !cut_off_.contains(holder.id()) && !IsProbablyGone(fleet_.membership, holder);
}

// False if no worker has stopped answering since the last call.
Task<bool> SourcePass::MarkOutOfReach() {
  std::unordered_set<WorkerId> now;
  for (const auto& [id, member] : fleet_.membership.members()) {
    if ((member.reach == Reach::kAnswers || member.stalls) && IsOfUse(member)) now.insert(id);
  }
  const auto answers = [&now](WorkerId worker) { return now.contains(worker); };
  const auto before = std::exchange(answering_, now);
  if (before && std::ranges::all_of(*before, answers)) co_return false;
  co_await OffloadInSteps(fleet_.host, blocks_.size(), [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      blocks_[index].out_of_reach |=
          std::ranges::none_of(document_->place(index).holders, answers) &&
          !document_->facts(index).in_place;
    }
  });
  co_return true;
}

Task<> SourcePass::PlanMarked(const BlocksWanted& needed) {
  std::vector<uint32_t> marked;
  for (uint32_t index = 0; index < blocks_.size(); ++index) {
    const Marks marks = blocks_[index];
    if (!marks.planned && (marks.needed || marks.out_of_reach)) marked.push_back(index);
  }
  if (marked.empty()) co_return;
  std::vector<uint32_t> lost;
  const auto blob_at = [&](size_t number) { return document_->item(marked[number]).blob(); };
  const auto note = [&](size_t number, const Copies& copies) {
    if (!needed.IsAnyOfUse(copies)) lost.push_back(marked[number]);
  };
  SurveyScope scope{.omits_overdue = true};
  co_await SeekEach(fleet_, marked.size(), blob_at, note, std::move(scope));
  SourcePlan plan;
  co_await fleet_.host.Offload([&] { plan = PlanStretches(*document_, lost); });
  for (const uint32_t index : lost) blocks_[index].planned = true;
  for (const auto [index, file] : plan.without_source) {
    if (!blocks_[index].needed) continue;
    NoteFailure({ErrorKind::kInvalid,
                 "{}: the workers cannot read it, so repeat `eshuf dataset add`",
                 document_->rest().files(file).path()});
    break;
  }
  std::ranges::move(plan.stretches, std::back_inserter(queue_));
  std::multimap<std::pair<uint32_t, bool>, SourceStretch> by_turn;
  for (SourceStretch& stretch : std::exchange(queue_, {})) {
    uint32_t first = UINT32_MAX;
    for (const SourceStretch::Wanted one : stretch.wanted) {
      if (!needed.waves.empty()) first = std::min(first, needed.waves[one.block]);
    }
    const std::pair turn(first, !IsNeeded(stretch));
    by_turn.emplace(turn, std::move(stretch));
  }
  for (auto& [turn, stretch] : by_turn) queue_.push_back(std::move(stretch));
}

bool SourcePass::IsNeeded(const SourceStretch& stretch) const {
  return std::ranges::any_of(
      stretch.wanted, [&](SourceStretch::Wanted one) -> bool { return blocks_[one.block].needed; });
}

bool SourcePass::HoldersAreBack(const SourceStretch& stretch) const {
  const auto answers = [&](WorkerId worker) {
    return fleet_.membership.IsLive(worker) &&
           fleet_.membership.Find(worker)->reach == Reach::kAnswers &&
           IsOfUse(*fleet_.membership.Find(worker));
  };
  return std::ranges::all_of(stretch.wanted, [&](SourceStretch::Wanted one) {
    const pb::Block block = document_->item(one.block);
    return blocks_[one.block].out_of_reach && std::ranges::any_of(HoldersOf(block.blob()), answers);
  });
}

bool SourcePass::MayBeginMore() const { return !setback_ && refused_ < kRefusedMax; }

Task<> SourcePass::ReadAndTell(SourceStretch stretch) {
  co_await Read(stretch);
  one_ended_.NotifyAll();
}

Task<> SourcePass::Read(const SourceStretch& stretch) {
  pb::RereadUnit request = RequestFor(*document_, formats_, stretch);
  request.set_leaves_reserve(disk_use_ != DiskUse::kWork);
  Tries tries;
  Semaphore::Permit asks_all;
  while (tries.long_ones < kLongTriesMax) {
    // One file that all workers refuse settles the outcome, so the others need not ask them all.
    if (tries.workers.size() == kLongTriesMax && !asks_all) {
      if (!IsNeeded(stretch)) break;
      asks_all = co_await asking_all_.Acquire();
      if (failure_ && (failure_->kind() == ErrorKind::kInvalid || tries.setback)) break;
    }
    const Member* const worker = Choose(request, tries.workers);
    if (worker == nullptr) {
      tries.Weigh(IsS3Url(request.unit().extents(0).file().path()));
      AwaitOtherMounts(tries);
      break;
    }
    Reader& reader = readers_[worker->id()];
    ++reader.under_way;
    // A machine that vanishes closes no connection, and the next pass waits for this one.
    const Result<> read = co_await Try(Race(fleet_.host, Ask(*worker, request),
                                            Race(fleet_.host, ThrowOnceMissed(fleet_, *worker),
                                                 ThrowOnceProbablyGone(fleet_, *worker))));
    --reader.under_way;
    reader.last_failed = !read.ok() && !request.blocks().empty();
    if (request.blocks().empty()) co_return;
    if (!read.ok()) tries.Note(worker->id(), read.error());
  }
  GiveUp(stretch, tries);
}

void SourcePass::Tries::Note(WorkerId worker, const Error& error) {
  workers.insert(worker);
  const bool is_bare = error.kind() == ErrorKind::kNotFound;
  bare_folders += is_bare ? 1 : 0;
  const bool refused = is_bare || error.kind() == ErrorKind::kInvalid;
  long_ones += refused || error.kind() == ErrorKind::kDenied ? 0 : 1;
  const bool is_proof = refused || error.kind() == ErrorKind::kConflict;
  proofs += is_proof ? 1 : 0;
  denials += error.kind() == ErrorKind::kDenied ? 1 : 0;
  (is_proof ? refusal : setback) = error;
}

void SourcePass::Tries::Weigh(bool is_in_a_store) {
  const bool all_answered = proofs + denials == workers.size();
  if (2 * proofs >= workers.size() && (is_in_a_store || all_answered)) setback.reset();
}

// Workers that all find the file's folder bare say nothing about those that cannot be asked now.
void SourcePass::AwaitOtherMounts(Tries& tries) const {
  if (!tries.refusal || tries.proofs > tries.bare_folders) return;
  for (const auto& [name, worker] : fleet_.membership.ByName()) {
    const bool may_come = worker->expected || worker->duty == Duty::kMaintained;
    if (!may_come || worker->duty == Duty::kDrained || worker->disk_fails() ||
        tries.workers.contains(worker->id())) {
      continue;
    }
    tries.setback = Error(ErrorKind::kUnavailable, "{}, but {} may have its mount",
                          tries.refusal->what(), name);
  }
}

void SourcePass::GiveUp(const SourceStretch& stretch, const Tries& tries) {
  Error failure(
      ErrorKind::kUnavailable, "{}",
      tries.setback ? tries.setback->what() : "no worker has room for what is read again");
  if (tries.refusal && !tries.setback) {
    ++refused_;
    failure = Error(ErrorKind::kInvalid, "{}", tries.refusal->what());
  } else {
    setback_ = failure;
  }
  for (const WorkerId worker : tries.workers)
    readers_[worker].last_failed = false;  // It was the source.
  if (IsNeeded(stretch)) NoteFailure(std::move(failure));
}

int SourcePass::BlocksThatFit(const Member& worker, const pb::RereadUnit& request) const {
  int count = 0;
  for (uint64_t bytes = 0; count < request.blocks_size(); ++count) {
    bytes += request.blocks(count).block().blob().size();
    if (!fleet_.membership.disks().HasRoom(worker.id(), bytes, disk_use_)) break;
  }
  return count;
}

// If no worker has room for all the blocks, several read the stretch in turn.
const Member* SourcePass::Choose(const pb::RereadUnit& request, const std::set<WorkerId>& tried) {
  const auto lacks_room = [this](const Member* worker, uint64_t bytes) {
    return !fleet_.membership.disks().HasRoom(worker->id(), bytes, disk_use_);
  };
  const uint64_t bytes = BytesOfBlocks(request);
  std::vector<const Member*> workers = fleet_.membership.Unstuck();
  std::erase_if(workers, [&](const Member* worker) {
    return tried.contains(worker->id()) || cut_off_.contains(worker->id()) ||
           worker->disk_fails() || lacks_room(worker, request.blocks(0).block().blob().size());
  });
  if (workers.empty()) return nullptr;
  const auto first = static_cast<ptrdiff_t>(fleet_.host.Random() % workers.size());
  std::ranges::rotate(workers, workers.begin() + first);
  return std::ranges::min(workers, {}, [&](const Member* one) {
    const Reader& reader = readers_[one->id()];
    return std::tuple(reader.last_failed, one->reach, lacks_room(one, bytes), one->late(),
                      reader.under_way, reader.bytes_given);
  });
}

// Takes each block that is stored off what is left, so that the next worker makes only the rest.
Task<> SourcePass::Ask(const Member& worker, pb::RereadUnit& left) {
  pb::RereadUnit request = left;
  // A disk that cannot take all gets half of what it could, so that work on it can go on.
  if (const int fit = BlocksThatFit(worker, left); fit < left.blocks_size()) {
    const int taken = std::max(fit / 2, 1);
    request.mutable_blocks()->DeleteSubrange(taken, left.blocks_size() - taken);
  }
  readers_[worker.id()].bytes_given += BytesOfBlocks(request);
  fleet_.membership.disks().Charge(worker.id(), BytesOfBlocks(request));
  *request.mutable_roots() = co_await roots_.After(fleet_.host.Now() - kRootsRenewalPeriod, team_);
  const OnRemade note = [&](const pb::Blob& lost, const pb::Block& made) {
    NoteRemade(lost, made, worker.id(), changes_);
    *progressed_ = fleet_.host.Now();
    left.mutable_blocks()->DeleteSubrange(0, 1);
  };
  co_await RereadOn(fleet_, worker, request, note);
}

// A refusal says more than a setback does.
void SourcePass::NoteFailure(Error failure) {
  if (!failure_ ||
      (failure_->kind() != ErrorKind::kInvalid && failure.kind() == ErrorKind::kInvalid)) {
    failure_ = std::move(failure);
  }
}

}  // namespace eshuf
