// Drives the bookkeeping of jobs of full size through a real coordinator, with stand-ins for the
// workers, and prints what each step costs the coordinator. See docs/internals/simulator.md.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cluster/client/load/session.h"
#include "cluster/client/read/job.h"
#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/placement/place.h"
#include "cluster/protocol/digests.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/load_proofs.h"
#include "runtime/base/checksum.h"
#include "sim/cluster.h"
#include "sim/meter.h"
#include "sim/stand_in.h"

namespace eshuf::sim {
namespace {

constexpr uint64_t kBlockRecords =
    WorkerMemory{kStandInMemoryBytes}.BlockBytes() / kStandInRecordBytes;
constexpr size_t kPartsAtOnce = 32;
constexpr size_t kCopies = 3;

struct Size {
  uint32_t workers = 800;
  uint64_t gb_each = 15;
  uint32_t parts = 0;  // Of the load.
  uint32_t crowd = 0;  // Jobs at once.
  bool faults = true;

  [[nodiscard]] uint64_t PartRecords() const {
    return gb_each * 1'000'000'000 / kStandInRecordBytes * workers / parts;
  }

  // For one job, in which a worker sends all but its own share of its records.
  [[nodiscard]] Duration LinkTime() const {
    return 1us * (gb_each * 1'000'000'000 / kStandInBytesPerMicrosecond * (workers - 1) / workers);
  }
};

class FullJob {
 public:
  FullJob(World& world, const Size& size)
      : world_(&world),
        size_(size),
        cluster_(world, {.machines = 0,
                         .coordinators = 1,
                         .links = {.bytes_per_second = 1'200'000'000},
                         .compute = {.offload = 10us, .cores = 8}}),
        coordinator_(&cluster_.coordinators.front()),
        api_(cluster_.client, cluster_.Api()) {
    std::vector<Location> locations;
    for (uint32_t index = 0; index < size.workers; ++index) {
      const std::string address = fmt::format("client:{}", 10'000 + index);
      workers_.emplace_back(cluster_.client, commons_, address, coordinator_->Address(kRpcPort));
      locations.push_back(LocationNamed(address, ""));
    }
    topology_ = Topology(std::move(locations));
    copies_.resize(size.workers);
    StartMeter(world, coordinator_->process);
    cluster_.client.Start(Run());
  }
  ~FullJob() { cluster_.client.Kill(); }

 private:
  Task<> Run() {
    Host& host = cluster_.client;
    co_await host.Sleep(2s);
    fmt::print("The links allow a job {:.1f} s. Seconds leave out the coordinator's CPU time.\n\n",
               Seconds(size_.LinkTime()));
    fmt::print("{:28}{:>9}{:>9}{:>9}{:>9}{:>9}{:>10}{:>11}{:>10}\n", "step", "seconds", "CPU s",
               "on loop", "stall", "offload", "messages", "bytes", "heap");
    co_await Measure("idle", host.Sleep(10s));
    co_await Measure("load", ForEach(host, size_.parts, kPartsAtOnce,
                                     [this](size_t part) { return AddPart(part); }));
    co_await Measure("idle, checking the dataset", host.Sleep(10s));
    const Instant began = world_->now();
    co_await Measure("job", Shuffle("first"));
    const Duration job_time = world_->now() - began;
    co_await Measure("manifest and plan", Describe());
    if (size_.faults) {
      co_await Measure("job with a worker killed",
                       Race(host, Shuffle("second"), KillOne(job_time * 7 / 10)));
      if (!killed_) world_->Fail("the job ended before the worker was killed");
      co_await Measure("healing", Heal());
    }
    if (size_.crowd > 0) {
      co_await Measure("idle, making spares", host.Sleep(30s));
      co_await Measure(fmt::format("{} jobs at once", size_.crowd),
                       ForEach(host, size_.crowd, size_.crowd, [this](size_t index) {
                         return Shuffle(fmt::format("crowd-{}", index));
                       }));
    }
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
    fmt::print("{:28}{:9.1f}{:9.2f}{:9.2f}{:9.3f}{:9.3f}{:10}{:>11}{:>10}\n", name,
               Seconds(world_->now() - began), Seconds(usage.cpu), Seconds(usage.loop_cpu),
               Seconds(usage.longest_stall), Seconds(usage.longest_offload), network.writes,
               FormatSize(network.bytes), FormatSize(usage.heap_bytes_max));
    static_cast<void>(std::fflush(stdout));
    for (const auto& [what, count] : std::exchange(commons_.counts, {})) {
      facts_ += fmt::format("{}: {}: {}\n", name, what, count);
    }
  }

  void Place(pb::LoadedBlock& loaded, const LoadProofs& proofs) {
    pb::Blob& blob = *loaded.mutable_block()->mutable_blob();
    const StandInBlob copy(blob);
    std::vector<Location> holders;
    const auto bid = [this](size_t worker) { return Bid{.load = copies_[worker]}; };
    while (holders.size() < kCopies) {
      const CopyWanted wanted{
          .holders = holders, .set_size = kCopies, .chance = world_->dice().Next()};
      const std::optional<size_t> next =
          holders.empty() ? next_home_++ % workers_.size() : PlaceCopy(topology_, wanted, bid);
      CHECK(next.has_value());
      holders.push_back(topology_.locations()[*next]);
      ++copies_[*next];
      StandIn& worker = workers_[*next];
      worker.blobs().Hold(OwnerId(blob.owner()), copy);
      blob.add_holders(worker.id());
      loaded.add_receipts(proofs.Copy(blob, worker.id(), /*state=*/worker.id()));
    }
  }

  // Blocks have random digests, which take as much room as real ones. But those must cancel, since
  // the stand-ins' segments have none, and yet the parts must differ.
  [[nodiscard]] uint64_t MarkOfPart(size_t part) const {
    if ((part ^ 1) >= size_.parts) return 0;
    return part % 2 == 0 ? part + 1 : -part;
  }

  Task<> AddPart(size_t part) {
    pb::UploadRequest request;
    request.set_dataset("full");
    request.set_part(part);
    request.set_parts(size_.parts);
    UploadSession session(api_, request);
    co_await session.Renew();
    const OwnerId upload(session.request().upload());
    const LoadProofs proofs(kSecret, upload);

    pb::BlockList list;
    Digest all;
    for (uint64_t first = 0; first < size_.PartRecords(); first += kBlockRecords) {
      const uint64_t records = std::min(kBlockRecords, size_.PartRecords() - first);
      pb::LoadedBlock& loaded = *list.add_blocks();
      pb::Block& block = *loaded.mutable_block();
      Dice& dice = world_->dice();
      Digest digest{records, records * kStandInRecordBytes, dice.Next(), dice.Next()};
      if (first + records == size_.PartRecords()) {
        digest.sum = -all.sum;
        digest.weighted = MarkOfPart(part) - all.weighted - (digest.sum * first);
      }
      all.Append(digest);
      *block.mutable_digest() = ToMessage(digest);
      block.mutable_digest()->set_sequence(dice.Next() >> 4);
      block.mutable_blob()->set_size(records * (kStandInRecordBytes + sizeof(uint32_t)));
      block.mutable_blob()->set_crc(world_->dice().Next());
      NameBlock(block, upload, fmt::format("{}-{}", part, list.blocks_size() / 8),
                list.blocks_size() % 8);
      Place(loaded, proofs);
    }
    CountRecords(list, fmt::format("/data/part-{:05}.txt", part), size_.PartRecords());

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

  Task<> KillOne(Duration after) {
    co_await cluster_.client.Sleep(after);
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
  Size size_;
  Cluster cluster_;
  Server* coordinator_;
  ApiClient api_;
  StandInCommons commons_;
  std::deque<StandIn> workers_;
  Topology topology_;
  std::vector<int64_t> copies_;  // Of each worker.
  size_t next_home_ = 0;
  bool killed_ = false;
  std::string job_;
  std::string facts_;
};

int Main(int argc, char** argv) {
  Size size;
  bool verbose = false;
  CLI::App app("Runs a full job's bookkeeping, without its data.");
  app.add_option("--workers", size.workers, "Of 16 GB each")
      ->capture_default_str()
      ->check(CLI::Range(8, 10'000));
  app.add_option("--gb-each", size.gb_each, "Of records, for each worker")
      ->capture_default_str()
      ->check(CLI::Range(1, 1000));
  app.add_option("--parts", size.parts, "Of the load; by default one for each worker");
  app.add_option("--crowd", size.crowd, "At the end, run so many jobs at once");
  app.add_flag("!--no-faults", size.faults, "Kill no worker");
  app.add_flag("--verbose", verbose, "Print the coordinator's log");
  CLI11_PARSE(app, argc, argv);

  if (size.parts == 0) size.parts = size.workers;

  World world(1, verbose);
  FullJob job(world, size);
  return world.RunAsProgram();
}

}  // namespace
}  // namespace eshuf::sim

int main(int argc, char** argv) { return eshuf::sim::Main(argc, argv); }
