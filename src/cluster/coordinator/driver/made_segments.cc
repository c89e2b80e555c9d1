#include "cluster/coordinator/driver/made_segments.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/waves.h"
#include "cluster/store/remote_blobs.h"

namespace eshuf {
namespace {

// The first entry that has a cell from `cell` on.
auto FirstFrom(auto& by_range, uint32_t cell) {
  const auto next = by_range.lower_bound({.begin = cell, .end = 0});
  return next != by_range.begin() && std::prev(next)->first.end > cell ? std::prev(next) : next;
}

}  // namespace

MadeSegments::MadeSegments(const pb::ExchangeJob& job, std::function<bool(WorkerId)> counts)
    : places_(DealOf(job), job.cells()), counts_(std::move(counts)) {}

std::optional<CellRange> MadeSegments::PlacesOf(const pb::Segment& segment) const {
  return places_.PlacesOf(CellsOf(segment));
}

std::vector<CellRange> MadeSegments::Add(CellRange range, pb::Segment& segment, WorkerId holder) {
  std::vector<CellRange> replaced;
  for (auto old = FirstFrom(made_, range.begin); old != made_.end() && old->first.begin < range.end;
       old = made_.erase(old)) {
    replaced.push_back(old->first);
    cells_ -= old->first.size();
  }
  segment.mutable_blob()->clear_holders();
  made_[range] = {
      .holders = {holder}, .mark = MarkOf(segment.blob()), .segment = segment.SerializeAsString()};
  segment.mutable_blob()->add_holders(holder);
  cells_ += range.size();
  return replaced;
}

void MadeSegments::AddHolder(const pb::Segment& segment, WorkerId holder) {
  const auto made = made_.find(PlacesOf(segment).value_or(CellRange()));
  if (made == made_.end() || made->second.mark != MarkOf(segment.blob())) return;
  std::vector<WorkerId>& holders = made->second.holders;
  if (std::ranges::count(holders, holder) == 0) holders.push_back(holder);
}

std::optional<CellRange> MadeSegments::DropHolder(CellRange cells, WorkerId holder) {
  const CellRange range = places_.PlacesOf(cells).value_or(CellRange());
  const auto made = made_.find(range);
  if (made == made_.end()) return std::nullopt;
  std::erase(made->second.holders, holder);
  if (!made->second.holders.empty()) return std::nullopt;
  made_.erase(made);
  cells_ -= range.size();
  return range;
}

bool MadeSegments::Covers(CellRange range) const {
  for (auto made = FirstFrom(made_, range.begin); range.begin < range.end; ++made) {
    if (made == made_.end() || made->first.begin > range.begin ||
        std::ranges::none_of(made->second.holders, std::cref(counts_))) {
      return false;
    }
    range.begin = made->first.end;
  }
  return true;
}

std::vector<CellRange> MadeSegments::Unheld() const {
  std::vector<CellRange> unheld;
  for (const auto& [range, made] : made_) {
    if (std::ranges::none_of(made.holders, std::cref(counts_))) unheld.push_back(range);
  }
  return unheld;
}

std::vector<pb::Segment> MadeSegments::InOrder() const {
  std::vector<pb::Segment> segments;
  segments.reserve(made_.size());
  for (const auto& [range, made] : made_) {
    CHECK(segments.emplace_back().ParseFromString(made.segment));
    for (const WorkerId holder : made.holders) segments.back().mutable_blob()->add_holders(holder);
  }
  std::ranges::sort(segments, {}, &pb::Segment::begin);
  return segments;
}

}  // namespace eshuf
