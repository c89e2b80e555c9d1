// The pulls that a job's order tasks in waves have open on one worker. Each is a connection, so
// they are bounded for all tasks together.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "cluster/protocol/ids.h"

namespace eshuf {

class OpenPulls {
 public:
  // A pull is *thin* if it costs as many packets as the others, for far fewer bytes.
  class Pull {
   public:
    Pull(OpenPulls& open, uint64_t task, WorkerId source, bool is_thin);
    Pull(const Pull&) = delete;
    Pull& operator=(const Pull&) = delete;
    ~Pull();

   private:
    OpenPulls* open_;
    uint64_t task_;
    WorkerId source_;
    uint64_t thin_;
  };

  // While enough others are open, thin pulls get only a few places. They then wait, and grow.
  [[nodiscard]] bool HasRoom(bool is_thin, uint64_t pulls_max) const;

  // A number by which a task is known here.
  uint64_t NewTask() { return tasks_++; }

  // Whether the task may open one of its `pulls_max` at the source. It passes over a source once if
  // other tasks have so many there, which spares a wide job most second connections. It never waits
  // for them: their pulls may be held for a run that the source makes only once this task has
  // pulled the earlier ones.
  bool TakeTurn(WorkerId source, uint64_t task, uint64_t pulls_max);

 private:
  struct Source {
    std::multiset<uint64_t> open;  // The task of each pull.
    std::set<uint64_t> passed_by;
  };

  uint64_t tasks_ = 0;
  uint64_t all_ = 0;
  uint64_t thin_ = 0;
  std::map<WorkerId, Source> sources_;  // Those with a pull, or passed over.
};

}  // namespace eshuf
