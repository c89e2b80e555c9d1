#include "cluster/coordinator/jobs/board.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/jobs/timing.h"

namespace eshuf {

Task<> Board::Run() {
  for (;;) {
    nudged_ = false;
    const Result<> looked = co_await Try(Refresh());
    if (!looked.ok()) host_->Log("board_unread", "{}", looked.error().what());
    if (!nudged_ || !looked.ok()) co_await WaitAtMost(*host_, nudge_, kBoardPeriod);
  }
}

Task<> Board::Refresh() {
  const uint64_t begun_before = looks_begun_;
  const Semaphore::Permit turn = co_await looking_.Acquire();
  if (looks_ended_ > begun_before) co_return;
  const uint64_t look = ++looks_begun_;
  noted_during_look_.clear();
  const Instant began = host_->Now();
  Show(co_await meta_->List(keys::Of(keys::kBoard), 0));
  membership_->NoteDrainsRead(began);
  looks_ended_ = look;
  changed_.NotifyAll();
}

void Board::Show(const MetaListing& listing) {
  std::map<JobId, pb::JobRecord> jobs;
  Coordinators coordinators;
  std::set<std::string> draining;
  std::set<std::string> closed;
  std::map<WorkerId, int64_t> maintenance;
  int64_t admissions_revision = 0;
  for (const MetaEntry& entry : listing.entries) {
    if (entry.key.starts_with(keys::kActive)) {
      jobs[JobId(StoredId(entry.key))] = Decode<pb::JobRecord>(entry).record;
    } else if (entry.key.starts_with(keys::kCoordinators)) {
      const auto coordinator = Decode<pb::CoordinatorRecord>(entry);
      if (coordinator->version() == kCoordinatorVersion && coordinator->incarnation() != 0)
        coordinators[StoredId(entry.key)] = coordinator;
    } else if (entry.key.starts_with(keys::kDraining)) {
      draining.insert(entry.key.substr(keys::kDraining.size()));
    } else if (entry.key.starts_with(keys::kMaintenance)) {
      maintenance[WorkerId(StoredId(entry.key))] = static_cast<int64_t>(StoredId(entry.value));
    } else if (entry.key.starts_with(keys::kClosed)) {
      closed.insert(entry.key.substr(keys::kClosed.size()));
    } else if (entry.key == keys::kAdmission) {
      admissions_revision = entry.revision;
    }
  }
  if (std::exchange(draining_, draining) != draining) membership_->SetDraining(draining);
  membership_->SetMaintenance(std::move(maintenance));
  std::erase_if(jobs, [&](const auto& job) { return closed.contains(job.second.team()); });
  closed_teams_ = std::move(closed);
  jobs_ = std::move(jobs);
  coordinators_ = std::move(coordinators);
  admissions_revision_ = admissions_revision;
  revision_ = listing.revision;
  for (const auto& [id, job] : noted_during_look_) Apply(id, job);
  membership_->set_large_jobs_run(HasLargeJobRunning());
}

MetaTransaction Board::Admission() const {
  const std::string key = keys::Of(keys::kAdmission);
  return {.conditions = {{key, admissions_revision_}}, .puts = {{key, IdText(0)}}};
}

void Board::Apply(JobId id, const std::optional<pb::JobRecord>& job) {
  if (job) {
    jobs_[id] = *job;
  } else {
    jobs_.erase(id);
  }
  changed_.NotifyAll();
}

std::optional<pb::Peer> Board::PeerOf(uint64_t coordinator) const {
  const auto found = coordinators_.find(coordinator);
  if (found == coordinators_.end()) return std::nullopt;
  pb::Peer peer;
  peer.set_address(found->second->address());
  return peer;
}

bool Board::HasLargeJobRunning() const {
  return std::ranges::any_of(jobs_, [](const auto& entry) {
    return entry.second.state() == pb::JobRecord::RUNNING && entry.second.large();
  });
}

void Board::Nudge() {
  nudged_ = true;
  nudge_.NotifyAll();
}

void Board::Note(const pb::JobRecord& job) {
  if (IsActive(job)) {
    Apply(JobId(job.id()), noted_during_look_[JobId(job.id())] = InBrief(job));
  } else {
    NoteGone(JobId(job.id()));
  }
}

void Board::NoteGone(JobId job) { Apply(job, noted_during_look_[job] = std::nullopt); }

}  // namespace eshuf
