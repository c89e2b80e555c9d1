// For tests and benchmarks: one worker's tasks on real files, without a driver or any peer.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "cluster/protocol/task_memory.h"
#include "cluster/worker/exchange/task_context.h"
#include "records/order/job_key.h"
#include "runtime/io/real_host.h"

namespace eshuf {

struct LoneWorker {
  static constexpr OwnerId kDataset{1};
  static constexpr std::string_view kSecret = "the lone worker's secret";

  LoneWorker(const std::string& folder, uint64_t memory_bytes)
      : disk(OpenRealDisk(folder)), memory{.total_bytes = memory_bytes} {
    job.set_id(2);
    job.set_owner(2);
    job.set_key(MakeJobKey("seed", 0));
  }

  // Stores the records as the block of the job's next slot.
  pb::BlockSource AddBlock(std::string_view bytes, std::span<const uint32_t> sizes) {
    BlobWriter writer(blobs, kDataset, fmt::format("block-{}", job.slots()));
    writer.Append(bytes);
    writer.Append(BytesOf(sizes));
    writer.Commit();
    pb::BlockSource source;
    *source.mutable_block()->mutable_blob() = writer.blob();
    source.mutable_block()->mutable_digest()->set_records(sizes.size());
    source.mutable_block()->mutable_digest()->set_bytes(bytes.size());
    source.set_first_number(job.records());
    job.set_slots(job.slots() + 1);
    job.set_records(job.records() + sizes.size());
    job.set_bytes(job.bytes() + bytes.size());
    return source;
  }

  // Of the job as it is now, without any runs.
  [[nodiscard]] JobState NewState() {
    return {.job = job, .plan = PlanOf(job), .runs = Outbox(context, run_room, job.cells())};
  }

  [[nodiscard]] TaskContext NewTask(JobState& state) {
    return {.worker = context, .memory = fair_memory, .state = state};
  }

  // Returns the memory that the task was given.
  uint64_t MakeRun(JobState& state, const pb::RunTask& request) {
    TaskContext task = NewTask(state);
    host->Run(RunPartitionTask(task, request));
    return task.granted_bytes;
  }

  std::unique_ptr<RealHost> host = RealHost::Make({.cores = 2});
  std::unique_ptr<Disk> disk;
  WorkerMemory memory;
  pb::ExchangeJob job;
  BlobStore blobs{*disk};
  RpcClient rpc{*host, MakeClusterPass(kSecret)};
  RpcServer server{*host, kSecret, 1, [] { return 0; }};
  CoordinatorLink coordinators{rpc, {"nowhere:1"}};
  WorkerCounters counters;
  MemoryPool work{memory.WorkBytes()};
  MemoryPool frames{memory.FramePoolBytes()};
  WorkerContext context{.host = *host,
                        .disk = *disk,
                        .blobs = blobs,
                        .rpc = rpc,
                        .server = server,
                        .coordinators = coordinators,
                        .counters = counters,
                        .work = work,
                        .transfers = frames,
                        .intake = frames,
                        .readers = frames,
                        .memory = memory,
                        .link_users = 1,
                        .id = WorkerId(1)};
  FairMemory fair_memory{work, memory};
  SpareFiles spares;
  RunRoom run_room{*disk, spares, memory.RunBytes()};
};

}  // namespace eshuf
