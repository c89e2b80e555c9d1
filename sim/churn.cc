#include "sim/churn.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "runtime/base/bytes.h"
#include "sim/beds.h"
#include "sim/operations.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr double kCopies = 3;

double RateOf(Duration gap) { return gap == 0s ? 0 : 1 / Seconds(gap); }

// Each departure takes one machine's copies with it, and all links share the making of new ones.
ClusterPlan PlanOf(const Churn& churn) {
  const double bytes_per_machine = kCopies * static_cast<double>(churn.bytes) / churn.machines;
  const double departures_per_second = RateOf(churn.notice_gap) + RateOf(churn.loss_gap);
  const double link = churn.capacity * bytes_per_machine * departures_per_second / churn.machines;
  ClusterPlan plan = SlowLinks(churn.machines, static_cast<uint64_t>(link));
  plan.worker_memory_bytes = 32'000'000;
  return plan;
}

class SpotFleet {
 public:
  SpotFleet(const Churn& churn, ChurnOutcome& outcome, Cluster& cluster, ApiClient& api)
      : churn_(&churn), outcome_(&outcome), cluster_(&cluster), api_(&api) {
    for (Machine& machine : cluster.machines) {
      if (machine.present) staying_.push_back(&machine);
    }
  }

  Task<> Run() {
    Host& host = cluster_->client;
    for (uint64_t index = 0; index < churn_->datasets; ++index) {
      co_await AddDataset(*api_, std::to_string(index), churn_->bytes / churn_->datasets,
                          churn_->blocks / churn_->datasets);
    }
    const Places blocks = PlacesOf(*cluster_, kBlocks);
    cluster_->world.verbose = churn_->verbose;
    TaskGroup jobs(host);
    if (churn_->beside_jobs) jobs.Spawn(ShuffleForEver());
    TaskGroup changes(host);
    changes.Spawn(Every(churn_->notice_gap, [this] { leaving_.Spawn(Leave(Replace())); }));
    changes.Spawn(Every(churn_->loss_gap, [this] { LoseMachine(); }));
    changes.Spawn(Every(churn_->join_gap, [this] { Join(); }));
    if (churn_->verbose) changes.Spawn(Every(1s, [this] { LogCopies(); }));
    co_await host.Sleep(churn_->length);
    const Counts& counts = cluster_->world.outcome().counts;
    if (counts.contains("worker_forgotten")) outcome_->forgotten = counts.at("worker_forgotten");
    const Places left = PlacesOf(*cluster_, kBlocks);
    outcome_->blocks_lost = std::ranges::count_if(
        std::views::keys(blocks), [&](const std::string& path) { return !left.contains(path); });
  }

 private:
  Task<> Every(Duration gap, std::function<void()> change) {
    while (gap > 0s) {
      co_await cluster_->client.Sleep(gap);
      change();
    }
  }

  Task<> ShuffleForEver() {
    for (uint64_t seed = 0;; ++seed) {
      if ((co_await Try(TimeJob(*api_, "0", std::to_string(seed)))).ok()) ++outcome_->epochs;
      if (!churn_->keeps_epochs) (void)co_await Try(RemoveEpochs(*api_));
    }
  }

  void LoseMachine() {
    std::set<size_t> sole_holders;
    for (const auto& [path, machines] : PlacesOf(*cluster_, kBlocks)) {
      if (machines.size() == 1) sole_holders.insert(*machines.begin());
    }
    outcome_->risk +=
        static_cast<double>(sole_holders.size()) / static_cast<double>(staying_.size());
    Destroy(Replace());
  }

  void LogCopies() {
    std::map<size_t, size_t> blocks;
    std::map<size_t, size_t> held;
    std::map<size_t, size_t> last_copies;
    for (const auto& [path, machines] : PlacesOf(*cluster_, kBlocks)) {
      ++blocks[machines.size()];
      for (const size_t machine : machines) ++held[machine];
      if (machines.size() == 1) ++last_copies[*machines.begin()];
    }
    std::map<size_t, std::pair<uint64_t, uint64_t>> percent_in_and_out;
    for (const size_t machine : std::views::keys(held)) {
      Hardware& hardware = *cluster_->machines[machine].hardware;
      const auto percent = [&](Device& link) {
        return 100 * std::exchange(link.bytes_served, 0) / hardware.speeds.link_bytes_per_second;
      };
      percent_in_and_out[machine] = {percent(hardware.link_in), percent(hardware.link_out)};
    }
    cluster_->world.Log("churn", "links_busy", fmt::format("{}", percent_in_and_out));
    cluster_->world.Log("churn", "blocks_by_copies", fmt::format("{}", blocks));
    cluster_->world.Log("churn", "blocks_by_machine",
                        fmt::format("{}, last copies {}", held, last_copies));
  }

  void Join() { staying_.push_back(&cluster_->AddMachine()); }

  [[nodiscard]] size_t PlaceOfVictim() const {
    if (churn_->victim == Victim::kRandom) return cluster_->world.dice().Below(staying_.size());
    const Places places = PlacesOf(*cluster_, kBlocks);
    const auto index_of = [&](const Machine* machine) -> size_t {
      const auto is_it = [&](const Machine& one) { return &one == machine; };
      return std::ranges::find_if(cluster_->machines, is_it) - cluster_->machines.begin();
    };
    const auto last_and_all = [&](const Machine* machine) {
      const size_t index = index_of(machine);
      std::pair<size_t, size_t> copies;
      for (const auto& [path, holders] : places) {
        copies.first += holders.size() == 1 ? holders.count(index) : 0;
        copies.second += holders.count(index);
      }
      return copies;
    };
    const auto victim = churn_->victim == Victim::kOldest
                            ? std::ranges::min_element(staying_, {}, index_of)
                            : std::ranges::max_element(staying_, {}, last_and_all);
    return victim - staying_.begin();
  }

  // Returns the machine that is to go.
  Machine& Replace() {
    std::swap(staying_[PlaceOfVictim()], staying_.back());
    Machine& machine = *staying_.back();
    staying_.pop_back();
    Join();
    return machine;
  }

  Task<> Leave(Machine& machine) {
    Host& host = cluster_->client;
    const Instant began = host.Now();
    const Result<> drained =
        co_await Try(Within(host, churn_->notice, "the drain", GiveNotice(*cluster_, machine)));
    ++(drained.ok() ? outcome_->drained : outcome_->undrained);
    outcome_->longest_drain = std::max(outcome_->longest_drain, host.Now() - began);
    Destroy(machine);
  }

  const Churn* churn_;
  ChurnOutcome* outcome_;
  Cluster* cluster_;
  ApiClient* api_;
  std::vector<Machine*> staying_;
  TaskGroup leaving_{cluster_->client};
};

Task<> Perform(const Churn& churn, ChurnOutcome& outcome, Cluster& cluster, ApiClient& api) {
  SpotFleet fleet(churn, outcome, cluster, api);
  co_await fleet.Run();
}

}  // namespace

ClusterPlan SlowLinks(uint32_t machines, uint64_t link_bytes_per_second) {
  return {.machines = machines,
          .worker_memory_bytes = 23'000'000,
          .hardware = HardwareSpeeds{.link_bytes_per_second = link_bytes_per_second,
                                     .disk_bytes_per_second = 100'000'000,
                                     .core_bytes_per_second = 1'000'000'000,
                                     .core_bytes_per_message = 100,
                                     .slice_bytes = 4 * kKiB,
                                     .cached = true}};
}

Task<> RemoveEpochs(ApiClient& api) {
  const nlohmann::json listed = co_await api.Get("/v1/jobs");
  for (const nlohmann::json& job : listed.at("jobs")) {
    HttpRequest remove{.method = "DELETE", .path = "/v1/jobs/" + job.at("job").get<std::string>()};
    co_await api.SendForJson(std::move(remove));
  }
}

ChurnOutcome PlayChurn(const Churn& churn) {
  ChurnOutcome outcome;
  const Script script = std::bind_front(Perform, std::cref(churn), std::ref(outcome));
  outcome.violation = Play(churn.seed, PlanOf(churn), script).violation;
  return outcome;
}

}  // namespace eshuf::sim
