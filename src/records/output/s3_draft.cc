#include "records/output/s3_draft.h"

#include <algorithm>
#include <chrono>
#include <exception>
#include <thread>
#include <utility>
#include <vector>

#include "records/files/process_mark.h"
#include "records/files/storage.h"
#include "records/format/manifest.h"
#include "records/input/own_output.h"
#include "records/output/dataset_card.h"
#include "records/output/shard_index.h"
#include "records/s3/connection.h"
#include "records/s3/objects.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {

namespace {

constexpr int kBidsMax = 6;
constexpr uint64_t kSignatureBytesMax = 256;

Error Busy(const std::string& folder) {
  return {ErrorKind::kConflict,
          "{}: another eshuf is writing this folder, or was killed while it did; if so, remove all "
          "that is in it, also {}",
          folder, kDraftName};
}

}  // namespace

S3Draft::S3Draft(std::string folder)
    : folder_(std::move(folder)),
      token_(Hex(SecureRandomBytes(16))),
      signature_(MarkOfThisProcess(token_)),
      guard_([this] {
        mutex_.lock();  // For good: the process is about to end.
        if (claimed_ && !S3Connection::EndWrites()) {
          fmt::print(stderr,
                     "eshuf: an upload is still under way, so the draft stays until this "
                     "machine writes the folder again\n");
          return;
        }
        Release(/*with_shards=*/true);
      }) {
  const std::scoped_lock hold(mutex_);
  try {
    Claim();
    if (inherited_) RemoveShards();
    CheckEmpty();
  } catch (const Error&) {
    Release(/*with_shards=*/inherited_);
    throw;
  }
}

// A writer bids with an object of its own, and then looks for others. Of two that bid at once, at
// least one sees the other. If both do, they try again after pauses of different lengths.
void S3Draft::Claim() {
  const std::string claim = JoinPath(folder_, kDraftName);
  const std::string bid = fmt::format("{}-{}", claim, token_);
  for (int bids = 1;; ++bids) {
    WriteFile(bid, signature_);
    claimed_ = true;  // Release removes only what is ours.
    const bool alone = IsOnlyBid(bid);
    // A winner makes its claim before it withdraws its bid, so this looks second.
    const std::optional<std::string> earlier = ReadFile(claim, kSignatureBytesMax);
    // Silence proves nothing: a paused writer could wake, and write its shards over ours.
    if (earlier && !HasProcessEnded(*earlier)) throw Busy(folder_);
    inherited_ = earlier.has_value();
    if (alone && !inherited_) CheckEmpty();  // So no claim ever lies beside shards of others.
    if (alone) WriteFile(claim, signature_);
    DeleteObjects({S3Location::Parse(bid)});
    if (alone) return;
    if (bids == kBidsMax) throw Busy(folder_);
    std::this_thread::sleep_for(
        std::chrono::milliseconds(bids * static_cast<unsigned char>(SecureRandomBytes(1)[0])));
  }
}

bool S3Draft::IsOnlyBid(const std::string& bid) const {
  const std::vector<S3Object> bids =
      ListObjects(S3Location::Parse(JoinPath(folder_, kDraftName) + "-"), /*one_level=*/false);
  const std::string key = S3Location::Parse(bid).key;
  if (std::ranges::none_of(bids, [&](const S3Object& each) { return each.location.key == key; })) {
    throw Error(ErrorKind::kInvalid,
                "{}: this server does not list an object as soon as it is written, so other "
                "writers cannot be kept out. Write to a local folder, and copy that",
                folder_);
  }
  bool alone = true;
  for (const S3Object& other : bids) {
    if (other.location.key == key) continue;
    if (HasProcessEnded(ReadFile(other.location.Url(), kSignatureBytesMax).value_or(""))) {
      DeleteObjects({other.location});
    } else {
      alone = false;
    }
  }
  return alone;
}

bool S3Draft::HoldsClaim() const { return ReadFile(JoinPath(folder_, kDraftName)) == signature_; }

void S3Draft::CheckClaim() const {
  if (HoldsClaim()) return;
  throw Error(ErrorKind::kConflict,
              "{}: {} was removed, so another eshuf may have written this folder too", folder_,
              kDraftName);
}

S3Draft::~S3Draft() {
  const std::scoped_lock hold(mutex_);
  Release(/*with_shards=*/true);
}

void S3Draft::Publish() {
  const std::scoped_lock hold(mutex_);
  Release(/*with_shards=*/false);
}

void S3Draft::CheckEmpty() const {
  for (const std::string& name : StorageFor(folder_).Names(folder_)) {
    if (name.starts_with(kDraftName)) continue;
    throw Error(ErrorKind::kConflict,
                "{}: the output folder is not empty (it holds {}), and is never overwritten",
                folder_, name);
  }
}

// Shards that have their manifest are whole, and readers may have found them, so they stay.
void S3Draft::RemoveShards() const {
  Storage& storage = StorageFor(folder_);
  if (FindManifest(folder_)) return;
  std::vector<S3Location> written;
  for (const std::string& name : storage.Names(folder_)) {
    if (name.starts_with("shard-") || name == kIndexName ||
        std::ranges::count(kOptionalNames, name) > 0 || name == kDatasetCardName) {
      written.push_back(S3Location::Parse(JoinPath(folder_, name)));
    }
  }
  DeleteObjects(written);
}

void S3Draft::Release(bool with_shards) noexcept {
  if (!std::exchange(claimed_, false)) return;
  try {
    DeleteObjects({S3Location::Parse(fmt::format("{}-{}", JoinPath(folder_, kDraftName), token_))});
    if (!HoldsClaim()) return;
    if (with_shards) RemoveShards();
    DeleteObjects({S3Location::Parse(JoinPath(folder_, kDraftName))});
  } catch (const std::exception& error) {
    fmt::print(stderr, "eshuf: the draft stays until this machine writes the folder again: {}\n",
               error.what());
  }
}

}  // namespace eshuf
