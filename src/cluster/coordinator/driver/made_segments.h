// The finished segments of a job, and who holds each. Its ranges are of places (shuffle/deal.h).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/ids.h"
#include "shuffle/deal.h"

namespace eshuf {

class MadeSegments {
 public:
  // `counts` says whether a holder can be counted on just now.
  MadeSegments(const pb::ExchangeJob& job, std::function<bool(WorkerId)> counts);

  // Nothing if the segment is of another deal.
  [[nodiscard]] std::optional<CellRange> PlacesOf(const pb::Segment& segment) const;

  // The segment replaces those that it overlaps, whose ranges are returned.
  std::vector<CellRange> Add(CellRange range, pb::Segment& segment, WorkerId holder);

  // Does nothing unless the same bytes are already listed.
  void AddHolder(const pb::Segment& segment, WorkerId holder);

  // Returns the places of these cells if that was their segment's last holder.
  std::optional<CellRange> DropHolder(CellRange cells, WorkerId holder);

  // Whether all of the range is in segments that have a holder which counts.
  [[nodiscard]] bool Covers(CellRange range) const;

  // The segments that have no such holder.
  [[nodiscard]] std::vector<CellRange> Unheld() const;

  [[nodiscard]] std::vector<pb::Segment> InOrder() const;
  [[nodiscard]] uint32_t cells() const { return cells_; }
  [[nodiscard]] size_t size() const { return made_.size(); }
  void Clear() { made_.clear(); }

 private:
  // A full job makes 70,000, so each is kept small.
  struct Made {
    std::vector<WorkerId> holders;
    uint64_t mark = 0;    // Of its blob.
    std::string segment;  // Serialized, without holders.
  };

  PlaceFinder places_;
  std::function<bool(WorkerId)> counts_;
  std::map<CellRange, Made> made_;
  uint32_t cells_ = 0;
};

}  // namespace eshuf
