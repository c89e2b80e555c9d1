#include "cluster/client/load/leftovers.h"

#include "cluster/protocol/load_blocks.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kAskedAtOnce = 32;

Task<> IgnoreFailure(Task<> task) { (void)co_await Try(std::move(task)); }

}  // namespace

Task<> Leftovers::Find(UploadSession& session) {
  workers_.clear();
  const auto workers = session.grant().workers();
  co_await ForEach(session.host(), workers.size(), kAskedAtOnce, [&](size_t index) {
    return IgnoreFailure(Ask(session, workers[static_cast<int>(index)].address().peer()));
  });
}

Task<> Leftovers::Ask(UploadSession& session, pb::Peer worker) {
  pb::FindLeft request;
  request.set_upload(session.request().upload());
  request.set_part(session.request().part());
  RpcClient::Call call = co_await session.rpc().Open(worker, kCallTimeout);
  co_await call->Send(request);
  pb::LeftNames page;
  do {
    co_await call->Receive(page);
    for (const std::string_view name : page.names()) {
      const std::string_view key = name.starts_with(kUnitNotePrefix) ? StemOf(name) : name;
      workers_[std::string(key)].emplace_back(worker.id());
    }
  } while (!page.names().empty());
  call.Finish();
}

std::vector<WorkerId> Leftovers::Holders(std::string_view block_name) const {
  const auto found = workers_.find(block_name);
  return found == workers_.end() ? std::vector<WorkerId>() : found->second;
}

std::vector<WorkerId> Leftovers::Readers(std::string_view unit_label) const {
  return Holders(fmt::format("{}{}-", kUnitNotePrefix, unit_label));
}

}  // namespace eshuf
