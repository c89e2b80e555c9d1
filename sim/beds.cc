#include "sim/beds.h"

#include <cmath>
#include <memory>
#include <nlohmann/json.hpp>
#include <utility>

#include "runtime/base/bytes.h"
#include "sim/record_source.h"

namespace eshuf::sim {
namespace {

// A machine has a 19th of the data and of the speeds of a real one with eight workers of 64 MB.
Bed SmallWorkers() {
  return {.cluster = {.machines = 24,
                      .workers_per_machine = 3,
                      .coordinators = 3,
                      .worker_memory_bytes = 23'000'000,
                      .links = {.delay = 150us, .window_bytes = 256 * kKiB},
                      .compute = {.offload = 200us, .cores = 1},
                      .hardware = HardwareSpeeds{.link_bytes_per_second = 24'000'000,
                                                 .disk_bytes_per_second = 32'000'000,
                                                 .core_bytes_per_second = 100'000'000,
                                                 .core_bytes_per_message = 16'000,
                                                 .slice_bytes = 8 * kKiB,
                                                 .cached = true}},
          .job_bytes = 612'000'000,
          .blocks = 72 * 45};
}

// A machine has a 50th of the data of a real one with 2.4 GB, but a 12th of its speeds.
Bed LargeWorkers() {
  return {.cluster = {.machines = 16,
                      .coordinators = 3,
                      .worker_memory_bytes = 577'000'000,
                      .links = {.delay = 150us, .window_bytes = 256 * kKiB},
                      .compute = {.offload = 200us, .cores = 4},
                      .hardware = HardwareSpeeds{.link_bytes_per_second = 9'400'000,
                                                 .disk_bytes_per_second = 13'000'000,
                                                 .core_bytes_per_second = 200'000'000,
                                                 .core_bytes_per_message = 8000,
                                                 .slice_bytes = 8 * kKiB,
                                                 .cached = false}},
          .job_bytes = 768'000'000,
          .blocks = 16 * 72};
}

// A machine has a 40th of the data and of the speeds of a real one with 2 GB, and its memory for
// runs holds a tenth of that. The links allow 52 s.
Bed DeepWorkers() {
  Bed bed = LargeWorkers();
  bed.cluster.machines = 20;
  bed.cluster.worker_memory_bytes = 77'500'000;
  bed.cluster.links.window_bytes = 32 * kKiB;
  bed.cluster.compute.cores = 2;
  bed.cluster.hardware = HardwareSpeeds{.link_bytes_per_second = 913'000,
                                        .disk_bytes_per_second = 2'000'000,
                                        .core_bytes_per_second = 12'000'000,
                                        .core_bytes_per_message = 400,
                                        .slice_bytes = 4 * kKiB,
                                        .cached = false};
  bed.job_bytes = 1'000'000'000;
  bed.blocks = 20 * 140;
  return bed;
}

// As many workers to a machine as on a real one, and so few bytes that messages and connections
// take the share of the cores that they do among 800 workers.
Bed CrowdedWorkers() {
  Bed bed = SmallWorkers();
  bed.cluster.machines = 25;
  bed.cluster.workers_per_machine = 8;
  bed.cluster.hardware = HardwareSpeeds{.link_bytes_per_second = 24'000'000,
                                        .disk_bytes_per_second = 32'000'000,
                                        .core_bytes_per_second = 30'000'000,
                                        .core_bytes_per_message = 8000,
                                        .core_bytes_per_connection = 40'000,
                                        .slice_bytes = 16 * kKiB,
                                        .cached = true};
  bed.job_bytes = 200'000'000;
  bed.blocks = 1000;
  return bed;
}

// A sixth of the machines of the 800-worker bed, and an eighth of a worker's task memory, data and
// speeds. So a job has as few rounds of tasks, and as many of its blocks come from neighbours.
Bed SharedHosts() {
  Bed bed = SmallWorkers();
  bed.cluster.machines = 12;
  bed.cluster.workers_per_machine = 10;
  bed.cluster.host_cores = 4;
  bed.cluster.worker_memory_bytes = 32'000'000;
  bed.cluster.hardware = HardwareSpeeds{.link_bytes_per_second = 40'000'000,
                                        .disk_bytes_per_second = 60'000'000,
                                        .core_bytes_per_second = 140'000'000,
                                        .core_bytes_per_message = 16'000,
                                        .slice_bytes = 16 * kKiB,
                                        .cached = true};
  bed.job_bytes = 720'000'000;
  bed.blocks = 3600;
  return bed;
}

// A machine has a 16th of the blocks of a real one among 800 with 12 TB, and its link needs a tenth
// of the time for them.
Bed ManyMachines() {
  Bed bed = SmallWorkers();
  bed.cluster.machines = 800;
  bed.cluster.workers_per_machine = 1;
  bed.cluster.coordinators = 1;
  bed.cluster.hardware->link_bytes_per_second = 750'000;
  bed.job_bytes = 720'000'000;
  bed.blocks = 24'000;
  return bed;
}

}  // namespace

Bed BedNamed(std::string_view name) {
  if (name == "wide") return ManyMachines();
  if (name == "deep") return DeepWorkers();
  if (name == "crowd") return CrowdedWorkers();
  if (name == "shared") return SharedHosts();
  return name == "small" ? SmallWorkers() : LargeWorkers();
}

Records IncompressibleRecords(uint64_t bytes, uint64_t record_bytes) {
  Records records({.records = bytes / record_bytes, .record_bytes_max = 2 * record_bytes});
  Dice dice(bytes);
  for (char& byte : records.bytes) {
    if (byte != '\n') byte = static_cast<char>(dice.Between('\n' + 1, UINT8_MAX));
  }
  return records;
}

Records UnevenRecords(uint64_t bytes, uint64_t record_bytes_max) {
  constexpr double kBytesMin = 54.5;
  constexpr double kShape = 1.2;
  Records records({.records = 0});
  for (Dice dice(bytes); records.bytes.size() < bytes;) {
    const double fraction = static_cast<double>((dice.Next() >> 11) + 1) * 0x1p-53;
    const uint64_t size = std::min<uint64_t>(
        std::llround(kBytesMin * std::pow(fraction, -1 / kShape)), record_bytes_max);
    for (uint64_t done = 1; done < size; ++done) {
      records.bytes += static_cast<char>(dice.Between('\n' + 1, UINT8_MAX));
    }
    records.bytes += '\n';
    records.sizes.push_back(size);
    records.offsets.push_back(records.bytes.size());
  }
  return records;
}

Task<> AddDataset(ApiClient& api, std::string name, uint64_t bytes, uint64_t blocks,
                  uint64_t record_bytes) {
  const Records records = IncompressibleRecords(bytes, record_bytes);
  const DatasetPlan plan{
      .records = records.size(), .record_bytes_max = 2 * record_bytes, .blocks = blocks};
  const std::unique_ptr<BatchSource> source = MakeSource(records, plan, 0);
  AddOptions options{.dataset = std::move(name)};
  co_await AddFromSource(api, std::move(options), *source);
}

Task<double> TimeJob(ApiClient& api, std::string dataset, std::string seed, bool spare) {
  return TimeMixture(api, {std::move(dataset)}, std::move(seed), spare);
}

Task<double> TimeMixture(ApiClient& api, std::vector<std::string> datasets, std::string seed,
                         bool spare) {
  const Instant began = api.host().Now();
  const nlohmann::json request{
      {"datasets", std::move(datasets)}, {"seed", std::move(seed)}, {"spare", spare}};
  nlohmann::json job = co_await api.Post("/v1/jobs", request);
  const HttpRequest wait{.method = "GET",
                         .path = "/v1/jobs/" + job.at("job").get<std::string>(),
                         .query = {{"wait", "10"}}};
  while (job.at("state") == "queued" || job.at("state") == "running") {
    job = co_await api.SendForJson(wait);
  }
  if (job.at("state") != "committed") throw Error(ErrorKind::kInvalid, "{}", job.dump());
  co_return Seconds(api.host().Now() - began);
}

}  // namespace eshuf::sim
