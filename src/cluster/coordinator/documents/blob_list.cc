#include "cluster/coordinator/documents/blob_list.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/documents/steps.h"

namespace eshuf {
namespace {

// With fewer, the sets would add over a third to the memory of their document.
constexpr size_t kBlocksForEachKeptSet = 16;

}  // namespace

bool Lists(const pb::Blob& blob, WorkerId worker) {
  return std::ranges::count(blob.holders(), worker) > 0;
}

BlobList::BlobList(pb::Blob blob) : size_(1), singles_(1) {
  stretches_.push_back({1, std::move(blob)});
}

BlobList::BlobList(std::shared_ptr<const PackedDataset> dataset) {
  for (const pb::Blob& keys : dataset->rest().keys()) Append(BlobList(keys));
  size_ += dataset->size();
  stretches_.push_back({size_, std::move(dataset)});
}

BlobList::BlobList(std::shared_ptr<const PackedEpoch> epoch) : size_(epoch->size()) {
  stretches_.push_back({size_, std::move(epoch)});
}

void BlobList::Append(const BlobList& more) {
  for (const Stretch& stretch : more.stretches_) stretches_.emplace_back(stretch).end += size_;
  size_ += more.size_;
  singles_ += more.singles_;
}

void BlobList::ForEachIn(size_t begin, size_t end, std::optional<Kind> kind,
                         const VisitWithHome& visit) const {
  pb::Blob blob;
  auto stretch = std::ranges::upper_bound(stretches_, begin, {}, &Stretch::end);
  for (; begin < std::min(end, size_); begin = stretch++->end) {
    const auto* const single = std::get_if<pb::Blob>(&stretch->blobs);
    if (kind == (single == nullptr ? Kind::kSingle : Kind::kOfDocument)) continue;
    const auto* const dataset = std::get_if<std::shared_ptr<const PackedDataset>>(&stretch->blobs);
    const size_t first = stretch == stretches_.begin() ? 0 : std::prev(stretch)->end;
    for (size_t number = begin; number < std::min(end, stretch->end); ++number) {
      if (single != nullptr) {
        visit(*single, number, WorkerId());
      } else if (dataset != nullptr) {
        (*dataset)->Read(number - first, blob);
        if (!blob.holders().empty()) visit(blob, number, (*dataset)->home(number - first));
      } else {
        const pb::Segment segment =
            std::get<std::shared_ptr<const PackedEpoch>>(stretch->blobs)->item(number - first);
        if (!segment.blob().holders().empty()) visit(segment.blob(), number, WorkerId());
      }
    }
  }
}

pb::Blob BlobList::At(size_t number) const {
  pb::Blob found;
  ForEachIn(number, number + 1, {}, [&](const pb::Blob& blob, size_t, WorkerId) { found = blob; });
  return found;
}

Task<> BlobList::ForEachOffloaded(Host& host, std::optional<Kind> kind, VisitNumbered visit) const {
  if (kind == Kind::kSingle ? singles_ == 0 : kind && singles_ == size_) co_return;
  const VisitWithHome each = [&](const pb::Blob& blob, size_t number, WorkerId) {
    visit(blob, number);
  };
  if (kind == Kind::kSingle && singles_ <= kBlobsInAStep) co_return ForEachIn(0, size_, kind, each);
  co_await OffloadInSteps(host, size_,
                          [&](size_t begin, size_t end) { ForEachIn(begin, end, kind, each); });
}

Task<> BlobList::ForEachInSteps(Host& host, VisitWithHome visit) const {
  for (size_t begin = 0; begin < size_; begin += kBlobsInAStep) {
    if (begin > 0) co_await host.Sleep(1ms);
    ForEachIn(begin, begin + kBlobsInAStep, {}, visit);
  }
}

const PackedDataset* BlobList::OnlyDataset() const {
  if (stretches_.size() != singles_ + 1) return nullptr;
  for (const Stretch& stretch : stretches_) {
    const auto* const dataset = std::get_if<std::shared_ptr<const PackedDataset>>(&stretch.blobs);
    if (dataset != nullptr) return dataset->get();
  }
  return nullptr;
}

Task<std::shared_ptr<const HolderSets>> BlobList::Sets(Host& host) const {
  KeptSets not_kept;
  const PackedDataset* const dataset = OnlyDataset();
  KeptSets& kept = dataset == nullptr ? not_kept : dataset->kept_sets();
  const Semaphore::Permit turn = co_await kept.adding.Acquire();
  if (kept.sets) co_return kept.sets;
  const auto sets = std::make_shared<HolderSets>();
  const auto add = [&](const pb::Blob& blob, size_t) { sets->Add(blob); };
  co_await ForEachOffloaded(host, Kind::kOfDocument, add);
  if (sets->all().size() * kBlocksForEachKeptSet <= size_) kept.sets = sets;
  co_return sets;
}

}  // namespace eshuf
