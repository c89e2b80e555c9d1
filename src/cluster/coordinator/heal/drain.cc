#include "cluster/coordinator/heal/drain.h"

#include <algorithm>
#include <map>

#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/room/keeper.h"
#include "cluster/protocol/control.pb.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr const char* kRebuildKeys = "healing/rebuild/";
constexpr const char* kNextCheck = "the next check";
constexpr const char* kCopying = "its data to be copied to others";
constexpr const char* kRoomForCopies =
    "its data to be copied to others, which may lack the disk space beside that for rebuilds";
constexpr const char* kRestore =
    "a restore, since workers hold data that the metadata does not know; see `eshuf orphans`";

// Of `older`, those that still write and are of a kind that is awaited.
Writers StillAwaited(Writers older, const Writers& writers, bool loads, bool others) {
  std::erase_if(older, [&](const auto& writer) {
    const bool is_awaited = writer.first.starts_with(keys::kLoads) ? loads : others;
    return !is_awaited || !writers.contains(writer.first);
  });
  return older;
}

// For a drain that waits. Writers that began after its end know of it, and use its worker only if
// either check has found that data relies on that again.
void ReopenForWriters(DrainState& state, const std::string& id, const Dependence& first,
                      const Dependence& second) {
  const std::optional<uint64_t> number = ParseId(id);
  const bool is_relied_on = !number || first.workers.contains(WorkerId(*number)) ||
                            second.workers.contains(WorkerId(*number));
  if (is_relied_on || !state.OutlivedItsWriters()) state.older_writers.reset();
}

// Until cancelled, lowers `fewest` to the number of machines that take data.
Task<> FollowFewestMachines(Fleet fleet, uint32_t& fewest) {
  while (true) {
    fewest = std::min(fewest, fleet.membership.MachinesWritable());
    co_await WaitAtMost(fleet.host, fleet.membership.changed(), kReviewInterval);
  }
}

}  // namespace

Task<> DrainWatch::TakeOver() {
  for (const auto& [id, last] : co_await ReadDrainStates(coordinator_->catalog.meta)) {
    if (!last.OutlivedItsWriters()) continue;
    states_[id] = {.revision = last.revision,
                   .began = coordinator_->host.Now(),
                   .waits_for = kNextCheck,
                   .older_writers = Writers()};
  }
}

Task<> DrainWatch::FollowDrains() {
  const auto drains =
      co_await ListDrains(coordinator_->catalog.meta, coordinator_->fleet.membership);
  std::erase_if(states_, [&](const auto& state) { return !drains.contains(state.first); });
  for (const auto& [id, drain] : drains) {
    if (states_[id].revision != drain.revision)
      states_[id] = {
          .revision = drain.revision, .began = coordinator_->host.Now(), .waits_for = kCopying};
  }
}

// The order matters. A writer that is not listed has either ended, so that the check sees its data,
// or begins so late that it knows of the drain.
Task<> DrainWatch::Update() {
  co_await FollowDrains();
  if (states_.empty()) co_return;
  const Membership& membership = coordinator_->fleet.membership;
  const std::optional<HealerTerm> term = co_await ReadHealerTerm(coordinator_->catalog.meta);
  const std::optional<Situation> situation = SituationOf(term, membership);
  // A drain that is over is checked again whenever the workers change, and stays over meanwhile.
  std::set<WorkerId> workers;
  std::map<std::string, std::optional<Situation>> open;  // Each with its own situation.
  for (const auto& [id, state] : states_) {
    if (state.waits_for.empty() && state.checked_in == situation) continue;
    workers.emplace(ParseId(id).value_or(0));
    open[id] = SituationOfDrain(term, membership, id);
  }
  if (open.empty()) co_return;
  co_await coordinator_->host.Sleep(kDrainNewsAgeMax);
  co_await coordinator_->fleet.membership.DrainsKnown();
  const Instant checked_from = coordinator_->host.Now();
  uint32_t machines = membership.MachinesWritable();
  TaskGroup counting(coordinator_->host);
  counting.Spawn(FollowFewestMachines(coordinator_->fleet, machines));
  // A join copies the holders of parts, drained or not, so the parts must be clear before it
  // begins.
  const Dependence before = co_await check_(workers);
  const Writers writers = co_await ListWriters();
  const LetGo let_go = co_await AskJobs();
  const Dependence dependence = co_await check_(workers);
  // After the checks, which may have copied such data to workers that had none.
  const std::set<std::string> in_doubt = co_await newer_data_->Update();
  const bool metadata_is_lost = co_await AwaitsRestore();
  // They then wait for a machine that is leaving, so it must not wait for them.
  const bool writers_need_leavers =
      membership.MachinesStaying() < membership.CopiesOwed(coordinator_->options.DocumentCopies());
  // But until a load has heard of the drains, it may put all copies of a block on those that leave.
  const bool only_one_leaves = membership.MachinesStaying() > 0 &&
                               membership.MachinesStaying() + 1 == membership.MachinesInAll();

  for (const auto& [id, own_situation] : open) {
    DrainState& state = states_.at(id);
    state.checked_in = situation;
    state.situation = own_situation;
    const bool is_notice = state.revision < 0;
    state.waits_for = metadata_is_lost ? kRestore : WhyNeeded(id, is_notice, dependence, machines);
    if (state.waits_for.empty()) state.waits_for = WhyNeeded(id, is_notice, before, machines);
    if (state.waits_for.empty() && in_doubt.contains(id)) state.waits_for = kAwaitsNewerData;
    if (!state.waits_for.empty()) {
      ReopenForWriters(state, id, before, dependence);
      continue;
    }
    const bool awaits_only_loads = is_notice && writers_need_leavers;
    if (awaits_only_loads && only_one_leaves) continue;
    // A load may outlast any notice, so its blocks are copied like others. See unlisted.h.
    const bool loads_are_saved = is_notice && checked_from > state.began + kLoadsHearOfDrains;
    Writers older = StillAwaited(state.older_writers.value_or(writers), writers,
                                 /*loads=*/!loads_are_saved, /*others=*/!awaits_only_loads);
    std::erase_if(older, [&](const auto& writer) {
      return is_notice && let_go.contains({id, writer.first});
    });
    if (!older.empty()) state.waits_for = older.begin()->second + " to end";
    state.older_writers = std::move(older);
  }
}

Task<bool> DrainWatch::AwaitsRestore() {
  if (co_await coordinator_->catalog.meta.Get(keys::Of(keys::kLastRestore))) co_return false;
  co_return co_await losses_.CountForgotten(*coordinator_) > 0;
}

bool DrainWatch::AnyWaits() const {
  return std::ranges::any_of(states_,
                             [](const auto& one) { return !one.second.waits_for.empty(); });
}

Task<Writers> DrainWatch::ListWriters() {
  MetaStore& meta = coordinator_->catalog.meta;
  std::multimap<OwnerId, std::string> loads;
  for (const ListedLoad& listed : co_await ListLoads(meta)) {
    if (!listed.load.paused()) loads.emplace(listed.load.upload, listed.fence.key);
  }
  Writers writers;
  for (const auto& set : co_await ListRecords<pb::DatasetRecord>(meta, keys::Of(keys::kDatasets))) {
    if (set->state() != pb::DatasetRecord::UPLOADING) continue;
    for (auto [load, end] = loads.equal_range(OwnerId(set->id())); load != end; ++load) {
      writers[load->second] = fmt::format("a load of {}/{}", set->team(), set->name());
    }
  }
  const std::set<std::string> closed = co_await ListClosedTeams(meta);
  for (const auto& job : co_await ListRecords<pb::JobRecord>(meta, keys::Of(keys::kActive))) {
    if (job->state() != pb::JobRecord::RUNNING || closed.contains(job->team())) continue;
    writers[keys::Of(keys::kActive, job->id())] = "job " + IdText(job->id());
  }
  const MetaListing rebuilds = co_await meta.List(kRebuildKeys, 0);
  for (const MetaEntry& entry : rebuilds.entries) writers[entry.key] = "a rebuild";
  co_return writers;
}

Task<DrainWatch::LetGo> DrainWatch::AskJobs() {
  LetGo let_go;
  if (!coordinator_->fleet.membership.AnyLeaves()) co_return let_go;
  TaskGroup calls(coordinator_->host);
  for (const auto& [id, job] : board_->jobs()) {
    const std::optional<pb::Peer> driver = board_->PeerOf(job.driver());
    if (job.state() == pb::JobRecord::RUNNING && driver) calls.Spawn(AskJob(id, *driver, let_go));
  }
  co_await calls.Join();
  co_return let_go;
}

Task<> DrainWatch::AskJob(JobId job, pb::Peer driver, LetGo& let_go) {
  pb::WatchJob watch;
  watch.set_job(job);
  Result<pb::JobProgress> progress =
      co_await Try(coordinator_->fleet.rpc.Ask<pb::JobProgress>(driver, watch, kPingTimeout));
  if (!progress.ok()) co_return;
  for (const uint64_t worker : progress.value().let_go()) {
    let_go.emplace(IdText(worker), keys::Of(keys::kActive, job));
  }
}

std::string DrainWatch::WhyNeeded(const std::string& id, bool is_notice,
                                  const Dependence& dependence, uint32_t machines_checked) const {
  const Membership& membership = coordinator_->fleet.membership;
  const Member* const worker = membership.Find(WorkerId(ParseId(id).value_or(0)));
  if (worker != nullptr && !worker->drains()) return kCopying;
  // Healing settles for one copy on each machine that answers, but a drain must not. A machine that
  // has given notice may only be rebooting, so only a notice may do without it.
  const uint32_t machines = is_notice ? membership.MachinesStaying() : membership.MachinesInAll();
  const uint32_t owed = std::min(machines, coordinator_->options.DocumentCopies());
  if (std::string wait = membership.WaitFor(owed); !wait.empty()) return wait;
  if (machines_checked < owed) return kNextCheck;
  // A worker that is silent, or about to go, gives no room by staying.
  if (!is_notice && worker != nullptr && worker->live && !worker->FailedItsTest()) {
    if (std::string lack = coordinator_->room.Lack(); !lack.empty()) return "room: " + lack;
  }
  if (dependence.on_all_silent && (worker == nullptr || !worker->live)) {
    return "it to answer, since it may hold data that is missing";
  }
  // One that was drained by name, and has not been heard, could be any unknown holder. But those
  // in maintenance have names of their own.
  const auto may_be_it = [&](WorkerId holder) {
    return membership.Find(holder) == worker &&
           (IdText(holder) == id || !membership.IsInMaintenance(holder));
  };
  if (std::ranges::none_of(dependence.workers, may_be_it)) return "";
  const RoomKeeper& room = coordinator_->room;
  return room.headroom().Left(room.owed()) < 0 ? kRoomForCopies : kCopying;
}

}  // namespace eshuf
