// A running job's finished segments are copied while machines come and go, and only then.
#include <gtest/gtest.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <utility>

#include "cluster/client/load/upload.h"
#include "runtime/base/bytes.h"
#include "sim/beds.h"
#include "sim/departures.h"
#include "sim/script.h"
#include "sim/source_files.h"

namespace eshuf::sim {
namespace {

ClusterPlan SlowLinks() {
  return {.machines = 10,
          .worker_memory_bytes = 23'000'000,
          .hardware = HardwareSpeeds{.link_bytes_per_second = 500'000,
                                     .disk_bytes_per_second = 100'000'000,
                                     .core_bytes_per_second = 1'000'000'000,
                                     .core_bytes_per_message = 100,
                                     .slice_bytes = 8 * kKiB,
                                     .cached = true}};
}

// A job that cannot end for a while, since the holders of its only stored block are paused.
class HeldJob {
 public:
  HeldJob(Cluster& cluster, ApiClient& api) : cluster_(&cluster), api_(&api) {}

  // The block's holders are paused as soon as another machine, the finisher, has made segments.
  Task<> Begin() {
    co_await AddDataset(*api_, "data", 300'000, 1);
    paused_ = PlacesOf(*cluster_, kBlocks).begin()->second;
    const Inputs inputs = ListInputs(source_.parts().front(), "lines");
    AddOptions options{.dataset = "cache", .cache = true};
    co_await AddFiles(*api_, std::move(options), inputs, /*in_place=*/false);
    const nlohmann::json request{
        {"datasets", {"data", "cache"}}, {"seed", "1"}, {"repeat", {80, 1}}};
    id_ = (co_await api_->Post("/v1/jobs", request)).at("job");
    for (size_t machine = 0; paused_.contains(machine) || SegmentsOn(machine).empty();) {
      co_await api_->host().Sleep(1ms);
      finisher_ = machine = (machine + 1) % cluster_->machines.size();
    }
    for (const size_t machine : paused_) WorkerOn(*cluster_, machine).process.pauses = 1;
  }

  [[nodiscard]] size_t finisher() const { return finisher_; }

  [[nodiscard]] size_t Bystander() const {
    size_t machine = 0;
    while (machine == finisher_ || paused_.contains(machine)) ++machine;
    return machine;
  }

  [[nodiscard]] Places SegmentsOn(size_t machine) const {
    Places segments = PlacesOf(*cluster_, id_ + "/s-");
    std::erase_if(segments, [&](const auto& one) { return !one.second.contains(machine); });
    return segments;
  }

  [[nodiscard]] size_t FewestCopies(const Places& segments) const {
    Places now = PlacesOf(*cluster_, id_ + "/s-");
    size_t fewest = SIZE_MAX;
    for (const auto& [path, machines] : segments) fewest = std::min(fewest, now[path].size());
    return fewest;
  }

  // The copies of the finisher's segments must last until the commit.
  Task<> EndWithoutFinisher() {
    const Places made = SegmentsOn(finisher_);
    Destroy(*cluster_, finisher_);
    EXPECT_GE(FewestCopies(made), 1);
    co_await api_->host().Sleep(3s);
    for (const size_t machine : paused_) WorkerOn(*cluster_, machine).process.pauses = 0;
    nlohmann::json status;
    do {
      co_await api_->host().Sleep(10ms);
      status = co_await api_->Get("/v1/jobs/" + id_);
    } while (status.at("state") == "running");
    EXPECT_EQ(status.at("state"), "committed");
    EXPECT_FALSE(cluster_->world.outcome().counts.contains("job_stands_aside"));
    EXPECT_GE(FewestCopies(made), 1);
  }

 private:
  Cluster* cluster_;
  ApiClient* api_;
  Records cached_ = IncompressibleRecords(10'000);
  SourceFiles source_{cached_, 1, 1};
  std::string id_;
  std::set<size_t> paused_;
  size_t finisher_ = 0;
};

Task<> GiveNoticeInAJob(Cluster& cluster, ApiClient& api) {
  HeldJob job(cluster, api);
  co_await job.Begin();
  co_await Leave(cluster, job.finisher(), 30s);
  co_await job.EndWithoutFinisher();
}

TEST(Safekeeping, AMachineWithNoticeHandsOnItsSegmentsAndLeavesBeforeTheJobEnds) {
  EXPECT_EQ(Play(1, SlowLinks(), GiveNoticeInAJob).violation, "");
}

Task<> LoseMachinesInAJob(Cluster& cluster, ApiClient& api) {
  HeldJob job(cluster, api);
  co_await job.Begin();
  co_await api.host().Sleep(5s);
  const Places made = job.SegmentsOn(job.finisher());
  for (const auto& [path, machines] : made) EXPECT_EQ(machines.size(), 1) << path;
  Destroy(cluster, job.Bystander());
  for (int waits = 0; waits < 200 && job.FewestCopies(made) < 2; ++waits) {
    co_await api.host().Sleep(100ms);
  }
  co_await api.host().Sleep(100ms);  // For the driver to hear of the last copy.
  EXPECT_EQ(job.FewestCopies(made), 2);
  co_await job.EndWithoutFinisher();
}

TEST(Safekeeping, SegmentsGetASecondCopyOnceLossesRecur) {
  EXPECT_EQ(Play(1, SlowLinks(), LoseMachinesInAJob).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
