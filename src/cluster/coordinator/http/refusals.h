// Puts refused requests into the audit trail. They are counted and stored a few at a time, so that
// whoever has no token cannot make the metadata store write faster.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "cluster/coordinator/catalog/events.h"
#include "runtime/base/task.h"

namespace eshuf {

class Refusals {
 public:
  Refusals(Host& host, MetaStore& meta, Events& events)
      : host_(&host), meta_(&meta), events_(&events) {}

  // The refusals of one token and sender become one event, with the first's route and cause.
  void Add(Actor by, std::string route, std::string cause);

  // Until cancelled.
  Task<> Run();

 private:
  struct Tally {
    Event first;
    uint64_t count = 0;
  };

  Host* host_;
  MetaStore* meta_;
  Events* events_;
  std::map<std::string, Tally> waiting_;
};

}  // namespace eshuf
