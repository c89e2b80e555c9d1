// A task that a driver has under way on a worker.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/coordinator/driver/job_workers.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/intervals.h"

namespace eshuf {

// Several workers may attempt the same task at once.
struct AttemptId {
  TaskKind kind;
  TaskRange range;
  WorkerId worker;

  [[nodiscard]] SlotRange slots() const {
    CHECK(kind == pb::TaskId::PARTITION);
    return {.begin = range.begin, .end = range.end};
  }
  [[nodiscard]] CellRange cells() const {
    CHECK(kind == pb::TaskId::ORDER);
    return {.begin = range.begin, .end = range.end};
  }

  void WriteTo(pb::TaskId& id) const {
    id.set_kind(kind);
    SetRange(id, range);
  }

  auto operator<=>(const AttemptId&) const = default;
};

inline AttemptId PartitionOn(WorkerId worker, SlotRange slots) {
  return {.kind = pb::TaskId::PARTITION, .range = AsTaskRange(slots), .worker = worker};
}
inline AttemptId OrderOn(WorkerId worker, CellRange cells) {
  return {.kind = pb::TaskId::ORDER, .range = AsTaskRange(cells), .worker = worker};
}

struct Attempt : AttemptId {
  pb::TaskStatus status;      // The latest.
  Instant heard;              // When that came.
  uint32_t waves_lacked = 0;  // By an order task that is pulling them.
  Instant begun;
  std::optional<Instant> started;  // Its turn on the worker came then.
  Instant moved;  // When it was last seen to get further, or to wait for no source.
  std::optional<Error> failure;
  bool extra = false;        // Some of its range has been given out before.
  bool unreachable = false;  // Whether the failure is the call's and not the task's.
  uint32_t places_end = 0;   // Of an order task. It is below its id's once the task has been split.

  [[nodiscard]] const AttemptId& id() const { return *this; }

  // What an order task is still to make.
  [[nodiscard]] CellRange places() const { return {.begin = range.begin, .end = places_end}; }
};

}  // namespace eshuf
