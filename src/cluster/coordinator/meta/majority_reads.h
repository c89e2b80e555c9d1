// Reads of etcd that rest on no single member. An answer counts once a majority has given it.
//
// A member may be damaged: etcd's file has no checksums of keys or values. It may also be stale:
// before 3.4.42 and 3.5.28, a leader that was deposed during a pause may confirm reads with
// heartbeats from before it. Only members that still follow that leader are misled, and any
// majority holds one that stored the last finished write, and so follows a later leader.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

// One member's answer for a range of keys.
struct MetaPage {
  std::vector<MetaEntry> entries;
  uint64_t count = 0;    // Of the whole range.
  bool more = false;     // The range goes on past the entries.
  int64_t revision = 0;  // The moment that it shows.
  std::string author;    // The member's id, which is new whenever it rejoins.
};

class MajorityReads {
 public:
  // Asks one member, for the latest state if `revision` is 0. Throws kConflict if the member does
  // not have that revision.
  using Read = std::function<Task<MetaPage>(size_t member, int64_t revision)>;

  MajorityReads(Host& host, size_t members);

  // The page that a majority gives, at `revision` or else now. With `everyone` it also waits for
  // the other members that are up. Throws kUnavailable if no majority agrees.
  Task<MetaPage> Run(Read read, int64_t revision = 0, bool everyone = false);

  // Members are asked in an order. One that fails, is overtaken or is outvoted moves to its end.
  void BeginWith(size_t member);
  [[nodiscard]] size_t first() const { return order_.front(); }

  // For how long the first majority is waited for, before the others are asked too.
  void set_head_start(Duration head_start) { head_start_ = head_start; }

  // How often members have shown different keys or values at one revision.
  [[nodiscard]] uint64_t disagreements() const { return disagreements_; }

  // For a disagreement that was found in another way.
  void NoteDisagreement(const MetaPage& page, bool outvoted);

  // The ids of those that a majority has contradicted so since the last call. They are damaged.
  std::set<std::string> TakeOutvoted() { return std::exchange(outvoted_, {}); }

 private:
  class Poll;

  MetaPage Conclude(Poll& poll);

  Host* host_;
  std::vector<size_t> order_;
  Duration head_start_;
  uint64_t disagreements_ = 0;
  std::set<std::string> outvoted_;
};

}  // namespace eshuf
