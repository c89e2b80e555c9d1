#include "sim/record_source.h"

#include <algorithm>
#include <optional>

#include "runtime/base/bytes.h"
#include "runtime/base/memory.h"

namespace eshuf::sim {
namespace {

constexpr size_t kBlocksInUnit = 3;

class Reader final : public UnitReader {
 public:
  Reader(const Records& records, size_t begin, size_t end, size_t block_records, size_t block_bytes,
         std::span<char> buffer)
      : records_(&records),
        next_(begin),
        end_(end),
        block_records_(block_records),
        block_bytes_(block_bytes),
        buffer_(buffer) {}

  std::optional<RecordBatch> Next() override {
    if (next_ == end_) return std::nullopt;
    const size_t first = next_;
    while (next_ < std::min(end_, first + block_records_) &&
           records_->Slice(first, next_).size() < block_bytes_) {
      ++next_;
    }
    RecordBatch batch{.bytes = records_->Slice(first, next_),
                      .sizes = std::span(records_->sizes).subspan(first, next_ - first),
                      .origins = {{.records = next_ - first}}};
    MoveToBuffer(batch);
    batch.origins.front().extent.mutable_file()->set_path("made-up.txt");
    bytes_read_ += batch.bytes.size();
    return batch;
  }

  [[nodiscard]] Skipped skipped() const override { return {}; }
  [[nodiscard]] uint64_t file_bytes_read() const override { return bytes_read_; }

 private:
  // As a real reader has them: the sizes, unused room for more, and the records.
  void MoveToBuffer(RecordBatch& batch) {
    const size_t sizes_max = 4 * batch.sizes.size();
    const size_t end = (sizes_max * sizeof(uint32_t)) + batch.bytes.size();
    if (end > buffer_.size()) return;
    std::span<char> bytes = batch.spent = buffer_.first(end);
    const std::span<uint32_t> sizes = Carve<uint32_t>(bytes, sizes_max);
    batch.sizes = {sizes.begin(), std::ranges::copy(batch.sizes, sizes.begin()).out};
    std::ranges::copy(batch.bytes, bytes.begin());
    batch.bytes = View(bytes);
  }

  const Records* records_;
  size_t next_;
  size_t end_;
  size_t block_records_;
  size_t block_bytes_;
  std::span<char> buffer_;
  uint64_t bytes_read_ = 0;
};

class Source final : public BatchSource {
 public:
  Source(const Records& records, const DatasetPlan& plan, uint32_t part)
      : records_(&records),
        begin_(ShareStart(records.size(), part, plan.parts)),
        end_(ShareStart(records.size(), part + 1, plan.parts)),
        block_records_((records.size() / plan.blocks) + 1),
        json_(plan.json),
        repeatable_(plan.repeatable),
        seems_large_(plan.seed % 2 == 1) {}

  [[nodiscard]] pb::Format format() const override {
    pb::Format lines;
    lines.set_name(json_ ? "jsonl" : "lines");
    lines.set_extension(json_ ? "jsonl" : "txt");
    return lines;
  }

  size_t Plan(uint64_t /*unit_bytes*/) override { return DivideUp(end_ - begin_, UnitRecords()); }

  std::unique_ptr<UnitReader> Open(size_t unit, const ReadLimits& limits,
                                   std::span<char> buffer) override {
    const size_t first = begin_ + (unit * UnitRecords());
    return std::make_unique<Reader>(*records_, first, std::min(first + UnitRecords(), end_),
                                    block_records_, limits.batch_bytes, buffer);
  }

  // Only what seems large is compressed, so a job can have records of both kinds.
  [[nodiscard]] uint64_t bytes() const override { return seems_large_ ? 4 * kMiB : 0; }

  [[nodiscard]] bool repeatable() const override { return repeatable_; }

 private:
  [[nodiscard]] size_t UnitRecords() const { return kBlocksInUnit * block_records_; }

  const Records* records_;
  size_t begin_;
  size_t end_;
  size_t block_records_;
  bool json_;
  bool repeatable_;
  bool seems_large_;
};

}  // namespace

std::unique_ptr<BatchSource> MakeSource(const Records& records, const DatasetPlan& plan,
                                        uint32_t part) {
  return std::make_unique<Source>(records, plan, part);
}

}  // namespace eshuf::sim
