// Which slots an order task still lacks, and whom to ask next. The sources take turns, in an order
// of the task's own. Each is asked for its runs of all listed waves, the oldest first, so a task
// that falls behind makes larger pulls and not more of them.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "cluster/worker/exchange/source_list.h"

namespace eshuf {

class PullQueue {
 public:
  // The job and the list must outlive it. Tasks that differ in `dice` seldom meet at one source.
  PullQueue(const pb::ExchangeJob& job, const SourceList& list, uint64_t dice);

  [[nodiscard]] uint32_t slots_received() const { return slots_received_; }
  [[nodiscard]] bool Lacks(uint32_t wave) const { return slots_lacked_[wave] > 0; }

  // Whenever the list has changed. False if one of its runs is partly in hand, which only a new
  // driver's cuts can bring about. Waves that close before the task has them come round again.
  bool FollowList();

  // Takes out the number of the first source that is `free`. Those before it go to the back.
  std::optional<uint32_t> TakeSource(const std::function<bool(uint32_t)>& free);

  // Gives a source another turn, unless it has one already.
  void LineUp(uint32_t source);

  // Those of the source's runs that are neither in hand nor asked for. It stops at the first that
  // `fits` refuses, which is given the number and the slots of the runs so far, and that run.
  using Fits = std::function<bool(size_t runs, uint32_t slots, SlotRange next)>;
  [[nodiscard]] std::vector<SlotRange> RunsWanted(uint32_t source, const Fits& fits) const;

  void SetAsked(SlotRange run, bool asked);
  void NoteReceived(SlotRange run);

  // Passes over the rest of a wave until it has another list.
  void SetAside(uint32_t wave) { set_aside_[wave] = list_->VersionOf(wave); }
  [[nodiscard]] const std::map<uint32_t, uint64_t>& set_aside() const { return set_aside_; }

  // Forgets all but what is in hand.
  void PutAllBack();

 private:
  [[nodiscard]] size_t SlotsReceived(SlotRange run) const;
  [[nodiscard]] bool HasPartOfARun(uint32_t wave) const;

  const pb::Waves* waves_;
  const SourceList* list_;
  uint64_t rotation_;
  std::vector<bool> have_;  // By slot. So is the next.
  std::vector<bool> asked_;
  uint32_t slots_received_ = 0;
  std::vector<uint32_t> slots_lacked_;  // By wave.

  // Each of these waves has the version of its list.
  std::map<uint32_t, uint64_t> lined_up_;
  std::map<uint32_t, uint64_t> set_aside_;

  std::deque<uint32_t> line_;
  std::vector<bool> is_in_line_;  // By source.
};

}  // namespace eshuf
