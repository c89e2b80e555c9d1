// The segments that an order task is writing. They are plain if all records come as one part, and
// otherwise woven. Destroying it before Commit leaves nothing on disk.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/store/segment_weaver.h"
#include "cluster/worker/exchange/task_context.h"
#include "shuffle/ordering.h"

namespace eshuf {

// A segment that is made again must have the bytes that it had. If its dataset has been recoded it
// may also have just the same records, and is then given a name that follows from its bytes.
// Throws kInvalid otherwise.
std::string NameAsRecorded(const pb::ExchangeJob& job, const pb::Segment& made);

// One call at a time.
class SegmentDrafts {
 public:
  // Those of the task's places. Each later step first drops those that the task has given up.
  explicit SegmentDrafts(const TaskContext& task);

  [[nodiscard]] size_t size() const { return drafts_.size(); }

  [[nodiscard]] bool has_given_up() const { return range_ != task_->places; }
  Task<> DropGivenUp();

  // The memory of a thread that writes.
  struct Lane {
    std::span<char> chunk;  // For SortedRange::Gather. One lane needs none.
    std::span<char> stage;  // For Appender::WriteThrough. None needs any.
  };

  // Sorts a part and writes it, in several steps if `scratch` is too small for its records. The
  // part may have records of places that have been given up.
  Task<> Store(Pieces part, bool last, std::span<char> scratch, std::span<const Lane> lanes);

  // After the last part. It leaves no more work that needs memory.
  Task<> Finish(std::span<char> memory, size_t cores);

  // When this returns, the segments survive a power loss.
  Task<std::vector<pb::Segment>> Commit();

 private:
  struct Draft {
    CellRange range;
    std::unique_ptr<BlobWriter> blob;
    std::unique_ptr<File> notes;
    std::unique_ptr<SegmentWeaver> weaver;
    pb::Segment segment;
  };

  // Runs `work(index, lane)` for each index below `count`, on so many threads. Throws only once all
  // have stopped.
  using Work = std::function<void(size_t, size_t)>;
  Task<> InLanes(size_t lanes, size_t count, Work work);
  Task<> RunLane(const Work& work, size_t& next, size_t count, size_t lane);
  Task<> ForEachDraft(size_t lanes, std::function<void(Draft&, size_t)> work);
  void Write(Draft& draft, SortedRange& sorted, Lane lane) const;

  WorkerContext* worker_;
  const JobState* state_;
  const TaskContext* task_;
  CellRange range_;               // The places of the drafts.
  std::vector<CellRange> cells_;  // Of the places that the task had at first.
  std::vector<Draft> drafts_;
  bool woven_ = false;
  std::optional<Error> failure_;
};

}  // namespace eshuf
