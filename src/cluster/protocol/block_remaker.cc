#include "cluster/protocol/block_remaker.h"

#include <utility>

#include "cluster/protocol/block_builder.h"
#include "cluster/protocol/coding.h"
#include "cluster/protocol/digests.h"
#include "cluster/protocol/load_blocks.h"
#include "records/format/file_names.h"

namespace eshuf {

DictionariesById PrepareDictionaries(const google::protobuf::RepeatedPtrField<std::string>& all) {
  DictionariesById prepared;
  for (const std::string& bytes : all) prepared.try_emplace(DictionaryId(bytes), bytes);
  return prepared;
}

bool AreInOrder(const google::protobuf::RepeatedPtrField<pb::LostBlock>& blocks) {
  for (uint64_t end = 0; const pb::LostBlock& lost : blocks) {
    if (lost.first_record() < end) return false;
    end = lost.first_record() + DecodedDigestOf(lost.block()).records();
    if (end <= lost.first_record()) return false;
  }
  return true;
}

BlockRemaker::BlockRemaker(UnitReader& reader, std::string path,
                           const DictionariesById& dictionaries)
    : reader_(&reader), dictionaries_(&dictionaries), path_(std::move(path)) {}

bool BlockRemaker::Approach(const pb::LostBlock& lost) {
  CHECK(records_taken_ <= lost.first_record());
  while (records_taken_ < lost.first_record()) {
    TakeRecord();
    if (batch_->sizes.empty()) break;
  }
  return records_taken_ == lost.first_record();
}

pb::Block BlockRemaker::Remake(const pb::LostBlock& lost, const ByteSink& sink) {
  CHECK(records_taken_ == lost.first_record());
  const pb::Block& block = lost.block();
  const pb::Digest& loaded = DecodedDigestOf(block);
  const auto dictionary = dictionaries_->find(block.dictionary());
  const bool coded = block.dictionary() != 0;
  if (coded && dictionary == dictionaries_->end()) {
    throw Error(ErrorKind::kCorrupt, "a dataset lacks a dictionary");
  }
  RequireRecord();
  const std::string from_path = path_;
  BlobBuilder builder(coded ? &dictionary->second : nullptr, loaded.records(), sink);
  RecordTally tally;
  for (uint64_t left = loaded.records(); left > 0; --left) {
    const std::string_view record = TakeRecord();
    tally.Add(record);
    if (tally.bytes() > loaded.bytes() || (coded && record.empty())) throw Changed(from_path);
    builder.Add(record);
  }
  const pb::Block built = builder.Finish();
  const pb::Digest found = tally.Message();
  const bool same_bytes = built.blob().size() == block.blob().size() &&
                          built.blob().crc() == block.blob().crc() &&
                          FromMessage(built.digest()) == FromMessage(block.digest());
  if (FromMessage(found) != FromMessage(loaded) || (!coded && !same_bytes) ||
      (loaded.has_sequence() && found.sequence() != loaded.sequence())) {
    throw Changed(from_path);
  }
  pb::Block made = block;
  made.mutable_blob()->clear_holders();
  sequence_ = found.sequence();
  if (same_bytes) return made;
  // The same coded records in another order. Blocks of 0.2.0 have no sequence that would tell.
  if (built.digest().sum() == block.digest().sum()) throw Changed(from_path);
  *made.mutable_digest() = built.digest();
  made.mutable_blob()->set_size(built.blob().size());
  made.mutable_blob()->set_crc(built.blob().crc());
  RenameBlock(made);
  return made;
}

void BlockRemaker::RequireRecord() {
  if (!batch_ || batch_->sizes.empty()) {
    batch_ = reader_->Next();
    origin_ = 0;
    if (!batch_) throw Changed(path_);
  }
  while (batch_->origins[origin_].records == 0) ++origin_;
  const pb::InputFile& file = batch_->origins[origin_].extent.file();
  path_ = GivenPath(file);
  if (file.has_index()) path_ += " or " + GivenPath(file.index());
}

std::string_view BlockRemaker::TakeRecord() {
  if (!batch_ || batch_->origins[origin_].records == 0) RequireRecord();
  const std::string_view record = batch_->bytes.substr(0, batch_->sizes.front());
  batch_->bytes.remove_prefix(record.size());
  batch_->sizes = batch_->sizes.subspan(1);
  --batch_->origins[origin_].records;
  ++records_taken_;
  return record;
}

RecordsDiffer BlockRemaker::Changed(const std::string& from_path) const {
  const std::string files =
      from_path == path_ ? path_ : fmt::format("{}, {} or a file between them", from_path, path_);
  return RecordsDiffer(Error(ErrorKind::kInvalid, "{}: changed since it was added", files));
}

}  // namespace eshuf
