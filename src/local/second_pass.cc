#include "local/second_pass.h"

#include <algorithm>
#include <cstring>
#include <deque>
#include <mutex>
#include <vector>

#include "records/order/shards.h"
#include "runtime/base/bytes.h"
#include "runtime/base/memory.h"
#include "runtime/base/thread_team.h"

namespace eshuf {
namespace {

// One turn in a lane: a range of cells is ordered, and the lane's part of it is written.
// A cell in which two lanes meet is ordered by both, so that lanes never wait for each other.
struct LaneStep {
  uint64_t turn = 0;
  size_t lane = 0;
  CellRange range;
  uint64_t begin = 0;  // Positions in the output.
  uint64_t end = 0;
  uint64_t finished_shards = 0;  // Shards before this one are whole afterwards.
};

class SecondPass {
 public:
  SecondPass(Runs& runs, ShardFolder& folder, const ProgressSink& progress)
      : runs_(&runs),
        plan_(&folder.plan),
        threads_(runs.layout().threads),
        progress_(progress, "writing", folder.plan.record_bytes()) {
    for (const Runs::Totals& cell : runs.cells()) {
      cell_starts_.push_back(cell_starts_.back() + cell.records);
    }
    // With more lanes than threads a turn is nearly always free, but each lane has a compressor.
    const unsigned threads = runs.layout().threads;
    const uint64_t lanes = std::min<uint64_t>(plan_->shards(), (plan_->zstd() ? 1 : 2) * threads);
    unsigned compressors = std::max<uint64_t>(threads / lanes, 1);
    // Compressing takes longer than all the rest. So with fewer lanes than threads, half of the
    // threads leave their memory to further compressors, and no core goes without one.
    if (const Layout& layout = runs.layout(); lanes < threads && layout.writer_bytes > 0 &&
                                              layout.thread_bytes >= 2 * layout.writer_bytes) {
      compressors = DivideUp(threads, lanes);
      threads_ = DivideUp(threads, 2);
    }
    for (size_t lane = 0; lane < lanes; ++lane) {
      const uint64_t first_shard = ShareStart(plan_->shards(), lane, lanes);
      lanes_.emplace_back(folder, first_shard, compressors);
      PlanLane(first_shard, ShareStart(plan_->shards(), lane + 1, lanes), lanes < threads);
    }
  }

  Digest Run() {
    Digest total;
    ThreadTeam team(steps_.size());
    team.Run(threads_, [&](unsigned /*thread*/) {
      const Pages memory(runs_->layout().thread_bytes);
      while (team.NextJob()) {
        const LaneStep& step = TakeStep();
        const Digest digest = Serve(team, step, memory.bytes());
        team.Announce([&] {
          total.Merge(digest);
          lanes_[step.lane].EndTurn();
        });
        progress_.Add(digest.bytes);
      }
    });
    return total;
  }

 private:
  // The steps of a lane that no thread has taken yet.
  struct StepsLeft {
    size_t next;
    size_t end;
  };

  // From the lane in which it has to wait for the fewest turns, and among those the longest.
  const LaneStep& TakeStep() {
    const std::scoped_lock lock(mutex_);
    const auto lane = std::ranges::min_element(left_, {}, [this](const StepsLeft& left) {
      const LaneStep& step = steps_[left.next];
      return std::pair(step.turn - lanes_[step.lane].turn(), SIZE_MAX - (left.end - left.next));
    });
    const LaneStep& step = steps_[lane->next++];
    if (lane->next == lane->end) left_.erase(lane);
    return step;
  }

  [[nodiscard]] uint64_t StartOf(uint64_t shard) const {
    return ShardStart(plan_->records(), shard, plan_->shards());
  }

  // The cell that holds `position`, and as many more before `end` as make a good range.
  [[nodiscard]] CellRange RangeFrom(uint64_t position, uint64_t end, bool crowded) const {
    const Layout& layout = runs_->layout();
    const uint64_t footprint_max = layout.thread_bytes / (crowded ? 2 : 1);
    const uint64_t step_bytes = runs_->stash().spilled_bytes() == 0 ? layout.resident_range_bytes
                                                                    : layout.spilled_step_bytes;
    const uint64_t records_max =
        ShareStart(plan_->records(), std::min(step_bytes, footprint_max), plan_->record_bytes());
    const uint32_t first =
        std::ranges::upper_bound(cell_starts_, position) - cell_starts_.begin() - 1;
    CellRange range{.begin = first, .end = first + 1};
    for (uint64_t bytes = runs_->cells()[first].bytes; cell_starts_[range.end] < end; ++range.end) {
      bytes += runs_->cells()[range.end].bytes;
      const uint64_t records = cell_starts_[range.end + 1] - cell_starts_[first];
      if (records > records_max || OrderFootprint(records, bytes) > footprint_max) break;
    }
    return range;
  }

  // Threads in a `crowded` lane keep half their memory for output that waits for their turn.
  void PlanLane(uint64_t first_shard, uint64_t end_shard, bool crowded) {
    const uint64_t end = StartOf(end_shard);
    LaneStep step{.lane = lanes_.size() - 1, .end = StartOf(first_shard)};
    const size_t first_step = steps_.size();
    do {
      step.begin = step.end;
      if (step.begin < end) {
        step.range = RangeFrom(step.begin, end, crowded);
        step.end = std::min(cell_starts_[step.range.end], end);
      }
      steps_.push_back(step);
      ++step.turn;
    } while (step.end < end);
    steps_.back().finished_shards = end_shard;
    left_.push_back({.next = first_step, .end = steps_.size()});
  }

  Digest Serve(ThreadTeam& team, const LaneStep& step, std::span<char> memory) {
    Digest digest;
    if (step.begin < step.end) {
      const uint64_t first = cell_starts_[step.range.begin];
      const std::span<char> scratch =
          Carve<char>(memory, OrderScratchBytes(cell_starts_[step.range.end] - first));
      const Pieces pieces = runs_->Fetch(step.range, memory);
      SortedRange sorted(runs_->plan(), {&step.range, 1}, pieces, scratch);
      for (uint64_t position = step.begin; position < step.end;) {
        const uint64_t shard = ShardAt(plan_->records(), position, plan_->shards());
        const uint64_t count = std::min(step.end, StartOf(shard + 1)) - position;
        digest.Merge(Write(team, step, shard, memory, [&](const RecordSink& sink) {
          return sorted.Gather(position - first, count, sink);
        }));
        position += count;
      }
    }
    lanes_[step.lane].FinishShardsBefore(step.finished_shards);
    return digest;
  }

  // What `gather` gives before the step's turn is held in `room`, as far as that goes.
  Digest Write(ThreadTeam& team, const LaneStep& step, uint64_t shard, std::span<char> room,
               const std::function<Ordered(const RecordSink&)>& gather) {
    Lane& lane = lanes_[step.lane];
    size_t held_bytes = 0;
    size_t rows_written = 0;
    const auto write = [&](std::string_view bytes, std::span<const RecordRow> rows) {
      if (!lane.IsTurn(step.turn)) team.Await([&] { return lane.IsTurn(step.turn); });
      lane.Append(shard, View(room.first(std::exchange(held_bytes, 0))),
                  rows.subspan(std::exchange(rows_written, rows.size())));
      lane.Append(shard, bytes, {});
    };
    const Ordered ordered = gather([&](std::string_view bytes, std::span<const RecordRow> rows) {
      if (lane.IsTurn(step.turn) || bytes.size() > room.size() - held_bytes) {
        write(bytes, rows);
      } else {
        std::memcpy(room.data() + held_bytes, bytes.data(), bytes.size());
        held_bytes += bytes.size();
      }
    });
    write({}, ordered.rows);
    return ordered.digest;
  }

  Runs* runs_;
  const pb::OutputPlan* plan_;
  unsigned threads_;
  PhaseProgress progress_;
  std::vector<uint64_t> cell_starts_{0};  // Positions in the output.
  std::deque<Lane> lanes_;
  std::vector<LaneStep> steps_;  // Lane after lane.
  std::mutex mutex_;             // Guards the next.
  std::vector<StepsLeft> left_;
};

}  // namespace

Digest WriteShards(Runs& runs, ShardFolder& folder, const ProgressSink& progress) {
  return SecondPass(runs, folder, progress).Run();
}

}  // namespace eshuf
