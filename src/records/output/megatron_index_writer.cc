#include "records/output/megatron_index_writer.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr size_t kLengthsHeldMax = 64 * kKiB;
constexpr size_t kEntriesPerWrite = 8 * kKiB;

class ShardWithIndex final : public FileWriter {
 public:
  ShardWithIndex(std::unique_ptr<FileWriter> shard, std::unique_ptr<FileWriter> index)
      : shard_(std::move(shard)), index_(std::move(index)) {}

  void Append(std::string_view bytes) override { shard_->Append(bytes); }

  void Commit() override {
    index_->Commit();
    shard_->Commit();
  }

  // An index that is there may be that of an attempt which was killed, or of another output. So
  // the shard is still committed, and the result of false has the two checked.
  bool CommitUnlessTaken() override {
    const bool own_index = index_->CommitUnlessTaken();
    return shard_->CommitUnlessTaken() && own_index;
  }

 private:
  std::unique_ptr<FileWriter> shard_;
  std::unique_ptr<FileWriter> index_;
};

}  // namespace

MegatronIndexWriter::MegatronIndexWriter(const std::string& path, MegatronType type,
                                         uint64_t records)
    : type_(type), records_(records), file_(StorageFor(path).Create(path)) {
  file_->ExpectSize(MegatronIndexBytes(records));
  file_->Append(MegatronIndexHeader(type, records));
}

void MegatronIndexWriter::Add(std::span<const uint32_t> sizes) {
  for (const uint32_t size : sizes) {
    if (lengths_.size() == kLengthsHeldMax) Spill();
    lengths_.push_back(size / type_.bytes);
  }
}

void MegatronIndexWriter::Spill() {
  if (!spill_) spill_ = CreateTemporaryFile();
  spill_->Write(spill_->Size(), BytesOf(std::span(lengths_)));
  file_->Append(BytesOf(std::span(lengths_)));
  lengths_.clear();
}

void MegatronIndexWriter::AppendOffsets(std::span<const uint32_t> lengths) {
  for (std::vector<uint64_t> offsets; !lengths.empty(); offsets.clear()) {
    for (const uint32_t length : lengths.first(std::min(lengths.size(), kEntriesPerWrite))) {
      offsets.push_back(std::exchange(offset_, offset_ + (length * type_.bytes)));
    }
    file_->Append(BytesOf(std::span(offsets)));
    lengths = lengths.subspan(offsets.size());
  }
}

std::unique_ptr<FileWriter> MegatronIndexWriter::EndBeside(std::unique_ptr<FileWriter> shard) {
  file_->Append(BytesOf(std::span(lengths_)));
  static_assert(kLengthsHeldMax % kEntriesPerWrite == 0);
  std::vector<uint32_t> spilled(kEntriesPerWrite);
  for (uint64_t done = 0; spill_ && done < records_ - lengths_.size(); done += spilled.size()) {
    spill_->Read(done * sizeof(uint32_t), WritableBytesOf(std::span(spilled)));
    AppendOffsets(spilled);
  }
  AppendOffsets(lengths_);

  std::vector<uint64_t> firsts;
  for (uint64_t done = 0; done <= records_; done += firsts.size()) {
    firsts.resize(std::min(kEntriesPerWrite, records_ + 1 - done));
    std::iota(firsts.begin(), firsts.end(), done);
    file_->Append(BytesOf(std::span(firsts)));
  }
  return std::make_unique<ShardWithIndex>(std::move(shard), std::move(file_));
}

}  // namespace eshuf
