// Keeps the hashes of revoked tokens, so that metadata from a backup cannot bring one back.
#include "cluster/protocol/revocations.h"

#include <fmt/ranges.h>

#include "cluster/protocol/revocations.pb.h"
#include "cluster/worker/services.h"

namespace eshuf {
namespace {

constexpr const char* kFile = "revoked";
constexpr const char* kDraft = "revoked.new";

class Revocations {
 public:
  explicit Revocations(WorkerContext& worker) : worker_(&worker) {}

  Task<pb::RevokedTokens> Exchange(const pb::RevokedTokens& told) {
    const Semaphore::Permit turn = co_await turns_.Acquire();
    pb::RevokedTokens others;
    co_await worker_->host.Offload(
        [&] { others.set_hashes(Add(SplitTokenHashes(told.hashes()))); });
    co_return others;
  }

 private:
  std::string Read() {
    try {
      const std::unique_ptr<File> file = worker_->disk.Open(kFile);
      std::string bytes(file->Size(), '\0');
      file->Read(0, bytes);
      return bytes;
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kNotFound) throw;
      return "";
    }
  }

  // Returns those that only the file had.
  std::string Add(std::set<std::string> all) {
    const std::set<std::string> kept = SplitTokenHashes(Read());
    std::string others;
    for (const std::string& hash : kept) {
      if (all.insert(hash).second) others += hash;
    }
    if (all.size() == kept.size()) return others;
    Disk& disk = worker_->disk;
    const std::unique_ptr<File> draft = disk.Create(kDraft);
    draft->Write(0, fmt::to_string(fmt::join(all, "")));
    draft->Sync();
    disk.Rename(kDraft, kFile);
    disk.SyncFolder("");
    return others;
  }

  WorkerContext* worker_;
  Semaphore turns_{1};
};

}  // namespace

Task<> ServeRevocations(WorkerContext& worker) {
  Revocations revocations(worker);
  worker.server.Handle(revocations, &Revocations::Exchange);
  co_await Forever();
}

}  // namespace eshuf
