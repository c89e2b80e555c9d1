#include "cluster/coordinator/api/load/trim.h"

#include <algorithm>
#include <string>
#include <vector>

#include "cluster/coordinator/api/load/calls.h"
#include "cluster/coordinator/api/load/checks.h"
#include "cluster/protocol/blobs.pb.h"

namespace eshuf {
namespace {

// A load ends as its part is recorded, so the part is read last. One that begins after this look
// revokes the permit with its receipts.
Task<bool> IsAlone(Catalog& catalog, Load load) {
  std::vector<ListedLoad> loads = co_await ListLoads(catalog.meta, load.upload);
  std::erase_if(loads, [&](const ListedLoad& one) {
    return one.load.part != load.part || one.load.paused();
  });
  if (loads.size() != 1 || loads.front().load.incarnation != load.incarnation) co_return false;
  if (co_await catalog.owners.IsRestored(load.upload)) co_return false;
  co_return !co_await catalog.datasets.Part(load.upload, load.part);
}

}  // namespace

Task<HttpResponse> TrimPart(CoordinatorContext& coordinator, const ApiCall& call) {
  const auto request = ParseBody<pb::TrimRequest>(call);
  const StoredDataset upload = co_await FindUpload(coordinator, call.caller, request.upload());
  const Load load = LoadOf(upload, request.upload());
  const Member* const worker = coordinator.fleet.membership.Find(WorkerId(request.worker()));
  const auto is_of_part = [&](const std::string& name) { return PartOf(name) == load.part; };
  if (worker == nullptr || !std::ranges::all_of(request.names(), is_of_part)) {
    throw Error(ErrorKind::kInvalid, "a load may delete only its own blocks, on a known worker");
  }
  pb::TrimRequest reply;
  if (request.names().empty()) {
    pb::PermitDeletion permit;
    permit.set_owner(load.upload);
    permit.set_permit(coordinator.host.Random() | 1);
    const auto given = co_await Try(coordinator.fleet.rpc.Ask(worker->peer(), permit, kDeadAfter));
    // One that arrives late could follow a receipt, so the load then gets one that is void.
    reply.set_permit(given.ok() ? permit.permit() : permit.permit() ^ 2);
    co_return ProtobufResponse(reply);
  }
  if (!co_await IsAlone(coordinator.catalog, load)) {
    throw Error(ErrorKind::kConflict, "others may count on the blocks of this part");
  }
  pb::DeleteBlobs deletion;
  deletion.set_owner(load.upload);
  deletion.set_permit(request.permit());
  *deletion.mutable_names() = request.names();
  const auto deleted =
      co_await Try(coordinator.fleet.rpc.Ask(worker->peer(), deletion, kDeadAfter));
  // The client would repeat what is unavailable, and it has to begin with a new permit.
  if (!deleted.ok()) throw Error(ErrorKind::kConflict, "{}", deleted.error().what());
  coordinator.host.Log("reclaimed", "{}: {} copies", IdText(load.upload), request.names_size());
  co_return ProtobufResponse(reply);
}

}  // namespace eshuf
