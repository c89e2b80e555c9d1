#include "cluster/protocol/block_builder.h"

#include <span>

#include "cluster/protocol/digests.h"
#include "records/codec/coded_record.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"

namespace eshuf {

pb::Digest RecordTally::Message() const {
  pb::Digest message = ToMessage(digest_);
  message.set_sequence(sequence_.value());
  return message;
}

BlobBuilder::BlobBuilder(const Dictionary* dictionary, uint64_t records, const ByteSink& sink)
    : summing_([&sink, blob = block_.mutable_blob()](std::string_view bytes) {
        blob->set_size(blob->size() + bytes.size());
        blob->set_crc(Crc32(bytes, blob->crc()));
        sink(bytes);
      }),
      adding_([this](std::string_view part) { AddPart(part); }),
      chunk_(kChunkBytes, '\0') {
  if (dictionary != nullptr) compressor_.emplace(*dictionary);
  XXH3_INITSTATE(&hash_);
  sizes_.reserve(records);
}

void BlobBuilder::Add(std::string_view record) {
  XXH3_64bits_reset(&hash_);
  sizes_.push_back(0);
  if (compressor_) {
    EncodeRecord(*compressor_, record, adding_);
  } else {
    AddPart(record);
  }
  digest_.AddHashed(digest_.records, sizes_.back(), XXH3_64bits_digest(&hash_));
}

void BlobBuilder::AddPart(std::string_view part) {
  XXH3_64bits_update(&hash_, part.data(), part.size());
  sizes_.back() += part.size();
  out_.Append(part);
}

pb::Block BlobBuilder::Finish() {
  out_.Append(BytesOf(std::span(sizes_)));
  out_.Flush();
  *block_.mutable_digest() = ToMessage(digest_);
  return block_;
}

}  // namespace eshuf
