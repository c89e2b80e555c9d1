// The pieces of runs that an order task has received. What
// does not fit is spilled to disk.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "cluster/worker/context.h"
#include "runtime/base/signal.h"
#include "runtime/base/task_group.h"
#include "shuffle/ordering.h"

namespace eshuf {

class PulledPart {
 public:
  // `memory` has `scratch_bytes` for sorting, and at least kFrameBytes more for spilling.
  PulledPart(WorkerContext& worker, std::span<char> memory, size_t scratch_bytes);

  // Takes the channel's next bytes as one piece. It may be cancelled.
  Task<> Receive(Channel& channel, uint64_t bytes);

  // After the last piece. Throws if the disk has failed.
  Task<> Close();

  [[nodiscard]] bool failed() const { return disk_failure_.has_value(); }
  [[nodiscard]] uint64_t capacity() const { return memory_.size(); }

  // After Close.
  [[nodiscard]] const Pieces& pieces() const { return pieces_; }
  [[nodiscard]] std::span<char> scratch() const { return scratch_; }

  // Blocks. Throws kCorrupt if the disk has changed a spilled piece. Call it after reading them.
  void CheckSpilled() const;

 private:
  Task<> Spill(Channel& channel, uint64_t bytes);
  Task<> WriteSpilled(Semaphore::Permit turn, uint64_t offset, std::string_view frame);

  WorkerContext* worker_;
  std::span<char> scratch_;
  std::span<char> spill_frame_;
  std::span<char> memory_;
  size_t memory_used_ = 0;
  Pieces pieces_;

  Semaphore spill_turn_{1};
  std::unique_ptr<File> spill_file_;
  uint64_t spill_used_ = 0;
  std::vector<uint32_t> spilled_crcs_;
  std::optional<Error> disk_failure_;
  TaskGroup spill_writes_{worker_->host};
};

}  // namespace eshuf
