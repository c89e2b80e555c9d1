// Where segments lie.
#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "cluster/coordinator/api/bearers.h"
#include "cluster/coordinator/api/read/dictionaries.h"
#include "cluster/coordinator/api/read/services.h"
#include "cluster/protocol/control.pb.h"
#include "cluster/protocol/digests.h"
#include "cluster/protocol/ids.h"
#include "cluster/reader/numbers.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// A worker keeps a page for each of its readers, so it is only as long as saves much asking.
constexpr int kPageSegmentsMax = 8;
constexpr uint64_t kPageBytesEnough = 16 * kMiB;
constexpr int kRelayPageSegments = 256;

// A client has the whole plan. After a failure it asks often, and only for what comes next.
constexpr int kClientPageSegments = 1024;

constexpr int64_t kPassSeconds = 600;

// An epoch whose dictionaries were asked for lately.
struct Lending {
  std::shared_ptr<const CommittedEpoch> epoch;
  Instant until;
};

constexpr Duration kLendingLasts = 6 * kUpkeepPeriod;
constexpr size_t kLendingMax = 32;

class Places {
 public:
  explicit Places(ReadContext& reads) : reads_(&reads), dictionaries_(reads.coordinator) {}

  Task<pb::BearerHolder> Confirm(const pb::Bearer& bearer) {
    pb::BearerHolder holder;
    holder.set_team(co_await ConfirmBearer(*reads_, bearer));
    co_return holder;
  }

  Task<pb::ShardPlace> LocateShard(const pb::LocateShard& request) {
    const CommittedEpoch epoch = co_await reads_->epochs.Get(JobId(request.job()));
    co_return epoch.layout->Place(epoch.layout->ShardNamed(request.name()));
  }

  Task<pb::SegmentPage> LocateSegments(const pb::LocateSegments& request) {
    const CommittedEpoch epoch = co_await reads_->epochs.Get(JobId(request.job()));
    const SegmentIndex& index = epoch.layout->segments();
    const std::optional<int> first = index.At(request);
    const std::optional<int> last =
        request.has_byte() ? index.AtByte(request.end() - 1) : index.AtPosition(request.end() - 1);
    if (!first || !last) co_return PageAt(epoch, request, kPageSegmentsMax, kPageBytesEnough);
    co_return PageAt(epoch, request, std::clamp(*last - *first + 1, 1, kRelayPageSegments),
                     UINT64_MAX);
  }

  Task<pb::CodebookIndex> GetCodebook(const pb::GetCodebook& request) {
    co_return CodebookIndexOf(co_await reads_->epochs.Get(JobId(request.job())));
  }

  // A worker whose disk is full asks for each use. Dictionaries never change, so the job's record
  // need not be read each time.
  Task<pb::DictionaryPage> GetDictionaries(const pb::GetDictionaries& request) {
    const JobId job(request.job());
    const Instant now = reads_->coordinator.host.Now();
    std::erase_if(lending_, [&](const auto& one) { return one.second.until < now; });
    if (!lending_.contains(job)) {
      auto found = std::make_shared<const CommittedEpoch>(co_await reads_->epochs.Get(job));
      if (lending_.size() == kLendingMax) lending_.erase(lending_.begin());
      lending_[job] = {std::move(found), now + kLendingLasts};
    }
    const std::shared_ptr<const CommittedEpoch> epoch = lending_.at(job).epoch;
    co_return co_await dictionaries_.Page(*epoch, request.begin(), request.end());
  }

  Task<HttpResponse> GetPlan(const ApiCall& call) {
    const CommittedEpoch epoch = co_await reads_->epochs.Find(call);
    const JobId job(epoch.job.id());
    pb::ReadPlan plan;
    if (QueryNumber(call.request, "input", 0) != 0) {
      *plan.mutable_input() = ToMessage(co_await InputDigest(epoch.job));
    }
    plan.set_job(job);
    plan.set_holders_decode(!MayHaveDictionaries(call.caller, epoch.job));
    if (call.request.query.contains("dictionaries_from")) {
      if (plan.holders_decode()) {
        throw Error(ErrorKind::kDenied,
                    "only the team that loaded a dataset gets its dictionaries");
      }
      const uint64_t first = QueryNumber(call.request, "dictionaries_from", 0);
      *plan.mutable_dictionaries() = co_await dictionaries_.Page(epoch, first, UINT64_MAX);
    } else if (call.request.query.contains("failed_at")) {
      pb::LocateSegments place;
      place.set_position(QueryNumber(call.request, "failed_at", 0));
      place.set_failed(!call.request.query.contains("early"));
      *plan.mutable_page() =
          PageAt(epoch, place, place.failed() ? kClientPageSegments : kPageSegmentsMax, UINT64_MAX);
    } else {
      *plan.mutable_holders() = WhereaboutsOf(job, epoch.outline->holders);
    }

    pb::Claims claims;
    claims.set_scope(pb::Claims::READ);
    claims.set_owner(job);
    *claims.mutable_bearer() = BearerFor(call.caller, &epoch.job);
    claims.set_expires(reads_->coordinator.clock().UnixSeconds() + kPassSeconds);
    *plan.mutable_pass() = MakePass(reads_->coordinator.options.secret, claims);
    HttpResponse response{.headers = {{"content-type", "application/x-protobuf"}},
                          .body = plan.SerializeAsString()};
    if (plan.has_holders() && plan.holders_decode() && !epoch.document->dictionaries().empty()) {
      co_await reads_->coordinator.host.Offload([&] {
        AppendField(response.body, pb::ReadPlan::kEpochFieldNumber,
                    WithoutDictionaries(*epoch.document));
      });
    } else if (plan.has_holders()) {
      response.shared_body = epoch.document->bytes();
      response.shared_owner = epoch.document;
      response.body += FieldHead(pb::ReadPlan::kEpochFieldNumber, response.shared_body.size());
    }
    co_return response;
  }

  Task<pb::SegmentPage> LocateForReader(pb::LocateSegments request) {
    co_return co_await LocateSegments(request);
  }

 private:
  pb::SegmentPage PageAt(const CommittedEpoch& epoch, const pb::LocateSegments& place,
                         int segments_max, uint64_t bytes_enough) {
    const SegmentIndex& index = epoch.layout->segments();
    const int first = index.At(place).value_or(index.size());
    pb::SegmentPage page;
    page.set_first_position(index.first_position(first));
    page.set_first_byte(index.first_byte(first));
    for (int i = first; i < std::min(first + segments_max, index.size()); ++i) {
      if (index.first_byte(i) - page.first_byte() >= bytes_enough) break;
      *page.add_segments() = epoch.SegmentForRanks(i);
    }
    if (place.failed() && first < index.size()) {
      reads_->rebuilder.Urge(JobId(epoch.job.id()), page.segments(0));
    }
    reads_->rebuilder.NoteReader(JobId(epoch.job.id()), *epoch.document, first);
    // All that are silent, so that a reader learns of a whole machine at once.
    std::set<WorkerId> holders;
    for (const WorkerId id : epoch.outline->holders) {
      if (!reads_->coordinator.fleet.membership.IsLive(id)) holders.insert(id);
    }
    for (const pb::Segment& segment : page.segments()) {
      holders.insert(segment.blob().holders().begin(), segment.blob().holders().end());
    }
    *page.mutable_holders() = WhereaboutsOf(JobId(epoch.job.id()), holders);
    if (place.failed()) {
      page.mutable_holders()->set_rebuild_failure(
          reads_->rebuilder.FailureOf(JobId(epoch.job.id())));
    }
    return page;
  }

  Task<Digest> InputDigest(const pb::JobRecord& job) {
    Digest digest;
    const auto datasets = co_await reads_->epochs.Datasets(job);
    co_await reads_->coordinator.host.Offload([&] {
      for (const auto& dataset : datasets) digest.Append(DigestOf(*dataset));
    });
    co_return digest;
  }

  [[nodiscard]] pb::Whereabouts WhereaboutsOf(JobId job, const std::set<WorkerId>& ids) const {
    pb::Whereabouts holders;
    for (const WorkerId id : ids) {
      const Member* const member = reads_->coordinator.fleet.membership.Find(id);
      if (member == nullptr) continue;
      *(member->live ? holders.add_live() : holders.add_silent()) = member->peer();
    }
    holders.set_rebuilding(reads_->rebuilder.IsRebuilding(job));
    return holders;
  }

  ReadContext* reads_;
  Dictionaries dictionaries_;
  std::map<JobId, Lending> lending_;
};

}  // namespace

Task<> ServePlaces(ReadContext& reads) {
  Places places(reads);
  CoordinatorContext& coordinator = reads.coordinator;
  coordinator.server.Handle(places, &Places::Confirm);
  coordinator.server.Handle(places, &Places::LocateShard);
  coordinator.server.Handle(places, &Places::LocateSegments);
  coordinator.server.Handle(places, &Places::GetCodebook);
  coordinator.server.Handle(places, &Places::GetDictionaries);
  AddReaderRoute(reads, "plan", std::bind_front(&Places::GetPlan, &places));
  AddOriginRoutes(reads, std::bind_front(&Places::LocateForReader, &places));
  co_await Forever();
}

}  // namespace eshuf
