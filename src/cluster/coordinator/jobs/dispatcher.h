// Decides which jobs this coordinator drives, and drives them.
//
// A small job stays with the coordinator that took it in. All large ones go to the same
// coordinator, whose scheduler then sees all of the load. The jobs of a coordinator that is gone go
// to the others.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "cluster/coordinator/context/context.h"
#include "cluster/coordinator/driver/shuffle.h"
#include "cluster/coordinator/jobs/admission.h"
#include "cluster/coordinator/jobs/board.h"
#include "cluster/coordinator/jobs/job_request.h"
#include "cluster/coordinator/jobs/presence.h"
#include "cluster/coordinator/jobs/resuming.h"
#include "cluster/protocol/control.pb.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"

namespace eshuf {

class Dispatcher {
 public:
  Dispatcher(CoordinatorContext& coordinator, Board& board, Presence& presence);

  // Until cancelled.
  Task<> Run();

  // Puts a new job in line, or starts it if it is small and need not wait, and stores it as
  // Jobs::Create does. Throws kInvalid if it can never fit, and kExhausted if its team has too
  // many.
  Task<std::optional<StoredJob>> Submit(JobRequest request, const pb::TeamRecord& team,
                                        MetaTransaction quota);

  // Asks the coordinator that has the job. Returns when the job changes hands or ends, or after
  // `wait`. If that coordinator does not answer, the progress is empty.
  Task<pb::JobProgress> Watch(const pb::JobRecord& job, Duration wait);

  // The record with which this coordinator has ended the job, if that was a moment ago.
  [[nodiscard]] const StoredJob* JustEnded(JobId job) const;

  // For the metrics. Whoever stores a job's end calls it.
  void CountEnd(const pb::JobRecord& job);

  // What a queued job waits for.
  std::string WhyQueued(JobId job);

  // The unfinished jobs that this coordinator has, queued ones too. Valid until the next wait.
  [[nodiscard]] std::vector<std::pair<const pb::JobRecord*, std::string>> Phases() const;

 private:
  struct DrivenJob {
    explicit DrivenJob(Host& host) : began(host.Now()), task(host) {}

    Instant began;
    bool claimed = false;
    ShuffleProgress progress;
    TaskGroup task;
  };

  // A job that is being stored. It holds its place already, or a crowd would all take the same one.
  struct Arrival : UnlinkingHook {
    pb::JobRecord job;
  };

  // The dataset's id, and which part of it. All jobs that await the same share one watch.
  using InputKey = std::tuple<uint64_t, int, uint32_t>;
  static InputKey KeyOf(const pb::AwaitedInput& awaited);

  const Capacity& capacity();
  std::vector<Verdict> JudgeAmongAll(JobQueue queue);
  [[nodiscard]] uint64_t DiskBytesOf(const std::vector<StoredDataset>& inputs) const;
  std::string WhyNeverFits(const pb::JobRecord& job, const std::vector<StoredDataset>& inputs);
  void CheckRoom(const pb::JobRecord& job, const std::vector<StoredDataset>& inputs,
                 const pb::TeamRecord& team);
  void Place(pb::JobRecord& job);
  void Adopt(const StoredJob& job, std::vector<StoredDataset> inputs);
  [[nodiscard]] std::vector<const pb::JobRecord*> AllJobs() const;  // But those that stand aside.
  [[nodiscard]] uint64_t BytesBesides(const pb::JobRecord& job) const;
  [[nodiscard]] bool IsMine(JobId job) const;
  [[nodiscard]] std::vector<const pb::JobRecord*> LargeQueue() const;
  [[nodiscard]] std::vector<const pb::JobRecord*> SmallQueue(uint64_t coordinator) const;
  [[nodiscard]] std::vector<uint64_t> FitCoordinators() const;
  [[nodiscard]] uint64_t HeirOf(const pb::JobRecord& job) const;

  void Dispatch();
  void StartLarge();
  void StartSmall();
  void ClearAfterThoseThatGaveWay();
  [[nodiscard]] std::vector<const pb::JobRecord*> JobsAside()
      const;  // This coordinator's, by turn.
  void WatchAwaitedInputs();
  Task<> RecallOnceBack(pb::AwaitedInput awaited);
  Task<> Recall(pb::JobRecord seen, bool was_away);
  [[nodiscard]] bool IsUnderWay(JobId id) const;  // The job is being stored, claimed or driven.
  void Start(const pb::JobRecord& job);
  void MarkRunning(pb::JobRecord& job) const;
  Task<std::vector<StoredJob>> Claim(std::vector<pb::JobRecord> seen, MetaTransaction admission);
  Task<std::vector<StoredJob>> TryToClaim(std::vector<pb::JobRecord> seen,
                                          MetaTransaction admission);
  Task<> Admit(MetaTransaction admission);
  Task<> ClaimAndDrive(pb::JobRecord seen, DrivenJob& driven);
  Task<> Drive(StoredJob job, std::vector<StoredDataset> inputs, DrivenJob& driven);
  Task<pb::JobProgress> WatchHere(const pb::WatchJob& watch);
  Task<> UntilNotMine(JobId job);

  CoordinatorContext* coordinator_;
  Board* board_;
  Presence* presence_;
  Instant last_unfit_ = coordinator_->host.Now();
  Capacity capacity_;
  std::optional<std::pair<uint64_t, uint64_t>>
      capacity_measured_at_;                              // Look and membership generation.
  std::optional<std::pair<JobId, uint64_t>> last_offer_;  // A large job, and to whom.
  std::map<JobId, std::string> reasons_;  // Worked out since the board last changed.
  UnlinkingList<Arrival> arrivals_;
  std::deque<StoredJob> just_ended_;
  std::set<std::tuple<JobId, uint32_t, uint32_t, uint64_t>> cleared_;
  Resuming resuming_{*coordinator_};
  std::map<JobId, DrivenJob> driven_;
  std::vector<pb::JobRecord> being_admitted_;
  std::map<InputKey, TaskGroup> input_watches_;
  TaskGroup admitting_{coordinator_->host};
};

}  // namespace eshuf
