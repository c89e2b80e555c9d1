#include "cluster/coordinator/room/promise.h"

#include <algorithm>
#include <iterator>
#include <vector>

namespace eshuf {

bool CountedDomains::Promises(const Loss& loss) const {
  const uint32_t counted = loss.kind == Domain::kRack ? racks : machines;
  return counted == 0 || loss.count < counted;
}

CountedDomains CountedDomains::Revised(CountedDomains present, std::span<const Loss> losses,
                                       const RoomClaim& claim, bool is_current) const {
  const auto has_room = [&](Domain kind, uint32_t count) {
    std::vector<Loss> these;
    std::ranges::copy_if(losses, std::back_inserter(these), [&](const Loss& loss) {
      return loss.kind == kind && loss.count == count;
    });
    const bool is_at_stake = claim.first_bytes > 0 || std::ranges::any_of(these, &Loss::lost_bytes);
    return !these.empty() && (!is_at_stake || (is_current && Headroom(these, 0).Left(claim) >= 0));
  };
  const auto revise = [&](Domain kind, uint32_t counted, uint32_t all) {
    if (counted == 0 || counted >= all) return all;
    while (counted < all && has_room(kind, counted)) ++counted;
    return counted;
  };
  return {.machines = revise(Domain::kMachine, machines, present.machines),
          .racks = revise(Domain::kRack, racks, present.racks)};
}

}  // namespace eshuf
