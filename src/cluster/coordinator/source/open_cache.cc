#include "cluster/coordinator/source/open_cache.h"

#include <algorithm>
#include <numeric>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/source/pass.h"
#include "cluster/coordinator/source/reread.h"
#include "cluster/coordinator/source/withdrawn_roots.h"
#include "cluster/protocol/load_timing.h"

namespace eshuf {
namespace {

class IndexedSource final : public CacheSource {
 public:
  IndexedSource(CoordinatorContext& coordinator, OwnerId dataset,
                std::shared_ptr<const PackedDataset> document)
      : coordinator_(&coordinator),
        dataset_(dataset),
        document_(std::move(document)),
        roots_(coordinator.host, std::bind_front(PresentRoots, std::ref(coordinator))) {}

  Task<> Index() override {
    Datasets& datasets = coordinator_->catalog.datasets;
    const StoredDataset stored = co_await datasets.Get(dataset_);
    team_ = stored->team();
    PartFormats as_loaded;
    if (stored->parts() > 1) as_loaded = co_await FormatsOfParts(datasets, dataset_);
    std::vector<SourceStretch> stretches;
    co_await coordinator_->host.Offload([&] {
      formats_ = PresentFormats(document_->rest(), std::move(as_loaded));
      std::vector<uint32_t> all(document_->size());
      std::iota(all.begin(), all.end(), 0);
      stretches = PlanStretches(*document_, all).stretches;
    });
    stretches_ = std::move(stretches);
  }

  [[nodiscard]] std::optional<Blocks> StretchOf(uint32_t block) const override {
    const SourceStretch* const stretch = Find(block);
    if (stretch == nullptr) return std::nullopt;
    return Blocks{.begin = stretch->wanted.front().block, .end = stretch->wanted.back().block + 1};
  }

  Task<> Copy(Blocks blocks, const Member& worker,
              std::function<void(uint32_t block)> on_stored) override {
    SourceStretch stretch = *Find(blocks.begin);
    std::erase_if(stretch.wanted, [&](SourceStretch::Wanted one) {
      return one.block < blocks.begin || one.block >= blocks.end;
    });
    pb::RereadUnit request = RequestFor(*document_, formats_, stretch);
    request.set_leaves_reserve(true);
    const Instant recently = coordinator_->host.Now() - kRootsRenewalPeriod;
    *request.mutable_roots() = co_await roots_.After(recently, team_);
    size_t next = 0;
    const OnRemade note = [&](const pb::Blob& wanted, const pb::Block& made) {
      if (made.blob().name() != wanted.name()) {
        throw Error(ErrorKind::kUnavailable, "{} compresses it in other bytes", worker.name());
      }
      on_stored(stretch.wanted[next++].block);
    };
    co_await RereadOn(coordinator_->fleet, worker, request, note);
  }

 private:
  [[nodiscard]] const SourceStretch* Find(uint32_t block) const {
    const auto last_of = [](const SourceStretch& one) { return one.wanted.back().block; };
    const auto found = std::ranges::lower_bound(stretches_, block, {}, last_of);
    const bool has_it =
        found != stretches_.end() &&
        std::ranges::binary_search(found->wanted, block, {}, &SourceStretch::Wanted::block);
    return has_it ? &*found : nullptr;
  }

  CoordinatorContext* coordinator_;
  OwnerId dataset_;
  std::shared_ptr<const PackedDataset> document_;
  RecentRoots roots_;
  std::string team_;
  PartFormats formats_;
  std::vector<SourceStretch> stretches_;
};

}  // namespace

std::shared_ptr<CacheSource> OpenCacheSource(CoordinatorContext& coordinator, OwnerId dataset,
                                             std::shared_ptr<const PackedDataset> document) {
  return std::make_shared<IndexedSource>(coordinator, dataset, std::move(document));
}

}  // namespace eshuf
