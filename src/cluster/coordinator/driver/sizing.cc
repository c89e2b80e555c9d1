#include "cluster/coordinator/driver/sizing.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <string_view>
#include <vector>

#include "cluster/coordinator/driver/shuffle.h"
#include "cluster/protocol/task_memory.h"
#include "shuffle/ordering.h"

namespace eshuf {
namespace {

// A pull of this size costs little more than its bytes.
constexpr uint64_t kPieceBytesWanted = 128 * kKiB;

// Below this, the pull itself costs more than its bytes.
constexpr uint64_t kPieceBytesMin = 32 * kKiB;

// An order task takes a piece of every run, at about 4 microseconds of one thread each. Pieces of
// this size leave that thread about two thirds of its time at 10 Gbit/s.
constexpr uint64_t kRunPieceBytesWanted = 16 * kKiB;

// Tasks grow for that, but one must be left to pull while two sort and write.
constexpr uint64_t kOrdersAtOnceMin = 3;
constexpr uint64_t kGrownTaskBytesMax = 2 * kGiB;

// With fewer, a link stands idle between its tasks, and the last ones end long after the rest.
constexpr uint64_t kTasksForEachLink = 12;

constexpr uint64_t kTaskBytesMin = kMiB;
constexpr uint64_t kTaskBytesAmple = 64 * kMiB;
constexpr uint64_t kPartitionBytesAmple = 256 * kMiB;

// With fewer partition tasks at once, the disk stands idle while they sort.
constexpr uint64_t kScansAtOnceMin = 3;

// With fewer tasks at once, a host's link, cores and disk take turns in standing idle.
constexpr uint32_t kSelectedPerHostMin = 4;

constexpr uint64_t kWorkBytesForEachSmallByte = 64;
constexpr uint64_t kWorkersForSmallJobMax = 800;  // A job with more blocks has pulls under 12 kB.
constexpr uint64_t kAlwaysSmallBytes = 4 * kMiB;

// A lost task is shared out cell by cell.
constexpr uint64_t kCellsPerTask = 8;

// The memory that all of a job's order tasks take together, but for their fixed parts.
uint64_t OrderBytes(uint64_t records, uint64_t bytes) {
  pb::ExchangeJob job;
  job.set_records(records);
  job.set_bytes(bytes);
  job.set_cells(1);
  return OrderBytesWanted(job, 1) - OrderBytesFixed();
}

// A job, and the least that its workers offer.
struct Setting {
  uint64_t workers = 0;  // Those that get tasks.
  uint64_t holders = 0;  // All that are usable.
  WorkerMemory memory{UINT64_MAX};
  uint64_t cores = UINT64_MAX;
  uint64_t link_users = 1;
  uint64_t input_bytes = 0;
  uint64_t order_bytes = 0;
  uint64_t runs = 0;
  bool crowded = false;

  [[nodiscard]] uint64_t room() const { return LargeTaskBytesMax(memory); }
  [[nodiscard]] uint64_t share() const { return DivideUp(order_bytes, workers); }
  [[nodiscard]] bool small() const { return IsSmallJob(input_bytes, holders, memory.WorkBytes()); }

  // Other workers and other jobs fill a link too.
  [[nodiscard]] uint64_t TasksForLink() const {
    return crowded ? 0 : kTasksForEachLink / link_users;
  }
};

// The size at which a task's pulls and pieces are cheap. Keeping a link busy is worth smaller ones.
uint64_t OrderTaskBytesWanted(const Setting& job) {
  uint64_t piece = kPieceBytesWanted;
  if (job.TasksForLink() > 1) {
    piece = std::clamp(job.share() / job.TasksForLink() / job.workers, kPieceBytesMin, piece);
  }
  const uint64_t for_runs =
      std::min({job.runs * kRunPieceBytesWanted, job.room() / kOrdersAtOnceMin,
                job.share() / kTasksForEachLink, kGrownTaskBytesMax});
  return std::max({job.workers * piece, for_runs, 4 * kMiB});
}

uint64_t OrderTasksAtOnce(const Setting& job) {
  return std::clamp<uint64_t>(job.room() / OrderTaskBytesWanted(job), 1, job.cores + 1);
}

uint64_t OrderTaskBytesMax(const Setting& job) {
  const uint64_t fits = ((job.room() / OrderTasksAtOnce(job)) - OrderBytesFixed()) / 16 * 15;
  return std::min(fits, std::max(2 * OrderTaskBytesWanted(job), kTaskBytesAmple));
}

// Every order task pulls from every source, so a job of middling size does not use all workers. If
// other jobs do, its tasks are as cheap as they can be. A small job's must fit beside large ones.
uint64_t OrderTaskBytesMin(const Setting& job) {
  const uint64_t sources = std::min(job.workers, job.input_bytes / job.memory.BlockBytes());
  const uint64_t beside_large = (job.memory.WorkBytes() - job.room() - OrderBytesFixed()) / 8 * 7;
  const uint64_t piece = job.crowded && !job.small() ? kPieceBytesWanted : kPieceBytesMin;
  const uint64_t cheap = std::min(
      {OrderTaskBytesMax(job) / 16 * 15, sources * piece, job.small() ? beside_large : UINT64_MAX});
  return std::max(cheap, std::min(kTaskBytesMin, job.room() / 32));
}

// As few as fit in memory, or a few rounds of them if their pulls are still cheap.
uint64_t OrderTasks(const Setting& job) {
  const uint64_t ample = std::max(4 * OrderTasksAtOnce(job), job.TasksForLink());
  const uint64_t each = std::max(DivideUp(job.share(), OrderTaskBytesMax(job)),
                                 std::min(ample, job.share() / OrderTaskBytesWanted(job)));
  return std::min(each * job.workers, DivideUp(job.order_bytes, OrderTaskBytesMin(job)));
}

// A large worker has a pool for partition tasks alone.
void SizePartitions(const Setting& job, Sizing& sizing) {
  const uint64_t scan_bytes = std::max(job.memory.BlockBytes() / 4 * 5, kTaskBytesMin);
  const bool own_pool = job.memory.ScanBytes() >= 2 * scan_bytes;
  const uint64_t room = own_pool ? job.memory.ScanBytes() : job.room();
  uint64_t at_once = own_pool ? std::min(room / scan_bytes, std::max(job.cores, kScansAtOnceMin))
                              : std::clamp<uint64_t>(room / kTaskBytesAmple, 1, job.cores);
  // Runs and order tasks of this size would together make the pieces that are wanted.
  const auto wanted = std::clamp<uint64_t>(
      std::llround(std::sqrt(static_cast<double>(job.order_bytes) * kRunPieceBytesWanted)), 1,
      kGrownTaskBytesMax);
  at_once = std::min(at_once, std::max(room / wanted, kScansAtOnceMin));
  sizing.partition_tasks_at_once = static_cast<uint32_t>(at_once);
  sizing.partition_bytes_max =
      std::min({(room / at_once) - 64, std::max(kPartitionBytesAmple, wanted),
                std::max(job.share() / at_once, kTaskBytesAmple / 2)});
  if (job.small() && !own_pool) {
    sizing.partition_bytes_max =
        std::min(sizing.partition_bytes_max, job.memory.WorkBytes() - job.room());
  }
}

}  // namespace

bool IsSmallJob(uint64_t bytes, uint64_t workers, uint64_t work_bytes_each) {
  const uint64_t work_bytes = std::min(workers, kWorkersForSmallJobMax) * work_bytes_each;
  return bytes <= std::max(kAlwaysSmallBytes, work_bytes / kWorkBytesForEachSmallByte);
}

std::vector<const Member*> WorkersAtHand(const Membership& membership) {
  std::vector<const Member*> workers = membership.UsableOrStalling();
  const size_t usable = std::ranges::count_if(workers, &Member::live);
  if (workers.size() <= 2 * usable) workers.resize(usable);
  return workers;
}

std::vector<const Member*> SelectWithinCores(std::vector<const Member*> workers) {
  std::map<std::string_view, uint64_t> on_host;
  std::erase_if(workers, [&](const Member* worker) {
    const uint32_t cores = worker->heartbeat.host_cores();
    return cores != 0 && ++on_host[worker->host()] > std::max(cores, kSelectedPerHostMin);
  });
  return workers;
}

Sizing SizeJob(const Membership& membership, uint64_t records, uint64_t bytes, bool crowded) {
  Setting job{.input_bytes = bytes, .order_bytes = OrderBytes(records, bytes), .crowded = crowded};
  for (const Member* worker : WorkersAtHand(membership)) {
    ++job.holders;
    const WorkerMemory memory =
        MemoryOfWorker(worker->heartbeat.memory_bytes(), worker->heartbeat.url());
    job.memory.total_bytes = std::min(job.memory.total_bytes, memory.total_bytes);
    job.memory.serves_tls |= memory.serves_tls;
    job.cores = std::min<uint64_t>(job.cores, std::max(worker->heartbeat.cores(), 1U));
    job.link_users = std::max<uint64_t>(job.link_users, worker->heartbeat.link_users());
  }
  if (job.holders == 0) throw Error(ErrorKind::kUnavailable, "no worker is live");
  const std::vector<const Member*> selected = SelectWithinCores(WorkersAtHand(membership));
  job.workers = selected.size();
  const uint64_t on_time = std::ranges::count(selected, false, &Member::late);

  Sizing sizing{.memory = job.memory,
                .cores = job.cores,
                .workers_on_time = 2 * on_time > job.workers ? on_time : job.workers,
                .share_bytes = job.share(),
                .crowded = crowded,
                .link_users = job.link_users};
  SizePartitions(job, sizing);
  job.runs = job.order_bytes / sizing.partition_bytes_max;
  sizing.order_tasks = OrderTasks(job);
  sizing.order_tasks_at_once = static_cast<uint32_t>(OrderTasksAtOnce(job));
  // The other half sort and write meanwhile.
  sizing.pulling_tasks = static_cast<uint32_t>(OrderTasksAtOnce(job) / 2);
  return sizing;
}

uint32_t ChooseCells(const Membership& membership, uint64_t records, uint64_t bytes) {
  const Sizing sizing = SizeJob(membership, records, bytes, /*crowded=*/false);
  // Every partition task keeps a mark and a count for each cell. They take a tenth of its memory at
  // most, or a quarter if each order task could not otherwise have a cell.
  const uint64_t cells_max = std::min(sizing.memory.WorkBytes() / 48, uint64_t{1} << 22);
  const uint64_t cells_ample = std::min(sizing.memory.WorkBytes() / 120, cells_max);
  const uint64_t per_task =
      std::clamp<uint64_t>(cells_ample / sizing.order_tasks, 1, kCellsPerTask);
  return static_cast<uint32_t>(std::min(sizing.order_tasks * per_task, cells_max));
}

}  // namespace eshuf
