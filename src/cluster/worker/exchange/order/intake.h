// Holds the pieces of runs that an order task receives, and hands them to its drafts.
//
// In a job of one wave they make one part, if all are expected to fit. Otherwise a part is stored
// whenever enough has come, while more pieces arrive in the rest of the memory, so that the link
// and the disk work at once. A piece that finds no room within a moment is spilled to disk until
// the end. Any memory will thus do.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "cluster/protocol/task_memory.h"
#include "cluster/worker/exchange/order/segment_drafts.h"
#include "cluster/worker/exchange/order/spill.h"
#include "cluster/worker/exchange/task_context.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class Intake {
 public:
  // `memory` has at least OrderBytesMin. The job's `news` tells when a part has been stored.
  Intake(TaskContext& task, SegmentDrafts& drafts, std::span<char> memory);

  [[nodiscard]] uint64_t bytes_expected() const {
    return PieceBytesExpected(task_->state.job, task_->places.size());
  }
  [[nodiscard]] uint64_t PullBytesMax() const { return in_parts_ ? room_.size() / 8 : UINT64_MAX; }
  [[nodiscard]] bool failed() const { return failure_ || spill_.failed(); }

  // Says how the storing of a part stands.
  void Report(pb::TaskStatus& status) const;

  // Whether to ask for another piece of about `bytes`, when so many others have been asked for and
  // have not begun to arrive. If not, it makes room.
  bool Admits(uint64_t bytes, size_t others);

  // Takes one piece, which `fill` puts into its place. False if there is no room. It may be
  // cancelled.
  Task<bool> Take(uint64_t bytes, std::function<Task<>(std::span<char>)> fill);

  // Takes the channel's next bytes as one piece, or spills them. It may be cancelled.
  Task<> Receive(Channel& channel, uint64_t bytes);

  // Once no piece is arriving: waits for the disk, and throws if anything has failed.
  Task<> Close();

  // After Close, if all pieces have come. The drafts can then be committed.
  Task<> Finish();

  // After Close, if some have not. Another intake can then go on with the drafts.
  Task<> Empty();

 private:
  [[nodiscard]] uint64_t PartBytes() const;
  void FindGaps();
  std::optional<std::span<char>> CutRoom(uint64_t bytes);
  Task<> FollowNarrowing();
  void BeginToStore();
  Task<> Store();
  Task<> StoreAll(bool last);

  TaskContext* task_;
  SegmentDrafts* drafts_;
  std::span<char> memory_;
  std::vector<SegmentDrafts::Lane> lanes_;
  std::span<char> scratch_;
  std::span<char> room_;  // For pieces. The spill's frame follows it.
  Spill spill_;
  bool in_parts_;
  uint64_t part_bytes_max_;
  bool storing_ = false;
  Instant store_begun_;
  bool held_up_ = false;  // Pulls have had to wait for the part that is being stored.

  // What lies in that room.
  std::vector<std::span<char>> gaps_;
  std::list<std::string_view> arriving_;
  std::vector<std::string_view> arrived_;
  std::vector<std::string_view> in_store_;
  bool gaps_outdated_ = false;  // A piece has failed to arrive.

  uint64_t piece_bytes_lately_ = 0;  // The mean of the last few dozen. Slots differ in size.
  uint64_t bytes_arrived_ = 0;
  double share_arrived_ = 0;  // So far, of the bytes that are expected. So is the next.
  double share_stored_ = 0;
  std::optional<Error> failure_;
  TaskGroup stores_;
  TaskGroup following_;
};

}  // namespace eshuf
