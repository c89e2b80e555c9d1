// The runs that the first pass leaves for the second.
#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "local/budget.h"
#include "local/stash.h"
#include "shuffle/cells.h"
#include "shuffle/filter.h"
#include "shuffle/ordering.h"
#include "shuffle/partition.h"
#include "shuffle/plan.h"

namespace eshuf {

// Short records cost less to copy in order than to fetch one by one.
constexpr bool WorthReferring(uint64_t records, uint64_t bytes) { return bytes >= 64 * records; }

class Runs {
 public:
  struct Totals {
    uint64_t records = 0;
    uint64_t bytes = 0;  // As the runs hold them.
  };

  // The plan's cells are taken from the layout.
  Runs(ExchangePlan plan, const Layout& layout, uint64_t memory_bytes, Disk& scratch);

  [[nodiscard]] const ExchangePlan& plan() const { return plan_; }
  [[nodiscard]] const Layout& layout() const { return layout_; }
  Stash& stash() { return stash_; }

  // How many bytes of records the next run should have, if they fit in a thread's memory.
  [[nodiscard]] uint64_t NextRunBytes() const;

  // Any thread may call. `scratch` is as WriteRun needs it. If the blocks `stay` in memory until
  // the end, the run may refer to their records instead of copying them.
  void Add(unsigned thread, std::span<const SourceBlock> blocks, bool stay,
           std::span<char> scratch);

  // The calls below come after the last Add.
  void NoteRenamed(const pb::MixRules& exact);
  [[nodiscard]] std::span<const Totals> cells() const { return cells_; }

  // Reads spilled pieces into `buffer`, and leaves in their files those that do not fit.
  // What is left of `buffer` remains in it.
  Pieces Fetch(CellRange range, std::span<char>& buffer);

 private:
  struct Run {
    uint64_t offset;  // In the stash.
    bool by_reference;
  };

  Run Place(unsigned thread, std::span<const NumberedBlock> blocks, bool stay);
  void AddRun(unsigned thread, std::span<const NumberedBlock> blocks, bool stay,
              std::span<char> scratch);

  ExchangePlan plan_;
  Layout layout_;
  Stash stash_;
  std::mutex mutex_;
  std::vector<Run> runs_;
  std::vector<Totals> cells_;
};

}  // namespace eshuf
