#include "cluster/client/read/job.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/reader/scattered_order.h"
#include "runtime/base/checksum.h"
#include "runtime/base/task_group.h"
#include "runtime/io/address.h"

namespace eshuf {
namespace {

// One file takes one thread's writes, so each core gets a file. Even few cores write several at
// once, since these lie on other workers.
constexpr size_t kLanesPerFile = 4;

constexpr size_t kLanesWanted = 32;

// A lane of compressed records holds their stored bytes beside the decoded ones, and so fetches
// under a third of its size. Such lanes are joined in pairs, if enough remain.
JobReaderOptions WithLanesFor(const pb::Epoch& epoch, JobReaderOptions options) {
  if (epoch.coding().ends().empty() || options.lanes < 2 * kLanesWanted) return options;
  options.lane_bytes *= 2;
  options.lanes /= 2;
  return options;
}

Task<> FetchPlan(ApiClient& api, std::string_view job, HttpQuery query, Patience& patience,
                 pb::ReadPlan& plan) {
  HttpRequest request{.method = "GET", .path = JobPath(job, "plan"), .query = std::move(query)};
  if (!plan.ParseFromString((co_await api.SendOnce(std::move(request), patience)).body)) {
    throw Error(ErrorKind::kUnavailable, "the coordinator's plan for job {} is damaged", job);
  }
}

pb::SegmentPage PageOf(pb::ReadPlan plan) {
  if (plan.has_page()) return std::move(*plan.mutable_page());
  pb::SegmentPage page;
  page.mutable_segments()->Swap(plan.mutable_epoch()->mutable_segments());
  page.mutable_holders()->Swap(plan.mutable_holders());
  return page;
}

}  // namespace

std::string JobPath(std::string_view job, std::string_view what) {
  return fmt::format("/v1/jobs/{}/{}", PercentEncode(job), what);
}

Task<std::unique_ptr<JobReader>> JobReader::Open(ApiClient& api, std::string job,
                                                 JobReaderOptions options) {
  HttpQuery query;
  if (options.with_input_digest) query["input"] = "1";
  pb::ReadPlan plan;
  Patience patience(api.host(), options.patience);
  const auto fetch = [&] { return FetchPlan(api, job, query, patience, plan); };
  co_await patience.Persist(fetch, std::bind_front(&ApiClient::reached, &api));
  std::set<std::string> hosts;
  if (options.is_own_host) {
    for (const pb::Peer& holder : plan.holders().live())
      hosts.insert(SplitAddress(holder.address()).host);
    co_await api.host().Offload([&] { std::erase_if(hosts, std::not_fn(options.is_own_host)); });
  }
  co_return std::make_unique<JobReader>(api, std::move(job), std::move(options), std::move(plan),
                                        hosts);
}

JobReader::JobReader(ApiClient& api, std::string job, JobReaderOptions options, pb::ReadPlan plan,
                     const std::set<std::string>& own_hosts)
    : api_(&api),
      job_(std::move(job)),
      options_(WithLanesFor(plan.epoch(), std::move(options))),
      input_digest_(plan.input()),
      layout_(std::make_shared<pb::Epoch>(plan.epoch())),
      rpc_(api.host(), plan.pass()),
      bulk_(api.host(), plan.pass()),
      reader_(rpc_, std::bind_front(&JobReader::Locate, this),
              {.job = JobId(plan.job()),
               .waits = true,
               .patience = options_.patience,
               .own_hosts = own_hosts,
               .bulk = &bulk_,
               .codebook = std::bind_front(&JobReader::OpenCodebook, this),
               .holders_decode = plan.holders_decode()}) {
  if (!own_hosts.empty()) bulk_.set_address(JoinAddress({.host = *own_hosts.begin()}));
  reader_.SetPage(PageOf(std::move(plan)));
}

// The first page is the whole epoch, so a part of it is asked for again only after a failure, or
// early.
Task<pb::SegmentPage> JobReader::Locate(pb::LocateSegments place) {
  HttpQuery query;
  if (place.failed() || place.early()) query["failed_at"] = std::to_string(place.position());
  if (place.early()) query["early"] = "1";
  pb::ReadPlan plan;
  co_await FetchPlan(*api_, job_, std::move(query), reader_.patience(), plan);
  rpc_.set_pass(plan.pass());
  bulk_.set_pass(plan.pass());
  co_return PageOf(std::move(plan));
}

Task<std::shared_ptr<const Codebook>> JobReader::OpenCodebook() {
  const Semaphore::Permit turn = co_await opening_codebook_.Acquire();
  const pb::Epoch& epoch = layout_.epoch();
  if (!codebook_) {
    codebook_ = std::make_shared<Codebook>(epoch.coding());
    for (const std::string& dictionary : epoch.dictionaries()) codebook_->Add(dictionary);
  }
  while (std::cmp_less(codebook_->size(), epoch.dictionary_places_size())) {
    const HttpQuery query{{"dictionaries_from", std::to_string(codebook_->size())}};
    pb::ReadPlan plan;
    co_await FetchPlan(*api_, job_, query, reader_.patience(), plan);
    for (const std::string& each : plan.dictionaries().dictionaries()) codebook_->Add(each);
  }
  co_return codebook_;
}

Task<> JobReader::ReadShards(uint64_t begin, uint64_t end, ByteSink sink) {
  const pb::Epoch& epoch = layout_.epoch();
  co_await sink(
      ShardHeader(epoch.format(), layout_.ShardPosition(end) - layout_.ShardPosition(begin)));

  uint32_t crc = 0;
  const Pages memory(options_.lanes * options_.lane_bytes);
  const Lanes lanes{.memory = memory.bytes(), .count = options_.lanes, .take_crcs = true};
  const PortionSink check_and_pass_on = [&](const Portion& portion) {
    crc = CombineCrc32(crc, portion.crc, portion.bytes.size());
    return sink(portion.bytes);
  };
  co_await StreamBytes(reader_, layout_.ShardByte(begin), layout_.ShardByte(end), lanes,
                       check_and_pass_on);
  CheckCrc(begin, end, crc);
  co_await sink(ShardTrailer(epoch.format()));
}

void JobReader::CheckCrc(uint64_t begin, uint64_t end, uint32_t crc) const {
  const pb::Epoch& epoch = layout_.epoch();
  uint32_t expected = 0;
  for (uint64_t shard = begin; shard < end; ++shard) {
    expected = CombineCrc32(expected, epoch.shards(shard).crc(), epoch.shards(shard).bytes());
  }
  if (crc != expected) {
    throw Error(ErrorKind::kCorrupt, "what was read of job {} differs from its manifest", job_);
  }
}

Task<> JobReader::ReadRecords(uint64_t begin, uint64_t end, PortionSink sink, Rows rows) {
  const Pages memory(options_.lanes * options_.lane_bytes);
  const Lanes lanes{.memory = memory.bytes(), .count = options_.lanes};
  co_await StreamRecords(reader_, begin, end, lanes, std::move(sink), rows);
}

Task<> JobReader::Download(OutputDraft& draft, bool zstd, ByteCounter progress) {
  std::vector<uint64_t> all(layout_.shards());
  std::iota(all.begin(), all.end(), 0);
  std::vector<pb::WrittenShard> written(all.size());
  const auto keep = [&](const pb::WrittenShard& shard, FileWriter& file) {
    file.Commit();
    written[shard.shard()] = shard;
  };
  co_await WriteShards(std::move(all), draft.folder(), zstd, std::move(progress), keep);
  co_await api_->host().Offload([&] { draft.Commit(layout_.MakeOutputPlan(zstd), written); });
}

Task<> JobReader::WriteShards(std::vector<uint64_t> shards, std::string folder, bool zstd,
                              ByteCounter progress, ShardCommitter commit) {
  if (shards.empty()) co_return;
  const size_t cores = std::min<size_t>(api_->host().cores(), shards.size());
  const size_t lanes = std::max(options_.lanes, cores * kLanesPerFile);
  MemoryPool pool(lanes * options_.lane_bytes);
  const size_t at_once = std::min(shards.size(), lanes / kLanesPerFile);
  const std::vector<uint64_t> order = ScatteredOrder(shards.size());
  co_await ForEach(api_->host(), shards.size(), at_once, [&](size_t i) {
    return WriteShard(layout_.MakeTarget(shards[order[i]], folder, zstd), at_once, pool, progress,
                      commit);
  });
}

Task<> JobReader::WriteShard(pb::ShardTarget target, size_t at_once, MemoryPool& pool,
                             const ByteCounter& progress, const ShardCommitter& commit) {
  const size_t lanes = pool.capacity() / options_.lane_bytes / at_once;
  const unsigned threads = std::max<size_t>(api_->host().cores() / at_once, 1);
  const MemoryPool::Grant memory = co_await pool.Take(lanes * options_.lane_bytes);
  co_await CopyShard(reader_, target, threads, {memory.bytes(), lanes}, progress, commit);
}

}  // namespace eshuf
