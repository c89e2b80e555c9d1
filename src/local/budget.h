// How the memory of one run is shared out. Nothing here can change the output.
#pragma once

#include <cstdint>
#include <optional>

#include "records/input/input.h"

namespace eshuf {

// What the threads of one pass may use, and how finely they cut their work.
struct Layout {
  unsigned threads = 1;
  uint64_t thread_bytes = 0;
  uint64_t writer_bytes = 0;  // Besides, for each thread's compressor, if the output has any.
  uint32_t cells = 1;

  // The best size of a run or a range. Between memory and memory they are small, to stay in the
  // caches. Through a disk they are large, so that the pieces where they cross are worth a read.
  uint64_t resident_step_bytes = 0;
  uint64_t spilled_step_bytes = 0;
  uint64_t resident_range_bytes = 0;  // Less than a step if sorting takes more room than records.
};

class Budget {
 public:
  // What is known of plain input before it is read.
  struct PlainInput {
    uint64_t bytes = 0;
    uint64_t file_bytes_max = 0;
  };

  struct Request {
    uint64_t memory_bytes = 0;
    unsigned threads = 1;
    uint64_t files = 0;
    uint64_t path_bytes = 0;    // Of all files together.
    uint64_t shards = 0;        // If they were asked for. By default there are few.
    uint64_t footer_bytes = 0;  // The most that a Parquet footer takes, once it is parsed.
    uint64_t exclusion_bytes = 0;
    uint64_t manifest_bytes = 0;  // What those of earlier outputs take, while they are parsed.
    std::optional<PlainInput> plain;
    uint64_t compressor_bytes = 0;  // For each thread that writes.
    bool with_arrow = false;
    bool with_keys = false;  // Of samples. Their ledger lists the files again.
  };

  // Throws kInvalid if the memory is too little for any run.
  explicit Budget(const Request& request);

  [[nodiscard]] unsigned threads() const { return threads_; }
  [[nodiscard]] uint64_t stash_bytes() const { return stash_bytes_; }

  // One thread at a time may read with these, or otherwise take as much beyond its own memory.
  [[nodiscard]] const ReadLimits& large_limits() const { return large_limits_; }

  [[nodiscard]] uint64_t key_ledger_bytes() const { return large_limits_.memory_bytes / 64; }

  [[nodiscard]] Layout ForLoading() const;
  [[nodiscard]] ReadLimits LoadingLimits() const;  // For each of those threads.

  // Throws kInvalid if two passes cannot shuffle so much in this memory.
  // `usual_bytes` is the likely size of a record, and only a hint. No record of Parquet
  // is larger than `largest_bytes`.
  [[nodiscard]] Layout ForExchange(uint64_t records, uint64_t record_bytes, uint64_t usual_bytes,
                                   uint64_t largest_bytes = 0) const;

 private:
  unsigned threads_;
  uint64_t compressor_bytes_;  // For each thread.
  bool with_arrow_;
  uint64_t other_footer_bytes_;  // For each loading thread but the first.
  ReadLimits large_limits_;
  uint64_t work_bytes_ = 0;  // For all threads.
  uint64_t stash_bytes_ = 0;
};

// Throws as Budget's constructor does, and names the memory that would do.
void RequireEnoughMemory(const Budget::Request& request);

// For ListingOptions. A longer list is too long for RequireEnoughMemory too.
uint64_t ListingBytesMax(uint64_t memory_bytes);
void RequireRoomForManifests(const Budget::Request& request);
size_t FootersAtOnce(const Budget::Request& request);

// The memory that ordering takes if all the records are read from a disk.
uint64_t OrderFootprint(uint64_t records, uint64_t record_bytes);

}  // namespace eshuf
