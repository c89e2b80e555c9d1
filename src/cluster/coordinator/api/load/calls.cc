#include "cluster/coordinator/api/load/calls.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_blocks.h"

namespace eshuf {

HttpResponse ProtobufResponse(const Message& reply) {
  return ProtobufResponse(reply.SerializeAsString());
}

HttpResponse ProtobufResponse(std::string serialized) {
  return {.headers = {{"content-type", "application/x-protobuf"}}, .body = std::move(serialized)};
}

Task<StoredDataset> FindUpload(CoordinatorContext& coordinator, const Principal& caller,
                               const pb::UploadRequest& request) {
  if (request.parts() > kPartsMax || request.part() >= request.parts()) {
    throw Error(ErrorKind::kInvalid, "part {}/{}: I/N needs 0 <= I < N <= {}", request.part(),
                request.parts(), kPartsMax);
  }
  Datasets& datasets = coordinator.catalog.datasets;
  if (request.upload() == 0) {
    CheckName("dataset", request.dataset());
    co_return co_await datasets.OpenUpload(caller.team.name(), request.dataset(), request.parts(),
                                           request.parts() == 1 ? request.incarnation() : 0,
                                           caller.fence);
  }
  Result<StoredDataset> found = co_await Try(datasets.Get(OwnerId(request.upload())));
  if (found.Is(ErrorKind::kNotFound) || !caller.Owns(found.value().record) ||
      found.value()->state() == pb::DatasetRecord::REMOVED ||
      found.value()->parts() != request.parts()) {
    throw Error(ErrorKind::kNotFound, "the upload of {} was removed, or was idle for too long{}",
                request.dataset(),
                caller.team.stored_bytes_max() == 0 ? "" : ", or passed the team's quota");
  }
  co_return found.value();
}

Load LoadOf(const StoredDataset& upload, const pb::UploadRequest& request) {
  return {.upload = OwnerId(upload->id()),
          .part = request.part(),
          .incarnation = request.incarnation()};
}

Holding HoldingOf(const StoredDataset& upload) {
  return {upload->has_contents() ? Holding::kDataset : Holding::kUpload, OwnerId(upload->id())};
}

const pb::Blob& DocumentOf(const StoredDataset& upload, const pb::PartRecord& part) {
  return (upload->has_contents() ? upload->contents() : part.contents()).document();
}

uint32_t CopiesOfBlocks(const CoordinatorContext& coordinator, bool cached) {
  return cached ? 1 : coordinator.fleet.membership.CopiesOwed(coordinator.options.DocumentCopies());
}

std::pair<WorkerMemory, WorkerMemory> MemoryRange(const Membership& membership) {
  const std::vector<const Member*> workers = membership.Usable();
  if (workers.empty()) throw Error(ErrorKind::kUnavailable, "the cluster has no running worker");
  const auto [least, most] = std::ranges::minmax(
      workers, {}, [](const Member* worker) { return worker->heartbeat.memory_bytes(); });
  return {{least->heartbeat.memory_bytes()}, {most->heartbeat.memory_bytes()}};
}

Task<pb::SealReply> ArrivedPart(CoordinatorContext& coordinator, const StoredDataset& upload,
                                uint32_t index) {
  Datasets& datasets = coordinator.catalog.datasets;
  const std::optional<pb::PartRecord> part = co_await datasets.Part(OwnerId(upload->id()), index);
  if (!part) throw Error(ErrorKind::kNotFound, "dataset {} was removed", upload->name());
  pb::SealReply reply;
  CHECK(reply.mutable_summary()->ParseFromString(part->fingerprint()));
  reply.set_parts_missing(upload->parts() - co_await datasets.CountParts(OwnerId(upload->id())));
  co_return reply;
}

}  // namespace eshuf
