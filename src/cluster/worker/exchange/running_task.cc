#include "cluster/worker/exchange/running_task.h"

#include <utility>

namespace eshuf {

RunningTask::RunningTask(TaskContext context, const pb::RunTask& request)
    : context_(std::move(context)),
      pulls_(request.id().kind() == pb::TaskId::ORDER),
      first_end_(request.id().end()),
      gate_(context_.worker.host),
      work_(context_.worker.host) {
  if (pulls_) context_.places = CellsOf(request.id());
  context_.extra = request.extra();
  context_.awaited = request.awaited();
  context_.worker.counters.tasks.Add(request.extra());
  Host& host = context_.worker.host;
  const Priority priority = request.awaited() ? Priority::kInteractive : host.priority();
  work_.Spawn(AtPriority(host, priority, gate_.Enclose(Run(request))));
}

RunningTask::~RunningTask() {
  context_.End();
  context_.state.tasks_changed->NotifyAll();
}

Task<> RunningTask::Stop() {
  context_.state.tasks_changed->NotifyAll();
  return gate_.Close();
}

pb::TaskStatus RunningTask::Status() {
  if (!over()) UpdateSeconds();
  context_.news = 0;
  if (pulls_ && context_.places.end != first_end_)
    context_.status.set_places_end(context_.places.end);
  return context_.status;
}

void RunningTask::UpdateSeconds() {
  const Instant now = context_.worker.host.Now();
  context_.status.set_seconds(Seconds(now - context_.started.value_or(now)));
}

Task<> RunningTask::Work(const pb::RunTask& request) {
  if (request.id().kind() == pb::TaskId::PARTITION) return RunPartitionTask(context_, request);
  return RunOrderTask(context_);
}

Task<> RunningTask::Run(pb::RunTask request) {
  const Result<> outcome = co_await Try(Work(request));
  UpdateSeconds();
  context_.status.set_done(outcome.ok());
  context_.End();
  if (!outcome.ok()) failure_ = outcome.error();
  context_.state.tasks_changed->NotifyAll();
}

}  // namespace eshuf
