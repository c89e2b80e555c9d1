#include "cluster/worker/exchange/order/intake.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

// Each core takes a chunk of the task's memory.
constexpr uint64_t kBytesForEachCore = 64 * kChunkBytes;
constexpr uint64_t kStageBytes = kMiB + kSectorBytes;
constexpr size_t kDirectLanesMin = 3;  // Some gather while others wait for the disk.

// The piece's sender holds a frame meanwhile, and must not give up.
constexpr Duration kRoomWait = kFrameHoldTimeout / 5;

// A smaller worker has too little room for the pieces that come while it waits for the disk.
constexpr uint64_t kDirectWorkerBytesMin = 512 * kMiB;

std::vector<SegmentDrafts::Lane> CarveLanes(const WorkerContext& worker, size_t segments,
                                            std::span<char>& memory) {
  const size_t ample = memory.size() / kBytesForEachCore;
  const bool direct = worker.memory.total_bytes >= kDirectWorkerBytesMin && ample > 0 &&
                      !worker.counters.disk_space.in_memory;
  const size_t threads = std::max<size_t>(worker.host.cores(), direct ? kDirectLanesMin : 1);
  std::vector<SegmentDrafts::Lane> lanes;
  while (lanes.size() < std::min<size_t>({threads, segments, 1 + ample})) {
    lanes.push_back({.chunk = Carve<char>(memory, lanes.empty() ? 0 : kChunkBytes),
                     .stage = Carve<char>(memory, direct ? kStageBytes : 0)});
  }
  return lanes;
}

}  // namespace

Intake::Intake(TaskContext& task, SegmentDrafts& drafts, std::span<char> memory)
    : task_(&task),
      drafts_(&drafts),
      memory_(memory),
      lanes_(CarveLanes(task.worker, drafts.size(), memory)),
      scratch_(Carve<char>(memory, SortBytesOf(task.state.job, task.places.size(), memory.size()))),
      room_(memory.first(memory.size() - kFrameBytes)),
      spill_(task.worker, memory.last(kFrameBytes)),
      in_parts_(task.state.job.has_waves() || bytes_expected() > room_.size()),
      part_bytes_max_(room_.size() / 4 * 3),
      gaps_{room_},
      stores_(task.worker.host),
      following_(task.worker.host) {
  following_.Spawn(FollowNarrowing());
}

// The disk of segments that have been given up is freed even while no piece comes.
Task<> Intake::FollowNarrowing() {
  while (true) {
    co_await task_->state.news.Wait();
    if (drafts_->has_given_up()) BeginToStore();
  }
}

// The last parts shrink, since the link has nothing to do while the very last is written.
uint64_t Intake::PartBytes() const {
  const uint64_t expected = bytes_expected();
  const auto left =
      static_cast<uint64_t>(std::abs(1 - share_stored_) * static_cast<double>(expected));
  return std::clamp(left / 3, std::min(room_.size() / 8, expected / 16), part_bytes_max_);
}

void Intake::FindGaps() {
  std::vector<std::string_view> used = arrived_;
  used.insert(used.end(), in_store_.begin(), in_store_.end());
  used.insert(used.end(), arriving_.begin(), arriving_.end());
  std::ranges::sort(used, {}, &std::string_view::data);
  used.push_back(View(room_.last(0)));
  gaps_.clear();
  for (size_t begin = 0; const std::string_view piece : used) {
    const size_t end = piece.data() - room_.data();
    if (begin < end) gaps_.push_back(room_.subspan(begin, end - begin));
    begin = end + piece.size();
  }
  gaps_outdated_ = false;
}

std::optional<std::span<char>> Intake::CutRoom(uint64_t bytes) {
  const auto fits = [&](std::span<char> gap) { return gap.size() >= bytes; };
  if (gaps_outdated_ && std::ranges::none_of(gaps_, fits)) FindGaps();
  const auto gap = std::ranges::find_if(gaps_, fits);
  if (gap == gaps_.end()) return std::nullopt;
  return std::exchange(*gap, gap->subspan(bytes)).first(bytes);
}

bool Intake::Admits(uint64_t bytes, size_t others) {
  bytes = std::max(bytes, std::min(piece_bytes_lately_, room_.size() / 4));
  bytes += (bytes / 8) + 1;
  if (!in_parts_ || bytes > room_.size()) return true;
  if (gaps_outdated_) FindGaps();
  size_t places = 0;
  for (const std::span<char> gap : gaps_) places += gap.size() / bytes;
  if (places > others) return true;
  held_up_ |= storing_ && others == 0;
  if (bytes_arrived_ >= room_.size() / 2 || (others == 0 && arriving_.empty())) BeginToStore();
  return false;
}

Task<bool> Intake::Take(uint64_t bytes, std::function<Task<>(std::span<char>)> fill) {
  if (bytes == 0) co_return true;
  const std::optional<std::span<char>> room = CutRoom(bytes);
  if (!room) co_return false;
  {
    bool whole = false;
    const auto leave = [&, entry = arriving_.insert(arriving_.end(), View(*room))](Intake*) {
      arriving_.erase(entry);
      gaps_outdated_ |= !whole;
    };
    const std::unique_ptr<Intake, decltype(leave)> arrives(this, leave);
    co_await fill(*room);
    whole = true;
  }
  arrived_.push_back(View(*room));
  piece_bytes_lately_ = ((piece_bytes_lately_ * 31) + bytes) / 32;
  share_arrived_ += static_cast<double>(bytes) / static_cast<double>(bytes_expected() + 1);
  bytes_arrived_ += bytes;
  if (in_parts_ && bytes_arrived_ >= PartBytes()) BeginToStore();
  co_return true;
}

Task<> Intake::Receive(Channel& channel, uint64_t bytes) {
  const auto receive = [&](std::span<char> room) { return channel.ReceiveData(room); };
  if (co_await Take(bytes, receive)) co_return;
  in_parts_ = true;
  Host& host = task_->worker.host;
  // A large piece waits a moment for room, which is cheaper than a detour over the disk.
  const Instant last = host.Now() + kRoomWait;
  while (bytes <= room_.size() / 4 * 3 && host.Now() < last) {
    BeginToStore();
    if (!storing_ && arriving_.empty()) break;
    co_await WaitAtMost(host, task_->state.news, kReviewInterval);
    if (co_await Take(bytes, receive)) co_return;
  }
  if (bytes_arrived_ >= room_.size() / 2) BeginToStore();
  co_await spill_.Receive(channel, bytes);
}

void Intake::BeginToStore() {
  if (storing_ || failed() || (arrived_.empty() && !drafts_->has_given_up())) return;
  storing_ = true;
  in_store_ = std::exchange(arrived_, {});
  bytes_arrived_ = 0;
  share_stored_ = share_arrived_;
  store_begun_ = task_->worker.host.Now();
  stores_.Spawn(Store());
}

void Intake::Report(pb::TaskStatus& status) const {
  status.set_seconds_storing(storing_ ? Seconds(task_->worker.host.Now() - store_begun_) : 0);
  status.set_held_up(held_up_);
}

Task<> Intake::Store() {
  Pieces part{.in_memory = in_store_};
  const Result<> stored =
      co_await Try(in_store_.empty() ? drafts_->DropGivenUp()
                                     : drafts_->Store(std::move(part), false, scratch_, lanes_));
  if (!stored.ok()) failure_ = stored.error();
  in_store_.clear();
  storing_ = false;
  // Pulls should have room for as long as a part takes to store. Through the page cache that takes
  // more processor time, but the disk goes on while the next part is sorted.
  if (std::exchange(held_up_, false)) {
    part_bytes_max_ = std::max(part_bytes_max_ - (room_.size() / 16), room_.size() / 2);
    for (SegmentDrafts::Lane& lane : lanes_) lane.stage = {};
  }
  FindGaps();
  if (bytes_arrived_ >= PartBytes()) BeginToStore();
  task_->state.news.NotifyAll();
}

Task<> Intake::Close() {
  following_.Cancel();
  co_await stores_.Join();
  co_await spill_.Close();
  if (failure_) throw Error(*failure_);
}

Task<> Intake::StoreAll(bool last) {
  Pieces part{.in_memory = std::move(arrived_)};
  const RecordLabels labels(task_->state.plan.numbers());
  while (!spill_.empty()) {
    co_await drafts_->Store(part, false, scratch_, lanes_);
    co_await task_->worker.host.Offload([&] { part = spill_.ReadPart(labels, room_); });
  }
  co_await drafts_->Store(std::move(part), last, scratch_, lanes_);
  co_await spill_.Check();
}

Task<> Intake::Empty() {
  if (!arrived_.empty() || !spill_.empty()) co_await StoreAll(false);
}

Task<> Intake::Finish() {
  co_await StoreAll(true);
  co_await drafts_->Finish(memory_, lanes_.size());
}

}  // namespace eshuf
