// Keeps the hashes of revoked tokens, so that a restore can leave them out.
#include "cluster/protocol/revocations.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <iterator>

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
    co_await worker_->host.Offload([&] { others = Add(told); });
    co_return others;
  }

  Task<pb::RevokedSums> Sum(const pb::RevokedSums& /*request*/) {
    const Semaphore::Permit turn = co_await turns_.Acquire();
    HashSums sums{};
    co_await worker_->host.Offload([&] {
      SyncName();
      ForEachStored([&](std::string_view hash) { AddToSums(hash, sums); });
    });
    pb::RevokedSums answer;
    answer.mutable_sums()->Assign(sums.begin(), sums.end());
    co_return answer;
  }

 private:
  void ForEachStored(const auto& use) {
    ReadInPieces([&](std::string_view piece) { ForEachTokenHash(piece, use); });
  }

  // A rename may have been left unsynced, by a failure or by this worker's last run.
  void SyncName() {
    if (!name_is_synced_) worker_->disk.SyncFolder("");
    name_is_synced_ = true;
  }

  void ReadInPieces(const std::function<void(std::string_view)>& use) {
    std::unique_ptr<File> file;
    try {
      file = worker_->disk.Open(kFile);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kNotFound) throw;
      return;
    }
    const uint64_t size = file->Size() / kTokenHashDigits * kTokenHashDigits;
    std::string piece;
    for (uint64_t at = 0; at < size; at += piece.size()) {
      piece.resize(std::min<uint64_t>(size - at, kHashesInAMessage * kTokenHashDigits));
      file->Read(at, piece);
      use(piece);
    }
  }

  // Returns those that only the file had.
  pb::RevokedTokens Add(const pb::RevokedTokens& told) {
    const std::set<std::string> known = SplitTokenHashes(told.hashes());
    std::set<std::string> lacking = known;
    std::set<std::string> others;
    ForEachStored([&](std::string_view stored) {
      if (stored <= told.after() || (!told.last().empty() && stored > told.last())) return;
      const std::string hash(stored);
      lacking.erase(hash);
      if (!known.contains(hash)) others.insert(hash);
      if (others.size() > kHashesInAMessage) others.erase(std::prev(others.end()));
    });
    if (!lacking.empty()) Append(fmt::to_string(fmt::join(lacking, "")));
    SyncName();
    pb::RevokedTokens answer;
    answer.set_hashes(fmt::to_string(fmt::join(others, "")));
    answer.set_last(others.size() == kHashesInAMessage ? *others.rbegin() : told.last());
    return answer;
  }

  void Append(std::string_view hashes) {
    Disk& disk = worker_->disk;
    const std::unique_ptr<File> draft = disk.Create(kDraft);
    uint64_t size = 0;
    ReadInPieces([&](std::string_view piece) {
      draft->Write(size, piece);
      size += piece.size();
    });
    draft->Write(size, hashes);
    draft->Sync();
    name_is_synced_ = false;
    disk.Rename(kDraft, kFile);
  }

  WorkerContext* worker_;
  Semaphore turns_{1};
  bool name_is_synced_ = false;
};

}  // namespace

Task<> ServeRevocations(WorkerContext& worker) {
  Revocations revocations(worker);
  worker.server.Handle(revocations, &Revocations::Exchange);
  worker.server.Handle(revocations, &Revocations::Sum);
  co_await Forever();
}

}  // namespace eshuf
