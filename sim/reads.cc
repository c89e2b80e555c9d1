#include "sim/reads.h"

#include <zlib.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <utility>

#include "cluster/client/read/job.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"

namespace eshuf::sim {
namespace {

constexpr Duration kOutageMax = 40s;
constexpr Duration kStepsTime = 10s;

// Each step makes several calls. Where they are slow, a read of many more steps would not end in
// time even on a healthy cluster.
uint64_t StepsMax(const ClusterPlan& cluster) {
  return std::max<uint64_t>(256,
                            kStepsTime / (cluster.compute.offload + (3 * cluster.links.delay)));
}

Task<std::unique_ptr<JobReader>> OpenReader(Reading& reading) {
  Dice& dice = reading.world.dice();
  const uint64_t lane_bytes_min = reading.expected.bytes.size() / StepsMax(reading.cluster);
  return JobReader::Open(reading.api, reading.job,
                         {.patience = kOutageMax,
                          .lane_bytes = std::max(16 * kKiB * dice.Between(1, 4), lane_bytes_min),
                          .lanes = dice.Between(1, 3)});
}

void Require(Reading& reading, bool holds, std::string_view what) {
  if (!holds) reading.world.Fail("wrong answer: {} of job {}", what, reading.job);
}

// Takes `bytes` off the front of `left`.
Task<> Match(Reading& reading, std::string_view bytes, std::string_view& left) {
  Require(reading, left.starts_with(bytes), "the bytes");
  left.remove_prefix(std::min(bytes.size(), left.size()));
  co_return;
}

Task<> ReadRecords(Reading reading) {
  const std::vector<uint64_t>& numbers = reading.expected.numbers;
  uint64_t position = reading.world.dice().Between(0, numbers.size());
  const uint64_t end = reading.world.dice().Between(position, numbers.size());
  std::string_view left = reading.expected.Slice(position, end);
  const PortionSink sink = [&](const Portion& portion) {
    for (const RecordRow& row : portion.rows) {
      Require(reading, position < end && row.number == numbers[position], "a record's number");
      ++position;
    }
    return Match(reading, portion.bytes, left);
  };
  const std::unique_ptr<JobReader> reader = co_await OpenReader(reading);
  co_await reader->ReadRecords(position, end, sink);
  Require(reading, left.empty() && position == end, "the number of records");
}

uint32_t CrcOf(std::string_view bytes) {
  return crc32(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
}

std::string ShardNamed(const Reading& reading, uint64_t shard) {
  return fmt::format("shard-{:05}.{}", shard, reading.expected.json ? "jsonl" : "txt");
}

Task<> ReadManifest(Reading reading) {
  const ExpectedEpoch& expected = reading.expected;
  const nlohmann::json manifest = co_await reading.api.Get(JobPath(reading.job, "manifest"));
  const uint64_t records = expected.numbers.size();
  nlohmann::json shards = nlohmann::json::array();
  for (uint64_t shard = 0; shard < expected.shards; ++shard) {
    const std::string_view bytes = expected.Shards(shard, shard + 1);
    shards.push_back({{"name", ShardNamed(reading, shard)},
                      {"records", std::ranges::count(bytes, '\n')},
                      {"bytes", bytes.size()},
                      {"crc32", fmt::format("{:08x}", CrcOf(bytes))}});
  }
  Require(reading, manifest.at("records") == records && manifest.at("shards") == shards,
          "the manifest");
}

// No value if the worker fails in a way after which a reader turns to another.
Task<std::optional<std::string>> AskWorker(Reading& reading, std::string url, HttpRequest request) {
  Result<HttpResponse> sent = co_await Try(reading.api.http().Send(url, request, kDefaultTimeout));
  if (!sent.ok() || sent.value().status == 503 ||
      (sent.value().status == 403 && reading.world.time_was_in_doubt)) {
    reading.world.Count("path_worker_failed_a_reader");
    co_return std::nullopt;
  }
  if (sent.value().status != 200) throw ErrorOf(sent.value());
  co_return std::move(sent.value().body);
}

// As curl would: a holder that fails is not replaced, but the body is never wrong or short.
Task<> ReadShardByHttp(Reading reading) {
  const uint64_t shard = reading.world.dice().Below(reading.expected.shards);
  HttpRequest request{.method = "GET",
                      .path = JobPath(reading.job, "shards/" + ShardNamed(reading, shard))};
  HttpResponse response = co_await reading.api.Send(request);
  std::optional<std::string> body = std::move(response.body);
  if (response.status == 307) {
    const std::string location(HeaderOf(response.headers, "location"));
    const size_t path = location.find('/', std::string_view("http://").size());
    request.path = location.substr(path);
    body = co_await AskWorker(reading, location.substr(0, path), request);
  }
  Require(reading, !body || body == reading.expected.Shards(shard, shard + 1), "a shard by HTTP");
}

// The first kRanks ranks of a training run, each of which takes `run` positions of every `stride`.
struct Slices {
  static constexpr uint64_t kRanks = 6;

  std::string url;
  std::string path;
  bool relayed = false;
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t run = 0;
  uint64_t stride = 0;
  bool worker_failed = false;  // No later rank then waits for it too.
};

Task<> ReadSlice(Reading& reading, Slices& slices, uint64_t rank) {
  if (slices.worker_failed) co_return;
  HttpRequest request{.method = "GET",
                      .path = slices.path,
                      .query = {{"begin", std::to_string(slices.begin)},
                                {"end", std::to_string(slices.end)},
                                {"offset", std::to_string(rank * slices.run)},
                                {"run", std::to_string(slices.run)},
                                {"stride", std::to_string(slices.stride)}}};
  if (slices.relayed) {
    request.query["band"] =
        fmt::format("{},{},0,{}", slices.begin, slices.end, Slices::kRanks * slices.run);
  }
  const std::optional<std::string> body = co_await AskWorker(reading, slices.url, request);
  slices.worker_failed |= !body;
  if (!body) co_return;
  std::string expected;
  std::string records;
  for (uint64_t position = slices.begin; position < slices.end; ++position) {
    if (position % slices.stride / slices.run != rank) continue;
    const std::string_view record = reading.expected.Slice(position, position + 1);
    AppendAs(expected, static_cast<uint32_t>(record.size()));
    records += record;
  }
  expected += records;
  AppendAs(expected, CrcOf(expected));
  Require(reading, body == expected, slices.relayed ? "a relayed slice" : "a rank's slice");
  reading.world.Count(slices.relayed ? "slices_relayed" : "slices_read");
}

// From a relay if there is one, and else from one holder. There are few shapes of windows, so that
// different readers often meet in a worker's caches.
Task<> ReadAsRanks(Reading reading) {
  constexpr uint64_t kWindow = 240;
  Dice& dice = reading.world.dice();
  const uint64_t records = reading.expected.numbers.size();
  const uint64_t begin = dice.Percent(50) ? 0 : dice.Between(0, records) / kWindow * kWindow;
  const HttpRequest request{.method = "GET",
                            .path = JobPath(reading.job, "segments"),
                            .query = {{"position", std::to_string(begin)}, {"relay", "0"}}};
  const nlohmann::json listing = co_await reading.api.SendForJson(request);
  Require(reading, listing.at("segments").empty() == (begin == records), "the list of segments");
  if (listing.at("segments").empty()) co_return;
  const nlohmann::json& segment = listing.at("segments").front();
  const bool relayed = !listing.at("relay").is_null();
  Slices slices{
      .url = relayed ? listing.at("relay").at("url") : segment.at("holders").at(0),
      .path = listing.at("path"),
      .relayed = relayed,
      .begin = begin,
      .end = std::min(begin + kWindow, relayed ? records : segment.at("end").get<uint64_t>()),
      .run = dice.OneOf({1U, 2U, 2U, 2U}),
      .stride = dice.OneOf({12U, 12U, 12U, 50U})};
  co_await ForEach(reading.api.host(), Slices::kRanks, dice.Between(1, Slices::kRanks),
                   [&](size_t rank) { return ReadSlice(reading, slices, rank); });
}

}  // namespace

Task<> ReadWhole(Reading reading) {
  std::string_view left = reading.expected.bytes;
  const JobReader::ByteSink sink = [&](std::string_view got) { return Match(reading, got, left); };
  const std::unique_ptr<JobReader> reader = co_await OpenReader(reading);
  co_await reader->ReadShards(0, reading.expected.shards, sink);
  Require(reading, left.empty(), "the length");
  if (reader->layout().segments().size() > 1) reading.world.Count("path_many_segments_read");
}

// With one lane, a step's bytes cross the holder's link and then the reader's.
Duration WholeReadMax(const ExpectedEpoch& expected, const ClusterPlan& cluster) {
  const Duration on_one_link =
      Duration(1s) * expected.bytes.size() / cluster.links.bytes_per_second;
  return 2 * (kStepsTime + (2 * on_one_link));
}

Task<> ReadAnyhow(Reading reading) {
  const auto read = reading.world.dice().OneOf(
      {ReadWhole, ReadRecords, ReadManifest, ReadShardByHttp, ReadAsRanks});
  return read(std::move(reading));
}

}  // namespace eshuf::sim
