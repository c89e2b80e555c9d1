// The loads that are under way. A load is one incarnation of a client that sends one part of an
// upload.
//
// No document lists a load's blocks until it ends, so only its entry here keeps them from being
// reclaimed, and their workers from counting as drained. A load that has lost its entry can no
// longer record anything.
//
// A large load that stops leaves a paused entry in its place. That keeps its blocks and counts
// against the quota, but holds up no drain.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "cluster/coordinator/meta/meta_store.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

struct Load {
  OwnerId upload;
  uint32_t part = 0;
  uint64_t incarnation = 0;

  static constexpr uint64_t kPaused = UINT64_MAX;  // As an incarnation.
  [[nodiscard]] bool paused() const { return incarnation == kPaused; }

  auto operator<=>(const Load& other) const = default;
};

// What clients claim is cut to this, and so are sums of that, which then cannot overflow.
inline constexpr uint64_t kLoadedBytesMax = uint64_t{1} << 62;

// A write on this condition is applied only if the load has been under way all along.
using LoadFence = MetaTransaction::Condition;

struct ListedLoad {
  Load load;
  uint64_t bytes_sent = 0;
  LoadFence fence;
};

class Loads {
 public:
  Loads(Host& host, MetaStore& meta) : host_(&host), meta_(&meta) {}

  Task<> Begin(Load load);

  // Shows that the load is alive. False if it has ended. Under a quota, see Reservations.
  Task<bool> Renew(Load load, uint64_t bytes_sent);

  // That a load is alive is written only about every ten seconds.
  bool IsRenewalDue(Load load);
  void NoteRenewed(Load load) { renewed_lately_.insert(load); }

  // None if the load has ended.
  Task<std::optional<ListedLoad>> Find(Load load);

  // Throws kNotFound if the load has ended.
  Task<LoadFence> Fence(Load load);

  Task<> End(Load load);

  // Ends the load instead if it has too few bytes. It keeps no fewer than its entry had.
  Task<> Pause(Load load, uint64_t bytes_sent);

  // Ends or pauses a load unless it has been renewed since it was listed.
  Task<> Expire(ListedLoad idle);

 private:
  Host* host_;
  MetaStore* meta_;
  std::set<Load> renewed_lately_;
  Instant forgotten_;
};

// Of one upload, or of all.
Task<std::vector<ListedLoad>> ListLoads(MetaStore& meta, std::optional<OwnerId> upload = {});

// These make a transaction fail if the load's entry has changed.
void AddRenewal(const ListedLoad& listed, uint64_t bytes_sent, MetaTransaction& transaction);
void AddEndOfLoad(const LoadFence& fence, MetaTransaction& transaction);

// What a load is told once it has ended.
Error LoadEnded();

}  // namespace eshuf
