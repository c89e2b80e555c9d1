// Judges a worker's /readyz: whether it takes data, and the cluster can lose the next machine.
// A rollout destroys a disk on this answer, so all of it rests on news from after the question.
#include <algorithm>
#include <ranges>
#include <string>

#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/heal/loss_watch.h"
#include "cluster/coordinator/heal/report.h"
#include "cluster/protocol/readiness.pb.h"
#include "cluster/protocol/timing.h"
#include "cluster/reader/fresh_answers.h"

namespace eshuf {
namespace {

// A worker that has just died is taken for dead within a look, and the asker outwaits a look.
constexpr Duration kLookTimeout = kDeadAfter + (3 * kHeartbeatInterval);

std::string ProblemIn(const HealingStatus& status) {
  const HealingReport& report = status.report;
  const auto waits = [](const auto& drain) { return !drain.second.waits_for.empty(); };
  if (!status.current) return "copies have not been checked since the workers changed";
  if (report.left.blobs_lost != 0 || !report.troubled.empty()) return "data is missing";
  if (report.left.copies_away != 0) return "copies are on workers that do not answer";
  if (report.dataset_copies_missing != 0) return "datasets lack copies";
  if (std::ranges::any_of(status.drains, waits)) return "a drain has not ended";
  return "";
}

// Other spares are not waited for: a busy cluster always lacks some, and they can be made again.
// Files in place may have changed, and the healer's report does not say whose spares are missing.
Task<bool> AnyDatasetIsInPlace(MetaStore& meta) {
  const auto datasets = co_await ListRecords<pb::DatasetRecord>(meta, keys::Of(keys::kDatasets));
  co_return std::ranges::any_of(datasets, [](auto& one) { return one->contents().in_place(); });
}

class ReadinessService {
 public:
  explicit ReadinessService(CoordinatorContext& coordinator)
      : coordinator_(&coordinator),
        host_(&coordinator.host),
        membership_(&coordinator.fleet.membership),
        looks_(*host_, kPauseBeforeRetry) {
    coordinator.server.Handle(*this, &ReadinessService::Answer);
  }

 private:
  // The worker must be live before the look begins, so that the look counts it, and still after.
  Task<pb::Readiness> Answer(const pb::AskReadiness& question) {
    pb::Readiness answer;
    answer.set_problem(ProblemOfWorker(question));
    if (!answer.problem().empty()) co_return answer;
    const auto look = [this] { return Within(*host_, kLookTimeout, "the check", Look()); };
    const std::string problem = co_await looks_.Get(true, look);
    answer.set_problem(problem.empty() ? ProblemOfWorker(question) : problem);
    co_return answer;
  }

  [[nodiscard]] std::string ProblemOfWorker(const pb::AskReadiness& question) const {
    const Member* const worker = membership_->Find(WorkerId(question.worker()));
    if (worker == nullptr || !worker->live ||
        worker->heartbeat.incarnation() != question.incarnation()) {
      throw Error(ErrorKind::kUnavailable, "the coordinator does not hear this worker");
    }
    if (worker->drains()) return "this worker is draining";
    return worker->disk_fails() ? "this worker's disk fails" : "";
  }

  // All workers that ask meanwhile share one look. Returns the problem, if there is one.
  Task<std::string> Look() {
    const Instant began = host_->Now();
    MetaStore& meta = coordinator_->catalog.meta;
    co_await membership_->Settled();
    if (!std::ranges::all_of(co_await meta.Members(), &MetaMember::votes))
      co_return "a member of etcd does not vote";
    if (co_await losses_.CountOrphans(*coordinator_) > 0)
      co_return "workers hold data that the metadata does not know";
    const uint32_t copies = coordinator_->options.DocumentCopies();
    if (membership_->CopiesOwed(copies) < 2) {
      const MetaGlimpse datasets = co_await meta.Glimpse(keys::Of(keys::kDatasets));
      if (datasets.count > 0) co_return "datasets have only one copy";
    }
    co_await UntilAllAreHeard(began);
    const HealingStatus status = co_await ReadReport(meta, *membership_, copies);
    if (membership_->MachinesWritable() < membership_->CopiesOwed(copies))
      co_return "too few machines take data";
    if (std::string problem = ProblemIn(status); !problem.empty()) co_return problem;
    if (status.report.left.copies_missing != 0 && co_await AnyDatasetIsInPlace(meta))
      co_return "epochs lack spares, and files in place may have changed";
    co_return "";
  }

  // A worker that died just before `since` still seems live, and the healer's report still current.
  Task<> UntilAllAreHeard(Instant since) {
    const auto is_in_doubt = [since](const Member& one) { return one.live && one.heard < since; };
    while (std::ranges::any_of(std::views::values(membership_->members()), is_in_doubt))
      co_await host_->Sleep(kReviewInterval);
  }

  CoordinatorContext* coordinator_;
  Host* host_;
  Membership* membership_;
  LossWatch losses_;
  FreshAnswers<bool, std::string> looks_;
};

}  // namespace

Task<> ServeReadiness(CoordinatorContext& coordinator) {
  ReadinessService service(coordinator);
  co_await Forever();
}

}  // namespace eshuf
