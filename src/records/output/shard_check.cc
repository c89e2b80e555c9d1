#include "records/output/shard_check.h"

#include "records/files/storage.h"
#include "records/format/magic.h"
#include "records/format/megatron_index.h"
#include "records/input/megatron_files.h"
#include "records/order/digest.h"
#include "records/output/claim.h"
#include "records/output/shard_index.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

pb::InputFile FileAt(const std::string& path) {
  if (auto file = StorageFor(path).Stat(path)) return *std::move(file);
  throw Error(ErrorKind::kNotFound, "{}: it is missing", path);
}

uint64_t StampOf(const std::string& path) {
  const auto file = StorageFor(path).Stat(path);
  if (!file) return 0;
  return XXH3_64bits_withSeed(file->version().data(), file->version().size(), file->size()) | 1;
}

}  // namespace

bool IsMegatronIndexOf(const pb::InputFile& file, const pb::OutputPlan& plan,
                       const ShardEntry& entry, std::string_view part) {
  const uint64_t marks_bytes = MarksBytes(plan, entry);
  if (file.size() != MegatronIndexBytes(entry.records) || part.size() < marks_bytes) return false;
  const std::unique_ptr<FileReader> reader = StorageFor(file.path()).Open(file);
  try {
    MegatronIndex index(file, RangesOf(file, *reader));
    if (index.type().FormatName() != plan.format().name()) return false;
    if (index.documents() != entry.records) return false;
    uint32_t crc = 0;
    for (uint64_t document = 0, start = 0; document < entry.records; ++document) {
      const auto size = static_cast<uint32_t>(index.Measure(document, start));
      crc = Crc32(BytesOf(std::span(&size, 1)), crc);
      start += size;
    }
    return crc == LoadAs<uint32_t>(&part[marks_bytes - sizeof crc]);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kInvalid) throw;
    return false;
  }
}

uint64_t StampOfShard(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard) {
  const std::string path = JoinPath(folder, StoredShardName(plan, shard));
  const uint64_t stamp = StampOf(path);
  if (stamp == 0 || !IsMegatron(plan.format().name())) return stamp;
  return stamp ^ (StampOf(MegatronIndexPath(path)) << 1);
}

void DiscardShard(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard,
                  uint64_t stamp) {
  if (StampOfShard(folder, plan, shard) != stamp) return;
  const std::string path = JoinPath(folder, StoredShardName(plan, shard));
  StorageFor(folder).Remove(path);
  if (IsMegatron(plan.format().name())) StorageFor(folder).Remove(MegatronIndexPath(path));
}

bool FramesBeginAt(const pb::InputFile& file, std::string_view offsets) {
  const std::unique_ptr<FileReader> reader = StorageFor(file.path()).Open(file);
  std::string magic(4, '\0');
  for (uint64_t least = 0; offsets.size() > sizeof least; offsets.remove_prefix(sizeof least)) {
    const auto offset = LoadAs<uint64_t>(offsets.data());
    if (offset < least || (least == 0 && offset > 0) || offset >= file.size()) return false;
    reader->Read(offset, magic);
    if (magic != kZstdMagic) return false;
    least = offset + 1;
  }
  return LoadAs<uint64_t>(offsets.data()) == file.size();
}

ShardCheck::ShardCheck(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard,
                       uint64_t bytes, uint32_t crc32, uint64_t index_offset,
                       const std::optional<pb::WrittenShard>& note)
    : folder_(folder),
      file_(FileAt(JoinPath(folder, StoredShardName(plan, shard)))),
      source_(file_, {.decoder_bytes_max = kShardFrameBytes},
              plan.zstd() ? Compression::kZstd : Compression::kNone, 0),
      expected_bytes_(bytes),
      expected_crc_(crc32),
      lone_cr_(plan.format()) {
  const ShardEntry entry{.records = ShardRecords(plan, shard), .bytes = bytes};
  if (!note) {
    const uint64_t marks_bytes = MarksBytes(plan, entry);
    const uint64_t part_bytes = marks_bytes + FrameOffsetsBytes(plan, entry);
    marks_ = ReadRange(FileAt(JoinPath(folder, kIndexName)), index_offset, part_bytes);
    if (marks_.size() != part_bytes ||
        (plan.zstd() && !FramesBeginAt(file_, std::string_view(marks_).substr(marks_bytes)))) {
      throw WrongIndex();
    }
    marks_.resize(marks_bytes);
  }
  if (!IsMegatron(plan.format().name())) return;
  const auto index = StorageFor(folder).Stat(MegatronIndexPath(file_.path()));
  if (!index || !IsMegatronIndexOf(*index, plan, entry, note ? note->index() : marks_)) {
    throw Error(ErrorKind::kCorrupt, "{} differs from its .idx file", file_.path());
  }
  if (!note) marks_.resize(marks_.size() - sizeof(uint32_t));
}

Error ShardCheck::WrongIndex() const {
  return {ErrorKind::kCorrupt, "{} differs from the index", file_.path()};
}

// A mark is an offset, and the CRC of the bytes before it.
void ShardCheck::Sum(std::string_view bytes) {
  const auto take = [&](size_t count) {
    if (count > 0) crc_ = Crc32(bytes.substr(0, count), crc_);
    bytes_ += count;
    bytes.remove_prefix(count);
  };
  for (; next_mark_ < marks_.size(); next_mark_ += sizeof bytes_ + sizeof crc_) {
    const auto offset = LoadAs<uint64_t>(&marks_[next_mark_]);
    if (offset < bytes_ || offset > expected_bytes_) throw WrongIndex();
    if (offset > bytes_ + bytes.size()) break;
    take(offset - bytes_);
    if (LoadAs<uint32_t>(&marks_[next_mark_ + sizeof offset]) != crc_) throw WrongIndex();
  }
  take(bytes.size());
}

size_t ShardCheck::Step(std::span<char> buffer) {
  try {
    buffer = buffer.first(source_.Read(buffer));
  } catch (const Error& error) {
    if (!source_.compressed() || error.kind() != ErrorKind::kInvalid) throw;
    throw Error(ErrorKind::kCorrupt, "{}", error.what());
  }
  Sum(View(buffer));
  if (bytes_ > expected_bytes_ ||
      (buffer.empty() && (bytes_ != expected_bytes_ || crc_ != expected_crc_))) {
    throw Error(ErrorKind::kCorrupt, "{} differs from the manifest", file_.path());
  }
  lone_cr_.Add(View(buffer));
  if (buffer.empty() && lone_cr_.found()) NoteLoneCr(folder_);
  return buffer.size();
}

}  // namespace eshuf
