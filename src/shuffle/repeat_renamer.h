// A reader takes neighbouring WebDataset members with one key for one sample. So every appearance
// of a sample but the first gets a key of its own: its members move to a folder that is named after
// the appearance's key in the order. No size changes, and no member's data.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "records/order/job_key.h"
#include "records/order/mixture.pb.h"
#include "shuffle/chunk_writer.h"
#include "shuffle/record_label.h"

namespace eshuf {

// Takes records as a RecordSink does, and gives as many bytes in all. The rules must outlive it.
class RepeatRenamer {
 public:
  RepeatRenamer(const pb::MixRules& rules, std::string_view job_key)
      : rules_(&rules), cipher_(job_key) {}

  // `rows` are those of all records so far.
  void Add(std::string_view bytes, std::span<const RecordRow> rows, ChunkWriter& out);

 private:
  void Begin(const RecordRow& row);
  void AddOfRepeat(std::string_view bytes, ChunkWriter& out);

  const pb::MixRules* rules_;
  KeyCipher cipher_;
  size_t records_begun_ = 0;

  // Of the record that is going by.
  uint64_t record_bytes_left_ = 0;
  std::string folder_;  // Empty if it keeps its key.
  std::string head_;    // The headers of its next member, as far as they have come.
  uint64_t data_bytes_left_ = 0;
};

}  // namespace eshuf
