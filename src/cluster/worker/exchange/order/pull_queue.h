// Which slots an order task still lacks, and the order in which to ask for them: the waves that are
// ready, the oldest first, and within each an order of the task's own.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "cluster/worker/exchange/source_list.h"

namespace eshuf {

class PullQueue {
 public:
  // The job and the list must outlive it. Tasks that differ in `dice` seldom meet at one source.
  PullQueue(const pb::ExchangeJob& job, const SourceList& list, uint64_t dice);

  [[nodiscard]] uint32_t slots_received() const { return slots_received_; }
  [[nodiscard]] bool Lacks(uint32_t wave) const { return slots_lacked_[wave] > 0; }
  [[nodiscard]] std::vector<SlotRange> RunsWanted(uint32_t lot) const;
  [[nodiscard]] uint32_t WaveOfLot(uint32_t lot) const;
  void NoteReceived(SlotRange run);

  // Whenever the list has changed. False if one of its runs is partly in hand, which only a new
  // driver's cuts can bring about.
  bool FollowList();

  // A task that is left behind sees waves close before it has them. They come round again.
  void SetReady(std::span<const uint32_t> waves);
  [[nodiscard]] bool IsReady(uint32_t wave) const;

  // Takes out the first lot that is `free` to be asked for. It may have no run that is wanted.
  std::optional<uint32_t> TakeLot(const std::function<bool(uint32_t)>& free);
  [[nodiscard]] bool empty() const { return lots_.empty() && begun_.size() == ready_.size(); }

 private:
  [[nodiscard]] size_t SlotsReceived(SlotRange run) const;
  bool BeginNextWave();

  const pb::Waves* waves_;
  const SourceList* list_;
  uint64_t rotation_;
  std::vector<bool> have_;  // By slot.
  uint32_t slots_received_ = 0;
  std::vector<uint32_t> slots_lacked_;  // By wave.
  std::vector<uint32_t> ready_;
  std::vector<uint32_t> begun_;  // Those of them whose lots have been lined up.
  std::deque<uint32_t> lots_;
};

}  // namespace eshuf
