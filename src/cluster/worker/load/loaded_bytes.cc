#include "cluster/worker/load/loaded_bytes.h"

#include <algorithm>

#include "cluster/protocol/coding.h"
#include "cluster/protocol/load_proofs.h"
#include "cluster/protocol/load_timing.h"

namespace eshuf {
namespace {

constexpr size_t kLoadsRememberedMax = 12'288;  // More than an upload has parts.
constexpr size_t kBlocksRememberedMax = 4 * kSampledBlocksMax;

}  // namespace

void LoadedBytes::NoteStored(uint64_t load, const pb::Blob& blob, uint64_t record_bytes) {
  if (loads_.size() == kLoadsRememberedMax || blocks_ == kBlocksRememberedMax) MakeRoom();
  const OwnerId upload(blob.owner());
  Seen& seen = loads_[{upload, load}];
  seen.used = worker_->host.Now();
  blocks_ -= seen.sample.size();
  seen.sample.Add(LoadProofs(worker_->secret, upload).HashOf(blob), blob.size(), record_bytes);
  blocks_ += seen.sample.size();
}

void LoadedBytes::NoteRead(uint64_t load, const pb::Block& block) {
  NoteStored(load, block.blob(), DecodedDigestOf(block).bytes());
}

// Forgets the loads that have ended, and thins the largest samples. Coordinators keep what they
// have counted.
void LoadedBytes::MakeRoom() {
  const Instant ended = worker_->host.Now() - kUploadIdleMax;
  std::erase_if(loads_, [&](const auto& load) { return load.second.used < ended; });
  if (loads_.size() == kLoadsRememberedMax) loads_.clear();
  for (size_t each_max = kSampledBlocksMax;; each_max /= 2) {
    blocks_ = 0;
    for (auto& [key, seen] : loads_) {
      seen.sample.ThinTo(each_max);
      blocks_ += seen.sample.size();
    }
    if (blocks_ <= kBlocksRememberedMax / 4 * 3) return;
  }
}

Task<pb::LoadedBytes> LoadedBytes::Count(const pb::CountLoaded& request) {
  pb::LoadedBytes loaded;
  for (int index = 0; index < std::min(request.loads_size(), request.levels_size()); ++index) {
    pb::BlockSample& sample = *loaded.add_samples();
    const auto found = loads_.find({OwnerId(request.upload()), request.loads(index)});
    if (found == loads_.end()) continue;
    found->second.used = worker_->host.Now();
    sample = found->second.sample.Message(request.levels(index));
  }
  co_return loaded;
}

}  // namespace eshuf
