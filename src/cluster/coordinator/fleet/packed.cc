#include "cluster/coordinator/fleet/packed.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <array>
#include <climits>
#include <utility>

#include "cluster/protocol/coding.h"
#include "cluster/protocol/digests.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

void Require(bool well_formed) {
  if (!well_formed) throw Error(ErrorKind::kCorrupt, "a document is malformed");
}

uint32_t MessageTag(int number) {
  return WireFormatLite::MakeTag(number, WireFormatLite::WIRETYPE_LENGTH_DELIMITED);
}

CodedInputStream ReaderOf(std::string_view bytes) {
  Require(bytes.size() <= INT_MAX);
  return CodedInputStream(reinterpret_cast<const uint8_t*>(bytes.data()),
                          static_cast<int>(bytes.size()));
}

// Gives `visit` the tag of each field, and all its bytes.
template <typename Visit>
void ForEachField(std::string_view message, Visit visit) {
  CodedInputStream reader = ReaderOf(message);
  for (size_t start = 0; start < message.size(); start = reader.CurrentPosition()) {
    const uint32_t tag = reader.ReadTag();
    Require(WireFormatLite::SkipField(&reader, tag));
    visit(tag, message.substr(start, reader.CurrentPosition() - start));
  }
}

// Of the field that begins there, which ForEachField has found whole.
std::string_view ValueAt(std::string_view message, size_t start) {
  CodedInputStream reader = ReaderOf(message.substr(start));
  int size = 0;
  Require(reader.ReadTag() != 0 && reader.ReadVarintSizeAsInt(&size));
  return message.substr(start + reader.CurrentPosition(), size);
}

// What is parsed of a document, in messages of a few allocations each.
uint64_t HeldBeside(const PackedDataset& dataset, uint64_t rest_bytes) {
  return rest_bytes + (uint64_t{112} * dataset.rest().files_size());
}

// An epoch that is read also has an outline, with the rest again and each segment's counts.
uint64_t HeldBeside(const PackedEpoch& epoch, uint64_t rest_bytes) {
  const uint64_t messages = epoch.rest().shards_size() + epoch.rest().dictionary_places_size();
  return (2 * (rest_bytes + (56 * messages))) + (192 * epoch.size());
}

}  // namespace

template <typename Document, typename Item, int kField>
Packed<Document, Item, kField>::Packed(std::string bytes) : bytes_(std::move(bytes)) {
  Index();
}

// Fields stand in the order of their numbers, as they would if the document were serialized whole.
template <typename Document, typename Item, int kField>
Packed<Document, Item, kField>::Packed(const Document& rest,
                                       std::span<const std::string_view> dictionaries,
                                       const std::function<void(const Sink&)>& produce) {
  constexpr int kDictionaries = Document::kDictionariesFieldNumber;
  static_assert(kField < kDictionaries);
  std::string between;
  std::string after;
  ForEachField(rest.SerializeAsString(), [&](uint32_t tag, std::string_view field) {
    const int number = WireFormatLite::GetTagFieldNumber(tag);
    std::string& later = number < kDictionaries ? between : after;
    (number < kField ? bytes_ : later) += field;
  });
  size_t total = bytes_.size() + between.size() + after.size();
  const auto count = [&](int number, size_t size) {
    total += FieldHead(number, size).size() + size;
  };
  produce([&](const Item& item) { count(kField, item.ByteSizeLong()); });
  for (const std::string_view each : dictionaries) count(kDictionaries, each.size());
  bytes_.reserve(total);
  produce([&](const Item& item) { AppendField(bytes_, kField, item.SerializeAsString()); });
  bytes_ += between;
  for (const std::string_view each : dictionaries) AppendField(bytes_, kDictionaries, each);
  bytes_ += after;
  Index();
}

template <typename Document, typename Item, int kField>
void Packed<Document, Item, kField>::Index() {
  std::string rest;
  ForEachField(bytes_, [&](uint32_t tag, std::string_view field) {
    if (tag == MessageTag(kField)) {
      starts_.push_back(field.data() - bytes_.data());
    } else if (tag == MessageTag(Document::kDictionariesFieldNumber)) {
      dictionary_starts_.push_back(field.data() - bytes_.data());
    } else {
      rest += field;
    }
  });
  starts_.shrink_to_fit();
  Require(rest_.ParseFromString(rest));
  memory_bytes_ =
      bytes_.capacity() + (starts_.size() * sizeof(uint32_t)) + HeldBeside(*this, rest.size());
}

template <typename Document, typename Item, int kField>
Item Packed<Document, Item, kField>::item(size_t index) const {
  const std::string_view value = ValueAt(bytes_, starts_.at(index));
  Item parsed;
  Require(parsed.ParseFromArray(value.data(), static_cast<int>(value.size())));
  return parsed;
}

template <typename Document, typename Item, int kField>
std::vector<std::string_view> Packed<Document, Item, kField>::dictionaries() const {
  std::vector<std::string_view> all;
  all.reserve(dictionary_starts_.size());
  for (const uint32_t start : dictionary_starts_) all.push_back(ValueAt(bytes_, start));
  return all;
}

template class Packed<pb::Dataset, pb::Block, pb::Dataset::kBlocksFieldNumber>;
template class Packed<pb::Epoch, pb::Segment, pb::Epoch::kSegmentsFieldNumber>;

Digest DigestOf(const PackedDataset& dataset) {
  Digest digest;
  for (const pb::Block& block : dataset.items()) digest.Append(FromMessage(DecodedDigestOf(block)));
  return digest;
}

std::string FieldHead(int number, size_t value_bytes) {
  std::array<uint8_t, 16> head{};
  uint8_t* const size = CodedOutputStream::WriteTagToArray(MessageTag(number), head.data());
  return {head.data(), CodedOutputStream::WriteVarint64ToArray(value_bytes, size)};
}

void AppendField(std::string& message, int number, std::string_view value) {
  message += FieldHead(number, value.size());
  message += value;
}

}  // namespace eshuf
