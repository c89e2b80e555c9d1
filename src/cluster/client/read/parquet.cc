#include "cluster/client/read/parquet.h"

#include <memory>
#include <utility>
#include <vector>

#include "records/output/parquet_shards.h"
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
      writer_->Append(portion.bytes, portion.sizes);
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

// It ends after a look at which each of this part's shards is one that it has written or read.
// Returns whether the folder is finished.
Task<bool> ExportPart(JobReader& job, const ParquetExport& request, SharedOutput& output,
                      const ByteCounter& progress) {
  Host& host = job.reader().host();
  const auto is_own = [&](uint64_t shard) { return shard % request.parts == request.part; };
  std::vector<char> written(job.layout().shards());  // Several threads set these.
  const ShardCommitter commit = [&](const pb::WrittenShard& shard, FileWriter& file) {
    written[shard.shard()] = static_cast<char>(output.claim().CommitShard(shard, file));
  };
  for (int rounds = 0;; ++rounds) {
    std::vector<uint64_t> stamps;
    co_await host.Offload([&] {
      do {
        stamps = output.Look();
      } while (output.DiscardDamagedParquet(
          stamps, [&](uint64_t shard) { return is_own(shard) && written[shard] == 0; }));
    });
    std::vector<uint64_t> missing;
    for (uint64_t shard = 0; shard < stamps.size(); ++shard) {
      if (stamps[shard] == 0) missing.push_back(shard);
    }
    if (missing.empty()) break;
    std::erase_if(missing, std::not_fn(is_own));
    if (missing.empty()) co_return false;
    if (rounds == kRoundsOfWritingMax) {
      throw Error(ErrorKind::kInvalid, "{}: shard {} does not stay written", request.folder,
                  missing.front());
    }
    co_await job.WriteShards(missing, request.folder, request.zstd, progress, commit);
  }
  co_await host.Offload([&] { output.Finish(); });
  co_return true;
}

}  // namespace

Task<> ReadParquetShards(JobReader& job, uint64_t begin, uint64_t end, JobReader::ByteSink sink) {
  ParquetStream stream(job, std::move(sink));
  co_await job.ReadRecords(job.layout().ShardPosition(begin), job.layout().ShardPosition(end),
                           std::bind_front(&ParquetStream::Add, &stream), Rows::kUnwanted);
  job.CheckCrc(begin, end, stream.rows_crc());
  co_await stream.Finish();
}

Task<bool> ExportParquet(JobReader& job, ParquetExport request, ByteCounter progress) {
  Host& host = job.reader().host();
  SharedOutput output(request.folder, job.layout().MakeOutputPlan(request.zstd),
                      job.layout().MakeManifest());
  for (int tries = 0;; ++tries) {
    Result<bool> finished = co_await Try(ExportPart(job, request, output, progress));
    if (finished.ok()) co_return finished.value();
    co_await host.Offload([&] { output.PrepareRetry(finished.error(), tries); });
  }
}

}  // namespace eshuf
