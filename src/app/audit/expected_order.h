// Which record belongs at each position, worked out from the seed alone. It shares only the key
// function with the shuffle, so that a fault in the shuffle's ordering cannot hide in both.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "app/audit/mixed_epoch.h"
#include "records/order/job_key.h"
#include "runtime/io/disk.h"

namespace eshuf {

// A merge sort of the record numbers by key. It keeps 4 bytes a record, or 8 for a mixture, in a
// nameless file under TMPDIR. Calls block, and throw if that file cannot be written or read.
class ExpectedOrder {
 public:
  struct Record {
    uint64_t number;
    uint64_t rank;  // Of that number among the epoch's.
  };

  static constexpr uint32_t kRunRecords = 1'000'000;

  // It takes about 60 bytes of memory for each record of one run, and 300 for each run. Without
  // `mixed`, the epoch has all the numbers.
  ExpectedOrder(std::string_view job_key, uint64_t numbers, const MixedEpoch* mixed = nullptr,
                uint32_t run_records = kRunRecords);

  [[nodiscard]] uint64_t records() const { return records_; }

  // The record at the next position. Call it at most records() times.
  Record Next();

 private:
  struct Entry {
    uint64_t key_prefix;
    Record record;
  };
  struct Run {
    uint64_t first_rank;
    uint64_t unread_begin;  // Its part of the file, counted in records.
    uint64_t unread_end;
    std::vector<Entry> ready;  // The next one is last.
  };

  // Orders by descending key, so that vectors and heaps give up the smallest first.
  auto Later();

  std::vector<Entry> WithKeys(const std::vector<Record>& records);
  void WriteRun(uint64_t first, const std::vector<uint32_t>& offsets);
  void Advance(uint64_t run);

  KeyCipher cipher_;
  uint32_t run_records_;
  size_t words_;  // For each record in the file: its number and, if that differs, its rank.
  uint64_t records_ = 0;
  std::unique_ptr<File> file_;
  std::vector<Run> runs_;
  std::vector<Entry> heads_;  // A heap with the next entry of each run.
};

}  // namespace eshuf
