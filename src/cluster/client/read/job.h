// Reads a committed job straight from the workers that hold it, in parallel and in bounded memory.
// A read moves on to another copy when a holder fails, and waits for lost segments to be rebuilt.
// It either delivers every byte or throws.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/client/api_client.h"
#include "cluster/reader/layout.h"
#include "cluster/reader/reader.h"
#include "cluster/reader/streaming.h"
#include "records/output/output_draft.h"
#include "runtime/base/memory.h"
#include "runtime/base/task.h"
#include "runtime/net/parallel_rpc.h"
#include "runtime/net/rpc.h"

namespace eshuf {

struct JobReaderOptions {
  Duration patience = OutageTolerated();
  size_t lane_bytes = kMiB;
  size_t lanes = 64;
  bool with_input_digest = false;

  // Whether a host's name or address is this machine's. It may block, and may be left empty.
  std::function<bool(const std::string&)> is_own_host;
};

// Is told of bytes done since its last call.
using ByteCounter = std::function<void(uint64_t)>;

// "/v1/jobs/JOB/WHAT".
std::string JobPath(std::string_view job, std::string_view what);

class JobReader {
 public:
  // The view lasts until the sink returns.
  using ByteSink = std::function<Task<>(std::string_view)>;

  // Throws kConflict unless the job is committed, and kNotFound if there is none.
  static Task<std::unique_ptr<JobReader>> Open(ApiClient& api, std::string job,
                                               JobReaderOptions options = {});
  JobReader(ApiClient& api, std::string job, JobReaderOptions options, pb::ReadPlan plan,
            const std::set<std::string>& own_hosts);

  [[nodiscard]] const EpochLayout& layout() const { return layout_; }

  // Of the job's datasets, as taken at load. It is empty without `with_input_digest`.
  [[nodiscard]] const pb::Digest& input_digest() const { return input_digest_; }

  // Shards [begin, end) as one file of the job's format: one header, the records, one trailer.
  // Throws kCorrupt at the end if the bytes were not the manifest's.
  Task<> ReadShards(uint64_t begin, uint64_t end, ByteSink sink);

  // The records at positions [begin, end), whose rows have their numbers in the input.
  Task<> ReadRecords(uint64_t begin, uint64_t end, PortionSink sink, Rows rows = Rows::kWanted);

  // Writes the folder that `eshuf shuffle` would, and commits the draft.
  Task<> Download(OutputDraft& draft, bool zstd, ByteCounter progress);

  // Writes these shards into the folder.
  Task<> WriteShards(std::vector<uint64_t> shards, std::string folder, bool zstd,
                     ByteCounter progress, ShardCommitter commit);

  // Throws kCorrupt unless the records of shards [begin, end) have this CRC by the manifest.
  void CheckCrc(uint64_t begin, uint64_t end, uint32_t crc) const;

  EpochReader& reader() { return reader_; }
  RpcClient& rpc() { return rpc_; }

 private:
  Task<pb::SegmentPage> Locate(pb::LocateSegments place);
  Task<std::shared_ptr<const Codebook>> OpenCodebook();
  Task<> WriteShard(pb::ShardTarget target, size_t at_once, MemoryPool& pool,
                    const ByteCounter& progress, const ShardCommitter& commit);

  ApiClient* api_;
  std::string job_;
  JobReaderOptions options_;
  pb::Digest input_digest_;
  EpochLayout layout_;
  Semaphore opening_codebook_{1};
  std::shared_ptr<Codebook> codebook_;
  RpcClient rpc_;
  ParallelRpc bulk_;
  EpochReader reader_;
};

}  // namespace eshuf
