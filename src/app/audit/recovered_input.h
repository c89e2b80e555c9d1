// The input of a plain epoch, recovered from its output by undoing the order.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "app/audit/expected_order.h"
#include "runtime/io/disk.h"

namespace eshuf {

// Keeps 28 bytes a record in nameless files under TMPDIR. Its memory grows with the square root of
// the count. Calls block, and throw if those files cannot be written or read.
class RecoveredInput {
 public:
  RecoveredInput(std::string_view job_key, uint64_t records);

  // The next record of the output. Call it at most `records` times.
  void Add(std::string_view record);

  // After the last Add: whether the input had, in a row, `records` records of this fingerprint.
  // Sources that are asked for in their order are found at once, and any other takes one scan.
  bool Has(uint64_t records, uint64_t fingerprint);

 private:
  // The sums of a Digest. In the end, row n of the file has those of all the records before n.
  struct Row {
    uint64_t bytes = 0;
    uint64_t sum = 0;
    uint64_t weighted = 0;  // Until then a row has one record, and this is its number.
  };

  // A stretch of numbers, whose rows are gathered in their part of the file.
  struct Bucket {
    uint64_t next_row;
    std::vector<Row> waiting;
  };

  void Flush(Bucket& bucket);
  void SumUp();
  bool Scan(uint64_t begin, uint64_t end, uint64_t records, uint64_t fingerprint);
  std::vector<Row> Read(uint64_t first, uint64_t count);
  void Write(uint64_t first, std::span<const Row> rows);

  uint64_t records_;
  uint32_t bucket_records_;
  ExpectedOrder order_;
  std::unique_ptr<File> file_;
  std::vector<Bucket> buckets_;
  uint64_t added_ = 0;
  uint64_t last_end_ = 0;  // Of the last source that was found.
};

}  // namespace eshuf
