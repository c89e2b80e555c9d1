// The audit trail: who did what. An event is stored by the transaction that it tells of, so there
// is never one without the other.
//
// Each team has a trail for each kind of event, so that no flood of jobs or of refusals can push
// out other events, or another team's.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/coordinator/catalog/event.pb.h"
#include "cluster/coordinator/catalog/records.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

inline constexpr size_t kEventsKept = 5000;  // In each trail, at least.

// Who did it. Empty for eshuf itself.
struct Actor {
  std::string team;
  std::string token_id;
  std::string address;
  MetaTransaction fence;  // As in Principal.
};

// "admin" for the administrator's.
std::string TokenIdOf(const Principal& caller);

struct Event {
  Actor by;
  std::string team;
  std::string action;  // "KIND.VERB".
  std::string subject;
  std::string detail;
};

// An event of the whole cluster, which belongs to the administrator's team.
Event ClusterEvent(Actor by, std::string_view verb, std::string subject);

class Events {
 public:
  Events(Host& host, MetaStore& meta) : host_(&host), meta_(&meta) {}

  // Adds the event, and its actor's fence, to a transaction. Calls of the catalog take the result
  // as their `note`.
  MetaTransaction Note(const Event& event, MetaTransaction transaction = {});

  // The latest, newest first, of one team and one kind. An empty one stands for all.
  Task<std::vector<Stored<pb::EventRecord>>> List(std::string team, std::string kind, size_t limit);

  // Drops the oldest events of the trails that have grown too long since the last call.
  Task<> Trim();

 private:
  Host* host_;
  MetaStore* meta_;
  uint64_t noted_ = 0;
  int64_t trimmed_to_ = 0;
};

}  // namespace eshuf
