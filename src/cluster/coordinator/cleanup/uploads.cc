#include "cluster/coordinator/cleanup/uploads.h"

#include "cluster/coordinator/catalog/records.h"
#include "cluster/coordinator/replicas/survey.h"

namespace eshuf {

Task<> AbandonUpload(CoordinatorContext& coordinator, OwnerId upload, uint64_t incarnation) {
  SurveyScope scope{.owner = upload, .everyone = true};
  const Survey survey = co_await Survey::Take(coordinator.fleet, BlobList(), std::move(scope));
  if (!survey.documents().empty()) {
    coordinator.host.Log("upload_kept", "{} has a part that is not recorded", IdText(upload));
    co_return co_await coordinator.catalog.datasets.Keep(upload);
  }
  if (survey.CouldMissADocument(coordinator.fleet.membership,
                                coordinator.options.DocumentCopies())) {
    throw Error(ErrorKind::kUnavailable, "too few machines say that upload {} is unfinished",
                IdText(upload));
  }
  co_await coordinator.catalog.datasets.Abandon(upload, incarnation);
}

}  // namespace eshuf
