// Keeps each job's tasks and runs, and answers drivers and pulling peers.
// Tasks belong to the worker and not to a call, so they go on while one driver replaces another.
#include <algorithm>
#include <map>
#include <memory>
#include <ranges>
#include <utility>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/task_memory.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/waves.h"
#include "cluster/worker/exchange/partition/in_place_block.h"
#include "cluster/worker/exchange/pull_answer.h"
#include "cluster/worker/exchange/running_task.h"
#include "cluster/worker/exchange/stored_segments.h"
#include "cluster/worker/exchange/task_context.h"
#include "cluster/worker/services.h"

namespace eshuf {
namespace {

// Counted in sweeps, so that a worker that was itself paused does not drop its runs on waking.
constexpr Duration kSweepInterval = kSlowPoll;
constexpr int kJobIdleSweepsMax = kJobIdleMax / kSweepInterval;

// A stuck task is asked about all the time. If not, its job has ended while this worker was away,
// and it would keep its memory from the next. A task in waves has too much to lose, and is stuck
// whenever its driver changes.
constexpr Duration kStuckIdleMax = 2 * kTaskPauseMax;

using TaskKey = std::pair<pb::TaskId::Kind, TaskRange>;

TaskKey KeyOf(const pb::TaskId& id) { return {id.kind(), TaskRangeOf(id)}; }

bool AreSound(const pb::ExchangeJob& job) {
  const pb::Waves& waves = job.waves();
  return waves.count() > 0 && waves.count() <= job.slots() && waves.stripe_slots() > 0 &&
         waves.tasks() > 0 && waves.segments() > 0 && waves.segments() % waves.tasks() == 0 &&
         job.wanted().empty();
}

using Tasks = std::map<TaskKey, RunningTask>;

struct Job : std::enable_shared_from_this<Job> {
  Job(const pb::ExchangeJob& job, WorkerContext& worker, RunRoom& run_room)
      : state{.job = job, .plan = PlanOf(job), .runs = Outbox(worker, run_room, job.cells())} {}

  JobState state;
  int idle_sweeps = 0;
  Tasks tasks;
};

// A task that was given up, and the job whose state it uses until it has stopped.
struct Leaving {
  std::shared_ptr<Job> job;
  Tasks::node_type task;
};

Task<> Retire(Leaving leaving) { co_await leaving.task.mapped().Stop(); }

Task<> UntilPoked(Channel& channel) {
  while (channel.Quiet()) co_await channel.Arrival();
}

pb::TaskStatuses RefusalOf(size_t tasks) {
  pb::TaskStatuses reply;
  for (; tasks > 0; --tasks) {
    pb::TaskStatus& refusal = *reply.add_statuses();
    refusal.set_failure_kind(static_cast<uint32_t>(ErrorKind::kConflict));
    refusal.set_failure("a worker knows of a later attempt at the job");
  }
  return reply;
}

class ExchangeService {
 public:
  explicit ExchangeService(WorkerContext& worker)
      : worker_(&worker),
        memory_(worker.work, worker.memory),
        run_room_(worker.disk, spares_, worker.memory.RunBytes(), &worker.work, worker.memory),
        leaving_(worker.host) {}

  Task<> Follow(const pb::FollowTasks& request, Caller caller) {
    caller.Require(pb::Claims::CLUSTER, 0);
    std::vector<TaskKey> keys;
    for (const pb::TaskId& id : request.asked()) keys.push_back(KeyOf(id));
    for (const pb::RunTask& task : request.started()) keys.push_back(KeyOf(task.id()));
    pb::TaskStatuses reply;
    if (IsOutdated(request.job())) {
      reply = RefusalOf(keys.size());
    } else {
      TakeUp(request, keys);
      co_await Race(worker_->host, UntilNews(request, keys), UntilPoked(caller.channel));
      reply = Collect(JobId(request.job().id()), keys);
    }
    co_await caller.channel.Send(reply);
  }

  Task<pb::Empty> Cancel(const pb::CancelTask& request) {
    if (Job* job = Find(JobId(request.job()))) {
      GiveUp(*job, [&](const auto& task) { return task.first == KeyOf(request.id()); });
    }
    co_return {};
  }

  Task<pb::Empty> Keep(const pb::KeepJob& request) {
    if (Find(JobId(request.job())) != nullptr && request.release()) Release(JobId(request.job()));
    co_return {};
  }

  Task<pb::Empty> Drop(const pb::DropRuns& request) {
    ReleaseIfAbandoned(JobId(request.job()), request.cells_below());
    co_return {};
  }

  Task<pb::JobSurvey> Survey(const pb::SurveyJob& request) {
    pb::JobSurvey survey;
    // What was cut into other cells is of no use, and must not be kept alive.
    const JobId asked(request.job());
    const bool same =
        jobs_.contains(asked) && jobs_.at(asked)->state.job.cells() == request.cells();
    if (const Job* job = same ? Find(asked) : nullptr) {
      *survey.mutable_waves() = job->state.job.waves();
      for (const SlotRange slots : job->state.runs.slots()) SetRange(*survey.add_runs(), slots);
      for (const auto& [key, task] : job->tasks) {
        if (task.over()) continue;
        pb::TaskId& id = *survey.add_running();
        id.set_kind(key.first);
        SetRange(id, key.second);
      }
    }
    co_await worker_->host.Offload([&] { ListSegments(worker_->blobs, request, survey); });
    co_return survey;
  }

  Task<> Pull(const pb::Pull& request, Caller caller) {
    caller.Require(pb::Claims::CLUSTER, 0);
    const JobId id(request.job());
    // The puller may have heard of the job first.
    const Instant end = worker_->host.Now() + kLateMargin;
    while (!request.opened().empty() && !jobs_.contains(id) && worker_->host.Now() < end) {
      co_await WaitAtMost(worker_->host, job_added_, end - worker_->host.Now());
    }
    Job* const found = Find(id);
    if (found == nullptr) throw Error(ErrorKind::kNotFound, "the run is not here");
    const std::shared_ptr<Job> job = found->shared_from_this();
    const auto is_making = [&job](SlotRange slots) {
      return job->tasks.contains({pb::TaskId::PARTITION, AsTaskRange(slots)});
    };
    co_await AnswerPull(*worker_, job->state, request, is_making, caller.channel);
  }

  Task<pb::Empty> Touch(const pb::TouchFiles& request) {
    const Semaphore::Permit turn =
        co_await Within(worker_->host, kTaskCallTimeout, "other files", touching_.Acquire());
    co_await TouchFiles(worker_->host, request.extents());
    co_return {};
  }

  // Most waits for the work pool end by themselves within such a moment.
  Task<> GiveBackMemory() {
    while (true) {
      co_await run_room_.UntilItBorrows();
      co_await worker_->host.Sleep(kReviewInterval / 2);
      if (!worker_->work.contended()) continue;
      const auto all = std::views::values(jobs_);
      const std::vector<std::shared_ptr<Job>> jobs(all.begin(), all.end());
      for (const std::shared_ptr<Job>& job : jobs) co_await job->state.runs.GiveBackMemory();
    }
  }

  Task<> DropForgotten() {
    while (true) {
      co_await worker_->host.Sleep(kSweepInterval);
      for (auto& [id, job] : jobs_) {
        ++job->idle_sweeps;
        GiveUp(*job, [now = worker_->host.Now(), &state = job->state](const auto& task) {
          const bool soon = task.second.stuck() && !state.job.has_waves();
          return now - task.second.asked > state.slack + (soon ? kStuckIdleMax : kTaskIdleMax);
        });
      }
      std::erase_if(jobs_,
                    [](const auto& job) { return job.second->idle_sweeps > kJobIdleSweepsMax; });
      SweepSpares();
    }
  }

 private:
  Job* Find(JobId id) {
    const auto job = jobs_.find(id);
    if (job == jobs_.end()) return nullptr;
    job->second->idle_sweeps = 0;
    return job->second.get();
  }

  // A task that is stuck says so at each review.
  Task<> UntilNews(const pb::FollowTasks& request, std::span<const TaskKey> keys) {
    Host& host = worker_->host;
    const Instant asked = host.Now();
    const auto hold_for = [&](const RunningTask& task) -> Duration {
      if (task.has_urgent_news()) return 0s;
      const Duration longest = task.stuck() || task.lacks_lists() ? kReviewInterval : kStatusWait;
      return task.has_news() ? std::min<Duration>(1ms * request.gather_ms(), longest) : longest;
    };
    while (const Job* const job = Find(JobId(request.job().id()))) {
      Duration hold = keys.empty() ? 0s : kStatusWait;
      for (const TaskKey& key : keys) {
        hold = std::min(hold, job->tasks.contains(key) ? hold_for(job->tasks.at(key)) : 0s);
      }
      const Duration left = asked + hold - host.Now();
      if (left <= 0s) break;
      const std::shared_ptr<Signal> changed = job->state.tasks_changed;
      co_await WaitAtMost(host, *changed, std::min(left, kReviewInterval));
    }
  }

  void GiveUp(Job& job, const auto& unwanted) {
    for (auto next = job.tasks.begin(); next != job.tasks.end();) {
      const auto task = next++;
      if (unwanted(*task))
        leaving_.Spawn(Retire({job.shared_from_this(), job.tasks.extract(task)}));
    }
  }

  void Release(JobId id) {
    Job& job = *jobs_.at(id);
    GiveUp(job, [](const auto& /*task*/) { return true; });
    DropRuns(job.state, [](SlotRange /*slots*/) { return true; });
    jobs_.erase(id);
  }

  void DropRuns(JobState& state, const auto& unwanted) {
    const std::vector<SlotRange> runs(state.runs.slots().begin(), state.runs.slots().end());
    for (const SlotRange slots : runs) {
      if (unwanted(slots)) state.runs.Drop(slots);
    }
    worker_->counters.recycled_bytes = spares_.bytes();
  }

  // What belongs to an earlier opening of a wave was made for other places.
  void FollowWaves(Job& job, const pb::FollowTasks& request) {
    JobState& state = job.state;
    const uint64_t known = state.sources.serial();
    if (!state.sources.Follow(request, state.job)) return;
    const auto is_past = [&](uint32_t slot) {
      return state.sources.Opened(WaveOf(state.job.waves(), slot)).value_or(UINT64_MAX) > known;
    };
    DropRuns(state, [&](SlotRange slots) { return is_past(slots.begin); });
    GiveUp(job, [&](const auto& task) {
      return task.first.first == pb::TaskId::PARTITION && is_past(task.first.second.begin);
    });
    state.news.NotifyAll();
  }

  // A job that gave way comes back with more cells.
  void ReleaseIfAbandoned(JobId id, uint32_t cells_now) {
    if (jobs_.contains(id) && jobs_.at(id)->state.job.cells() < cells_now) Release(id);
  }

  // Not at a job's release: all workers would then free pages at once, under one lock of the
  // kernel.
  void SweepSpares() {
    if (!spares_.empty()) spares_.Sweep(worker_->counters.disk_space);
    worker_->counters.recycled_bytes = spares_.bytes();
  }

  // It has been taken over, or has given way. With more cells it is a new exchange.
  [[nodiscard]] bool IsOutdated(const pb::ExchangeJob& asked) const {
    const auto job = jobs_.find(JobId(asked.id()));
    if (job == jobs_.end()) return false;
    const pb::ExchangeJob& known = job->second->state.job;
    return std::pair(asked.cells(), asked.attempt()) < std::pair(known.cells(), known.attempt());
  }

  // What was made for other waves is of no use to a new driver.
  Job& FindOrAdd(const pb::ExchangeJob& asked) {
    if (asked.has_waves() && !AreSound(asked)) {
      throw Error(ErrorKind::kInvalid, "a job's waves do not fit its slots and cells");
    }
    const JobId id(asked.id());
    ReleaseIfAbandoned(id, asked.cells());
    if (jobs_.contains(id) &&
        jobs_.at(id)->state.job.waves().SerializeAsString() != asked.waves().SerializeAsString()) {
      Release(id);
    }
    if (!jobs_.contains(id)) {
      jobs_.emplace(id, std::make_shared<Job>(asked, *worker_, run_room_));
      job_added_.NotifyAll();
    }
    return *jobs_.at(id);
  }

  void TakeUp(const pb::FollowTasks& request, std::span<const TaskKey> keys) {
    Job& job = FindOrAdd(request.job());
    job.state.job.set_attempt(request.job().attempt());
    FollowWaves(job, request);
    job.state.slack = 1ms * request.slack_ms();
    // A paused worker reads old questions on waking, before its next sweep. They revive nothing.
    GiveUp(job, [now = worker_->host.Now(), slack = job.state.slack](const auto& task) {
      return now - task.second.asked > slack + kTaskIdleMax;
    });
    for (const pb::RunTask& task : request.started()) {
      TaskContext context{.worker = *worker_, .memory = memory_, .state = job.state};
      job.tasks.try_emplace(KeyOf(task.id()), std::move(context), task);
    }
    for (const pb::NarrowedTask& narrowed : request.narrowed()) {
      const auto task = job.tasks.find(KeyOf(narrowed.id()));
      if (task != job.tasks.end()) task->second.Narrow(narrowed.end());
    }
    for (const TaskKey& key : keys) {
      if (job.tasks.contains(key)) job.tasks.at(key).asked = worker_->host.Now();
    }
    job.idle_sweeps = 0;
  }

  pb::TaskStatuses Collect(JobId id, std::span<const TaskKey> keys) {
    Job* const job = Find(id);
    pb::TaskStatuses reply;
    reply.set_has_lists(job != nullptr && job->state.sources.has_all());
    reply.set_unsent_bytes(job != nullptr ? job->state.runs.unsent_bytes() : 0);
    for (const TaskKey& key : keys) *reply.add_statuses() = Collect(job, key);
    return reply;
  }

  // An outcome is told once. If the answer is lost, the task is merely done again.
  static pb::TaskStatus Collect(Job* job, TaskKey key) {
    pb::TaskStatus status;
    status.set_unknown(true);
    if (job == nullptr || !job->tasks.contains(key)) return status;
    RunningTask& task = job->tasks.at(key);
    status = task.Status();
    PackWavesLacked(status);
    const std::optional<Error> failure = task.failure();
    if (task.over()) job->tasks.erase(key);
    if (failure) {
      status.set_failure_kind(static_cast<uint32_t>(failure->kind()));
      status.set_failure(failure->what());
    }
    return status;
  }

  WorkerContext* worker_;
  FairMemory memory_;
  SpareFiles spares_;
  RunRoom run_room_;
  std::map<JobId, std::shared_ptr<Job>> jobs_;
  Signal job_added_;
  Semaphore touching_{2};  // Files that hang must leave threads for the rest.
  TaskGroup leaving_;
};

}  // namespace

Task<> ServeExchange(WorkerContext& worker) {
  ExchangeService service(worker);
  worker.server.Handle(service, &ExchangeService::Follow);
  worker.server.Handle(service, &ExchangeService::Cancel);
  worker.server.Handle(service, &ExchangeService::Keep);
  worker.server.Handle(service, &ExchangeService::Drop);
  worker.server.Handle(service, &ExchangeService::Survey);
  worker.server.Handle(service, &ExchangeService::Pull);
  worker.server.Handle(service, &ExchangeService::Touch);
  SegmentCutter cutter(worker);
  worker.server.Handle(cutter, &SegmentCutter::Cut);
  co_await Race(worker.host, service.DropForgotten(), service.GiveBackMemory());
}

}  // namespace eshuf
