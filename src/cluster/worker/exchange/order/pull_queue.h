// Which slots an order task still lacks, and the order in which to ask for them: the waves that are
// listed, the oldest first, and within each an order of the task's own.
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
  [[nodiscard]] std::vector<SlotRange> RunsWanted(Lot lot) const;
  void NoteReceived(SlotRange run);

  // Whenever the list has changed. False if one of its runs is partly in hand, which only a new
  // driver's cuts can bring about. A task that is left behind sees waves close before it has them.
  // They come round again.
  bool FollowList();

  // Takes out the first lot that is `free` to be asked for. It may have no run that is wanted.
  // Those that are not free are passed over until their source is released.
  std::optional<Lot> TakeLot(const std::function<bool(Lot)>& free);
  void Release(WorkerId source);

  // Passes over the rest of a wave until it has another list.
  void SetAside(uint32_t wave);
  void PutAllBack();

 private:
  [[nodiscard]] size_t SlotsReceived(SlotRange run) const;
  [[nodiscard]] bool HasPartOfARun(uint32_t wave) const;
  bool BeginNextWave();
  void EraseLots(const std::function<bool(Lot)>& unwanted);

  const pb::Waves* waves_;
  const SourceList* list_;
  uint64_t rotation_;
  std::vector<bool> have_;  // By slot.
  uint32_t slots_received_ = 0;
  std::vector<uint32_t> slots_lacked_;  // By wave.

  // The waves whose lots have been lined up, each with the version of its list.
  std::map<uint32_t, uint64_t> begun_;
  std::deque<Lot> lots_;
  std::map<WorkerId, std::vector<Lot>> passed_over_;  // By source.
};

}  // namespace eshuf
