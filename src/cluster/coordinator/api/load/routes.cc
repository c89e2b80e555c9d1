// The routes of a load. Those here let it begin, go on and give up.
#include <algorithm>
#include <chrono>
#include <optional>
#include <vector>

#include "cluster/coordinator/api/bearers.h"
#include "cluster/coordinator/api/load/calls.h"
#include "cluster/coordinator/api/load/checks.h"
#include "cluster/coordinator/api/load/meter.h"
#include "cluster/coordinator/api/load/offers.h"
#include "cluster/coordinator/api/load/parts.h"
#include "cluster/coordinator/api/load/repair.h"
#include "cluster/coordinator/api/load/trim.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/cleanup/uploads.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/load_proofs.h"
#include "cluster/protocol/load_timing.h"
#include "cluster/store/folder_identity.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr uint32_t kPartsForEachGrantLife = 100;

// Only the records themselves tell the order of a part that 0.2.0 or earlier stored.
Task<> PointToRecords(Datasets& datasets, const StoredDataset& upload, const pb::PartRecord& part,
                      pb::SealReply& arrived) {
  if (arrived.summary().digest().has_sequence() || arrived.summary().in_place() != 0) co_return;
  *arrived.mutable_document() = DocumentOf(upload, part);
  if (!upload->has_contents()) co_return;
  const std::vector<pb::PartRecord> parts = co_await datasets.Parts(OwnerId(upload->id()));
  for (const pb::PartRecord& other : parts) {
    if (other.index() >= part.index()) continue;
    arrived.set_first_record(arrived.first_record() + other.contents().records());
  }
}

void Authorize(CoordinatorContext& coordinator, const Principal& caller,
               const pb::UploadRequest& request, pb::UploadGrant& grant) {
  const auto valid = std::chrono::duration_cast<std::chrono::seconds>(kUploadIdleMax);
  pb::Claims claims;
  claims.set_scope(pb::Claims::WRITE);
  claims.set_owner(grant.upload());
  claims.set_load(request.incarnation());
  const OwnCluster& own = coordinator.fleet.membership.folders().own();
  *claims.mutable_cluster() = ClusterNameOf(own.marks, own.id);
  *claims.mutable_bearer() = BearerFor(caller, nullptr);
  claims.set_expires(coordinator.clock().UnixSeconds() + valid.count());
  *grant.mutable_pass() = MakePass(coordinator.options.secret, claims);
  claims.set_scope(pb::Claims::READ);
  *grant.mutable_read_pass() = MakePass(coordinator.options.secret, claims);
  // A short grant ends a load soon after it passes the quota. Many parts must each ask less often.
  const auto brief = kGrantLifeUnderQuota * (1 + (request.parts() / kPartsForEachGrantLife));
  grant.set_valid_seconds(
      (caller.team.stored_bytes_max() == 0 ? valid : std::min(valid, brief)).count());

  const LoadProofs proofs(coordinator.options.secret, OwnerId(grant.upload()));
  pb::SignedRoots& roots = *grant.mutable_roots();
  *roots.mutable_roots() = caller.team.roots();
  roots.set_team(caller.team.name());
  roots.set_anywhere(caller.admin);
  roots.set_expires(claims.expires());
  roots.set_signature(proofs.Roots(roots));
}

// Under a quota, returns how much more the load may send before it reserves again. A load whose
// part is recorded has ended, but its client may still wait for the join.
Task<uint64_t> RenewLoad(Catalog& catalog, UploadMeter& meter, const pb::TeamRecord& team,
                         const StoredDataset& upload, const pb::UploadRequest& request) {
  const Load load = LoadOf(upload, request);
  co_await catalog.datasets.KeepAlive(load.upload);
  Result<uint64_t> spare_bytes(0);
  if (team.stored_bytes_max() != 0) {
    const uint64_t audited = co_await meter.BytesAtLeast(load, upload->parts());
    const uint64_t bytes = std::max(request.bytes_sent(), audited);
    spare_bytes = co_await Try(catalog.reservations.Reserve(team, load, bytes));
  } else if (!co_await catalog.loads.Renew(load, request.bytes_sent())) {
    spare_bytes = Result<uint64_t>(LoadEnded());
  }
  const bool has_ended =
      spare_bytes.Is(ErrorKind::kNotFound) || spare_bytes.Is(ErrorKind::kExhausted);
  if (has_ended && co_await catalog.datasets.Part(load.upload, load.part)) co_return 0;
  co_return spare_bytes.value() / upload->parts();
}

// Of the same part. One that was killed is listed for a while yet, and keeps its blocks.
Task<bool> HasLoads(MetaStore& meta, Load load) {
  const std::string of_upload = keys::Under(keys::kLoads, load.upload);
  co_return (co_await meta.Glimpse(keys::Under(of_upload, uint64_t{load.part}))).count > 0;
}

Task<HttpResponse> GrantUpload(CoordinatorContext& coordinator, UploadMeter& meter,
                               WorkerOffers& offers, const ApiCall& call) {
  const auto request = ParseBody<pb::UploadRequest>(call);
  Membership& membership = coordinator.fleet.membership;
  co_await membership.Settled();
  const StoredDataset upload = co_await FindUpload(coordinator, call.caller, request);
  pb::UploadGrant grant;
  grant.set_must_reserve(call.caller.team.stored_bytes_max() != 0);
  if (request.upload() != 0) {
    grant.set_spare_bytes(
        co_await RenewLoad(coordinator.catalog, meter, call.caller.team, upload, request));
  } else if (const auto part = co_await ReadRecord<pb::PartRecord>(
                 coordinator.catalog.meta,
                 keys::Of(keys::kParts, upload->id(), uint64_t{request.part()}))) {
    const bool needs_repair = co_await NeedsRepair(coordinator, upload, part->record);
    *grant.mutable_arrived() = co_await ArrivedPart(coordinator, upload, request.part());
    grant.mutable_arrived()->set_needs_repair(needs_repair);
    co_await PointToRecords(coordinator.catalog.datasets, upload, part->record,
                            *grant.mutable_arrived());
  } else {
    grant.set_resumes(co_await HasLoads(coordinator.catalog.meta, LoadOf(upload, request)));
    co_await coordinator.catalog.loads.Begin(LoadOf(upload, request));
  }
  co_await membership.DrainsKnown();
  grant.set_upload(upload->id());
  grant.set_memory_bytes(MemoryRange(membership).first.total_bytes);
  grant.set_copies(CopiesOfBlocks(
      coordinator, upload->has_contents() ? upload->contents().cached() : request.cache()));
  grant.set_waits_for(membership.WaitFor(grant.copies()));
  Authorize(coordinator, call.caller, request, grant);
  co_return ProtobufResponse(offers.Complete(std::move(grant), request.workers_known()));
}

Task<HttpResponse> ProposeDictionary(CoordinatorContext& coordinator, const ApiCall& call) {
  const auto proposal = ParseBody<pb::DictionaryProposal>(call);
  if (proposal.dictionary().size() > kDictionaryBytesMax) {
    throw Error(ErrorKind::kInvalid, "a dictionary has at most {} bytes", kDictionaryBytesMax);
  }
  const StoredDataset upload = co_await FindUpload(coordinator, call.caller, proposal.upload());
  pb::DictionaryProposal first;
  first.set_dictionary(co_await coordinator.catalog.datasets.FirstDictionary(
      OwnerId(upload->id()), proposal.dictionary()));
  co_return ProtobufResponse(first);
}

Task<HttpResponse> GiveUp(CoordinatorContext& coordinator, const ApiCall& call) {
  const auto request = ParseBody<pb::UploadRequest>(call);
  const StoredDataset upload = co_await FindUpload(coordinator, call.caller, request);
  const Load load = LoadOf(upload, request);
  Loads& loads = coordinator.catalog.loads;
  if (request.may_resume()) {
    co_await loads.Pause(load, request.bytes_sent());
  } else {
    co_await loads.End(load);
  }
  // Other machines may still be sending their parts, or this same one.
  if (upload->parts() == 1 && (co_await ListLoads(coordinator.catalog.meta, load.upload)).empty()) {
    co_await AbandonUpload(coordinator, OwnerId(upload->id()), request.incarnation());
  }
  co_return ProtobufResponse(pb::Empty());
}

}  // namespace

Task<> ServeLoadApi(CoordinatorContext& coordinator) {
  UploadMeter meter(coordinator);
  WorkerOffers offers(coordinator);
  coordinator.router.Add("POST", "/v1/uploads", Access::kWrite, [&](const ApiCall& call) {
    return GrantUpload(coordinator, meter, offers, call);
  });
  coordinator.router.Add("POST", "/v1/uploads/dictionary", Access::kWrite, coordinator,
                         ProposeDictionary);
  coordinator.router.Add("POST", "/v1/uploads/trim", Access::kWrite, coordinator, TrimPart);
  coordinator.router.Add("POST", "/v1/uploads/seal", Access::kWrite, coordinator, SealPart);
  coordinator.router.Add("POST", "/v1/uploads/join", Access::kWrite, coordinator, JoinParts);
  coordinator.router.Add("POST", "/v1/uploads/repair", Access::kWrite, coordinator, RepairPart);
  coordinator.router.Add("POST", "/v1/uploads/abandon", Access::kWrite, coordinator, GiveUp);
  co_await Forever();
}

}  // namespace eshuf
