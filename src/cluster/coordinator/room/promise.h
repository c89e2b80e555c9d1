// A further machine or rack lets a small cluster survive one more loss, but only if it has room for
// the epochs that exist. Until then new data goes by the losses that were promised without it, so
// joining stops no work.
#pragma once

#include <cstdint>
#include <span>

#include "cluster/coordinator/room/headroom.h"

namespace eshuf {

// The numbers of domains that room is kept with. The loss of as many is not promised.
struct CountedDomains {
  uint32_t machines = 0;  // 0 if it is not known, and then every loss is promised. So for the next.
  uint32_t racks = 0;

  [[nodiscard]] bool Promises(const Loss& loss) const;

  // In a cluster that has the `present` domains, silent ones too, and these `losses`. They do not
  // yet show the data of the `claim`. Unless that `is_current`, no room is taken to suffice.
  [[nodiscard]] CountedDomains Revised(CountedDomains present, std::span<const Loss> losses,
                                       const RoomClaim& claim, bool is_current) const;

  bool operator==(const CountedDomains&) const = default;
};

}  // namespace eshuf
