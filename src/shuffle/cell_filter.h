// The places that a run holds: all of them at first, and later only those that still lack its
// slots. See shuffle/deal.h for how places and cells differ.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "shuffle/cells.h"
#include "shuffle/deal.h"

namespace eshuf {

// Copies share their tables.
class CellFilter {
 public:
  // The default filter wants all places.
  CellFilter() = default;

  // `places` ascend, do not overlap and lie among the `cells`, or it throws kInvalid. Without any,
  // all are wanted.
  CellFilter(std::span<const CellRange> places, uint32_t cells, Deal deal = {});

  [[nodiscard]] bool all() const { return tables_ == nullptr; }

  // How many wanted places are lower than `place`.
  [[nodiscard]] uint32_t CountBefore(uint32_t place) const;

  [[nodiscard]] bool Wants(CellRange places) const {
    return places.begin <= places.end &&
           CountBefore(places.end) - CountBefore(places.begin) == places.size();
  }

  // The next two are for a filter that does not want all.

  // Clears the flag of each record whose key prefix lies in a cell that is not wanted.
  void KeepWanted(std::span<const uint64_t> keys, std::span<uint8_t> flags) const;

  // How many wanted places are lower than that of `cell`, which is wanted.
  [[nodiscard]] uint32_t RankOfCell(uint32_t cell) const;

 private:
  struct Tables;

  std::shared_ptr<const Tables> tables_;
};

}  // namespace eshuf
