#include "cluster/coordinator/documents/fleet.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "cluster/coordinator/membership/placement_candidates.h"
#include "cluster/store/remote_blobs.h"
#include "runtime/base/checksum.h"
#include "runtime/base/running_hash.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// Sends a document to several workers at once. One that fails or dawdles gets a rival.
class Placement {
 public:
  Placement(Fleet fleet, pb::Blob& blob, std::span<const std::string_view> pieces)
      : fleet_(fleet), blob_(&blob), pieces_(pieces), sends_(fleet.host) {}

  Task<> Reach(uint32_t copies, uint32_t at_least) {
    if (fleet_.CopiesWritable(copies) < copies) co_await fleet_.membership.Settled();
    const Duration rival_delay = (2 * kLateMargin) + (1s * blob_->size() / kMiB);
    Instant rival_at = fleet_.host.Now() + rival_delay;
    for (size_t rivals = 0;;) {
      const size_t wanted = std::max(fleet_.CopiesWritable(copies), at_least);
      if (std::cmp_greater_equal(blob_->holders_size(), wanted)) co_return;
      if (fleet_.host.Now() >= rival_at) {
        for (const WorkerId worker : sending_) fleet_.membership.Doubt(worker);
        if (rivals < 2 * wanted) tried_ = sending_;  // Those that failed may be back.
        rivals = std::min<size_t>(rivals + 1, 2 * wanted);
        rival_at = fleet_.host.Now() + rival_delay;
      }
      const bool has_heirs = std::cmp_greater_equal(
          blob_->holders_size(), std::max(fleet_.membership.CopiesPossible(copies), at_least));
      while (blob_->holders_size() + sending_.size() < wanted + rivals && SendToNext(has_heirs)) {
      }
      if (sending_.empty()) throw TooFew(wanted);
      co_await WaitAtMost(fleet_.host, ended_, kLateMargin);
    }
  }

 private:
  // Workers that are leaving get it only once all that stay have it.
  bool SendToNext(bool has_heirs) {
    std::vector<WorkerId> taken(blob_->holders().begin(), blob_->holders().end());
    taken.insert(taken.end(), sending_.begin(), sending_.end());
    Membership& membership = fleet_.membership;
    const std::vector<Location> holders = LocationsOf(membership, taken);
    const auto bid = [&](const Member& worker) -> std::optional<Bid> {
      if (tried_.contains(worker.id())) return std::nullopt;
      if (!membership.disks().HasRoom(worker.id(), blob_->size(), DiskUse::kWork))
        return std::nullopt;
      return Bid{.is_late = worker.late() || !worker.live};
    };
    const Member* member =
        candidates_.Place({.holders = holders, .chance = fleet_.host.Random(), .compared = 1}, bid);
    if (member == nullptr && has_heirs) {
      for (const auto& [id, one] : membership.members()) {
        if (one.duty == Duty::kLeaves && !HasMachine(holders, LocationOf(one)) && bid(one))
          member = &one;
      }
    }
    if (member == nullptr) return false;
    membership.disks().Charge(member->id(), blob_->size());
    tried_.insert(member->id());
    sending_.insert(member->id());
    sends_.Spawn(SendTo(*member));
    return true;
  }

  // A machine that loses power closes no connection.
  Task<> ThrowAtRestart(const Member& worker, uint64_t incarnation) {
    while (worker.heartbeat.incarnation() == incarnation)
      co_await fleet_.membership.changed().Wait();
    throw Error(ErrorKind::kUnavailable, "{} has restarted", worker.name());
  }

  Task<> SendTo(const Member& worker) {
    const uint64_t incarnation = worker.heartbeat.incarnation();
    const Result<> sent =
        co_await Try(Race(fleet_.host, PutRemoteBlob(fleet_.rpc, worker.peer(), *blob_, pieces_),
                          ThrowAtRestart(worker, incarnation)));
    sending_.erase(worker.id());
    if (sent.ok()) {
      blob_->add_holders(worker.id());
    } else if (worker.heartbeat.incarnation() != incarnation) {
      tried_.erase(worker.id());
    } else {
      failure_ = sent.error();
      if (sent.Is(ErrorKind::kUnavailable)) fleet_.membership.Doubt(worker.id());
      if (sent.Is(ErrorKind::kExhausted)) fleet_.membership.disks().NoteFull(worker.id());
    }
    ended_.NotifyAll();
  }

  [[nodiscard]] Error TooFew(size_t wanted) const {
    return {ErrorKind::kUnavailable, "only {} of {} machines could store {} ({})",
            blob_->holders_size(),   wanted,
            blob_->name(),           failure_ ? failure_->what() : "no other is live and has room"};
  }

  Fleet fleet_;
  pb::Blob* blob_;
  std::span<const std::string_view> pieces_;
  PlacementCandidates candidates_{fleet_.membership, fleet_.is_for_job};
  std::set<WorkerId> tried_;
  std::set<WorkerId> sending_;
  std::optional<Error> failure_;
  Signal ended_;
  TaskGroup sends_;
};

Task<> ReadWhole(BlobSink sink, Fleet fleet, const pb::Blob& blob, std::vector<pb::Peer> peers,
                 Duration timeout) {
  RemoteBlobStream stream(fleet.rpc, blob, std::move(peers), 0, blob.size(), timeout);
  sink.begin();
  std::string frame(std::min(kFrameBytes, blob.size()), '\0');
  uint32_t crc = 0;
  for (uint64_t left = blob.size(); left > 0;) {
    const std::string_view next = co_await stream.Next(frame);
    co_await MoveBytes(fleet.host, next.size(), [&] {
      sink.add(next);
      crc = Crc32(next, crc);
    });
    left -= next.size();
  }
  RequireCrc(blob, crc);
}

}  // namespace

Task<pb::Blob> SaveDocument(Fleet fleet, OwnerId owner, std::string_view bytes, uint32_t copies,
                            uint32_t at_least) {
  return SaveDocument(fleet, owner, std::vector{bytes}, copies, at_least);
}

Task<pb::Blob> SaveDocument(Fleet fleet, OwnerId owner, std::vector<std::string_view> pieces,
                            uint32_t copies, uint32_t at_least) {
  pb::Blob blob;
  blob.set_owner(owner);
  RunningHash hash = RunningHash::Sha256();
  for (const std::string_view piece : pieces) {
    co_await MoveBytes(fleet.host, piece.size(), [&] {
      hash.Add(piece);
      blob.set_size(blob.size() + piece.size());
      blob.set_crc(Crc32(piece, blob.crc()));
    });
  }
  blob.set_name(std::string(kDocumentPrefix) + Hex(hash.Take().substr(0, 16)));
  // Each piece costs a worker a call to its disk.
  std::string joined;
  if (blob.size() <= kFrameBytes) {
    for (const std::string_view piece : pieces) joined += piece;
    pieces = {joined};
  }
  Placement placement(fleet, blob, pieces);
  co_await placement.Reach(copies, at_least);
  co_return blob;
}

Task<> ReadFromHolders(Fleet fleet, const pb::Blob& blob, BlobRead read) {
  const auto known = [&](WorkerId id) { return fleet.membership.IsLive(id); };
  if (std::ranges::none_of(HoldersOf(blob), known)) co_await fleet.membership.Settled();
  const Result<> outcome = co_await Try(read(fleet.membership.Holders(blob), kLookupTimeout));
  const auto unheard = [&](WorkerId id) { return fleet.membership.Find(id) == nullptr; };
  if (outcome.Is(ErrorKind::kNotFound) && std::ranges::any_of(HoldersOf(blob), unheard)) {
    throw Error(ErrorKind::kUnavailable, "{}; another holder has not been heard of",
                outcome.error().what());
  }
  outcome.ThrowIfFailed();
}

BlobSink BlobSink::Of(std::string& bytes, const pb::Blob& blob) {
  bytes.reserve(blob.size());
  return {.begin = [&bytes] { bytes.clear(); },
          .add = [&bytes](std::string_view next) { bytes += next; }};
}

Task<std::string> LoadBytes(Fleet fleet, const pb::Blob& blob) {
  std::string bytes;
  co_await ReadFromHolders(fleet, blob, ReadInto(BlobSink::Of(bytes, blob), fleet, blob));
  co_return bytes;
}

BlobRead ReadInto(BlobSink sink, Fleet fleet, const pb::Blob& blob) {
  return std::bind_front(ReadWhole, std::move(sink), fleet, std::cref(blob));
}

void RequireCrc(const pb::Blob& blob, uint32_t found) {
  if (found == blob.crc()) return;
  throw Error(ErrorKind::kCorrupt, "{} does not hold what it should", blob.name());
}

}  // namespace eshuf
