#include "cluster/worker/load/loaded_bytes.h"

#include <algorithm>

#include "records/codec/coded_record.h"

namespace eshuf {
namespace {

constexpr size_t kUploadsRememberedMax = 1024;

// That of coded records of one byte, with their sizes.
constexpr double kRecordShareMin = 1.0 / (1 + CodingBytesMax(1, 1) + sizeof(uint32_t));

}  // namespace

void LoadedBytes::NoteBlock(const pb::Blob& blob, uint64_t record_bytes) {
  if (seen_.size() == kUploadsRememberedMax) seen_.clear();
  Seen& seen = seen_[OwnerId(blob.owner())];
  seen.blob_bytes += static_cast<double>(blob.size());
  seen.record_bytes += static_cast<double>(record_bytes);
}

// No more than the blocks' own bytes count, since a few that code very well may not be typical.
Task<pb::LoadedBytes> LoadedBytes::Count(const pb::CountLoaded& request) {
  const OwnerId upload(request.upload());
  uint64_t stored_bytes = 0;
  co_await worker_->host.Offload([&] { stored_bytes = worker_->blobs.FileBytes(upload); });
  double share = kRecordShareMin;
  if (const auto seen = seen_.find(upload); seen != seen_.end()) {
    share = std::clamp(seen->second.record_bytes / (seen->second.blob_bytes + 1), share, 1.0);
  }
  pb::LoadedBytes loaded;
  loaded.set_record_bytes(static_cast<uint64_t>(share * static_cast<double>(stored_bytes)));
  co_return loaded;
}

}  // namespace eshuf
