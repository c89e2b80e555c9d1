#include "cluster/coordinator/api/risks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <string_view>
#include <utility>

#include "cluster/coordinator/catalog/fenced_store.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/heal/newer_data.h"
#include "cluster/coordinator/restore/generations.h"
#include "cluster/coordinator/room/keeper.h"
#include "cluster/protocol/timing.h"
#include "runtime/io/address.h"

namespace eshuf {
namespace {

// Members on loopback addresses are those of a trial, whose machines are made up.
std::string_view MachineOf(const MetaMember& member) {
  const std::string_view host = HostOf(member.address);
  const bool is_loopback = host.find("//127.") != std::string_view::npos ||
                           host.ends_with("//localhost") || host.ends_with("//[::1]");
  return is_loopback ? std::string_view(member.address) : host;
}

}  // namespace

const char* StateOf(const MetaMember& member) {
  if (member.votes) return "voting";
  if (member.unlisted) return "not in --coordinators";
  return member.version.empty() ? "down" : "without a vote";
}

bool QuorumOutlastsAnyMachine(const std::vector<MetaMember>& members) {
  return std::ranges::all_of(members, [&](const MetaMember& lost) {
    const auto stays = [&](const MetaMember& one) {
      return one.votes && MachineOf(one) != MachineOf(lost);
    };
    return 2 * std::ranges::count_if(members, stays) > std::ssize(members);
  });
}

// Each step adds the risks of one kind.
class RiskWatch::Steps {
 public:
  Steps(RiskWatch& watch, Purpose purpose)
      : watch_(&watch),
        coordinator_(watch.coordinator_),
        catalog_(&coordinator_->catalog),
        membership_(&coordinator_->fleet.membership),
        is_for_rollout_(purpose == Purpose::kRollout) {}

  Task<RiskOutlook> Take() {
    co_await membership_->Settled();
    co_await Quorum();
    for (const auto step :
         {&Steps::NewerData, &Steps::Layout, &Steps::Sources, &Steps::Copies, &Steps::InPlace}) {
      if (!outlook_.has_quorum || (is_for_rollout_ && !outlook_.risks.empty())) break;
      const Result<> done = co_await Try((this->*step)());
      if (!done.ok()) Add("the data cannot be checked", done.error().what());
    }
    co_return std::move(outlook_);
  }

 private:
  void Add(std::string brief, std::string problem = "") {
    outlook_.risks.push_back({std::move(brief), std::move(problem)});
  }

  void AddIfAny(uint64_t count, std::string brief, std::string_view counted) {
    if (count > 0) Add(std::move(brief), fmt::format("{}: {}", counted, count));
  }

  Task<> Quorum() {
    outlook_.members = co_await catalog_->meta.Members();
    const std::vector<MetaMember>& members = outlook_.members;
    for (const MetaMember& member : members) {
      if (member.votes) continue;
      Add("a member of etcd does not vote",
          fmt::format("etcd member {} is {}", member.address, StateOf(member)));
    }
    outlook_.has_quorum = 2 * std::ranges::count_if(members, &MetaMember::votes) >
                          std::ranges::count(members, false, &MetaMember::unlisted);
    if (!outlook_.has_quorum)
      Add("etcd has no quorum", "etcd has no quorum, so no job can start, commit or be opened");
    // The healer could then record no new copy.
    if (std::ranges::any_of(members, &MetaMember::full))
      Add("etcd is out of space", "etcd is out of space, and refuses writes");
  }

  Task<> NewerData() {
    co_await RequireNoRestore(catalog_->meta);
    const Result<> found = co_await Try(coordinator_->gatekeeper.RequireMetadata());
    outlook_.has_metadata = found.ok();
    const size_t owners = co_await watch_->losses_.CountOrphans(*coordinator_);
    const std::map<OwnerId, size_t> uploads = co_await watch_->newer_parts_.Find();
    if (owners + uploads.size() == 0) co_return found.ThrowIfFailed();
    Add("workers hold data that the metadata does not know",
        fmt::format(
            "datasets or epochs on the workers that the metadata does not know: {}. Restore "
            "the newest backup, which may bring them back. `eshuf orphans` lists them",
            owners + uploads.size()));
  }

  Task<> Layout() {
    const bool has_one_copy = membership_->CopiesOwed(DatasetCopies()) < 2;
    if (!has_one_copy && QuorumOutlastsAnyMachine(outlook_.members)) co_return;
    const MetaGlimpse datasets = co_await catalog_->meta.Glimpse(keys::Of(keys::kDatasets));
    const MetaGlimpse teams = co_await catalog_->meta.Glimpse(keys::Of(keys::kTeams));
    if (has_one_copy && datasets.count > 0) Add("datasets have only one copy");
    if (!QuorumOutlastsAnyMachine(outlook_.members) && datasets.count + teams.count > 0)
      Add("the metadata would not outlast one of its hosts");
  }

  // A cache has one copy, and so may the epochs that are made from it.
  Task<> Sources() {
    SourceFindings found = co_await watch_->sources_.Look(*coordinator_, is_for_rollout_);
    AddIfAny(found.gone.size(), "a cache cannot be read from its source again",
             "caches that cannot be read from their source again");
    if (found.unchecked > 0) Add("the source of a cache has not been checked");
    outlook_.gone = std::move(found.gone);
  }

  Task<> Copies() {
    if (is_for_rollout_) co_await UntilAllAreHeard();
    outlook_.healing = co_await AwaitReport();
    const HealingReport& report = outlook_.healing->report;
    if (membership_->MachinesWritable() < membership_->CopiesOwed(DatasetCopies()))
      Add("too few machines take data");
    if (!outlook_.healing->current) {
      Add("copies have not been checked since the workers changed",
          "copies have not been checked since the workers or the healer changed");
    }
    AddIfAny(report.left.blobs_lost, "data is missing", "blobs with no copy left");
    AddIfAny(report.troubled.size(), "data is missing",
             "datasets or epochs that cannot be healed just now");
    AddIfAny(report.left.copies_away, "copies are on workers that do not answer",
             "copies on workers that do not answer");
    AddIfAny(report.dataset_copies_missing, "datasets lack copies", "copies that datasets lack");
    if (std::string lack = coordinator_->room.Lack(); !lack.empty())
      Add("too little disk space to rebuild every epoch", std::move(lack));
    Drains();
  }

  // Other drains end by themselves, or wait for what `health` names anyway. But nothing else tells
  // of a worker that was retired before a restore, and is in doubt since.
  void Drains() {
    bool any_waits = false;
    std::vector<std::string> in_doubt;
    for (const auto& [id, drain] : outlook_.healing->drains) {
      any_waits |= !drain.waits_for.empty();
      if (drain.waits_for == kAwaitsNewerData) in_doubt.push_back(drain.name);
    }
    if (!any_waits) return;
    Add("a drain has not ended",
        in_doubt.empty()
            ? ""
            : fmt::format("drained workers that may hold data that is newer than the restored "
                          "backup: {}. Start them, or restore the newest backup. If that is done, "
                          "`eshuf orphans --remove` gives up all such data",
                          fmt::join(in_doubt, ", ")));
  }

  // Other epochs can be made again, and a busy cluster always lacks some spares. But files in place
  // may have changed, and the healer's report does not say whose spares are missing.
  Task<> InPlace() {
    std::set<uint64_t> in_place;
    for (const auto& [key, dataset] : *co_await catalog_->all_datasets.Read()) {
      if (dataset->contents().in_place()) in_place.insert(dataset->id());
    }
    if (in_place.empty() || !outlook_.healing) co_return;
    if (outlook_.healing->report.left.copies_missing != 0)
      Add("epochs lack spares, and files in place may have changed");
    if (!co_await HasGoneBack(catalog_->meta)) co_return;
    // Nothing heals the epoch of a job that was committed only in the time that the metadata lost.
    const auto is_in_place = [&](const auto& input) { return in_place.contains(input.id()); };
    std::vector<OwnerId> unfinished;
    for (const auto& [key, job] : *co_await catalog_->all_jobs.Read()) {
      if (!job->has_document() && job->state() != pb::JobRecord::CANCELLED &&
          std::ranges::any_of(job->datasets(), is_in_place)) {
        unfinished.emplace_back(job->id());
      }
    }
    for (const OwnerId job : unfinished) {
      if (watch_->losses_.IsHeld(job) && co_await catalog_->owners.IsRestored(job))
        co_return Add("a restored job may have an epoch, and files in place may have changed");
    }
  }

  // A worker that died just before the look still seems live, and the healer's report current.
  Task<> UntilAllAreHeard() {
    const auto is_in_doubt = [this](const Member& one) { return one.live && one.heard < began_; };
    while (std::ranges::any_of(std::views::values(membership_->members()), is_in_doubt))
      co_await coordinator_->host.Sleep(kReviewInterval);
  }

  // After a harmless change, such as a cluster's start, the healer soon has a current report.
  // Beside a large job it yields, and may need far longer than a caller should wait.
  Task<HealingStatus> AwaitReport() {
    Host& host = coordinator_->host;
    for (const Instant deadline = host.Now() + (is_for_rollout_ ? Duration() : kLookupTimeout);;
         co_await host.Sleep(kPauseBeforeRetry)) {
      HealingStatus status = co_await ReadReport(catalog_->meta, *membership_, DatasetCopies());
      if (status.current || watch_->board_->HasLargeJobRunning() || host.Now() >= deadline)
        co_return status;
    }
  }

  [[nodiscard]] uint32_t DatasetCopies() const { return coordinator_->options.DocumentCopies(); }

  RiskWatch* watch_;
  CoordinatorContext* coordinator_;
  Catalog* catalog_;
  Membership* membership_;
  bool is_for_rollout_;
  Instant began_ = coordinator_->host.Now();
  RiskOutlook outlook_;
};

Task<RiskOutlook> RiskWatch::Look(Purpose purpose) {
  Steps steps(*this, purpose);
  co_return co_await steps.Take();
}

}  // namespace eshuf
