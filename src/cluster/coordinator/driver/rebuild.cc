#include "cluster/coordinator/driver/rebuild.h"

#include <algorithm>
#include <map>
#include <memory>
#include <utility>

#include "cluster/coordinator/driver/exchange_driver.h"
#include "cluster/coordinator/driver/plan.h"
#include "cluster/protocol/timing.h"
#include "cluster/store/remote_blobs.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

Task<> Exchange(ExchangeDriver& driver, ShuffleProgress& progress) {
  co_await driver.Run(progress);
}

// A rebuild holds a claim, which a coordinator that hears no worker must leave to another.
Task<> ThrowWhenCutOff(Fleet fleet) {
  while (!fleet.membership.Usable().empty()) {
    co_await WaitAtMost(fleet.host, fleet.membership.changed(), kStatusWait);
  }
  throw Error(ErrorKind::kUnavailable, "no worker is live");
}

}  // namespace

Task<> Rebuild(Fleet fleet, const ShuffleSpec& spec, std::span<const pb::Segment> lost,
               std::function<void(const pb::Segment&)> made) {
  ShuffleProgress progress;
  Plan plan = co_await MakePlan(fleet, spec, progress);
  SegmentGoal goal{.may_split = false};
  std::map<CellRange, const pb::Segment*> expected;
  for (const pb::Segment& segment : lost) {
    goal.ranges.push_back(CellsOf(segment));
    expected[CellsOf(segment)] = &segment;
  }
  // Its runs lack most records, so they must never be taken for those of another exchange.
  plan.job.set_id(fleet.host.Random());
  const bool recoded = std::ranges::any_of(
      spec.datasets, [](const auto& dataset) { return dataset->rest().recoding() != 0; });
  for (const auto& [range, segment] : expected) {
    SetRange(*plan.job.add_wanted(), range);
    plan.job.add_wanted_marks(MarkOf(segment->blob()));
    if (recoded) plan.job.add_wanted_record_marks(MarkOfRecords(*segment));
  }
  goal.on_made = std::move(made);
  ExchangeDriver driver(fleet, plan, std::move(goal), {});
  // Nobody takes a rebuild over, so its tasks must stop also if it is cancelled.
  const auto release = [](ExchangeDriver* ending) { ending->Release(); };
  const std::unique_ptr<ExchangeDriver, decltype(release)> releasing(&driver, release);
  co_await Race(fleet.host, Exchange(driver, progress), ThrowWhenCutOff(fleet));
}

}  // namespace eshuf
