// Drives the workers through one shuffle. It keeps nothing that must survive, and no other driver
// of the same job can make its answer wrong.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/coordinator/documents/fleet.h"
#include "cluster/coordinator/documents/packed.h"
#include "cluster/coordinator/replicas/blocks_wanted.h"
#include "cluster/coordinator/replicas/cache_source.h"
#include "cluster/protocol/awaited_input.pb.h"
#include "cluster/protocol/exchange_pace.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/stored.pb.h"
#include "records/order/number_set.h"
#include "runtime/base/task.h"

namespace eshuf {

// On how many machines each segment must be synced before the commit.
struct CopyGoal {
  uint32_t needed = 1;
  uint32_t wanted = 1;  // These are made if they can be.
};

// Has workers store some blocks again from their dataset's source. It is given the dataset's place
// in the job. Throws kUnavailable if the source is away, and
// kInvalid if it has changed, or without a text if there is none. Anything else ends the shuffle.
using Rereader = std::function<Task<>(uint32_t dataset, BlocksWanted blocks)>;

// The document that the dataset at this place in the job has now. It lists the holders to which
// blocks have moved since the job began. Throws kUnavailable while it is out of reach.
using DocumentFinder = std::function<Task<std::shared_ptr<const PackedDataset>>(uint32_t dataset)>;

struct ShuffleSpec {
  JobId job;  // The owner of the segments.
  std::string team;
  std::vector<std::shared_ptr<const PackedDataset>> datasets;
  std::vector<std::string> names;  // Of those datasets, for messages.
  std::string seed;
  uint64_t epoch = 0;
  pb::Mixture mix;                  // Without sources, each dataset is taken once.
  NumberSets long_lists;            // Of the records that it excludes.
  std::optional<uint64_t> records;  // Of a mixture, once they have been counted.
  std::optional<uint64_t> shards;   // By default it follows from what the epoch turns out to hold.
  bool fits_shard_names = false;    // As in the job's record. Whoever stores the epoch heeds it.

  // Whether a shard should lie on one worker, which can then write it, and not on many for readers.
  bool for_export = false;

  // Asked after the exchange, since the answer may change while that runs. If unset, one copy.
  std::function<Task<CopyGoal>(size_t segments)> copy_goal;

  Rereader reread;  // For blocks that no worker shows. It may be empty. So may the next.
  DocumentFinder find_document;
  CacheSources caches;

  // From ChooseCells. Store it with the job, so that the next driver can keep this one's work.
  uint32_t cells = 0;

  // Rises with each driver. Two at once would keep sending the same tasks to different runs, so
  // workers turn the earlier one away.
  uint32_t attempt = 0;

  // Whether finished segments get a second copy once losses recur. A job on stored datasets alone
  // commits only once those are healed, which takes three times as long as making its lost segments
  // again. So its copies would only take the links from the healer.
  bool guards_against_losses = false;

  // Whether an earlier driver may have left work with the workers.
  bool resumed = false;
  Duration age{};  // Since it was submitted, by the clocks of two coordinators.

  // Whether other jobs keep the workers busy, so that this one should be cheap rather than quick.
  bool crowded = false;
};

struct ShuffleProgress {
  std::string phase = "planning";           // Then "partitioning", "exchanging" and "committing".
  double fraction = 0;                      // Of the whole job.
  std::string waiting_for;                  // Why nothing moves, if that is known.
  std::string likely_cause;                 // Of a standstill for which no step has named one.
  bool ending = false;                      // The write that ends the job has begun.
  std::optional<pb::AwaitedInput> awaited;  // Once the shuffle has been given up for want of it.

  // The workers with notice that the job no longer needs. Its commit counts no copy on them.
  std::set<WorkerId> let_go;
  std::optional<pb::ExchangePace> pace;  // While the exchange runs, once it has been measured.

  // Each change of phase, in order. A fault may bring back an earlier phase.
  std::vector<std::pair<std::string, Instant>> entered;

  void Enter(std::string_view next, Instant now) {
    if (next == phase) return;
    phase = next;
    entered.emplace_back(phase, now);
  }
};

// Into how many cells to cut the key space for this much data on today's workers.
uint32_t ChooseCells(const Membership& membership, uint64_t records, uint64_t bytes);

// Makes an epoch the job's output. Its segments tile the key space, their keys ascend, their copies
// are synced, and their digest is the input's.
using EpochCommitter = std::function<Task<>(pb::Epoch)>;

// Plans, exchanges, checks and commits. Rides out faults for as long as that can help. Throws
// kInvalid or kNotFound if the input is bad or gone for good, kExhausted if it must give way for
// want of disk space, kUnavailable if it must for the input that `progress` then awaits, and
// kCorrupt if the digests differ.
Task<> Shuffle(Fleet fleet, ShuffleSpec spec, ShuffleProgress& progress, EpochCommitter commit);

}  // namespace eshuf
