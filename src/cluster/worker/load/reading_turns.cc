#include "cluster/worker/load/reading_turns.h"

#include <algorithm>
#include <vector>

#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/load_timing.h"
#include "cluster/protocol/roots.h"
#include "cluster/protocol/source.pb.h"
#include "records/s3/location.h"
#include "records/s3/read_monitor.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// Each turn begins the store's own timeout anew, so the turns need a limit of their own.
constexpr FixedDuration kGivingWayMax = 15min;
constexpr FixedDuration kGoodTurn = 1min;  // Reading for so long begins that limit anew.

Task<pb::SignedRoots> AskForRoots(CoordinatorLink& coordinators, std::string team) {
  pb::AskRoots request;
  request.set_team(std::move(team));
  co_return co_await coordinators.Ask<pb::SignedRoots>(request);
}

bool Covers(const pb::SignedRoots& present, const pb::SignedRoots& earlier) {
  const std::vector<std::string> roots(present.roots().begin(), present.roots().end());
  return std::ranges::all_of(earlier.roots(),
                             [&](const std::string& root) { return IsUnderAny(root, roots); });
}

}  // namespace

ReadingTurns::ReadingTurns(WorkerContext& worker)
    : host_(&worker.host),
      count_(UnitsAtOnce(worker.memory, host_->cores())),
      turns_(count_),
      helpers_(worker),
      roots_(worker.host, std::bind_front(AskForRoots, std::ref(worker.coordinators))) {}

Task<std::shared_ptr<void>> ReadingTurns::Take() {
  ++waiting_;
  Semaphore::Permit permit = co_await turns_.Acquire();
  --waiting_;
  ++taken_;
  co_return std::shared_ptr<void>(this, [permit = std::move(permit)](ReadingTurns* turns) mutable {
    --turns->taken_;
    permit.reset();
  });
}

// One more than the cores, since a unit's reader waits for its coders part of the time.
Task<std::shared_ptr<void>> ReadingTurns::TakeIfSpare() {
  if (waiting_ > 0 || taken_ >= std::min<size_t>(count_, host_->cores() + 1)) co_return nullptr;
  co_return co_await Take();
}

std::shared_ptr<ReadingTurns::Lane> ReadingTurns::LaneFor(const std::string& team,
                                                          const std::string& path) {
  std::erase_if(lanes_, [](const auto& lane) { return lane.second.expired(); });
  const std::string store = IsS3Url(path) ? S3Location::Parse(path).bucket : "";
  std::shared_ptr<Lane> lane = lanes_[{team, store}].lock();
  if (!lane) lanes_[{team, store}] = lane = std::make_shared<Lane>(count_);
  return lane;
}

UnitReading::UnitReading(ReadingTurns& turns, pb::SignedRoots roots, std::string path,
                         const std::atomic<bool>& caller_has_gone)
    : turns_(&turns),
      host_(turns.host_),
      roots_(std::move(roots)),
      path_(std::move(path)),
      lane_(turns.LaneFor(roots_.team(), path_)),
      caller_has_gone_(&caller_has_gone) {}

Task<> UnitReading::Run(Read read, bool takes_turns) {
  TaskGroup watching(*host_);
  if (!roots_.anywhere()) watching.Spawn(FollowRoots());
  while (true) {
    Task<> next = takes_turns ? InTurn(read) : Attempt(read);
    const Result<> done = co_await Try(std::move(next));
    if (done.ok() || !interrupted_) co_return done.ThrowIfFailed();
    if (ended_) throw Error(*ended_);
  }
}

Task<> UnitReading::InTurn(const Read& read) {
  const Semaphore::Permit place = co_await lane_->places.Acquire();
  ++lane_->waiting;
  const std::shared_ptr<void> turn = co_await turns_->Take();
  --lane_->waiting;
  TaskGroup watching(*host_);
  watching.Spawn(GiveWayIfHeldUp());
  co_await Attempt(read);
}

Task<> UnitReading::Attempt(const Read& read) {
  if (*caller_has_gone_) co_return;
  interrupted_ = ended_.has_value();
  held_up_ = Duration();
  const pb::SignedRoots roots = roots_;
  co_await read(roots);
}

Task<> UnitReading::Offload(std::function<void()> step) {
  return host_->Offload([this, step = std::move(step)] {
    const ReadMonitor monitor([this](Duration held_up) {
      held_up_ = held_up;
      if (!interrupted_ && !*caller_has_gone_) return;
      throw Error(ErrorKind::kUnavailable, "reading {} was interrupted", path_);
    });
    ReadMonitor::Tell();
    step();
  });
}

// It will have to read again all that it has read in this turn, so it waits as long as that took.
Task<> UnitReading::GiveWayIfHeldUp() {
  const Instant begun = host_->Now();
  while (turns_->waiting_ == lane_->waiting ||
         held_up_.load() < std::max(kSlowPoll, (host_->Now() - begun) / 2)) {
    co_await host_->Sleep(kSlowPoll / 4);
  }
  interrupted_ = true;
  if (host_->Now() - begun - held_up_.load() > kGoodTurn) first_gave_way_.reset();
  first_gave_way_ = first_gave_way_.value_or(host_->Now());
  if (host_->Now() - *first_gave_way_ < kGivingWayMax) co_return;
  ended_ = Error(ErrorKind::kUnavailable, "{}: its store has been busy or away for {:.0f} s", path_,
                 Seconds(kGivingWayMax));
}

Task<> UnitReading::FollowRoots() {
  for (Instant confirmed = host_->Now(); host_->Now() - confirmed < kRootsUnconfirmedMax;) {
    const Instant moment = host_->Now();
    co_await host_->Sleep(kRootsRenewalPeriod);
    Result<pb::SignedRoots> present = co_await Try(turns_->roots_.After(moment, roots_.team()));
    if (!present.ok()) continue;
    confirmed = moment;
    if (!Covers(present.value(), roots_)) interrupted_ = true;
    roots_ = std::move(present.value());
  }
  interrupted_ = true;
  ended_ =
      Error(ErrorKind::kUnavailable, "no coordinator confirms the roots of team {}", roots_.team());
}

}  // namespace eshuf
