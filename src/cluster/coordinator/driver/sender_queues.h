// How long the senders of a job in waves still need for the runs that they have been given. A
// sender's queue is the slots that it has yet to make, or that most receivers have yet to pull.
//
// Its speed is what it has lately sent, compared with the others. A sender that could do more has a
// short queue, so it is given more, and its speed then rises too.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <span>

#include "cluster/protocol/ids.h"

namespace eshuf {

class SenderQueues {
 public:
  // In slots.
  struct Report {
    WorkerId worker;
    double queued = 0;
    double sent = 0;    // Since the job began.
    double coming = 0;  // Beside `queued`: the blocks that it is copying for open waves.
  };

  explicit SenderQueues(uint32_t stripe_slots) : stripe_slots_(stripe_slots) {}

  // Once for each wave that opens, with all workers that may be given runs.
  void Measure(std::span<const Report> reports);

  void Give(WorkerId worker, double slots) { senders_[worker].queued += slots; }

  // The waves that would pass until the worker had sent one more stripe.
  [[nodiscard]] double WavesToSend(WorkerId worker) const;

  // Whether that is more than with most others.
  [[nodiscard]] bool IsBehind(WorkerId worker) const;

  // Whether moving a slot of this load is worth one more run. A light one needs a wider gap.
  [[nodiscard]] bool IsClearlyQuicker(WorkerId one, WorkerId other, double slot_load = 1) const;

  // Whether moving a block is worth reading it from its source, which may take as much of the
  // receiver's link as the block would on its way out. The receiver must lately have run out of
  // work. Unless it `has_joined`, it must also be quick, and the gap wider than chance or a stall
  // gives.
  [[nodiscard]] bool IsWorthCopying(WorkerId from, WorkerId to, bool has_joined) const;

  // Whether any sender has lately run out of work.
  [[nodiscard]] bool has_spare() const { return has_spare_; }

 private:
  struct Sender {
    double queued = 0;
    double sent = 0;
    double sent_lately = 0;
    double speed = 1;          // The mean is 1.
    uint32_t waves_spare = 0;  // For which it still counts as having run out of work.
  };

  double stripe_slots_;
  double usual_waves_ = 0;
  bool has_spare_ = false;
  double usually_sent_ = 0;  // Lately.
  boost::unordered_flat_map<uint64_t, Sender> senders_;
};

}  // namespace eshuf
