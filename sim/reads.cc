#include "sim/reads.h"

#include <zlib.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "cluster/client/read/job.h"

namespace eshuf::sim {
namespace {

constexpr Duration kOutageMax = 40s;

// Each step makes several calls. Where they are slow, a read of many more steps would not end in
// time even on a healthy cluster.
uint64_t StepsMax(const ClusterPlan& cluster) {
  return std::max<uint64_t>(256, 10s / (cluster.compute.offload + (3 * cluster.links.delay)));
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

std::string ShardNamed(uint64_t shard) { return fmt::format("shard-{:05}.txt", shard); }

Task<> ReadManifest(Reading reading) {
  const ExpectedEpoch& expected = reading.expected;
  const nlohmann::json manifest = co_await reading.api.Get(JobPath(reading.job, "manifest"));
  const uint64_t records = expected.numbers.size();
  nlohmann::json shards = nlohmann::json::array();
  for (uint64_t shard = 0; shard < expected.shards; ++shard) {
    const std::string_view bytes = expected.Shards(shard, shard + 1);
    const uLong crc = crc32(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
    shards.push_back({{"name", ShardNamed(shard)},
                      {"records", std::ranges::count(bytes, '\n')},
                      {"bytes", bytes.size()},
                      {"crc32", fmt::format("{:08x}", crc)}});
  }
  Require(reading, manifest.at("records") == records && manifest.at("shards") == shards,
          "the manifest");
}

// As curl would: a holder that fails is not replaced, but the body is never wrong or short.
Task<> ReadShardByHttp(Reading reading) {
  const uint64_t shard = reading.world.dice().Below(reading.expected.shards);
  HttpRequest request{.method = "GET", .path = JobPath(reading.job, "shards/" + ShardNamed(shard))};
  HttpResponse response = co_await reading.api.Send(request);
  if (response.status == 307) {
    const std::string location(HeaderOf(response.headers, "location"));
    const size_t path = location.find('/', std::string_view("http://").size());
    request.path = location.substr(path);
    Result<HttpResponse> sent =
        co_await Try(reading.api.http().Send(location.substr(0, path), request, kDefaultPatience));
    if (!sent.ok() || sent.value().status == 503 ||
        (sent.value().status == 403 && reading.world.time_was_in_doubt)) {
      reading.world.Count("path_redirect_failed");
      co_return;
    }
    response = std::move(sent.value());
    if (response.status != 200) throw ErrorOf(response);
  }
  Require(reading, response.body == reading.expected.Shards(shard, shard + 1), "a shard by HTTP");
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

Task<> ReadAnyhow(Reading reading) {
  const auto read =
      reading.world.dice().OneOf({ReadWhole, ReadRecords, ReadManifest, ReadShardByHttp});
  return read(std::move(reading));
}

}  // namespace eshuf::sim
