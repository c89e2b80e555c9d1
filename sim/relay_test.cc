// Ranks that read through a relay.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cluster/client/read/job.h"
#include "runtime/base/task_group.h"
#include "sim/beds.h"
#include "sim/script.h"

namespace eshuf::sim {
namespace {

constexpr uint64_t kStride = 64;
constexpr uint64_t kRanks = 8;  // In the band, with two records each.
constexpr uint64_t kWindow = 4 * kStride;

class Ranks {
 public:
  explicit Ranks(ApiClient& api) : api_(&api) {}

  Task<> Start() {
    co_await AddDataset(*api_, "data", 6'000'000, 12);
    co_await TimeJob(*api_, "data", "1");
    const std::string job = (co_await api_->Get("/v1/jobs")).at("jobs").at(0).at("job");
    while ((co_await api_->Get("/v1/jobs/" + job)).at("all_copies") != true) {
      co_await api_->host().Sleep(1s);
    }
    HttpRequest request{
        .method = "GET", .path = JobPath(job, "segments"), .query = {{"relay", "0"}}};
    listing_ = nlohmann::json::parse((co_await api_->Send(request)).body);
    for (const nlohmann::json& segment : listing_.at("segments")) {
      request.path = listing_.at("path");
      request.query = {{"begin", segment.at("begin").dump()}, {"end", segment.at("end").dump()}};
      const std::string holder = segment.at("holders").at(0);
      Unpack(co_await api_->http().Send(holder, request, kDefaultTimeout), records_);
    }
  }

  [[nodiscard]] uint64_t records() const { return records_.size(); }
  [[nodiscard]] const nlohmann::json& listing() const { return listing_; }

  Task<> Expect(int status, uint64_t rank, uint64_t begin, uint64_t end) {
    const HttpRequest request{
        .method = "GET",
        .path = listing_.at("path"),
        .query = {{"begin", std::to_string(begin)},
                  {"end", std::to_string(end)},
                  {"offset", std::to_string(2 * rank)},
                  {"run", "2"},
                  {"stride", std::to_string(kStride)},
                  {"band", fmt::format("{},{},0,{}", begin, end, 2 * kRanks)}}};
    const std::string relay = listing_.at("relay").at("url");
    const HttpResponse answer = co_await api_->http().Send(relay, request, kDefaultTimeout);
    EXPECT_EQ(answer.status, status) << answer.body.substr(0, 200);
    if (answer.status != 200) co_return;
    std::vector<std::string> found;
    Unpack(answer, found);
    std::vector<std::string> expected;
    for (uint64_t position = begin; position < end; ++position) {
      if (position % kStride / 2 == rank) expected.push_back(records_[position]);
    }
    EXPECT_TRUE(found == expected);
  }

  Task<> ExpectOfAll(int status, uint64_t begin, uint64_t end) {
    const auto ask = [&](size_t rank) { return Expect(status, rank, begin, end); };
    co_await ForEach(api_->host(), kRanks, kRanks, ask);
  }

 private:
  static void Unpack(const HttpResponse& answer, std::vector<std::string>& records) {
    const size_t sizes_end = sizeof(uint32_t) * std::stoul(answer.headers.at("eshuf-records"));
    for (size_t size_at = 0, at = sizes_end; size_at < sizes_end; size_at += sizeof(uint32_t)) {
      at += records.emplace_back(answer.body, at, LoadAs<uint32_t>(&answer.body[size_at])).size();
    }
  }

  ApiClient* api_;
  nlohmann::json listing_;
  std::vector<std::string> records_;
};

// Only the first worker is large enough to relay.
void PlayWithARelay(const Script& script) {
  ClusterPlan plan;
  plan.memory_bytes = {1'000'000'000};
  for (uint64_t seed = 1; seed <= 3; ++seed) EXPECT_EQ(Play(seed, plan, script).violation, "");
}

Task<> ReadTogetherAndAlone(Cluster& /*cluster*/, ApiClient& api) {
  Ranks ranks(api);
  co_await ranks.Start();
  EXPECT_GT(ranks.listing().at("segments").size(), 1);
  for (uint64_t begin = 0; begin < 12 * kWindow; begin += kWindow) {
    co_await ranks.ExpectOfAll(200, begin, begin + kWindow);
  }
  for (uint64_t begin = 1; begin <= 5; ++begin) {
    co_await ranks.Expect(begin < 5 ? 200 : 503, 3, begin, ranks.records());
  }
  co_await api.host().Sleep(30s);
  co_await ranks.ExpectOfAll(200, 0, ranks.records());
  co_await ranks.Expect(400, 0, 0, ranks.records() + kWindow);
}

TEST(Relay, ServesRanksThatKeepTogetherAndSoonRefusesALoneOne) {
  PlayWithARelay(ReadTogetherAndAlone);
}

Task<> ReadPastFrozenHolders(Cluster& cluster, ApiClient& api) {
  Ranks ranks(api);
  co_await ranks.Start();
  Host& host = api.host();
  const auto pauses = [&](size_t machine) -> auto& {
    return cluster.machines[machine].workers.front().process.pauses;
  };
  for (size_t machine = 1; machine < cluster.plan.machines; ++machine) {
    ++pauses(machine);
    const Instant began = host.Now();
    co_await ranks.ExpectOfAll(200, machine, ranks.records());
    EXPECT_LT(Seconds(host.Now() - began), 3);
    --pauses(machine);
    co_await host.Sleep(5s);
  }
  // A band that is kept needs no holder, and one that cannot be had is refused.
  for (size_t machine = 1; machine < cluster.plan.machines; ++machine) ++pauses(machine);
  co_await ranks.ExpectOfAll(200, cluster.plan.machines - 1, ranks.records());
  co_await ranks.ExpectOfAll(503, 0, ranks.records());
  for (size_t machine = 1; machine < cluster.plan.machines; ++machine) --pauses(machine);
}

TEST(Relay, TurnsToASpareAndWaitsForNoRebuild) { PlayWithARelay(ReadPastFrozenHolders); }

}  // namespace
}  // namespace eshuf::sim
