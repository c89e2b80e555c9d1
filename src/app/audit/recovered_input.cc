#include "app/audit/recovered_input.h"

#include <algorithm>
#include <cmath>

#include "records/order/digest.h"
#include "runtime/base/bytes.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr size_t kWaitingRows = 64;
constexpr uint64_t kScanRows = 4096;

}  // namespace

// A whole bucket takes as much memory as the waiting rows of all.
RecoveredInput::RecoveredInput(std::string_view job_key, uint64_t records)
    : records_(records),
      bucket_records_(1 + static_cast<uint32_t>(std::sqrt(records * kWaitingRows))),
      order_(job_key, records, nullptr, bucket_records_),
      file_(CreateTemporaryFile()) {
  for (uint64_t first = 0; first < records; first += bucket_records_) {
    buckets_.push_back({.next_row = 1 + first, .waiting = {}});
  }
}

void RecoveredInput::Add(std::string_view record) {
  const uint64_t number = order_.Next().number;
  Digest one;
  one.Add(0, record);
  Bucket& bucket = buckets_[number / bucket_records_];
  bucket.waiting.push_back({.bytes = one.bytes, .sum = one.sum, .weighted = number});
  if (bucket.waiting.size() == kWaitingRows) Flush(bucket);
  if (++added_ == records_) SumUp();
}

void RecoveredInput::Flush(Bucket& bucket) {
  Write(bucket.next_row, bucket.waiting);
  bucket.next_row += bucket.waiting.size();
  bucket.waiting.clear();
}

void RecoveredInput::SumUp() {
  for (Bucket& bucket : buckets_) Flush(bucket);
  buckets_.clear();
  Digest so_far;
  for (uint64_t first = 0; first < records_; first += bucket_records_) {
    std::vector<Row> rows = Read(1 + first, std::min<uint64_t>(bucket_records_, records_ - first));
    std::ranges::sort(rows, {}, &Row::weighted);
    for (Row& row : rows) {
      so_far.AddHashed(so_far.records, row.bytes, row.sum);
      row = {.bytes = so_far.bytes, .sum = so_far.sum, .weighted = so_far.weighted};
    }
    Write(1 + first, rows);
  }
}

bool RecoveredInput::Has(uint64_t records, uint64_t fingerprint) {
  CHECK(added_ == records_);
  if (records == 0 || records > records_) return false;
  const uint64_t places = records_ - records + 1;
  const uint64_t likeliest = std::min(last_end_, places);
  return Scan(likeliest, places, records, fingerprint) || Scan(0, likeliest, records, fingerprint);
}

// Tries each first number from `begin` up to `end`.
bool RecoveredInput::Scan(uint64_t begin, uint64_t end, uint64_t records, uint64_t fingerprint) {
  for (; begin < end; begin += kScanRows) {
    const std::vector<Row> before = Read(begin, std::min(kScanRows, end - begin));
    const std::vector<Row> after = Read(begin + records, before.size());
    for (size_t i = 0; i < before.size(); ++i) {
      Digest stretch;
      stretch.Merge({.records = records,
                     .bytes = after[i].bytes - before[i].bytes,
                     .sum = after[i].sum - before[i].sum,
                     .weighted = after[i].weighted - before[i].weighted},
                    /*shift=*/0 - (begin + i));
      if (stretch.Fingerprint() != fingerprint) continue;
      last_end_ = begin + i + records;
      return true;
    }
  }
  return false;
}

std::vector<RecoveredInput::Row> RecoveredInput::Read(uint64_t first, uint64_t count) {
  std::vector<Row> rows(count);
  file_->Read(first * sizeof(Row), WritableBytesOf(std::span(rows)));
  return rows;
}

void RecoveredInput::Write(uint64_t first, std::span<const Row> rows) {
  file_->Write(first * sizeof(Row), BytesOf(rows));
}

}  // namespace eshuf
