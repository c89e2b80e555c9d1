#include "app/audit/whole_records.h"

#include <deque>
#include <optional>
#include <utility>

#include "records/output/output_reader.h"
#include "runtime/base/bytes.h"
#include "runtime/base/memory.h"

namespace eshuf {
namespace {

// No worker takes a larger record. A reader touches only as much as its records need.
constexpr ReadLimits kLimits{
    .batch_bytes = kMiB, .record_bytes_max = 2 * kGiB, .decoder_bytes_max = 2 * kGiB};

void TakeBatch(const RecordBatch& batch, const WholeRecordSink& take) {
  size_t offset = 0;
  for (const uint32_t size : batch.sizes) {
    take(batch.bytes.substr(offset, size));
    offset += size;
  }
}

// Puts together the records that arrive in pieces.
class RecordJoiner {
 public:
  explicit RecordJoiner(NumberedRecordSink take) : take_(std::move(take)) {}

  Task<> Add(const Portion& portion) {
    rows_.insert(rows_.end(), portion.rows.begin(), portion.rows.end());
    bytes_ += portion.bytes;
    std::string_view rest = bytes_;
    for (; !rows_.empty() && rows_.front().size <= rest.size(); rows_.pop_front()) {
      take_(rows_.front().number, rest.substr(0, rows_.front().size));
      rest.remove_prefix(rows_.front().size);
    }
    bytes_.erase(0, bytes_.size() - rest.size());
    co_return;
  }

 private:
  NumberedRecordSink take_;
  std::deque<RecordRow> rows_;
  std::string bytes_;
};

}  // namespace

void ForEachInputRecord(const Inputs& inputs, const WholeRecordSink& take) {
  const Pages buffer(kLimits.BufferBytes());
  for (const pb::InputUnit& unit : PlanUnits(inputs, kGiB)) {
    const auto reader = UnitReader::Open(inputs.format, unit, kLimits, buffer.bytes());
    while (const std::optional<RecordBatch> batch = reader->Next()) TakeBatch(*batch, take);
  }
}

void ForEachFolderRecord(const std::string& folder, const WholeRecordSink& take) {
  ReadFolderRecords(folder, [&](const RecordBatch& batch) { TakeBatch(batch, take); });
}

Task<> ForEachJobRecord(JobReader& job, NumberedRecordSink take) {
  RecordJoiner joiner(std::move(take));
  PortionSink sink = [&](const Portion& portion) { return joiner.Add(portion); };
  co_await job.ReadRecords(0, job.layout().records(), std::move(sink));
}

}  // namespace eshuf
