#include "cluster/coordinator/api/load/offers.h"

#include <algorithm>

#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/load_proofs.h"
#include "cluster/protocol/worker_state.h"

namespace eshuf {
namespace {

constexpr size_t kOffersKept = 32;

}  // namespace

std::string WorkerOffers::Complete(pb::UploadGrant grant, uint64_t known) {
  const Membership& membership = coordinator_->fleet.membership;
  // A disk that stalls may only be slow, so a load that needs it still tries it.
  const bool with_failing_disks = membership.MachinesWritable() < grant.copies();
  uint64_t mark = membership.MarkOfUsable() + (with_failing_disks ? 2 : 0);
  for (const Member* member : membership.Usable()) mark += 4 * StateOf(member->heartbeat);
  mark |= 1;
  grant.set_workers_mark(mark);
  std::string bytes = grant.SerializeAsString();
  if (mark != known) bytes += FieldsOf(mark, OwnerId(grant.upload()), with_failing_disks);
  return bytes;
}

const std::string& WorkerOffers::FieldsOf(uint64_t mark, OwnerId upload, bool with_failing_disks) {
  const auto kept = std::ranges::find_if(
      latest_, [&](const Offer& one) { return one.mark == mark && one.upload == upload; });
  if (kept != latest_.end()) return kept->fields;
  const LoadProofs proofs(coordinator_->options.secret, upload);
  pb::UploadGrant grant;
  for (const Member* member : coordinator_->fleet.membership.Usable()) {
    if (member->disk_fails() && !with_failing_disks) {
      *grant.add_only_readable() = member->peer();
      continue;
    }
    pb::UploadGrant::Worker& worker = *grant.add_workers();
    worker.set_machine(member->machine());
    worker.set_rack(member->heartbeat.rack());
    worker.set_state(StateOf(member->heartbeat));
    worker.set_stuck(member->stuck());
    worker.set_free_bytes(member->heartbeat.disk_free_bytes());
    worker.set_units_at_once(
        UnitsAtOnce({member->heartbeat.memory_bytes()}, member->heartbeat.cores()));
    *worker.mutable_address()->mutable_peer() = member->peer();
    worker.mutable_address()->set_signature(proofs.Address(member->peer()));
  }
  if (latest_.size() == kOffersKept) latest_.pop_front();
  latest_.push_back({mark, upload, grant.SerializeAsString()});
  return latest_.back().fields;
}

}  // namespace eshuf
