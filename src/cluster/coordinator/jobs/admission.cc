#include "cluster/coordinator/jobs/admission.h"

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>
#include <set>
#include <string_view>
#include <utility>

#include "cluster/coordinator/driver/replicator.h"
#include "cluster/coordinator/driver/sizing.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// The window of large jobs is as large as the workers' memory for tasks, and each coordinator's
// window of small jobs is this share of that. Two jobs fill one at the earliest, and so many at the
// latest. A job just above the limit of small ones has tasks for a twentieth of the workers, and
// only for half of its time.
constexpr uint64_t kSmallWindowsInLarge = 16;
constexpr uint64_t kSmallJobsInWindowMax = 16;
constexpr uint64_t kLargeJobsInWindowMax = 32;
constexpr uint64_t kWindowBytesMin = 64 * kMiB;  // So many tiny jobs run on any cluster.

// A team with more jobs than this in line has a long queue, and so is not waiting for any one.
constexpr ptrdiff_t kFewJobs = 4;

// What even an empty job costs, so that every job moves its team's turn on.
constexpr uint64_t kJobCostBytes = kMiB;

// A document has a segment for a cell at most. A job that has not begun has no cells yet.
constexpr uint64_t kDocumentBytesMin = 16 * kKiB;
constexpr uint64_t kDocumentBytesForEachCell = 128;
constexpr uint64_t kDocumentBytesForEachShard = 16;

constexpr size_t kCopiesTold = 8;  // More are judged as this many.

bool IsRunning(const pb::JobRecord& job) { return job.state() == pb::JobRecord::RUNNING; }

// Copies cannot all go to the few machines that have the most room.
std::vector<uint64_t> LargestOutputs(std::vector<uint64_t> room_by_machine) {
  std::ranges::sort(room_by_machine, std::greater());
  const uint64_t in_all = std::reduce(room_by_machine.begin(), room_by_machine.end());
  std::vector<uint64_t> largest;
  for (size_t copies = 1; copies <= std::min(room_by_machine.size(), kCopiesTold); ++copies) {
    uint64_t bytes = UINT64_MAX;
    uint64_t on_the_rest = in_all;
    for (size_t roomiest = 0; roomiest < copies; ++roomiest) {
      bytes = std::min(bytes, on_the_rest / (copies - roomiest));
      on_the_rest -= room_by_machine[roomiest];
    }
    largest.push_back(bytes);
  }
  return largest;
}

bool CopiesFit(const pb::JobRecord& job, size_t copies, const Capacity& capacity) {
  copies = std::min(copies, capacity.output_bytes_max.size());
  return copies == 0 || PeakDiskBytes(job, 0) <= capacity.output_bytes_max[copies - 1];
}

uint64_t DocumentBytes(const pb::JobRecord& job) {
  return kDocumentBytesMin + (job.cells() * kDocumentBytesForEachCell) +
         (job.shards() * kDocumentBytesForEachShard);
}

// Too few machines, or disks that fail, are no matter of room. A document is small, and may use
// what is kept for rebuilds: other disks make up for that.
uint64_t LargestDocument(const Membership& membership, uint32_t copies) {
  std::map<std::string_view, uint64_t> most_on;
  for (const Member* member : membership.Usable()) {
    if (member->disk_fails()) continue;
    uint64_t& most = most_on[member->machine()];
    most = std::max(most, membership.disks().Of(member->id()).free_bytes);
  }
  std::multiset<uint64_t, std::greater<>> rooms;
  for (const auto& [machine, most] : most_on) rooms.insert(most);
  const size_t needed = std::min<size_t>(membership.CopiesWritable(copies), rooms.size());
  return needed == 0 ? UINT64_MAX : *std::next(rooms.begin(), static_cast<ptrdiff_t>(needed) - 1);
}

bool HasHeardOfAll(const Membership& membership) {
  return std::ranges::all_of(membership.ByName(), [&](const auto& named) {
    return membership.Find(named.second->id()) != nullptr || named.second->drains();
  });
}

bool IsWhole(const Membership& membership) {
  return std::ranges::all_of(membership.Counted(), [](const Member* worker) {
    return worker->drains() ? !worker->live : worker->live && !worker->disk_fails();
  });
}

// The window and the space that are left as jobs are admitted.
class Room {
 public:
  Room(JobQueue queue, Capacity capacity) : capacity_(std::move(capacity)) {
    for (const pb::JobRecord* job : queue) ++jobs_by_team_[job->team()];
  }

  void Admit(const pb::JobRecord& job) {
    running_.push_back(&job);
    reserved_bytes_ += job.disk_bytes();
    const RoomClaim claim = capacity_.rebuilds.claim_of(job);
    claims_of_line_ += claim;
    if (!IsRunning(job)) capacity_.rebuilds.passing += claim;
  }

  [[nodiscard]] bool IsContested() const {
    const RebuildRoom& room = capacity_.rebuilds;
    return room.headroom.Left(room.owed + room.passing + claims_of_line_.Times(room.rivals)) < 0;
  }

  void CountAsWriting(const pb::JobRecord& job) { returning_bytes_ += BytesAsStored(job); }

  Verdict::Kind Consider(const pb::JobRecord& job) {
    if (capacity_.workers == 0) return Verdict::kNoWorkers;
    const RebuildRoom& room = capacity_.rebuilds;
    if (!room.is_known) return Verdict::kRoomUnknown;
    // A job that needs someone to remove data holds up no others.
    if (job.disk_bytes() > capacity_.disk_free_bytes + returning_bytes_) return Verdict::kNoDisk;
    if (!CopiesFit(job, job.copies(), capacity_)) return Verdict::kNoDiskApart;
    if (DocumentBytes(job) > capacity_.document_bytes_max) return Verdict::kNoDiskForDocument;
    if (capacity_.copies_to_resume.contains(job.id())) {
      const uint32_t copies = capacity_.copies_to_resume.at(job.id());
      if (copies == 0) return Verdict::kResting;
      if (!CopiesFit(job, copies, capacity_)) return Verdict::kNoDiskForCommit;
    }
    const RoomClaim claim = room.owed + room.claim_of(job);
    if (room.headroom.Left(claim) < 0) return Verdict::kNoDiskForRebuilds;
    if (held_ || !FitsWindow(job)) return Verdict::kBusy;
    // One that fits when the running jobs have ended must not lose that space to later ones.
    held_ = job.disk_bytes() + reserved_bytes_ + capacity_.disk_promised_bytes >
            capacity_.disk_free_bytes;
    if (held_) return Verdict::kNoDisk;
    held_ = room.headroom.Left(claim + room.passing) < 0;
    return held_ ? Verdict::kNoDiskForRebuilds : Verdict::kStart;
  }

 private:
  // Under equal sharing a job waits for no more of another than its own size, and for next to
  // nothing of a far smaller one. So that much counts against it, and no size can keep another out.
  //
  // A team with nothing running may go beyond the window by half. Long queues would keep that
  // filled too, so together they stay within the window.
  bool FitsWindow(const pb::JobRecord& job) {
    const uint64_t bytes = BytesAsStored(job) + kJobCostBytes;
    const uint64_t window =
        std::max(capacity_.work_bytes / (job.large() ? 1 : kSmallWindowsInLarge), kWindowBytesMin);
    const uint64_t jobs_max = job.large() ? kLargeJobsInWindowMax : kSmallJobsInWindowMax;
    uint64_t in_flight = 0;
    uint64_t of_long_queues = 0;
    bool has_none = true;
    for (const pb::JobRecord* other : running_) {
      has_none &= other->team() != job.team();
      const uint64_t other_bytes = BytesAsStored(*other) + kJobCostBytes;
      if (2 * other_bytes < bytes) continue;
      // Among small jobs, those that take seconds must not fill all places of those that do not.
      const uint64_t places = jobs_max * (!job.large() && other_bytes > 2 * bytes ? 2 : 1);
      const uint64_t counted =
          std::clamp(std::min(other_bytes, bytes), DivideUp(window, places), DivideUp(window, 2));
      in_flight += counted;
      if (HasLongQueue(*other) && HasLongQueue(job)) of_long_queues += counted;
    }
    const bool fits = in_flight < window + (has_none ? window / 2 : 0) && of_long_queues < window &&
                      2 * bytes < least_refused_bytes_ && !teams_refused_.contains(job.team());
    if (fits) return true;
    // Later jobs must not take the room that it waits for.
    teams_refused_.insert(job.team());
    if (has_none && of_long_queues < window) {
      least_refused_bytes_ = std::min(least_refused_bytes_, bytes);
    }
    return false;
  }

  [[nodiscard]] bool HasLongQueue(const pb::JobRecord& job) const {
    return jobs_by_team_.at(job.team()) > kFewJobs;
  }

  Capacity capacity_;
  std::map<std::string_view, ptrdiff_t> jobs_by_team_;
  std::vector<const pb::JobRecord*> running_;
  std::set<std::string_view> teams_refused_;
  uint64_t least_refused_bytes_ = UINT64_MAX;
  uint64_t reserved_bytes_ = 0;
  RoomClaim claims_of_line_;
  uint64_t returning_bytes_ = 0;  // Runs, which are deleted when their job ends.
  bool held_ = false;
};

}  // namespace

Capacity MeasureCapacity(const Membership& membership, uint32_t document_copies) {
  Capacity capacity{.document_bytes_max = LargestDocument(membership, document_copies),
                    .is_all_known = HasHeardOfAll(membership),
                    .is_whole = IsWhole(membership)};
  std::set<const Disks::Disk*> counted;
  std::map<std::string_view, std::set<const Disks::Disk*>> disks_by_machine;
  const auto room_on = [](const Disks::Disk* disk) {
    return disk->free_bytes - std::min(disk->free_bytes, disk->reserve_bytes);
  };
  for (const Member* member : membership.Usable()) {
    if (member->heartbeat.disk_unwritable()) continue;  // It reports no room, but is not full.
    ++capacity.workers;
    capacity.work_bytes += WorkerMemory{member->heartbeat.memory_bytes()}.WorkBytes();
    const Disks::Disk* const disk = &membership.disks().Of(member->id());
    if (counted.insert(disk).second) capacity.disk_free_bytes += room_on(disk);
    disks_by_machine[member->machine()].insert(disk);
  }
  for (const auto& [id, member] : membership.members()) {
    if (!member.replaced) counted.insert(&membership.disks().Of(id));
  }
  for (const Disks::Disk* disk : counted) {
    capacity.disk_total_bytes += disk->total_bytes - disk->reserve_bytes;
  }
  if (membership.HasUnheard()) capacity.disk_total_bytes = UINT64_MAX;
  std::vector<uint64_t> room_by_machine;
  room_by_machine.reserve(disks_by_machine.size());
  for (const auto& [machine, disks] : disks_by_machine) {
    room_by_machine.push_back(
        std::transform_reduce(disks.begin(), disks.end(), uint64_t{0}, std::plus(), room_on));
  }
  capacity.output_bytes_max = LargestOutputs(std::move(room_by_machine));
  return capacity;
}

bool IsLarge(const Capacity& capacity, uint64_t bytes) {
  return !IsSmallJob(bytes, capacity.workers,
                     capacity.work_bytes / std::max(capacity.workers, 1UL));
}

uint64_t PeakDiskBytes(const pb::JobRecord& job, uint32_t copies) {
  return (copies + 1) * EpochDiskBytes(job);
}

uint64_t InputDiskBytes(std::span<const StoredDataset> inputs, uint32_t copies) {
  uint64_t bytes = 0;
  std::set<uint64_t> counted;
  for (const StoredDataset& input : inputs) {
    const pb::DatasetContents& contents = input->contents();
    if (!counted.insert(input->id()).second) continue;
    bytes += (contents.cached() ? 1 : copies) * DatasetDiskBytes(contents);
  }
  return bytes;
}

uint64_t NextTurn(JobQueue queue, const pb::JobRecord& job) {
  uint64_t after = 0;
  for (const pb::JobRecord* other : queue) {
    if (IsRunning(*other) || other->team() == job.team()) after = std::max(after, other->turn());
  }
  return after + BytesAsStored(job) + kJobCostBytes;
}

std::vector<Verdict> Judge(JobQueue queue, const Capacity& capacity) {
  Room room(queue, capacity);
  std::vector<const pb::JobRecord*> queued;
  for (const pb::JobRecord* job : queue) {
    if (IsRunning(*job)) {
      room.Admit(*job);
      room.CountAsWriting(*job);
    } else {
      queued.push_back(job);
    }
  }
  std::ranges::sort(queued, {}, [](auto* job) { return std::pair(job->turn(), job->id()); });
  std::vector<Verdict> verdicts;
  size_t ahead = queue.size() - queued.size();
  for (const pb::JobRecord* job : queued) {
    verdicts.push_back({job, room.Consider(*job), ahead++});
    if (verdicts.back().kind != Verdict::kStart) continue;
    room.Admit(*job);
    verdicts.back().is_contested = room.IsContested();
  }
  return verdicts;
}

Priority PriorityOf(const pb::JobRecord& job, JobQueue all) {
  const auto of_team = [&job](const pb::JobRecord* other) { return other->team() == job.team(); };
  const bool awaited = !job.large() && std::ranges::count_if(all, of_team) <= kFewJobs;
  return awaited ? Priority::kInteractive : Priority::kBatch;
}

std::string Explain(const Verdict& verdict, const Capacity& capacity) {
  switch (verdict.kind) {
    case Verdict::kNoWorkers:
      return "workers: none is live and taking data";
    case Verdict::kBusy:
      return fmt::format("its turn: {} {} jobs are running or ahead of it", verdict.ahead,
                         verdict.job->large() ? "large" : "small");
    case Verdict::kNoDisk:
      return fmt::format("disk space: it needs {}, and {} is free, less what running jobs reserve",
                         FormatSize(verdict.job->disk_bytes()),
                         FormatSize(capacity.disk_free_bytes));
    case Verdict::kRoomUnknown:
      return "a coordinator to read the catalog";
    case Verdict::kNoDiskForRebuilds: {
      const RebuildRoom& room = capacity.rebuilds;
      const int64_t left = room.headroom.Left(room.owed + room.claim_of(*verdict.job));
      if (left >= 0) return "disk space: earlier jobs may need all that is not kept for rebuilds";
      return fmt::format(
          "disk space: to rebuild every epoch, the workers that a loss would leave need {} more",
          FormatSize(-left));
    }
    case Verdict::kNoDiskApart:
      return fmt::format("disk space: too few machines have room for copies of {}",
                         FormatSize(PeakDiskBytes(*verdict.job, 0)));
    case Verdict::kNoDiskForDocument:
      return "disk space: too few machines have room for copies of the epoch's index";
    case Verdict::kNoDiskForCommit:
      return LackOfRoomForCommit(capacity.copies_to_resume.at(verdict.job->id()));
    case Verdict::kResting:
      return fmt::format("disk space: it ran out {} times, and will try again",
                         TimesOutOfRoom(*verdict.job));
    case Verdict::kStart:
      break;
  }
  return "a coordinator to take it on";
}

}  // namespace eshuf
