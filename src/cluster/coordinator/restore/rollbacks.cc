#include "cluster/coordinator/restore/rollbacks.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <ranges>
#include <string>
#include <utility>

#include "cluster/coordinator/restore/generations.h"
#include "cluster/coordinator/restore/witnesses.h"
#include "cluster/store/milestone.h"

namespace eshuf {
namespace {

// Such a worker's disk is spared all but withdrawals. That of one that was away shows its state
// only after a test.
bool MayBeStrained(const Member& worker, Instant now) {
  const bool is_just_back = worker.steady_since > worker.first_heard + kHeartbeatInterval &&
                            now - worker.steady_since < 2 * kDiskTestMax;
  return worker.late() || is_just_back || worker.disk_stalls.stalled_lately();
}

struct Answers {
  size_t asked = 0;
  size_t ended = 0;
  Signal changed;
};

Task<> Tell(RpcClient& rpc, pb::Peer worker, pb::ClusterId news, std::shared_ptr<Answers> answers) {
  std::ignore = co_await Try(rpc.Ask(std::move(worker), news, kPingTimeout));
  ++answers->ended;
  answers->changed.NotifyAll();
}

}  // namespace

RollbackWatch::RollbackWatch(CoordinatorContext& coordinator, FolderIdentity& folder)
    : coordinator_(&coordinator),
      host_(&coordinator.host),
      folder_(&folder),
      run_(coordinator.host.Random()),
      telling_(coordinator.host) {
  coordinator.gatekeeper.set_generation_check(std::bind_front(&RollbackWatch::Generation, this));
}

Task<> RollbackWatch::Run() {
  for (;; co_await host_->Sleep(kSlowPoll)) std::ignore = co_await Try(Keep());
}

Task<> RollbackWatch::Keep() {
  co_await coordinator_->fleet.membership.Settled();
  const Semaphore::Permit turn = co_await writing_.Acquire();
  co_await WriteMilestone();
  if (host_->Now() < next_spread_) co_return;
  next_spread_ = host_->Now() + kUpkeepPeriod;
  co_await Spread(folder_->claim().milestone(), false);
}

Task<> RollbackWatch::AfterWithdrawal() {
  std::ignore = co_await Try(Within(*host_, kLookupTimeout, "the witnesses", Witness()));
}

Task<> RollbackWatch::AfterPart() {
  std::ignore = co_await Try(Within(*host_, kLookupTimeout, "the milestone", KeepInOwnFolder()));
}

// Parts that end together share a milestone.
Task<> RollbackWatch::KeepInOwnFolder() {
  const uint64_t changes = Changes();
  Semaphore::Permit turn = co_await writing_.Acquire();
  if (changes_covered_ < changes) co_await WriteMilestone();
  turn.reset();
  const pb::ClusterId nothing_new;
  co_await folder_->Adopt(nothing_new);
}

// A withdrawal counts as a change of its own, since an earlier attempt may have made it elsewhere.
Task<> RollbackWatch::Witness() {
  ++withdrawals_;
  const uint64_t changes = Changes();
  const Semaphore::Permit turn = co_await writing_.Acquire();
  if (changes_spread_ >= changes) co_return;
  co_await WriteMilestone();
  co_await Spread(folder_->claim().milestone(), true);
  changes_spread_ = changes_covered_;
}

// A check is trusted as a token is, since etcd takes longer than that to start again.
Task<uint64_t> RollbackWatch::Generation() {
  co_await coordinator_->fleet.membership.Settled();
  const Instant came = host_->Now();
  const Semaphore::Permit turn = co_await checking_.Acquire();
  if (!outcome_ || came - checked_ >= kTrustFor) {
    const Instant began = host_->Now();
    outcome_.emplace(co_await Try(CheckWithWitnesses()));
    checked_ = began;
  }
  co_return outcome_->value();
}

Task<uint64_t> RollbackWatch::CheckWithWitnesses() {
  co_await Check();
  if (has_heard_witnesses_) co_return generation_;
  throw Error(ErrorKind::kUnavailable,
              "this coordinator waits for a worker on a machine other than the metadata hosts, "
              "which can tell whether their disks were rolled back. Start or drain those workers");
}

std::vector<pb::Milestone> RollbackWatch::MilestonesOfFolders() const {
  const Membership& membership = coordinator_->fleet.membership;
  std::vector<pb::Milestone> seen{folder_->claim().milestone()};
  for (const Member& worker : membership.members() | std::views::values) {
    const pb::FolderClaim& claim = worker.heartbeat.claim();
    if (JudgeFolder(membership.folders().own(), claim) == FolderVerdict::kRefuse) continue;
    const bool repeats = !Supersedes(claim.milestone(), seen.back()) &&
                         !Supersedes(seen.back(), claim.milestone()) &&
                         claim.milestone().run() == seen.back().run();
    if (!repeats) seen.push_back(claim.milestone());
  }
  return seen;
}

// Returns a history that holds all milestones, or no value if the metadata is lost, or is being
// restored. The milestones are taken first, so that none is later than what is read.
Task<std::optional<Stored<pb::History>>> RollbackWatch::Check() {
  Catalog& catalog = coordinator_->catalog;
  const bool hears = HearsWitnesses(coordinator_->fleet.membership, began_without_milestones_);
  std::vector<pb::Milestone> seen = MilestonesOfFolders();
  const std::set<std::string> marks = co_await catalog.unfenced.StartMarks();
  for (const std::string& mark : marks) {
    if (const std::optional<pb::Milestone> milestone = MilestoneIn(mark))
      seen.push_back(*milestone);
    const std::optional<uint64_t> start = ForcedStartIn(mark);
    if (!start || forced_starts_ended_.contains(*start)) continue;
    co_await EndGenerationOnce(*coordinator_, *start);
    forced_starts_ended_.insert(*start);
  }
  while (true) {
    const Stored<pb::History> history = co_await ReadHistory(catalog.unfenced);
    generation_ = history->generation();
    if (!first_generation_) {
      first_generation_ = generation_;
      began_without_milestones_ = generation_ == 0 && history->milestones().empty();
    }
    std::vector<pb::Milestone> lost = seen;
    std::erase_if(lost, std::bind_front(Holds, std::cref(history.record)));
    if (!lost.empty()) {
      const std::optional<uint64_t> origin = co_await OriginToJudge();
      if (!origin) {
        co_await NoteWitnesses(marks, hears);
        co_return std::nullopt;
      }
      std::erase_if(lost, [&](const pb::Milestone& one) {
        return origin != 0 && OriginOf(one.cluster()) != origin;
      });
    }
    if (lost.empty()) {
      co_await NoteWitnesses(marks, hears);
      milestones_held_.clear();
      for (const pb::Milestone& one : seen) milestones_held_.insert(TextOf(one));
      folder_->Learn(LatestOf(history.record, coordinator_->fleet.membership.folders().own().id));
      co_return history;
    }
    const pb::Milestone& latest = *std::ranges::max_element(lost, {}, &pb::Milestone::generation);
    const uint64_t next =
        NewGeneration(*host_, std::max(latest.generation(), history->generation()));
    if (co_await EndGeneration(catalog, history, next, next, "the metadata was rolled back")) {
      host_->Log("teams_closed", "the metadata was rolled back: it lacks {}", TextOf(latest));
    }
  }
}

// A generation that has begun during this run has no earlier access left.
Task<> RollbackWatch::NoteWitnesses(std::set<std::string> marks, bool hears) {
  if (has_heard_witnesses_) co_return;
  const bool are_heard = co_await SettleWitnesses(coordinator_->catalog.unfenced, std::move(marks),
                                                  hears || generation_ != first_generation_);
  has_heard_witnesses_ |= are_heard;
}

// Of the cluster whose milestones count. It is 0 if the metadata has teams and no id, as in 0.5.0.
Task<std::optional<uint64_t>> RollbackWatch::OriginToJudge() {
  MetaStore& meta = coordinator_->catalog.unfenced;
  const std::optional<MetaEntry> id = co_await meta.Get(keys::Of(keys::kCluster));
  const bool is_in_use = id || (co_await meta.Glimpse(keys::Of(keys::kTeams))).count > 0;
  if (!is_in_use || co_await meta.Get(keys::Of(keys::kRestoring))) co_return std::nullopt;
  co_return id ? OriginOf(StoredId(id->value)) : 0;
}

uint64_t RollbackWatch::Changes() const {
  return coordinator_->catalog.fenced.changes() + withdrawals_;
}

// It only checks, if this run has changed nothing since its last.
Task<> RollbackWatch::WriteMilestone() {
  const uint64_t changes = Changes();
  while (std::optional<Stored<pb::History>> history = co_await Check()) {
    const uint64_t cluster = coordinator_->fleet.membership.folders().own().id;
    if (changes_covered_ >= changes || cluster == 0) co_return;
    AddMilestone(history->record, run_);
    const std::string key = keys::Of(keys::kHistory);
    MetaTransaction write{.conditions = {{key, history->revision}},
                          .puts = {{key, history->record.SerializeAsString()}}};
    if (!co_await coordinator_->catalog.unfenced.Commit(std::move(write))) continue;
    changes_covered_ = changes;
    folder_->Learn(LatestOf(history->record, cluster));
    co_return;
  }
}

// A worker's milestone may be the only sign of a loss, so it is replaced only once it was checked.
Task<> RollbackWatch::Spread(pb::Milestone latest, bool awaits_workers) {
  pb::ClusterId news;
  *news.mutable_milestone() = latest;
  const auto answers = std::make_shared<Answers>();
  for (const Member& worker : coordinator_->fleet.membership.members() | std::views::values) {
    const pb::Milestone& known = worker.heartbeat.claim().milestone();
    if (!worker.live || !Supersedes(latest, known) || !milestones_held_.contains(TextOf(known))) {
      continue;
    }
    if (known.cluster() == 0 && !has_heard_witnesses_) continue;
    if (!awaits_workers && MayBeStrained(worker, host_->Now())) continue;
    ++answers->asked;
    telling_.Spawn(Tell(coordinator_->fleet.rpc, worker.peer(), news, answers));
  }
  if (!awaits_workers) co_return;
  co_await folder_->Adopt(news);
  while (answers->ended < answers->asked && 2 * answers->ended <= answers->asked) {
    co_await answers->changed.Wait();
  }
}

bool IsWithdrawal(const HttpRequest& request) {
  return request.method == "DELETE" || request.path.ends_with("/cancel") ||
         (request.method != "GET" && request.path.starts_with("/v1/teams/"));
}

bool RecordsPart(const HttpRequest& request) { return request.path == "/v1/uploads/seal"; }

}  // namespace eshuf
