// The room that loads hold under a team's quota of bytes. A load's entry is its reservation, and
// the write that records its part converts that.
//
// A load that has no room is ended by a write, and only then told so. It can therefore never record
// its part after a refusal.
//
// Of the writes that begin from one count, only one succeeds. So a team's claims wait in one line,
// and all that wait share one write. See quota.h.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>

#include "cluster/coordinator/catalog/accounts.h"
#include "cluster/coordinator/catalog/loads.h"
#include "cluster/coordinator/catalog/records.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"
#include "runtime/io/host.h"

namespace eshuf {

struct QuotaClaim;

// Both calls throw kExhausted if the load has no room, and kNotFound if it has otherwise ended, as
// it has once its part is recorded. They end the later loads whose room it takes.
class Reservations {
 public:
  Reservations(Host& host, MetaStore& meta, Accounts& accounts, Loads& loads)
      : host_(&host), meta_(&meta), accounts_(&accounts), loads_(&loads), servers_(host) {}

  // As Loads::Renew, but raises the reservation to `bytes` at once. Returns no more than the room
  // that the quota then leaves.
  Task<uint64_t> Reserve(pb::TeamRecord team, Load load, uint64_t bytes);

  // Records the load's part, and ends the load.
  Task<> Convert(pb::TeamRecord team, Load load, pb::PartRecord part);

 private:
  Task<uint64_t> Await(std::shared_ptr<QuotaClaim> claim);
  Task<> Serve(std::string team);

  Host* host_;
  MetaStore* meta_;
  Accounts* accounts_;
  Loads* loads_;
  std::map<std::string, std::deque<std::weak_ptr<QuotaClaim>>>
      lines_;  // Of the teams being served.
  TaskGroup servers_;
};

}  // namespace eshuf
