#include "cluster/coordinator/api/read/services.h"
#include "cluster/coordinator/api/services.h"
#include "cluster/coordinator/heal/service.h"
#include "runtime/base/task_group.h"

namespace eshuf {

Task<> ServeReadApi(CoordinatorContext& coordinator, const Board& board) {
  Rebuilder rebuilder(coordinator);
  CommittedEpochs epochs(coordinator, rebuilder);
  ReadContext reads{.coordinator = coordinator, .epochs = epochs, .rebuilder = rebuilder};
  AddFileRoutes(reads);
  TaskGroup services(coordinator.host);
  services.Spawn(ServePlaces(reads));
  services.Spawn(ServeExports(reads));
  services.Spawn(ServeHealing(coordinator, board, rebuilder));
  co_await services.Join();
}

}  // namespace eshuf
