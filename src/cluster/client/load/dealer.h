// Deals the units of a load to the workers that read them. Each has only a few at a time, so quick
// workers come back for more, and one that joins gets some at once.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "cluster/client/load/link_speeds.h"
#include "cluster/client/load/sender.h"
#include "cluster/client/load/session.h"
#include "cluster/client/load/shares.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace eshuf {

class Dealer {
 public:
  explicit Dealer(UploadSession& session) : session_(&session) {}

  void set_links(LinkSpeeds links) { links_ = std::move(links); }

  // Units of so many bytes of files are to be dealt.
  void Expect(uint64_t bytes) {
    undealt_bytes_ += bytes;
    expected_bytes_ += bytes;
  }

  // Waits for the worker that should read a unit. As Setbacks::Choose, it may give none after a
  // pause. Report each choice's outcome to Settle.
  Task<std::optional<Placer::Choice>> Choose(uint64_t bytes, Setbacks& setbacks);
  void Settle(const Placer::Choice& choice, const Result<>& outcome);

  // The worker has read so many more bytes of a unit that it was dealt.
  void NoteProgress(WorkerId worker, uint64_t bytes) { ReaderOf(worker).read_bytes += bytes; }

  // The worker had the unit from an earlier load, which says nothing of its speed.
  void NoteKept(WorkerId worker, uint64_t bytes);

  // How many units the workers can have at once.
  size_t capacity();

 private:
  struct Reader {
    WorkerId id;
    size_t units = 0;  // The units that the worker has now.
    size_t units_max = 0;
    uint64_t free_bytes = 0;  // Before it was given any unit. 0 if its coordinator does not say.
    uint64_t given_bytes = 0;
    uint64_t missed_bytes = 0;  // What the others had each read when it joined.
    uint64_t read_bytes = 0;
    Duration busy{};  // The time in which it had any unit, up to `counted`.
    Instant counted;
  };

  Reader& ReaderOf(WorkerId worker);
  void CountTime(Reader& reader);
  void Refresh();
  std::optional<WorkerId> Pick(uint64_t bytes);
  Task<std::optional<Placer::Choice>> AwaitRoom(const pb::Blob& unit);

  UploadSession* session_;
  LinkSpeeds links_;
  uint64_t expected_bytes_ = 0;
  uint64_t undealt_bytes_ = 0;
  uint64_t mean_read_bytes_ = 0;
  size_t capacity_ = 0;
  std::optional<Instant> refreshed_;
  std::map<WorkerId, size_t> places_;  // In the next two.
  std::vector<Reader> readers_;
  std::vector<ReaderShare> shares_;
  Semaphore line_{1};
  Signal settled_;
};

}  // namespace eshuf
