// The pulls that a job's order tasks in waves have open on one worker. Each is a connection, so
// they are bounded for all tasks together, and the tasks take turns at each source.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "cluster/protocol/ids.h"
#include "runtime/io/host.h"

namespace eshuf {

class OpenPulls {
 public:
  // A pull is *thin* if it costs as many packets as the others, for far fewer bytes.
  class Pull {
   public:
    Pull(OpenPulls& open, Host& host, WorkerId source, bool is_thin);
    Pull(const Pull&) = delete;
    Pull& operator=(const Pull&) = delete;
    ~Pull();

   private:
    OpenPulls* open_;
    Host* host_;
    WorkerId source_;
    uint64_t thin_;
  };

  // While enough others are open, thin pulls get only a few places. They then wait, and grow.
  [[nodiscard]] bool HasRoom(bool is_thin, uint64_t pulls_max) const;

  // A number by which a task is known in the lines.
  uint64_t NewTask() { return tasks_++; }

  // Whether the task may open one of `pulls_max` at the source. If not, it joins the line there.
  bool TakeTurn(WorkerId source, uint64_t task, uint64_t pulls_max, Instant now);

 private:
  struct Source {
    uint64_t open = 0;
    std::vector<uint64_t> line;
    Instant freed;
  };

  uint64_t tasks_ = 0;
  uint64_t all_ = 0;
  uint64_t thin_ = 0;
  std::map<WorkerId, Source> sources_;  // Those with a pull or a line.
};

}  // namespace eshuf
