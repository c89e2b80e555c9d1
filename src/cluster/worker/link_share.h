// Shares one direction of a worker's link between large jobs and the healer's copies.
//
// A copy never waits here. While copies use the link, each byte that they move earns jobs a number
// of bytes that depends on the most urgent copy, and a job's transfer begins once it has been paid
// for. So nobody needs to know the link's speed. Copies may also be slow for another reason, such
// as their other end, so jobs may keep a few transfers open unpaid.
//
// The copies of the machine's other workers count too, once the healer has told of them. They earn
// bytes only for those workers.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "cluster/protocol/link_class.pb.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"

namespace eshuf {

class LinkShare {
 public:
  // Counts from when it begins until it is destroyed.
  class Transfer {
   public:
    // Only a job's transfer may have to wait, in order of arrival, and only its `bytes` matter.
    Transfer(LinkShare& link, pb::LinkClass link_class, uint64_t bytes);
    Transfer(const Transfer&) = delete;
    Transfer& operator=(const Transfer&) = delete;
    ~Transfer();

    [[nodiscard]] bool has_begun() const { return !place_; }
    Task<> AwaitTurn();  // If this is cancelled, the transfer keeps its place in the line.

    void NoteMoved(uint64_t bytes);

   private:
    void Begin();

    LinkShare* link_;
    pb::LinkClass class_;
    uint64_t bytes_;
    Instant began_;
    std::optional<TurnLine::Place> place_;
  };

  // See pb::LinkNews.
  struct MachinesLoad {
    pb::LinkClass most_urgent = pb::LINK_JOB;
    bool is_full_of_rescues = false;
    bool has_turn = true;
  };

  explicit LinkShare(Host& host) : host_(&host) {}

  void NoteMachinesLoad(MachinesLoad load);  // It holds for kLinkNewsLasts.

  [[nodiscard]] bool CarriesCopies() const { return MostUrgent() > pb::LINK_JOB; }

  // Whether last copies need the whole link, so that jobs may keep nothing open unpaid.
  [[nodiscard]] bool IsFullOfRescues() const;

 private:
  // The transfers of one class. The next copy follows after a round trip to the coordinator, and
  // jobs must not fill the link meanwhile. So copies count for a moment after their end.
  struct Streams {
    size_t open = 0;
    size_t lately = 0;
    Instant lately_until = Instant::min();
  };

  [[nodiscard]] MachinesLoad machines_load() const;
  [[nodiscard]] size_t Count(pb::LinkClass link_class) const;
  [[nodiscard]] pb::LinkClass MostUrgent() const;
  [[nodiscard]] size_t UnpaidTransfersMax() const;
  [[nodiscard]] bool Admits(uint64_t bytes) const;

  Host* host_;
  std::array<Streams, pb::LinkClass_ARRAYSIZE> streams_;
  MachinesLoad machines_load_;
  Instant machines_load_until_ = Instant::min();
  uint64_t earned_bytes_ = 0;
  TurnLine line_;
};

// The class of what the running task moves for a job. Interactive work moves little, and somebody
// waits for it.
inline pb::LinkClass LinkClassOfJob(const Host& host) {
  return host.priority() == Priority::kInteractive ? pb::LINK_UNSHARED : pb::LINK_JOB;
}

}  // namespace eshuf
