#include "cluster/coordinator/driver/long_poll.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/documents/packed.h"
#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

constexpr int kCallFailuresMax = 2;
constexpr size_t kFieldHeadBytesMax = 8;

// A worker keeps its memory for so much longer for a task that is forgotten, or a peer that is
// gone.
constexpr Duration kWorkerSlackMax = kRestartMax;

// While enough waves are ready, a worker gathers its news for so long, for each that gets tasks.
// So the coordinator of a large cluster makes one call where it would make four.
constexpr FixedDuration kGatherForEachWorker = 500us;

}  // namespace

LongPoll::LongPoll(Setting& setting, WorkerId worker)
    : setting_(&setting),
      host_(&setting.fleet.host),
      member_(setting.fleet.membership.Find(worker)),
      state_(&(*setting.job_workers)[worker]),
      calls_(*host_) {}

void LongPoll::Add(Attempt& attempt, std::string details) {
  pb::RunTask head;
  attempt.WriteTo(*head.mutable_id());
  head.set_extra(attempt.extra);
  head.AppendToString(&details);
  topics_.push_back({.attempt = &attempt, .task = std::move(details)});
  if (calls_.running() == 0) calls_.Spawn(WithTraits(*host_, setting_->traits, Run()));
  PokeAt(attempt.extra ? asked_ : gathers_until_);
}

void LongPoll::Remove(const Attempt& attempt) {
  const auto topic = std::ranges::find(topics_, &attempt, &Topic::attempt);
  const bool was_open = !topic->has_ended();
  topics_.erase(topic);
  // The call may hang, and the worker's next task must not wait for it.
  if (was_open && topics_.empty()) calls_.Cancel();
  changed_.NotifyAll();
}

void LongPoll::NoteNewList() {
  const auto awaits_it = [this](const Topic& topic) {
    const Attempt& attempt = *topic.attempt;
    if (!setting_->in_waves) return attempt.kind == pb::TaskId::ORDER;
    return attempt.waves_lacked > 0;
  };
  if (may_poke() && std::ranges::any_of(topics_, awaits_it)) PokeAt(gathers_until_);
}

void LongPoll::PokeAt(Instant time) {
  if (time >= poke_at_) return;
  poke_at_ = time;
  changed_.NotifyAll();
}

bool LongPoll::has_open_topic() const { return !std::ranges::all_of(topics_, &Topic::has_ended); }

// A request that the kernel has taken may still be on its way, and nothing shows how far it is.
Duration LongPoll::TimeoutFor(size_t request_bytes) const {
  constexpr uint64_t kSlowestBytesPerSecond = 4 * kKiB;
  return kTaskCallTimeout + setting_->fleet.slack() +
         (Duration(1s) * request_bytes / kSlowestBytesPerSecond);
}

// News is gathered only while the job has enough waves in hand, and is far from its end.
Duration LongPoll::TimeToGather() const {
  const size_t enough = kWavesUnreportedMax + 2;
  const auto has_far_to_go = [&](const Topic& topic) {
    return topic.attempt->waves_lacked >= enough;
  };
  if (setting_->job_update.versions().size() < enough ||
      std::ranges::none_of(topics_, has_far_to_go)) {
    return 0s;
  }
  return std::min<Duration>(kGatherForEachWorker * setting_->job_workers->Eligible().size(),
                            kStatusWait);
}

// A call that times out says only that the worker is slow, which is for its speed to show, or that
// it takes no connections, which is for the membership.
Task<> LongPoll::Run() {
  const Fleet fleet = setting_->fleet;
  for (failures_ = 0; has_open_topic();) {
    gathers_until_ = asked_ = host_->Now();
    const Result<> talked = co_await Try(Talk());
    if (talked.ok()) continue;
    if (host_->Now() - asked_ >= kTaskCallTimeout &&
        setting_->job_workers->Answers(member_->id())) {
      fleet.membership.Doubt(member_->id());
      continue;
    }
    fleet.rpc.CloseIdle(member_->peer());
    if (++failures_ < kCallFailuresMax) continue;
    for (const Topic& topic : topics_) {
      if (topic.has_ended()) continue;
      topic.attempt->unreachable = true;
      topic.attempt->failure = talked.error();
      setting_->on_end(*topic.attempt);
    }
  }
}

// A poke may cross the answer, so another question always follows it.
Task<> LongPoll::Talk() {
  RpcClient::Call call = co_await setting_->fleet.rpc.Open(member_->peer(), TimeoutFor(0));
  for (bool poked = true; poked || has_open_topic();) {
    co_await Ask(call.channel());
    if (may_poke()) co_await Race(*host_, call->Arrival(), UntilPokeIsDue());
    poked = may_poke() && host_->Now() >= poke_at_;
    if (poked) co_await call->SendSignOfLife();
    co_await call->Receive(reply_);
    Hear();
    // What the driver starts in their place can then go with the next question.
    if (std::ranges::any_of(topics_, &Topic::has_ended)) {
      co_await WaitAtMost(*host_, changed_, kReviewInterval);
    }
  }
  call.Finish();
}

Task<> LongPoll::Ask(Channel& channel) {
  JobUpdate& job_update = setting_->job_update;
  const bool pulls = state_->tasks[pb::TaskId::ORDER] > 0;
  const SharedBytes shared = job_update.Since(
      pulls ? std::exchange(told_serial_, job_update.serial()) : job_update.serial());
  request_.clear_asked();
  request_.clear_narrowed();
  for (const Topic& topic : topics_) {
    const Attempt& attempt = *topic.attempt;
    const bool keeps_some = attempt.places().size() > 0 && attempt.places_end < attempt.range.end;
    if (topic.has_ended() || !keeps_some) continue;
    pb::NarrowedTask& narrowed = *request_.add_narrowed();
    attempt.WriteTo(*narrowed.mutable_id());
    narrowed.set_end(attempt.places_end);
  }
  int places = 0;
  for (Topic& topic : topics_) {
    topic.place.reset();
    if (topic.has_ended() || !topic.known) continue;
    topic.place = places++;
    topic.attempt->WriteTo(*request_.add_asked());
  }
  std::string started;
  for (Topic& topic : topics_) {
    if (topic.has_ended() || topic.known) continue;
    topic.place = places++;
    if (started.empty())
      started.reserve(topic.task.size() + shared.view.size() + kFieldHeadBytesMax);
    AppendField(started, pb::FollowTasks::kStartedFieldNumber, topic.task);
  }
  const std::string_view rest = started.empty() ? shared.view : started.append(shared.view);
  const Duration gather = std::chrono::floor<std::chrono::milliseconds>(TimeToGather());
  request_.set_gather_ms(gather / 1ms);
  const Duration slack = std::min(setting_->job_workers->slack(), kWorkerSlackMax);
  request_.set_slack_ms(std::max(slack, setting_->fleet.slack()) / 1ms);
  asked_ = host_->Now();
  gathers_until_ = asked_ + gather;
  poke_at_ = Instant::max();
  channel.set_timeout(TimeoutFor(rest.size()));
  co_await channel.SendMerged(request_, rest);
}

// Or until the answer is overdue.
Task<> LongPoll::UntilPokeIsDue() {
  const auto left = [this] {
    return std::min(poke_at_, asked_ + kStatusWait + kReviewInterval) - host_->Now();
  };
  while (left() > 0s) co_await WaitAtMost(*host_, changed_, left());
}

void LongPoll::Hear() {
  failures_ = 0;
  state_->answered = host_->Now();
  state_->unsent_bytes = reply_.unsent_bytes();
  if (!reply_.has_lists()) told_serial_ = 0;
  for (Topic& topic : topics_) {
    if (!topic.place || *topic.place >= reply_.statuses_size()) continue;
    pb::TaskStatus& status = *reply_.mutable_statuses(*topic.place);
    topic.known = !status.unknown();
    setting_->on_status(*topic.attempt, status);
    if (topic.has_ended()) setting_->on_end(*topic.attempt);
  }
}

}  // namespace eshuf
