// Tells the healer what this worker holds, and deletes what the healer finds to be surplus.
#include <string>
#include <vector>

#include "cluster/protocol/blobs.pb.h"
#include "cluster/protocol/ids.h"
#include "cluster/store/blob_store.h"
#include "cluster/worker/services.h"

namespace eshuf {
namespace {

constexpr int kPageOwnersMax = 2048;

class SummaryService {
 public:
  explicit SummaryService(WorkerContext& worker) : host_(&worker.host), blobs_(&worker.blobs) {}

  Task<pb::StockPage> Take(const pb::TakeStock& request) {
    pb::StockPage page;
    co_await host_->Offload([&] {
      const OwnerId only(request.only_owner());
      for (const OwnerId owner : only != 0 ? std::vector{only} : blobs_->Owners()) {
        if (owner <= request.after_owner()) continue;
        page.set_more(page.owners_size() == kPageOwnersMax);
        if (page.more()) break;
        page.add_owners(owner);
        page.add_name_sums(blobs_->NameSum(owner));
      }
    });
    co_return page;
  }

  Task<pb::Empty> Permit(const pb::PermitDeletion& request) {
    co_await host_->Offload(
        [&] { blobs_->permits().Grant(OwnerId(request.owner()), request.permit()); });
    co_return pb::Empty();
  }

  Task<pb::Empty> Delete(const pb::DeleteBlobs& request) {
    const OwnerId owner(request.owner());
    for (const std::string& name : request.names()) {
      bool permitted = false;
      co_await host_->Offload([&] {
        permitted =
            blobs_->permits().Use(owner, request.permit(), [&] { blobs_->Remove(owner, name); });
      });
      if (permitted) continue;
      host_->Log("deletion_refused", "{:016x}: {}", owner, name);
      throw Error(ErrorKind::kConflict, "somebody has come to count on {}", name);
    }
    co_return pb::Empty();
  }

 private:
  Host* host_;
  BlobStore* blobs_;
};

}  // namespace

Task<> ServeSummary(WorkerContext& worker) {
  SummaryService service(worker);
  worker.server.Handle(service, &SummaryService::Take);
  worker.server.Handle(service, &SummaryService::Permit);
  worker.server.Handle(service, &SummaryService::Delete);
  co_await Forever();
}

}  // namespace eshuf
