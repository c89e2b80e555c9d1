// Gets the copies of blocks onto workers, whichever of them fail on the way.
#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/client/load/leftovers.h"
#include "cluster/client/load/session.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"
#include "runtime/net/transfer_window.h"

namespace eshuf {

// The failures of one piece of work, which is given up when they have gone on for too long.
class Setbacks {
 public:
  explicit Setbacks(UploadSession& session) : session_(&session) {}

  // A worker that can take a copy of the blob; or, after a pause, none.
  Task<std::optional<Placer::Choice>> Choose(const pb::Blob& blob);

  // Throws if another try cannot help.
  void Note(const Error& error);
  void Note(const Error& error, WorkerId worker);

  // The work has got further, so the time without progress begins anew. After many failures it no
  // longer does, since they may all come at the same place.
  void NoteProgress();

  // Work that takes turns with this one, as at a slow worker, last got further at that time.
  void NoteProgressOfOthers(Instant when);

  // A time limit, made longer after each failure in case the cluster is only slow.
  [[nodiscard]] Duration Stretch(Duration limit) const;
  [[nodiscard]] bool any() const { return failures_ > 0; }
  [[nodiscard]] const std::vector<WorkerId>& failed_workers() const { return failed_workers_; }

 private:
  void GiveUpIfLate(Duration grace = 0s);

  UploadSession* session_;
  int failures_ = 0;
  std::vector<WorkerId> failed_workers_;
  std::optional<Instant> since_;
};

// As UploadSession::Download, but it gives up only as Setbacks does.
Task<std::string> DownloadWithRetries(UploadSession& session, const pb::Blob& blob);

// A blob in memory. It may have two parts, as a batch has its records and their sizes.
struct BlobBytes {
  BlobBytes() = default;
  explicit BlobBytes(std::string_view front, std::string_view back = {}) : parts{front, back} {}

  [[nodiscard]] bool empty() const { return parts[0].empty() && parts[1].empty(); }

  std::array<std::string_view, 2> parts;
};

class BlockSender {
 public:
  BlockSender(UploadSession& session, const Leftovers& leftovers)
      : session_(&session), leftovers_(&leftovers) {}

  // These add holders and their receipts until the block has the copies that the grant asks for.
  // They throw only after minutes without success, or seconds if the disks are full.

  // The bytes go out once, and workers fetch the other copies from each other unless that fails.
  Task<> Store(pb::LoadedBlock& loaded, BlobBytes bytes);

  // For bytes that only the holders have. False if none of them seems able to give a copy.
  Task<bool> Replicate(pb::LoadedBlock& loaded);

  // The next two are for a load that will try again. They keep what they achieve, and give up soon.
  // The first returns the workers whose calls failed, and which may have made a copy all the same.
  Task<std::vector<WorkerId>> TryToReplicate(pb::LoadedBlock& loaded);

  // Has each stale holder check its copy, fetch it again if need be, and sign for it. With
  // `also_fresh`, each other holder that takes data does so too.
  Task<> RenewReceipts(pb::LoadedBlock& loaded, bool also_fresh = false);

  // A call of Store that has failed may have left a copy.
  struct FailedCall {
    const pb::LoadedBlock* loaded;
    WorkerId worker;
    Instant ended;
  };

  // Gives each once, and only when its worker can no longer be waiting for a silent source.
  std::optional<FailedCall> TakeFailedCall();

  [[nodiscard]] bool LacksCopies(const pb::Blob& blob) const;
  [[nodiscard]] bool IsStoring(const pb::LoadedBlock& loaded) const {
    return storing_.contains(&loaded);
  }

 private:
  using Link = std::pair<WorkerId, WorkerId>;  // In order of id.

  Task<> AdoptLeftovers(pb::LoadedBlock& loaded);
  Task<> Finish(pb::LoadedBlock& loaded, BlobBytes bytes, Setbacks& setbacks);
  Task<> TryNextWorker(pb::LoadedBlock& loaded, BlobBytes bytes, Setbacks& setbacks);
  Task<> TryWorker(Placer::Choice choice, pb::LoadedBlock& loaded, BlobBytes bytes,
                   Setbacks& setbacks);
  [[nodiscard]] std::vector<WorkerId> SourcesOf(const pb::Blob& blob) const;
  Task<> AddCopy(Placer::Choice choice, pb::LoadedBlock& loaded, BlobBytes bytes,
                 const Setbacks& setbacks);
  Task<> Call(WorkerId worker, const pb::Block& block, BlobBytes bytes, Duration timeout,
              pb::Receipt& receipt);
  Task<> CallWhenLate(WorkerId worker, const pb::Block& block, BlobBytes bytes, Duration timeout,
                      pb::Receipt& receipt);
  Task<> ThrowWhenOverdue(WorkerId worker, uint64_t bytes, const Setbacks& setbacks);
  void NoteTime(uint64_t bytes, bool sent, Duration took);

  UploadSession* session_;
  const Leftovers* leftovers_;
  Semaphore relays_{8};           // Each holds a block in memory.
  Semaphore second_calls_{2};     // Few, so that they add little to a link that is merely slow.
  int second_calls_in_vain_ = 0;  // Since one was the quicker.
  std::array<CallTimes, 2> call_times_;  // Of calls that fetch a block, and of those that send one.
  std::optional<Duration> slow_call_;    // Near the longest of the recent successful calls.
  uint64_t measured_bytes_ = 0;  // Those calls had at least half as many, and at most twice.
  Instant last_success_;
  std::map<Link, Instant> failed_links_;
  std::deque<FailedCall> failed_calls_;
  std::set<const pb::LoadedBlock*> storing_;  // A Store that fails ends the load.
};

}  // namespace eshuf
