#include "cluster/coordinator/fleet/blob_list.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/fleet/steps.h"

namespace eshuf {
namespace {

constexpr size_t kBlobsInAStep = 2048;

}  // namespace

bool Lists(const pb::Blob& blob, WorkerId worker) {
  return std::ranges::count(blob.holders(), worker) > 0;
}

BlobList::BlobList(pb::Blob blob) : size_(1) {
  stretches_.push_back({1, [blob = std::move(blob)](size_t, size_t, const VisitWithHome& visit) {
                          visit(blob, WorkerId());
                        }});
}

BlobList::BlobList(std::shared_ptr<const PackedDataset> dataset) {
  for (const pb::Blob& keys : dataset->rest().keys()) Append(BlobList(keys));
  const auto visit_blocks = [dataset](size_t begin, size_t end, const VisitWithHome& visit) {
    pb::Blob blob;
    for (size_t index = begin; index < end; ++index) {
      dataset->Read(index, blob);
      if (!blob.holders().empty()) visit(blob, dataset->home(index));
    }
  };
  stretches_.push_back({dataset->size(), visit_blocks});
  size_ += dataset->size();
}

BlobList::BlobList(std::shared_ptr<const PackedEpoch> epoch) : size_(epoch->size()) {
  const auto visit_segments = [epoch = std::move(epoch)](size_t begin, size_t end,
                                                         const VisitWithHome& visit) {
    for (size_t index = begin; index < end; ++index) {
      const pb::Segment segment = epoch->item(index);
      if (!segment.blob().holders().empty()) visit(segment.blob(), WorkerId());
    }
  };
  stretches_.push_back({size_, visit_segments});
}

void BlobList::Append(const BlobList& more) {
  stretches_.insert(stretches_.end(), more.stretches_.begin(), more.stretches_.end());
  size_ += more.size_;
}

void BlobList::ForEachIn(size_t begin, size_t end, const VisitWithHome& visit) const {
  for (size_t first = 0; const Stretch& stretch : stretches_) {
    const size_t from = std::max(begin, first);
    const size_t to = std::min(end, first + stretch.size);
    if (from < to) stretch.visit(from - first, to - first, visit);
    first += stretch.size;
  }
}

void BlobList::ForEach(const Visit& visit) const {
  ForEachIn(0, size_, [&](const pb::Blob& blob, WorkerId) { visit(blob); });
}

Task<> BlobList::ForEachOffloaded(Host& host, Visit visit) const {
  const VisitWithHome without_home = [&](const pb::Blob& blob, WorkerId) { visit(blob); };
  co_await OffloadInSteps(host, size_,
                          [&](size_t begin, size_t end) { ForEachIn(begin, end, without_home); });
}

Task<> BlobList::ForEachInSteps(Host& host, VisitWithHome visit) const {
  for (size_t begin = 0; begin < size_; begin += kBlobsInAStep) {
    if (begin > 0) co_await host.Sleep(1ms);
    ForEachIn(begin, begin + kBlobsInAStep, visit);
  }
}

}  // namespace eshuf
