// Chooses the worker for each copy of each block of one upload.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/placement/place.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_messages.pb.h"
#include "runtime/io/host.h"

namespace eshuf {

// For how long a worker that keeps failing is left alone.
inline constexpr Duration kShunMax = 8 * kSlowPoll;

// Tells PlaceCopy which workers are failing or lagging, and how many bytes each has been given.
// First copies come out even by themselves. Among equals they go round the workers from a place
// that differs for each part, so that many small parts are even together. Further copies even out
// what a worker has in all, so that disks fill together, and also the passing on, which falls to
// the holder of the copy before.
class Placer {
 public:
  struct Choice {
    WorkerId worker;
    uint64_t bytes = 0;
    size_t hop = 0;           // How many copies the blob had, up to two.
    bool stays_here = false;  // A first copy that the client's machine keeps.
  };

  Placer(Host& host, const pb::UploadRequest& upload);

  // Makes the grant's workers the ones to choose from.
  void Offer(const pb::UploadGrant& grant);

  // The client runs on this machine. If every machine can be expected to load a part, first copies
  // stay there, which saves one trip over the wire in three.
  void SetOwnMachine(std::string machine) { own_machine_ = std::move(machine); }

  // A worker on a machine that holds no copy of the blob yet, if one is not failing just now.
  // Report each choice's outcome to Settle. The machines of the workers that have `failed` with
  // this blob come last, since one that is stuck has several workers with the fewest bytes. A rack
  // gets a second copy only if those without any are silent or full.
  std::optional<Choice> Choose(const pb::Blob& blob, std::span<const WorkerId> failed = {});
  // For a first copy whose place the caller has decided. No value unless that worker Takes it.
  std::optional<Choice> ChooseThis(WorkerId worker, const pb::Blob& blob);
  void Settle(const Choice& choice, const Result<>& outcome);

  // These take any worker that was ever offered. One is present if it is offered now, and its last
  // call did not go unanswered.
  [[nodiscard]] bool IsOffered(WorkerId worker) const { return workers_.at(worker).offered; }
  [[nodiscard]] bool IsPresent(WorkerId worker) const {
    return IsOffered(worker) && !workers_.at(worker).silent;
  }
  [[nodiscard]] bool Takes(WorkerId worker) const {
    return IsOffered(worker) && !IsShunned(workers_.at(worker));
  }
  [[nodiscard]] uint64_t TurnOf(WorkerId worker) const { return workers_.at(worker).turn; }
  // A worker whose disk hangs is offered only if the copies cannot do without it.
  [[nodiscard]] bool MayBeStuck(WorkerId worker) const {
    return !IsOffered(worker) || workers_.at(worker).listed.stuck();
  }
  [[nodiscard]] const pb::SignedPeer& Address(WorkerId worker) const {
    return workers_.at(worker).listed.address();
  }

  // Whether that holder is offered, but may have lost the copy since it gave its receipt.
  [[nodiscard]] bool IsStale(const pb::LoadedBlock& loaded, int holder_index) const;

  void ForgetSilences();

  // Whether so many copies would be on fewer machines, or in fewer racks, without that worker.
  [[nodiscard]] bool IsNeeded(WorkerId worker, uint32_t copies) const;

  // Whether a copy on that offered worker is on a further machine, and in a further rack while any
  // has none.
  [[nodiscard]] bool Spreads(WorkerId worker, const pb::Blob& blob) const;

  // The machines of those holders that are offered now.
  [[nodiscard]] std::set<std::string_view> MachinesOf(const pb::Blob& blob) const;

  // The index of the last offered holder without which enough machines and racks are left.
  [[nodiscard]] std::optional<int> SurplusHolder(const pb::Blob& blob) const;

  // The blob's holders that any grant has named.
  [[nodiscard]] std::vector<pb::Peer> Holders(const pb::Blob& blob) const;

 private:
  static constexpr size_t kHops = 3;  // To the first copy, to the second, and to any other.

  struct Worker {
    pb::UploadGrant::Worker listed;
    Location location;
    std::array<int64_t, kHops> bytes{};  // Of first copies, of second ones, and of all.
    uint64_t turn = 0;                   // For a first copy.
    bool offered = false;
    bool silent = false;
    bool is_excused = false;  // Its last call failed, and not for room that is kept.
    size_t calls = 0;
    int failures = 0;  // In a row.
    Instant shunned_until;
  };

  Worker* Place(std::span<const Location> holders, size_t hop,
                const std::function<bool(const Worker&)>& fits);
  Choice Begin(Worker& worker, const pb::Blob& blob);
  [[nodiscard]] std::vector<Location> LocationsOf(const pb::Blob& blob) const;
  [[nodiscard]] size_t RacksOf(const pb::Blob& blob) const;
  [[nodiscard]] bool IsShunned(const Worker& worker) const;
  static void Give(Worker& worker, size_t hop, int64_t bytes);

  Host* host_;
  uint64_t start_;  // Where this part begins its round, as a fraction of 2^64.
  uint32_t parts_;
  std::optional<std::string> own_machine_;
  bool may_keep_first_ = false;
  std::map<WorkerId, Worker> workers_;
  std::map<WorkerId, pb::Peer> only_readable_;
  std::vector<Worker*> offered_;  // In the order of the next.
  Topology topology_;
  uint32_t copies_ = 0;
  size_t calls_ = 0;
  size_t racks_ = 0;  // Of the offered workers.
};

}  // namespace eshuf
