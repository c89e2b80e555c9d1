#include "cluster/coordinator/replicas/shown_copies.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "cluster/coordinator/documents/steps.h"
#include "cluster/protocol/blob_names.h"
#include "cluster/store/remote_blobs.h"

namespace eshuf {
namespace {

using enum BlobList::Kind;

constexpr size_t kMarksAtOnce = 2048;
constexpr size_t kWorkForEachMark = 64;  // In bytes that take as long to copy.

Task<CopyTable> TableFor(Host& host, size_t blobs) {
  CopyTable table;
  co_await MoveBytes(host, blobs * sizeof(uint64_t), [&] { table = CopyTable(blobs); });
  co_return table;
}

}  // namespace

ShownCopies::Sum ShownCopies::Sum::Of(std::span<const uint64_t> marks) {
  return {marks.size(), std::reduce(marks.begin(), marks.end())};
}

Task<ShownCopies> ShownCopies::Of(Host& host, BlobList blobs) {
  ShownCopies shown;
  shown.sets_ = co_await blobs.Sets(host);
  shown.owner_ = OwnerId(shown.sets_->owner());
  const std::span<const HolderSets::Set> sets = shown.sets_->all();
  co_await OffloadInSteps(host, sets.size(), [&](size_t begin, size_t end) {
    for (const HolderSets::Set& set : sets.subspan(begin, end - begin)) {
      for (const uint64_t holder : set.holders) {
        Sum& marks = shown.workers_[holder].marks;
        if (marks.count == 0) shown.listed_.emplace(holder);
        marks.count += set.blobs;
        marks.amount += set.mark_sum;
      }
    }
  });
  shown.singles_ = co_await TableFor(host, blobs.singles());
  co_await blobs.ForEachOffloaded(host, kSingle, [&](const pb::Blob& blob, size_t number) {
    shown.owner_ = OwnerId(blob.owner());
    for (const uint64_t holder : blob.holders()) shown.listed_.emplace(holder);
    shown.singles_.Seek(std::array{MarkOf(blob)});
    shown.singles_are_documents_ &= IsDocumentName(blob.name());
    shown.singled_out_.push_back(number);
  });
  shown.blobs_ = std::move(blobs);
  co_return shown;
}

bool ShownCopies::NoteDocument(WorkerId worker, uint64_t mark) {
  return singles_.Note(worker, std::array{mark}).empty();
}

Task<std::vector<uint64_t>> ShownCopies::Note(Host& host, WorkerId worker,
                                              std::vector<uint64_t> marks) {
  if (!singles_are_documents_) marks = singles_.Note(worker, marks);
  if (sets_->all().empty()) co_return marks;
  const Sum listed = workers_[worker].marks;
  const Sum shown = Sum::Of(marks);
  std::vector<uint64_t> strays;
  if (shown != listed) {
    const Semaphore::Permit turn = co_await using_all_->Acquire();
    if (!all_) co_await SeekAll(host);
    co_await MoveBytes(host, marks.size() * kWorkForEachMark,
                       [&] { strays = all_.value().Note(worker, marks); });
  }
  const Sum stray = Sum::Of(strays);
  const bool differs = Sum{shown.count - stray.count, shown.amount - stray.amount} != listed;
  workers_[worker].state = differs ? Worker::kDiffers : Worker::kAsListed;
  any_differs_ |= differs;
  co_return strays;
}

Task<> ShownCopies::SeekAll(Host& host) {
  CopyTable all = co_await TableFor(host, blobs_.size());
  std::vector<uint64_t> marks;
  co_await blobs_.ForEachOffloaded(host, kOfDocument, [&](const pb::Blob& blob, size_t) {
    marks.push_back(MarkOf(blob));
    if (marks.size() == kMarksAtOnce) all.Seek(std::exchange(marks, {}));
  });
  all.Seek(marks);
  all_ = std::move(all);
}

Task<bool> ShownCopies::HasAll(Host& host) const {
  const auto is_sure = [this](const auto& holders) {
    return std::ranges::any_of(holders, [this](uint64_t holder) {
      return workers_.at(holder).state == Worker::kAsListed;
    });
  };
  bool has_all = std::ranges::all_of(sets_->all(), is_sure, &HolderSets::Set::holders);
  if (!has_all && all_) {
    has_all = true;
    co_await blobs_.ForEachOffloaded(host, kOfDocument, [&](const pb::Blob& blob, size_t) {
      has_all &= is_sure(blob.holders()) || !all_->HoldersOf(MarkOf(blob)).empty();
    });
  }
  co_await blobs_.ForEachOffloaded(host, kSingle, [&](const pb::Blob& blob, size_t) {
    has_all &= !singles_.HoldersOf(MarkOf(blob)).empty();
  });
  co_return has_all;
}

Task<> ShownCopies::Finish(Host& host, NameTest is_wanted) {
  std::vector<size_t> picked;
  if (any_differs_ || is_wanted) {
    co_await blobs_.ForEachOffloaded(host, kOfDocument, [&](const pb::Blob& blob, size_t number) {
      if ((any_differs_ && !IsAsListed(blob)) || (is_wanted && is_wanted(blob.name()))) {
        picked.push_back(number);
      }
    });
  }
  picked_ = co_await TableFor(host, picked.size());
  if (!picked.empty()) picked_bytes_.resize(sets_->all().size());
  co_await OffloadInSteps(host, picked.size(), [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index)
      SingleOut(blobs_.At(picked[index]), picked[index]);
  });
  if (all_) co_await MoveBytes(host, blobs_.size(), [this] { all_.reset(); });
}

// A worker that does not differ is in the table only for blobs that list it.
bool ShownCopies::IsAsListed(const pb::Blob& blob) const {
  const CopyTable::Holders found = all_.value().HoldersOf(MarkOf(blob));
  const auto lacks_it = [&](uint64_t holder) {
    return std::ranges::count(found, WorkerId(holder)) == 0 &&
           workers_.at(holder).state == Worker::kDiffers;
  };
  return std::ranges::none_of(blob.holders(), lacks_it) &&
         std::ranges::all_of(found, [&](WorkerId worker) { return Lists(blob, worker); });
}

void ShownCopies::SingleOut(const pb::Blob& blob, size_t number) {
  const std::array mark{MarkOf(blob)};
  picked_.Seek(mark);
  for (const uint64_t holder : blob.holders()) {
    if (workers_.at(holder).state == Worker::kAsListed) picked_.Note(WorkerId(holder), mark);
  }
  if (all_) {
    for (const WorkerId worker : all_->HoldersOf(mark.front())) picked_.Note(worker, mark);
  }
  Sum& bytes = picked_bytes_[sets_->NumberOf(blob)];
  ++bytes.count;
  bytes.amount += blob.size();
  singled_out_.push_back(number);
}

std::optional<CopyTable::Holders> ShownCopies::HoldersOf(const pb::Blob& blob) const {
  if (blob.name().empty()) return std::nullopt;
  const uint64_t mark = MarkOf(blob);
  if (picked_.Seeks(mark)) return picked_.HoldersOf(mark);
  if (singles_.Seeks(mark) || sets_->all().empty()) return singles_.HoldersOf(mark);
  return std::nullopt;
}

BlobGroup ShownCopies::Group(size_t number) const {
  BlobGroup group{.number = number};
  if (number >= sets_->all().size()) {
    group.blob = blobs_.At(singled_out_[number - sets_->all().size()]);
    group.bytes = group.blob.size();
    return group;
  }
  const HolderSets::Set& set = sets_->all()[number];
  const Sum picked = picked_bytes_.empty() ? Sum() : picked_bytes_[number];
  group.blob.mutable_holders()->Assign(set.holders.begin(), set.holders.end());
  group.blob.set_size(set.largest_bytes);
  group.blobs = set.blobs - picked.count;
  group.bytes = set.bytes - picked.amount;
  return group;
}

Task<> ShownCopies::ForEachGroup(Host& host, std::function<void(const BlobGroup&)> visit) const {
  const size_t groups = sets_->all().size() + singled_out_.size();
  co_await OffloadInSteps(host, groups, [&](size_t begin, size_t end) {
    for (size_t number = begin; number < end; ++number) {
      if (const BlobGroup group = Group(number); group.blobs > 0) visit(group);
    }
  });
}

Task<std::vector<size_t>> ShownCopies::BlobsOf(Host& host, std::span<const size_t> groups) const {
  constexpr size_t kNotWanted = SIZE_MAX;
  std::vector<size_t> numbers;
  std::vector<size_t> next(sets_->all().size(), kNotWanted);  // Where each set's next blob goes.
  size_t of_sets = 0;
  for (const size_t group : groups) {
    if (group < next.size()) next[group] = std::exchange(of_sets, of_sets + Group(group).blobs);
  }
  co_await MoveBytes(host, (of_sets + groups.size()) * sizeof(size_t), [&] {
    numbers.reserve(of_sets + groups.size());
    numbers.resize(of_sets);
    for (const size_t group : groups) {
      if (group >= next.size()) numbers.push_back(singled_out_[group - next.size()]);
    }
  });
  if (of_sets == 0) co_return numbers;
  const auto picked = std::span(singled_out_).subspan(blobs_.singles());
  co_await blobs_.ForEachOffloaded(host, kOfDocument, [&](const pb::Blob& blob, size_t number) {
    size_t& place = next[sets_->NumberOf(blob)];
    if (place != kNotWanted && !std::ranges::binary_search(picked, number))
      numbers[place++] = number;
  });
  co_return numbers;
}

}  // namespace eshuf
