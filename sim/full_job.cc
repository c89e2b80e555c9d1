// Drives the bookkeeping of a job of 15 GB a worker through a real coordinator, with stand-ins for
// the workers, and prints what each step costs the coordinator. See docs/internals/simulator.md.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <nlohmann/json.hpp>

#include "cluster/client/load/session.h"
#include "cluster/client/read/job.h"
#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/load_proofs.h"
#include "runtime/base/checksum.h"
#include "sim/cluster.h"
#include "sim/meter.h"
#include "sim/stand_in.h"

namespace eshuf::sim {
namespace {

constexpr uint64_t kRecordsPerWorker = 50'000'000;
constexpr uint64_t kBlockRecords =
    WorkerMemory{kStandInMemoryBytes}.BlockBytes() / kStandInRecordBytes;
constexpr size_t kPartsAtOnce = 32;
constexpr int kCopies = 3;
constexpr Duration kKillAfter = 18s;  // All runs have been made by then, and some segments.

class FullJob {
 public:
  FullJob(World& world, uint32_t workers)
      : world_(&world),
        cluster_(world, {.machines = 0,
                         .coordinators = 1,
                         .links = {.bytes_per_second = 1'200'000'000},
                         .compute = {.offload = 10us, .cores = 8}}),
        coordinator_(&cluster_.coordinators.front()),
        api_(cluster_.client, cluster_.Api()) {
    for (uint32_t index = 0; index < workers; ++index) {
      workers_.emplace_back(cluster_.client, commons_, fmt::format("client:{}", 10'000 + index),
                            coordinator_->Address(kRpcPort));
    }
    StartMeter(world, coordinator_->process);
    cluster_.client.Start(Run());
  }
  ~FullJob() { cluster_.client.Kill(); }

 private:
  Task<> Run() {
    Host& host = cluster_.client;
    co_await host.Sleep(2s);
    fmt::print("{:28}{:>9}{:>9}{:>13}{:>10}{:>11}{:>10}\n", "step", "seconds", "CPU s",
               "longest turn", "messages", "bytes", "heap");
    co_await Measure("idle", host.Sleep(10s));
    co_await Measure("load, a part a worker",
                     ForEach(host, workers_.size(), kPartsAtOnce,
                             [this](size_t part) { return AddPart(part); }));
    co_await Measure("idle, checking the dataset", host.Sleep(10s));
    co_await Measure("job", Shuffle("first"));
    co_await Measure("manifest and plan", Describe());
    co_await Measure("job with a worker killed", Race(host, Shuffle("second"), KillOne()));
    if (!killed_) world_->Fail("the job ended before the worker was killed");
    co_await Measure("healing", Heal());
    fmt::print("\n{}connections at once: {}\n", facts_,
               coordinator_->process.network().streams_open_max);
    world_->Stop();
  }

  Task<> Measure(std::string_view name, Task<> step) {
    FakeNetwork& network = coordinator_->process.network();
    network.writes = network.bytes = 0;
    ReadMeter();
    const Instant began = world_->now();
    co_await step;
    const Usage usage = ReadMeter();
    fmt::print("{:28}{:9.1f}{:9.2f}{:13.3f}{:10}{:>11}{:>10}\n", name,
               Seconds(world_->now() - began), Seconds(usage.cpu), Seconds(usage.longest_turn),
               network.writes, FormatSize(network.bytes), FormatSize(usage.heap_bytes_max));
    static_cast<void>(std::fflush(stdout));
    for (const auto& [what, count] : std::exchange(commons_.counts, {})) {
      facts_ += fmt::format("{}: {}: {}\n", name, what, count);
    }
  }

  // As the uploader places them: first copies in turn, and the others by chance.
  void Place(pb::LoadedBlock& loaded, const LoadProofs& proofs) {
    pb::Blob& blob = *loaded.mutable_block()->mutable_blob();
    for (size_t next = next_home_++; blob.holders_size() < kCopies; next = world_->dice().Next()) {
      StandIn& worker = workers_[next % workers_.size()];
      if (std::ranges::count(blob.holders(), worker.id()) > 0) continue;
      worker.Hold(blob);
      blob.add_holders(worker.id());
      loaded.add_receipts(proofs.Copy(blob, worker.id(), /*state=*/worker.id()));
    }
  }

  Task<> AddPart(size_t part) {
    pb::UploadRequest request;
    request.set_dataset("full");
    request.set_part(part);
    request.set_parts(workers_.size());
    UploadSession session(api_, request);
    co_await session.Renew();
    const OwnerId upload(session.request().upload());
    const LoadProofs proofs(kSecret, upload);

    pb::BlockList list;
    for (uint64_t first = 0; first < kRecordsPerWorker; first += kBlockRecords) {
      const uint64_t records = std::min(kBlockRecords, kRecordsPerWorker - first);
      pb::LoadedBlock& loaded = *list.add_blocks();
      pb::Block& block = *loaded.mutable_block();
      block.mutable_digest()->set_records(records);
      block.mutable_digest()->set_bytes(records * kStandInRecordBytes);
      // Parts must differ. Each pair's marks cancel, since the stand-ins' segments have none.
      if (first == 0 && (part ^ 1) < workers_.size()) {
        block.mutable_digest()->set_weighted(part % 2 == 0 ? part + 1 : -part);
      }
      block.mutable_blob()->set_size(records * (kStandInRecordBytes + sizeof(uint32_t)));
      block.mutable_blob()->set_crc(world_->dice().Next());
      NameBlock(block, upload, fmt::format("{}-{}", part, list.blocks_size() / 8), first % 8);
      Place(loaded, proofs);
    }
    CountRecords(list, fmt::format("/data/part-{:05}.txt", part), kRecordsPerWorker);

    const std::string bytes = list.SerializeAsString();
    pb::LoadedBlock stored;
    stored.mutable_block()->mutable_blob()->set_size(bytes.size());
    stored.mutable_block()->mutable_blob()->set_crc(Crc32(bytes));
    NameBlock(*stored.mutable_block(), upload, "list", part);
    Place(stored, proofs);
    commons_.documents[stored.block().blob().name()] = bytes;
    commons_.counts["blocks"] += list.blocks_size();
    pb::PartSummary summary;
    summary.mutable_format()->set_name("lines");
    summary.mutable_format()->set_extension("txt");
    *summary.mutable_digest() = DigestOf(list);
    const pb::SealReply reply = co_await session.Seal(summary, stored);
    CHECK(!reply.copies_missing());
    if (reply.parts_missing() == 0) co_await session.Join(true);
  }

  Task<> Shuffle(std::string seed) {
    const nlohmann::json request{{"datasets", {"full"}}, {"seed", std::move(seed)}};
    nlohmann::json job = co_await api_.Post("/v1/jobs", request);
    job_ = job.at("job");
    const HttpRequest wait{.method = "GET", .path = "/v1/jobs/" + job_, .query = {{"wait", "10"}}};
    while (job.at("state") == "queued" || job.at("state") == "running") {
      job = co_await api_.SendForJson(wait);
    }
    if (job.at("state") != "committed") world_->Fail("{}", job.dump());
  }

  Task<> Describe() {
    for (const std::string_view what : {"manifest", "plan"}) {
      HttpRequest request{.method = "GET", .path = JobPath(job_, what)};
      const HttpResponse response = co_await api_.Send(std::move(request));
      commons_.counts[fmt::format("bytes in the {}", what)] = response.body.size();
    }
    Catalog catalog(cluster_.client, cluster_.etcd.store);
    const StoredJob job = (co_await catalog.jobs.Get(JobId(StoredId(job_)))).value();
    const StoredDataset dataset = co_await catalog.datasets.Get(OwnerId(job->datasets(0).id()));
    commons_.counts["records"] = job->records();
    commons_.counts["shards"] = job->shards();
    commons_.counts["bytes in the epoch's document"] = job->document().size();
    commons_.counts["bytes in the dataset's document"] = dataset->contents().document().size();
  }

  Task<> KillOne() {
    co_await cluster_.client.Sleep(kKillAfter);
    workers_.back().Kill();
    killed_ = true;
    co_await Forever();
  }

  Task<> Heal() {
    nlohmann::json report;
    do {
      co_await cluster_.client.Sleep(20s);
      report = co_await api_.Get("/v1/healing");
    } while (report.at("checked") != 3 || report.at("copies_missing") != 0 ||
             report.at("copies_away") != 0);
  }

  World* world_;
  Cluster cluster_;
  Server* coordinator_;
  ApiClient api_;
  StandInCommons commons_;
  std::deque<StandIn> workers_;
  size_t next_home_ = 0;
  bool killed_ = false;
  std::string job_;
  std::string facts_;
};

int Main(int argc, char** argv) {
  uint32_t workers = 800;
  bool verbose = false;
  CLI::App app("Runs a full job's bookkeeping, without its data.");
  app.add_option("--workers", workers, "Each has 50 million records")
      ->capture_default_str()
      ->check(CLI::Range(8, 10'000));
  app.add_flag("--verbose", verbose, "Print the coordinator's log");
  CLI11_PARSE(app, argc, argv);

  World world(1, verbose);
  FullJob job(world, workers);
  return world.RunAsProgram();
}

}  // namespace
}  // namespace eshuf::sim

int main(int argc, char** argv) { return eshuf::sim::Main(argc, argv); }
