#include "cluster/coordinator/fleet/blob_list.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/fleet/steps.h"

namespace eshuf {
namespace {

uint64_t HomeOf(const pb::Block& block) { return block.home(); }
uint64_t HomeOf(const pb::Segment& /*segment*/) { return 0; }

constexpr size_t kBlobsInAStep = 2048;

}  // namespace

bool Lists(const pb::Blob& blob, WorkerId worker) {
  return std::ranges::count(blob.holders(), worker) > 0;
}

template <typename Document>
void BlobList::AppendItems(std::shared_ptr<const Document> document) {
  size_ += document->size();
  const auto visit_items = [document](size_t begin, size_t end, const VisitWithHome& visit) {
    for (size_t index = begin; index < end; ++index) {
      const auto item = document->item(index);
      if (!item.blob().holders().empty()) visit(item.blob(), WorkerId(HomeOf(item)));
    }
  };
  stretches_.push_back({document->size(), visit_items});
}

BlobList::BlobList(pb::Blob blob) : size_(1) {
  stretches_.push_back({1, [blob = std::move(blob)](size_t, size_t, const VisitWithHome& visit) {
                          visit(blob, WorkerId());
                        }});
}

BlobList::BlobList(std::shared_ptr<const PackedDataset> dataset) {
  for (const pb::Blob& keys : dataset->rest().keys()) Append(BlobList(keys));
  AppendItems(std::move(dataset));
}

BlobList::BlobList(std::shared_ptr<const PackedEpoch> epoch) { AppendItems(std::move(epoch)); }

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
