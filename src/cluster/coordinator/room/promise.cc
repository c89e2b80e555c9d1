#include "cluster/coordinator/room/promise.h"

#include <algorithm>
#include <iterator>
#include <vector>

namespace eshuf {
namespace {

bool HasRoomFor(std::span<const Loss> losses, const RoomClaim& claim, Domain kind, uint32_t count) {
  std::vector<Loss> these;
  std::ranges::copy_if(losses, std::back_inserter(these),
                       [&](const Loss& loss) { return loss.kind == kind && loss.count == count; });
  if (these.empty()) return false;
  const bool is_at_stake = claim.first_bytes > 0 || std::ranges::any_of(these, &Loss::lost_bytes);
  return !is_at_stake || Headroom(these, 0).Left(claim) >= 0;
}

uint32_t Revise(uint32_t counted, uint32_t present, std::span<const Loss> losses,
                const RoomClaim& claim, Domain kind) {
  if (counted == 0 || counted >= present) return present;
  while (counted < present && HasRoomFor(losses, claim, kind, counted)) ++counted;
  return counted;
}

}  // namespace

bool CountedDomains::Promises(const Loss& loss) const {
  const uint32_t counted = loss.kind == Domain::kRack ? racks : machines;
  return counted == 0 || loss.count < counted;
}

CountedDomains CountedDomains::Revised(CountedDomains present, std::span<const Loss> losses,
                                       const RoomClaim& claim) const {
  return {.machines = Revise(machines, present.machines, losses, claim, Domain::kMachine),
          .racks = Revise(racks, present.racks, losses, claim, Domain::kRack)};
}

}  // namespace eshuf
