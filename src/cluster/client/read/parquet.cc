#include "cluster/client/read/parquet.h"

#include <memory>
#include <utility>
#include <vector>

#include "records/output/parquet_shards.h"
#include "records/output/shard_check.h"
#include "records/output/shared_output.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

class ParquetStream {
 public:
  ParquetStream(JobReader& job, JobReader::ByteSink sink)
      : host_(&job.reader().host()),
        sink_(std::move(sink)),
        writer_(ParquetWriter::Open(job.layout().epoch().format().header(), PageCodec::kSnappy,
                                    host_->cores(), file_)) {}

  [[nodiscard]] uint32_t rows_crc() const { return rows_crc_; }

  Task<> Add(const Portion& portion) {
    co_await host_->Offload([&] {
      rows_crc_ = Crc32(portion.bytes, rows_crc_);
      writer_->Append(portion.bytes, portion.Sizes());
    });
    co_await Drain();
  }

  Task<> Finish() {
    co_await host_->Offload([&] { writer_->Finish(); });
    co_await Drain();
  }

 private:
  Task<> Drain() {
    if (!file_.bytes.empty()) co_await sink_(file_.bytes);
    file_.bytes.clear();
  }

  Host* host_;
  JobReader::ByteSink sink_;
  FileInMemory file_;
  std::unique_ptr<ParquetWriter> writer_;
  uint32_t rows_crc_ = 0;
};

}  // namespace

Task<> ReadParquetShards(JobReader& job, uint64_t begin, uint64_t end, JobReader::ByteSink sink) {
  ParquetStream stream(job, std::move(sink));
  co_await job.ReadRecords(job.layout().ShardPosition(begin), job.layout().ShardPosition(end),
                           std::bind_front(&ParquetStream::Add, &stream));
  job.CheckCrc(begin, end, stream.rows_crc());
  co_await stream.Finish();
}

Task<bool> ExportParquet(JobReader& job, ParquetExport request, ByteCounter progress) {
  Host& host = job.reader().host();
  const std::string& folder = request.folder;
  const pb::OutputPlan plan = job.layout().MakeOutputPlan(request.zstd);
  const std::string manifest = ManifestJson(job.layout().MakeManifest());
  const auto is_own = [&](uint64_t shard) { return shard % request.parts == request.part; };
  std::vector<uint64_t> missing;
  const auto look = [&] {
    const std::vector<uint64_t> stamps = BeginSharedOutput(folder, plan, manifest);
    missing.clear();
    for (uint64_t shard = 0; shard < stamps.size(); ++shard) {
      if (stamps[shard] == 0) missing.push_back(shard);
    }
  };
  co_await host.Offload([&] {
    look();  // First, since it refuses a folder that holds something else.
    DiscardDamagedParquet(folder, plan, job.layout().MakeManifest(), is_own);
    look();
  });
  std::erase_if(missing, std::not_fn(is_own));
  const ShardCommitter commit = std::bind_front(CommitSharedShard, folder);
  co_await job.WriteShards(missing, folder, request.zstd, std::move(progress), commit);
  co_await host.Offload(look);
  if (!missing.empty() && request.parts > 1) co_return false;
  co_await host.Offload([&] { FinishSharedOutput(folder, plan, manifest); });
  co_return true;
}

}  // namespace eshuf
