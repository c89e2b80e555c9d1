#include "cluster/coordinator/api/read/dictionaries.h"

#include <algorithm>

#include "cluster/coordinator/catalog/job_rights.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr uint64_t kKeptBytesMax = 64 * kMiB;
constexpr uint64_t kPageBytesEnough = 2 * kMiB;
constexpr size_t kDatasetsAtOnce = 4;

}  // namespace

pb::CodebookIndex CodebookIndexOf(const CommittedEpoch& epoch) {
  pb::CodebookIndex index;
  *index.mutable_coding() = epoch.document->rest().coding();
  const auto add = [&](uint64_t owner, uint32_t number, uint32_t size) {
    pb::CodebookIndex::Entry& entry = *index.add_dictionaries();
    entry.set_owner(owner);
    entry.set_index(number);
    entry.set_size(size);
  };
  for (const std::string_view own : epoch.document->dictionaries()) {
    add(epoch.job.id(), index.dictionaries_size(), own.size());
  }
  for (const pb::DictionaryPlace& place : epoch.document->rest().dictionary_places()) {
    add(epoch.job.datasets(static_cast<int>(place.source())).id(), place.index(), place.size());
  }
  return index;
}

bool MayHaveDictionaries(const Principal& reader, const pb::JobRecord& job) {
  return reader.admin || (reader.Owns(job) && BorrowedDatasets(job).empty());
}

std::string WithoutDictionaries(const PackedEpoch& epoch) {
  const auto segments = [&](const PackedEpoch::Sink& sink) {
    std::ranges::for_each(epoch.items(), sink);
  };
  return PackedEpoch(epoch.rest(), {}, segments).bytes();
}

Task<pb::DictionaryPage> Dictionaries::Page(const CommittedEpoch& epoch, uint64_t begin,
                                            uint64_t end) {
  const std::vector<std::string_view> own = epoch.document->dictionaries();
  const auto& places = epoch.document->rest().dictionary_places();
  end = std::min(end, own.size() + places.size());
  if (begin >= end) throw Error(ErrorKind::kInvalid, "the epoch has no dictionary {}", begin);
  pb::DictionaryPage page;
  for (uint64_t next = begin, bytes = 0; next < end && bytes < kPageBytesEnough; ++next) {
    page.add_dictionaries(own.empty() ? "" : std::string(own[next]));
    bytes += own.empty() ? places[static_cast<int>(next)].size() : own[next].size();
  }
  if (!own.empty()) co_return page;
  co_await ForEach(coordinator_->host, page.dictionaries_size(), kDatasetsAtOnce, [&](size_t i) {
    const pb::DictionaryPlace& place = places[static_cast<int>(begin + i)];
    return Fetch(OwnerId(epoch.job.datasets(static_cast<int>(place.source())).id()), place.index(),
                 *page.mutable_dictionaries(static_cast<int>(i)));
  });
  co_return page;
}

Task<> Dictionaries::Fetch(OwnerId dataset, uint32_t index, std::string& into) {
  if (bytes_ > kKeptBytesMax) {
    kept_.clear();
    bytes_ = 0;
  }
  const std::shared_ptr<OfDataset> kept =
      kept_.try_emplace(dataset, std::make_shared<OfDataset>()).first->second;
  const Semaphore::Permit turn = co_await kept->fetching.Acquire();
  if (kept->all.empty()) {
    const StoredDataset stored = co_await coordinator_->catalog.datasets.Get(dataset);
    const auto document =
        co_await OrUnavailable(coordinator_->documents.Dataset(stored->contents().document()));
    for (const std::string_view each : document->dictionaries()) {
      bytes_ += kept->all.emplace_back(each).size() + sizeof(OfDataset);
    }
  }
  if (index >= kept->all.size()) throw Error(ErrorKind::kCorrupt, "a dataset lacks a dictionary");
  into = kept->all[index];
}

}  // namespace eshuf
