#include "records/output/shard_writer.h"

#include <optional>

#include "records/files/storage.h"
#include "records/format/manifest.h"
#include "records/format/parquet_header.h"
#include "records/output/dataset_card.h"
#include "records/output/frame_writer.h"
#include "records/output/megatron_index_writer.h"
#include "records/output/parquet_shards.h"
#include "records/output/shard_index.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr uint64_t kRecordBytesPerIndexByte = 4096;  // At least.

// All passes over so many bytes find them in the processor's cache, but for the first.
constexpr size_t kStepBytes = 256 * kKiB;

}  // namespace

class ShardWriter::State {
 public:
  State(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard, unsigned threads)
      : shard_(shard),
        records_(ShardRecords(plan, shard)),
        header_(ShardHeader(plan.format(), records_)),
        trailer_(ShardTrailer(plan.format())),
        summer_(plan, header_),
        lone_cr_(plan.format()),
        file_(StorageFor(folder).Create(JoinPath(folder, StoredShardName(plan, shard)))) {
    file_->ExpectSize(plan.record_bytes() / plan.shards());
    if (IsParquet(plan.format())) {
      const PageCodec codec = plan.zstd() ? PageCodec::kZstd : PageCodec::kSnappy;
      parquet_ = ParquetWriter::Open(plan.format().header(), codec, threads, *file_);
      return;
    }
    if (const std::string& format = plan.format().name(); IsMegatron(format)) {
      megatron_.emplace(JoinPath(folder, MegatronIndexPath(ShardName(plan.format(), shard))),
                        MegatronType::OfFormat(format), records_);
    }
    if (plan.zstd()) frames_.emplace(*file_, threads);
    Write(header_);
  }

  void Append(std::string_view bytes, std::span<const uint32_t> sizes) {
    if (parquet_) {
      summer_.Add(bytes, sizes);
      return parquet_->Append(bytes, sizes);
    }
    summer_.Add({}, sizes);
    if (megatron_) megatron_->Add(sizes);
    for (size_t done = 0; done < bytes.size(); done += kStepBytes) {
      const std::string_view step = bytes.substr(done, kStepBytes);
      summer_.Add(step, {});
      lone_cr_.Add(step);
      Write(step);
    }
  }

  FileWriter& file() { return *file_; }

  pb::WrittenShard End() {
    CHECK(summer_.records() == records_);
    if (!parquet_) Write(trailer_);
    pb::WrittenShard written = summer_.Finish(trailer_);
    written.set_shard(shard_);
    written.set_lone_cr(lone_cr_.found());
    written.set_stored_bytes(written.bytes());
    if (frames_) {
      const std::vector<uint64_t> offsets = frames_->Finish();
      written.mutable_index()->append(BytesOf(std::span(offsets)));
      written.set_stored_bytes(offsets.back());
    }
    if (parquet_) {
      const std::vector<FileMark> marks = parquet_->Finish();
      written.set_index(ParquetIndexPart(written.crc32(), marks));
      written.set_stored_bytes(marks.back().offset);
    }
    if (megatron_) file_ = megatron_->EndBeside(std::move(file_));
    return written;
  }

 private:
  void Write(std::string_view bytes) {
    if (frames_) {
      frames_->Append(bytes);
    } else {
      file_->Append(bytes);
    }
  }

  uint64_t shard_;
  uint64_t records_;
  std::string header_;
  std::string trailer_;
  ShardSummer summer_;
  LoneCrFinder lone_cr_;
  std::unique_ptr<FileWriter> file_;
  std::optional<FrameWriter> frames_;
  std::unique_ptr<ParquetWriter> parquet_;
  std::optional<MegatronIndexWriter> megatron_;
};

uint64_t ShardWriter::CompressorBytes(const pb::Format& format, bool zstd) {
  if (IsParquet(format)) return ParquetWriter::BytesPerThread(format.header());
  return zstd ? kCompressorBytes : 0;
}

ShardWriter::ShardWriter(const std::string& folder, const pb::OutputPlan& plan, uint64_t shard,
                         unsigned threads)
    : state_(std::make_unique<State>(folder, plan, shard, threads)) {}

ShardWriter::~ShardWriter() = default;

void ShardWriter::Append(std::string_view bytes, std::span<const uint32_t> sizes) {
  state_->Append(bytes, sizes);
}

pb::WrittenShard ShardWriter::Finish() {
  pb::WrittenShard written = End();
  file().Commit();
  return written;
}

pb::WrittenShard ShardWriter::End() { return state_->End(); }
FileWriter& ShardWriter::file() { return state_->file(); }

Descriptions WriteIndex(FileWriter& index, const std::string& folder, const pb::OutputPlan& plan,
                        const WrittenShardSource& written) {
  Manifest manifest{.seed = plan.seed(),
                    .epoch = plan.epoch(),
                    .format = plan.format().name(),
                    .records = plan.records(),
                    .mix = plan.mix()};
  manifest.shards.reserve(plan.shards());
  index.ExpectSize(plan.record_bytes() / kRecordBytesPerIndexByte);
  index.Append(IndexHeader(plan));
  bool lone_cr = false;
  for (uint64_t shard = 0; shard < plan.shards(); ++shard) {
    const pb::WrittenShard part = written(shard);
    const ShardEntry& entry = manifest.shards.emplace_back(EntryOf(plan, part));
    const uint64_t part_bytes = IsParquet(plan.format())
                                    ? ParquetIndexPartBytes(part.index())
                                    : MarksBytes(plan, entry) + FrameOffsetsBytes(plan, entry);
    if (part.shard() != shard || part.index().size() != part_bytes) {
      throw Error(ErrorKind::kCorrupt, "{}: the notes on shard {} do not fit it", folder, shard);
    }
    index.Append(part.index());
    lone_cr = lone_cr || part.lone_cr();
  }
  return {.card = DatasetCardYaml(plan.format(), manifest, lone_cr),
          .manifest = ManifestJson(manifest)};
}

}  // namespace eshuf
