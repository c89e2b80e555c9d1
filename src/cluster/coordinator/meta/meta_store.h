// The cluster's one source of truth: a linearizable map with transactions and leases.
// It is etcd in production, and a fake in memory in the simulator.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

struct MetaEntry {
  std::string key;
  std::string value;
  int64_t revision = 0;  // Of its last change.

  bool operator==(const MetaEntry& other) const = default;
};

struct MetaListing {
  std::vector<MetaEntry> entries;  // By key.
  int64_t revision = 0;            // Of the store, at the one moment that the entries show.
  uint64_t count = 0;              // From List: of the keys under the prefix, changed or not.
};

// The keys from `begin` up to, but not including, `end`.
struct KeySpan {
  std::string begin;
  std::string end;
};

struct MetaGlimpse {
  uint64_t count = 0;
  std::optional<MetaEntry> first;
};

// One replica of the store, as it answers just now.
struct MetaMember {
  std::string address;
  std::string version;  // Empty if it does not answer.
  bool votes = false;   // In a quorum.
  bool full = false;    // The store refuses writes for lack of space.
  uint64_t bytes = 0;   // Of its file.
  uint64_t bytes_in_use = 0;
  bool unlisted = false;  // A voter that the coordinator was not told of, and does not ask.
};

// Applies all its changes if all its conditions hold, and otherwise none.
struct MetaTransaction {
  // Of conditions, and of changes, of which the store needs one for itself. The members of etcd
  // are started with this limit.
  static constexpr size_t kOperationsMax = 4096;

  struct Condition {
    std::string key;
    int64_t revision = 0;  // The key was last changed at this revision; 0 if it does not exist.
  };
  struct Put {
    std::string key;
    std::string value;
    int64_t lease = 0;  // If set, the key is deleted when the lease ends.
  };

  // Throws kInvalid past kOperationsMax or 1 MiB, or if a key that is put is changed
  // again. Commit calls it.
  void CheckLimits() const;

  std::vector<Condition> conditions;
  std::vector<Put> puts;
  std::vector<std::string> deletes;
};

// Every call ends within a few seconds, with kUnavailable if there is no quorum. Only one of
// Priority::kBackground may first wait for its turn for longer.
// A write that ends so may have been applied, or may be applied later.
class MetaStore {
 public:
  virtual ~MetaStore() = default;

  virtual Task<std::optional<MetaEntry>> Get(std::string key) = 0;

  // The entries under `prefix`; with `changed_after`, only those changed after that revision.
  virtual Task<MetaListing> List(std::string prefix, int64_t changed_after) = 0;

  // What List would begin with, and how many it would hold. A store may have a cheaper way.
  virtual Task<MetaGlimpse> Glimpse(std::string prefix);

  // The first `limit` entries of List.
  virtual Task<std::vector<MetaEntry>> ListFirst(std::string prefix, size_t limit);

  // Lists the spans in their order as of `revision`, or of now if that is 0, and takes what it has
  // listed off them. A store that keeps its history stops once it has about so many bytes.
  virtual Task<MetaListing> ListSpans(std::vector<KeySpan>& spans, int64_t revision, size_t bytes);

  // Members never throws, and takes at most a few seconds.
  virtual Task<std::vector<MetaMember>> Members();

  // What those who last started the replicas from their disks have to tell the coordinators. A
  // replica's marks are here before it answers any call. See restore/history.h.
  virtual Task<std::set<std::string>> StartMarks();

  // The revision of the changes, or no value if a condition failed.
  // Throws kNotFound if a put names a lease that has ended.
  virtual Task<std::optional<int64_t>> Commit(MetaTransaction transaction) = 0;

  virtual Task<int64_t> GrantLease(Duration time_to_live) = 0;
  virtual Task<bool> RenewLease(int64_t lease) = 0;  // False if it has ended.
  virtual Task<> RevokeLease(int64_t lease) = 0;     // The lease may have ended already.

  // Forgets the history before `revision`, so that the store stops growing.
  virtual Task<> Compact(int64_t revision) = 0;
};

}  // namespace eshuf
