#include "cluster/coordinator/fleet/blob_list.h"

#include <algorithm>
#include <utility>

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
  stretches_.push_back({document->size(), [document](size_t index, const VisitWithHome& visit) {
                          const auto item = document->item(index);
                          if (item.blob().holders().empty()) return;
                          visit(item.blob(), WorkerId(HomeOf(item)));
                        }});
}

BlobList::BlobList(pb::Blob blob) : size_(1) {
  stretches_.push_back({1, [blob = std::move(blob)](size_t, const VisitWithHome& visit) {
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

void BlobList::ForEach(const Visit& visit) const {
  const VisitWithHome without_home = [&](const pb::Blob& blob, WorkerId) { visit(blob); };
  for (const Stretch& stretch : stretches_) {
    for (size_t index = 0; index < stretch.size; ++index) stretch.visit(index, without_home);
  }
}

Task<> BlobList::ForEachInSteps(Host& host, VisitWithHome visit) const {
  for (size_t visited = 0; const Stretch& stretch : stretches_) {
    for (size_t index = 0; index < stretch.size; ++index) {
      stretch.visit(index, visit);
      if (++visited % kBlobsInAStep == 0) co_await host.Sleep(1ms);
    }
  }
}

}  // namespace eshuf
