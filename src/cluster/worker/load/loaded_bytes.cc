#include "cluster/worker/load/loaded_bytes.h"

#include <algorithm>
#include <charconv>
#include <vector>

#include "cluster/protocol/coding.h"
#include "cluster/protocol/load_blocks.h"
#include "records/codec/coded_record.h"

namespace eshuf {
namespace {

constexpr size_t kUploadsRememberedMax = 1024;
constexpr size_t kLoadsRememberedMax = 16'384;  // More than an upload has parts.

// That of coded records of one byte, with their sizes.
constexpr double kRecordShareMin = 1.0 / (1 + CodingBytesMax(1, 1) + sizeof(uint32_t));

// The label of a block's unit begins with its part. UINT32_MAX for any other blob.
uint32_t PartOf(std::string_view name) {
  uint32_t part = UINT32_MAX;
  if (name.starts_with(kBlockNamePrefix)) {
    std::from_chars(name.begin() + kBlockNamePrefix.size(), name.end(), part);
  }
  return part;
}

}  // namespace

void LoadedBytes::NoteBlock(const pb::Blob& blob, uint64_t record_bytes) {
  if (seen_.size() == kUploadsRememberedMax) seen_.clear();
  Seen& seen = seen_[OwnerId(blob.owner())];
  seen.blob_bytes += static_cast<double>(blob.size());
  seen.record_bytes += static_cast<double>(record_bytes);
}

void LoadedBytes::NoteStored(uint64_t load, const pb::Blob& blob) {
  if (stored_bytes_.size() == kLoadsRememberedMax) stored_bytes_.clear();
  stored_bytes_[{OwnerId(blob.owner()), load}] += blob.size();
}

void LoadedBytes::NoteRead(uint64_t load, const pb::Block& block) {
  NoteBlock(block.blob(), DecodedDigestOf(block).bytes());
  NoteStored(load, block.blob());
}

// No more than the blocks' own bytes count, since a few that code very well may not be typical.
Task<pb::LoadedBytes> LoadedBytes::Count(const pb::CountLoaded& request) {
  const OwnerId upload(request.upload());
  const auto& wanted = request.wanted();
  uint64_t of_no_part = 0;
  std::vector<uint64_t> of_wanted(wanted.size());
  const auto add = [&](std::string_view name, uint64_t bytes) {
    const uint32_t part = PartOf(name);
    const auto found = std::ranges::lower_bound(wanted, part);
    if (part >= request.parts()) {
      of_no_part += bytes;
    } else if (found != wanted.end() && *found == part) {
      of_wanted[found - wanted.begin()] += bytes;
    }
  };
  co_await worker_->host.Offload([&] { worker_->blobs.ForEachFileSize(upload, add); });
  double share = kRecordShareMin;
  if (const auto seen = seen_.find(upload); seen != seen_.end()) {
    share = std::clamp(seen->second.record_bytes / (seen->second.blob_bytes + 1), share, 1.0);
  }
  pb::LoadedBytes loaded;
  for (int index = 0; index < std::min(wanted.size(), request.loads_size()); ++index) {
    const uint64_t of_part =
        of_wanted[std::ranges::lower_bound(wanted, wanted[index]) - wanted.begin()] +
        (of_no_part / request.parts());
    const auto own = stored_bytes_.find({upload, request.loads(index)});
    const uint64_t bytes = own == stored_bytes_.end() ? 0 : std::min(of_part, own->second);
    loaded.add_of_wanted(static_cast<uint64_t>(share * static_cast<double>(bytes)));
  }
  co_return loaded;
}

}  // namespace eshuf
