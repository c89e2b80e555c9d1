// Thirty teams submit jobs at once to hundreds of workers that share their machines' cores. It
// fails if, without a fault, the cluster makes much extra work. See docs/internals/simulator.md.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/tally.h"
#include "sim/beds.h"
#include "sim/cluster.h"

namespace eshuf::sim {
namespace {

constexpr uint64_t kTeams = 30;
constexpr uint64_t kFirstSmallRank = 10;
constexpr uint64_t kSweepingRank = 8;
constexpr int kSweepJobs = 12;
constexpr Duration kSpread = 4s;
constexpr Duration kPeak = 2s;
constexpr Duration kPause = 5s;
constexpr Duration kGiveUpAfter = 40s;
constexpr int kSlowness = 10;
constexpr uint64_t kUsefulForEachExtra = 20;
constexpr uint64_t kTasksForEachExtra = 200;

struct Options {
  uint64_t seed = 1;
  std::string fault = "none";
  bool verbose = false;
};

struct Tallies {
  Tally tasks;
  Tally pulls;
  Tally connections;
};

Tally TallyIn(std::string_view metrics, std::string_view name) {
  const auto value = [&](std::string_view kind) {
    const std::string series = fmt::format("eshuf_{}_total{{kind=\"{}\"}} ", name, kind);
    const size_t start = metrics.find(series);
    CHECK(start != std::string_view::npos);
    return static_cast<uint64_t>(std::stod(std::string(metrics.substr(start + series.size(), 32))));
  };
  return {.useful = value("useful"), .extra = value("extra")};
}

// Team k has a dataset of 1/k^2 of the bed's size, and submits two seeds. One team sweeps more.
class Crowd {
 public:
  Crowd(World& world, Options options)
      : world_(&world),
        options_(std::move(options)),
        bed_(BedNamed("crowd")),
        cluster_(world, bed_.cluster),
        admin_(cluster_.client, cluster_.Api()) {
    cluster_.client.Start(Run());
  }
  ~Crowd() { cluster_.client.Kill(); }

 private:
  Task<> Run() {
    Host& host = cluster_.client;
    co_await host.Sleep(2s);
    for (uint64_t rank = 1; rank <= kTeams; ++rank) co_await AddTeam(rank);
    const double alone_seconds = co_await TimeJob(teams_.front(), "admin/data-1", "alone");
    const Tallies before = co_await ReadTallies(10s);

    const Instant began = world_->now();
    TaskGroup fault(host);
    fault.Spawn(Strike());
    const bool ended = (co_await Try(Within(host, kGiveUpAfter, "the mix", SubmitAll()))).ok();
    const double seconds = Seconds(world_->now() - began);
    const double ideal = alone_seconds * static_cast<double>(bytes_) / bed_.job_bytes;
    fmt::print("{} jobs in {:.1f} s, {:.2f} times the ideal\n", jobs_, seconds, seconds / ideal);
    std::ranges::sort(small_seconds_);
    if (!small_seconds_.empty()) {
      fmt::print("small jobs: {:.2f} s in the median, and {:.2f} s at most\n",
                 small_seconds_[small_seconds_.size() / 2], small_seconds_.back());
    }
    const Tallies after = co_await ReadTallies(2 * kHeartbeatInterval);
    Judge("tasks", before.tasks, after.tasks);
    Judge("pulls", before.pulls, after.pulls);
    Judge("connections", before.connections, after.connections);
    if (!ended) world_->Fail("only {} jobs have committed", jobs_);
    world_->Stop();
  }

  Task<> AddTeam(uint64_t rank) {
    const std::string name = fmt::format("team-{}", rank);
    const std::string dataset = fmt::format("data-{}", rank);
    co_await AddDataset(admin_, dataset, bed_.job_bytes / rank / rank,
                        DivideUp(bed_.blocks, rank * rank));
    const nlohmann::json request{{"name", name}};
    ApiOptions options = cluster_.Api();
    options.token = (co_await admin_.Post("/v1/teams", request)).at("token");
    teams_.emplace_back(cluster_.client, std::move(options));
    const HttpRequest share{.method = "PUT",
                            .path = fmt::format("/v1/datasets/{}/shares/{}", dataset, name)};
    co_await admin_.Send(share);
  }

  Task<> SubmitAll() {
    std::vector<uint64_t> ranks(kSweepJobs, kSweepingRank);
    for (uint64_t turn = 0; turn < 2 * kTeams; ++turn) ranks.push_back(1 + (turn % kTeams));
    co_await ForEach(cluster_.client, ranks.size(), ranks.size(),
                     [&](size_t turn) { return Submit(ranks[turn], turn); });
  }

  Task<> Submit(uint64_t rank, size_t seed) {
    const bool small = rank >= kFirstSmallRank;
    co_await cluster_.client.Sleep(world_->dice().UpTo(small ? kSpread : 50ms));
    const double seconds = co_await TimeJob(teams_[rank - 1], fmt::format("admin/data-{}", rank),
                                            std::to_string(seed));
    if (small) small_seconds_.push_back(seconds);
    bytes_ += bed_.job_bytes / rank / rank;
    ++jobs_;
  }

  Task<> Strike() {
    co_await cluster_.client.Sleep(kPeak);
    world_->Log("fault", options_.fault, "");
    std::vector<Server*> paused;
    if (options_.fault == "dead_and_slow") {
      for (Server& worker : cluster_.machines[0].workers) worker.Halt(false);
      cluster_.machines[1].workers.front().disk.hardware->cores.slowness = kSlowness;
    } else if (options_.fault == "third_paused") {
      paused = cluster_.Workers();
      paused.resize(paused.size() / 3);
    } else if (options_.fault == "coordinators_paused") {
      for (Server& coordinator : cluster_.coordinators) paused.push_back(&coordinator);
    }
    for (Server* server : paused) ++server->process.pauses;
    co_await cluster_.client.Sleep(kPause);
    for (Server* server : paused) --server->process.pauses;
  }

  Task<Tallies> ReadTallies(Duration after) {
    co_await cluster_.client.Sleep(after);
    const HttpRequest request{.method = "GET", .path = "/metrics"};
    const std::string metrics = (co_await admin_.Send(request)).body;
    co_return Tallies{.tasks = TallyIn(metrics, "tasks"),
                      .pulls = TallyIn(metrics, "pulls"),
                      .connections = TallyIn(metrics, "connections")};
  }

  void Judge(std::string_view what, Tally before, Tally after) {
    const uint64_t useful = after.useful - before.useful;
    const uint64_t extra = after.extra - before.extra;
    fmt::print("{}: {} useful, {} extra\n", what, useful, extra);
    const uint64_t most = useful / (what == "tasks" ? kTasksForEachExtra : kUsefulForEachExtra);
    if (options_.fault != "none" || (useful > 0 && extra <= most)) return;
    world_->Fail("without a fault, {} extra {} came beside {} useful ones", extra, what, useful);
  }

  World* world_;
  Options options_;
  Bed bed_;
  Cluster cluster_;
  ApiClient admin_;
  std::deque<ApiClient> teams_;
  uint64_t jobs_ = 0;  // Committed. So is the next.
  uint64_t bytes_ = 0;
  std::vector<double> small_seconds_;
};

int Main(int argc, char** argv) {
  Options options;
  CLI::App app("Counts the extra work that a crowd of jobs causes, and times it in virtual time.");
  app.add_option("--seed", options.seed)->capture_default_str();
  app.add_option("--fault", options.fault, "Strikes at the peak")
      ->capture_default_str()
      ->check(CLI::IsMember({"none", "dead_and_slow", "third_paused", "coordinators_paused"}));
  app.add_flag("--verbose", options.verbose, "Print every process's log");
  CLI11_PARSE(app, argc, argv);

  mallopt(M_TRIM_THRESHOLD, kGiB);
  World world(options.seed, options.verbose);
  const Crowd crowd(world, options);
  return world.RunAsProgram();
}

}  // namespace
}  // namespace eshuf::sim

int main(int argc, char** argv) { return eshuf::sim::Main(argc, argv); }
