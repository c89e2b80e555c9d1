// The pieces for which an order task had no room. They wait in a scratch file.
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

class Spill {
 public:
  // `frame` has kFrameBytes.
  Spill(WorkerContext& worker, std::span<char> frame) : worker_(&worker), frame_(frame) {}

  // Takes the channel's next bytes as one piece. It may be cancelled.
  Task<> Receive(Channel& channel, uint64_t bytes);

  // After the last piece. Throws if the disk has failed.
  Task<> Close();

  [[nodiscard]] bool failed() const { return failure_.has_value(); }
  [[nodiscard]] bool empty() const { return next_ == pieces_.size(); }

  // After Close. Takes out as many records as fit in `room`, or else one that stays in the file.
  // RecordLabels::kBytesMax bytes after `room` must be readable. Blocks, and may throw kCorrupt.
  Pieces ReadPart(const RecordLabels& labels, std::span<char> room);

  // Once all parts have been used. Throws kCorrupt if the disk has changed a piece.
  Task<> Check();

 private:
  struct Piece : Pieces::Spilled {
    uint32_t crc = 0;
  };

  Task<> Write(Semaphore::Permit turn, uint64_t offset, std::string_view frame);

  WorkerContext* worker_;
  std::span<char> frame_;
  Semaphore turn_{1};
  std::unique_ptr<File> file_;
  uint64_t file_bytes_ = 0;
  std::vector<Piece> pieces_;
  size_t next_ = 0;  // The piece to read, and how much of it has been.
  uint64_t taken_ = 0;
  std::optional<Error> failure_;
  TaskGroup writes_{worker_->host};
};

}  // namespace eshuf
