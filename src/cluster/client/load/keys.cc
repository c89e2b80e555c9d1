#include "cluster/client/load/keys.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/load_blocks.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr uint64_t kKeptInMemoryBytesMax = 64 * kMiB;

std::unique_ptr<KeyLedger> NewLedger() {
  return std::make_unique<KeyLedger>(TemporaryFolder(), 256 * kMiB);
}

}  // namespace

KeyChecker::KeyChecker(UploadSession& session, BlockSender& sender)
    : session_(&session), sender_(&sender), ledger_(NewLedger()) {}

Task<> KeyChecker::Note(pb::SampleKeys keys) {
  co_await session_->host().Offload([&] { ledger_->Add(keys); });
  if (!session_->sending() && !session_->repairing()) co_return;
  for (pb::SampleKeys::Run& run : *keys.mutable_runs()) run.set_part(session_->request().part());
  keys.set_version(1);
  keys.AppendToString(&unsent_);
  if (unsent_.size() >= session_->memory().BlockBytes()) co_await StoreUnsent();
}

Task<> KeyChecker::CheckPart() {
  co_await session_->host().Offload([&] { ledger_->CheckDistinct(); });
  if (!unsent_.empty()) co_await StoreUnsent();
}

// The healer may put a lost worker's keys elsewhere, and a repair may replace them with others.
Task<> KeyChecker::CheckAllParts(pb::JoinReply reply) {
  ledger_ = NewLedger();
  Setbacks setbacks(*session_);
  for (int next = 0; next < reply.keys_to_check_size();) {
    const pb::Blob stored = reply.keys_to_check(next);
    Result<std::string> bytes = co_await Try(session_->Download(stored));
    if (!bytes.ok()) {
      setbacks.Note(bytes.error());
      co_await session_->host().Sleep(kSlowPoll);
      const pb::JoinRequest request;
      pb::JoinReply newer = co_await session_->Join(request);
      if (!std::ranges::equal(newer.keys_to_check(), reply.keys_to_check(), {}, &pb::Blob::name,
                              &pb::Blob::name)) {
        ledger_ = NewLedger();
        next = 0;
      }
      reply = std::move(newer);
      continue;
    }
    setbacks = Setbacks(*session_);
    ++next;
    pb::SampleKeys keys;
    if (!keys.ParseFromString(bytes.value())) {
      throw Error(ErrorKind::kInvalid, "{} holds no keys", stored.name());
    }
    co_await session_->host().Offload([&] { ledger_->Add(keys); });
  }
  co_await session_->host().Offload([&] { ledger_->CheckDistinct(); });
}

Task<> KeyChecker::StoreUnsent() {
  const std::string bytes = std::exchange(unsent_, "");
  pb::LoadedBlock& loaded = stored_.emplace_back();
  *loaded.mutable_block() = DescribeBytes(bytes, session_->request(), "keys");
  Kept& kept = kept_.emplace_back(Kept{.offset = kept_bytes_});
  kept_bytes_ += bytes.size();
  if (kept_bytes_ <= kKeptInMemoryBytesMax) {
    kept.bytes = bytes;
  } else {
    if (!scratch_) scratch_ = CreateTemporaryFile();
    co_await session_->host().Offload([&] { scratch_->Write(kept.offset, bytes); });
  }
  co_await sender_->Store(loaded, BlobBytes(bytes));
}

Task<> KeyChecker::StoreAgain(size_t index) {
  std::string bytes = kept_[index].bytes;
  if (bytes.empty()) {
    bytes.resize(stored_[index].block().blob().size());
    co_await session_->host().Offload([&] { scratch_->Read(kept_[index].offset, bytes); });
  }
  co_await sender_->Store(stored_[index], BlobBytes(bytes));
}

}  // namespace eshuf
