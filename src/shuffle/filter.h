// Which records go into a run. But for a holdout by content, that follows from their numbers alone,
// so it is known before their bytes are read, and those that are left out need never be.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "records/order/mixture.h"
#include "shuffle/partition.h"
#include "shuffle/plan.h"

namespace eshuf {

// For a source that appears more often than this, nothing may be drawn for every appearance of the
// records that are held out, which can be nearly all. So its blocks are cut into stretches.
inline constexpr uint64_t kFewAppearances = 16;

// Records of one source: consecutive ones, or those that were picked from such.
struct SourceBlock {
  // Numbered as in their first appearance, and without flags. Picked records have the numbers of
  // the one appearance that they were chosen for.
  NumberedBlock records;
  SourcePlace place{};

  // By content, for each record that may appear, if an AppearanceCounter has drawn that already.
  std::vector<bool> held_out{};
};

// The number that the block's first record has in that appearance.
uint64_t FirstNumberOf(const SourceBlock& block, uint64_t appearance);

// Sets a flag for each record that the run takes in that appearance, or must read to decide. It
// needs neither sizes nor bytes.
void ChooseAppearance(const ExchangePlan& plan, const SourceBlock& block, uint64_t appearance,
                      std::span<uint8_t> chosen);

// Gives the blocks that WriteRun takes: one for the records' first appearances, one over the same
// bytes for their second, and so on. Those need not all fit at once, so they come in parts.
class RunParts {
 public:
  // The arguments must outlive it.
  RunParts(const ExchangePlan& plan, std::span<const SourceBlock> blocks)
      : plan_(&plan), left_(blocks) {}

  [[nodiscard]] bool done() const { return left_.empty(); }

  // Takes the part's flags from `scratch`, and leaves there what WriteRun needs for it. That must
  // be enough for any one of the blocks. The part lasts until the next call.
  std::span<const NumberedBlock> Next(std::span<char>& scratch);

 private:
  const SourceBlock& Stretch();

  const ExchangePlan* plan_;
  std::span<const SourceBlock> left_;
  size_t records_passed_ = 0;  // Of the first block that is left. So are the next two.
  size_t bytes_passed_ = 0;
  std::optional<SourceBlock> stretch_;
  uint64_t appearance_ = 0;  // The next one of that stretch.
  std::vector<NumberedBlock> part_;
};

}  // namespace eshuf
