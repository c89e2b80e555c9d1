// What a killed load of the same part has left with the workers, or the healer has saved from one
// that left. Blocks are named after their place and their bytes, so the same input gives the same
// names.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/client/load/session.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/task.h"

namespace eshuf {

// This class only says where to ask. A copy counts once its worker has checked and signed for it.
class Leftovers {
 public:
  // Asks the grant's workers. One that does not answer has none.
  Task<> Find(UploadSession& session);

  [[nodiscard]] std::vector<WorkerId> Holders(std::string_view block_name) const;

  // The workers that have read a unit with this label to its end.
  [[nodiscard]] std::vector<WorkerId> Readers(std::string_view unit_label) const;

 private:
  Task<> Ask(UploadSession& session, pb::Peer worker);

  std::map<std::string, std::vector<WorkerId>, std::less<>> workers_;
};

}  // namespace eshuf
