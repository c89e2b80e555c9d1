// Makes lost blocks again from their input, alike on clients and workers.
//
// It goes by the numbers of records alone. So it needs neither the limits with which the input was
// first cut, nor the same release.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/protocol/source.pb.h"
#include "records/codec/dictionary.h"
#include "records/input/input.h"
#include "shuffle/chunk_writer.h"

namespace eshuf {

using DictionariesById = std::map<uint64_t, Dictionary>;

DictionariesById PrepareDictionaries(const google::protobuf::RepeatedPtrField<std::string>& all);

// Whether each has records, and begins after the one before it has ended.
bool AreInOrder(const google::protobuf::RepeatedPtrField<pb::LostBlock>& blocks);

// Of kind kInvalid. It names a file.
class RecordsDiffer : public Error {
 public:
  explicit RecordsDiffer(const Error& error) : Error(error) {}
};

// Calls block, and throw as UnitReader does. They throw RecordsDiffer unless the input has the
// records that were loaded.
class BlockRemaker {
 public:
  // `path` is that of the reader's first file. The reader and the dictionaries must outlive this.
  BlockRemaker(UnitReader& reader, std::string path, const DictionariesById& dictionaries);

  // Passes over at most one batch. True once the next record is the block's first.
  bool Approach(const pb::LostBlock& lost);

  // After Approach: gives `sink` the blob, and describes it without holders. If the records are
  // coded, the blob may differ from the lost one, and then has another name.
  pb::Block Remake(const pb::LostBlock& lost, const ByteSink& sink);

  // The SequenceHash of the records of the last block that was made.
  [[nodiscard]] uint64_t sequence() const { return sequence_; }

 private:
  void RequireRecord();
  std::string_view TakeRecord();
  [[nodiscard]] RecordsDiffer Changed(const std::string& from_path) const;

  UnitReader* reader_;
  const DictionariesById* dictionaries_;
  std::optional<RecordBatch> batch_;  // What is left of it.
  size_t origin_ = 0;                 // Of its next record.
  std::string path_;                  // Of the file that was last read.
  uint64_t records_taken_ = 0;
  uint64_t sequence_ = 0;
};

}  // namespace eshuf
