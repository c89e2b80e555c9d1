// A unit whose blocks have filled its reader's disk, as those of one large compressed file may. The
// next reader passes over the blocks that are stored, so the unit comes to lie on several workers.
#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_messages.pb.h"

namespace eshuf {

class SpreadUnit {
 public:
  // Before each reading. `latest` has the unit's first blocks, as the load knows them now.
  void Prepare(const pb::BlockList& latest, const std::function<bool(WorkerId)>& is_present,
               pb::LoadUnit& request);

  // Puts the stored blocks in the place of their descriptions in `found`, which begins with the
  // unit's block `first`. Throws kNotFound if the reader has found other records there.
  void FillIn(size_t first, pb::BlockList& found) const;

  [[nodiscard]] size_t blocks_known() const { return blocks_.size(); }

 private:
  std::vector<pb::LoadedBlock> blocks_;
};

}  // namespace eshuf
