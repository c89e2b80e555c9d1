#include "records/output/shard_check.h"

#include "records/files/storage.h"
#include "records/order/digest.h"
#include "records/output/shard_index.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

pb::InputFile FileAt(const std::string& path) {
  if (auto file = StorageFor(path).Stat(path)) return *std::move(file);
  throw Error(ErrorKind::kNotFound, "{}: it is missing", path);
}

}  // namespace

uint64_t StampOfShard(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard) {
  const auto file = StorageFor(folder).Stat(JoinPath(folder, StoredShardName(plan, shard)));
  if (!file) return 0;
  return XXH3_64bits_withSeed(file->version().data(), file->version().size(), file->size()) | 1;
}

void DiscardShard(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard,
                  uint64_t stamp) {
  if (StampOfShard(folder, plan, shard) != stamp) return;
  StorageFor(folder).Remove(JoinPath(folder, StoredShardName(plan, shard)));
}

ShardCheck::ShardCheck(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard,
                       uint64_t bytes, uint32_t crc32)
    : file_(FileAt(JoinPath(folder, StoredShardName(plan, shard)))),
      source_(file_, {.decoder_bytes_max = kShardFrameBytes},
              plan.zstd() ? Compression::kZstd : Compression::kNone, 0),
      expected_bytes_(bytes),
      expected_crc_(crc32) {}

size_t ShardCheck::Step(std::span<char> buffer) {
  try {
    buffer = buffer.first(source_.Read(buffer));
  } catch (const Error& error) {
    if (!source_.compressed() || error.kind() != ErrorKind::kInvalid) throw;
    throw Error(ErrorKind::kCorrupt, "{}", error.what());
  }
  bytes_ += buffer.size();
  crc_ = Crc32(View(buffer), crc_);
  if (bytes_ > expected_bytes_ ||
      (buffer.empty() && (bytes_ != expected_bytes_ || crc_ != expected_crc_))) {
    throw Error(ErrorKind::kCorrupt, "{} differs from the manifest", file_.path());
  }
  return buffer.size();
}

}  // namespace eshuf
