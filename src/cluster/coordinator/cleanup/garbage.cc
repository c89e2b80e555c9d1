// Tells workers which owners are finished. Since that lasts for ever, an old census is only late.
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/cleanup/chores.h"
#include "cluster/coordinator/context/repeat.h"
#include "cluster/protocol/control.pb.h"
#include "cluster/protocol/ids.h"

namespace eshuf {
namespace {

// After this long a worker had better ask another coordinator.
constexpr Duration kCensusAgeMax = 4 * kUpkeepPeriod;

class CensusTaker {
 public:
  explicit CensusTaker(CoordinatorContext& coordinator)
      : host_(&coordinator.host), catalog_(&coordinator.catalog) {}

  Task<> Update() {
    const std::optional<MetaEntry> freed = co_await catalog_->meta.Get(keys::Of(keys::kFreed));
    const int64_t revision = freed ? freed->revision : 0;
    if (revision != freed_revision_) {
      Census census = co_await catalog_->owners.TakeCensus();
      // The end of a restore changes the key again.
      if (!co_await catalog_->meta.Get(keys::Of(keys::kRestoring))) census_ = std::move(census);
    }
    freed_revision_ = revision;
    updated_ = host_->Now();
  }

  Task<pb::OwnerList> Answer(const pb::OwnerList& held) {
    if (!updated_ || host_->Now() - *updated_ > kCensusAgeMax) {
      throw Error(ErrorKind::kUnavailable, "this coordinator cannot read the metadata store");
    }
    pb::OwnerList finished;
    for (const OwnerId owner : IdsIn<OwnerId>(held.owners())) {
      if (census_.IsFinished(owner)) finished.add_owners(owner);
    }
    co_return finished;
  }

 private:
  Host* host_;
  Catalog* catalog_;
  Census census_;
  int64_t freed_revision_ = 0;
  std::optional<Instant> updated_;
};

}  // namespace

Task<> ServeGarbage(CoordinatorContext& coordinator) {
  CensusTaker taker(coordinator);
  coordinator.server.Handle(taker, &CensusTaker::Answer);
  co_await Repeat(coordinator.host, "census_failed", kSlowPoll / 2,
                  [&taker] { return taker.Update(); });
}

}  // namespace eshuf
