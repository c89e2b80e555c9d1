#include "cluster/coordinator/documents/packed.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <array>
#include <climits>
#include <utility>

#include "cluster/coordinator/documents/holder_sets.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

uint32_t MessageTag(int number) {
  return WireFormatLite::MakeTag(number, WireFormatLite::WIRETYPE_LENGTH_DELIMITED);
}

// A document may have over 2 GiB, but no field of it.
CodedInputStream ReaderOf(std::string_view bytes) {
  return CodedInputStream(reinterpret_cast<const uint8_t*>(bytes.data()),
                          static_cast<int>(std::min<size_t>(bytes.size(), INT_MAX)));
}

// Gives `visit` the tag of each field, and all its bytes.
template <typename Visit>
void ForEachField(std::string_view message, Visit visit) {
  while (!message.empty()) {
    CodedInputStream reader = ReaderOf(message);
    const uint32_t tag = reader.ReadTag();
    RequireWellFormed(WireFormatLite::SkipField(&reader, tag));
    visit(tag, message.substr(0, reader.CurrentPosition()));
    message.remove_prefix(reader.CurrentPosition());
  }
}

// Of the field that begins there, which ForEachField has found whole.
std::string_view ValueAt(std::string_view message, size_t start = 0) {
  CodedInputStream reader = ReaderOf(message.substr(start));
  int size = 0;
  RequireWellFormed(reader.ReadTag() != 0 && reader.ReadVarintSizeAsInt(&size));
  return message.substr(start + reader.CurrentPosition(), size);
}

template <typename Message>
Message Parsed(std::string_view bytes) {
  Message message;
  RequireWellFormed(bytes.size() <= INT_MAX &&
                    message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  return message;
}

void RequireVersionAtMost(uint32_t version, uint32_t latest) {
  RequireWellFormed(version > 0);
  if (version <= latest) return;
  throw Error(ErrorKind::kInvalid, "a document has version {}, and needs a newer eshuf", version);
}

std::vector<BlockSheet> SheetsOf(const std::function<void(const PackedDataset::Sink&)>& produce) {
  SheetWriter writer;
  produce([&](const pb::Block& block) { writer.Add(block); });
  return writer.Finish();
}

// Gives `visit` the number and the value of each field that is not in the dataset's rest.
void ForEachLargeField(const PackedDataset& dataset, const auto& visit) {
  for (const std::string_view dictionary : dataset.dictionaries()) {
    visit(pb::Dataset::kDictionariesFieldNumber, dictionary);
  }
  for (const BlockSheet& sheet : dataset.sheets()) {
    visit(pb::Dataset::kBlockTablesFieldNumber, sheet.blocks().stored());
    visit(pb::Dataset::kPlaceTablesFieldNumber, sheet.places().stored());
  }
}

}  // namespace

DatasetReader& DatasetReader::Add(std::string_view bytes) {
  std::string_view left = unread_ += bytes;
  while (!left.empty()) {
    CodedInputStream reader = ReaderOf(left);
    const uint32_t tag = reader.ReadTag();
    if (!WireFormatLite::SkipField(&reader, tag)) break;
    AddField(tag, left.substr(0, reader.CurrentPosition()));
    left.remove_prefix(reader.CurrentPosition());
  }
  unread_.erase(0, unread_.size() - left.size());
  return *this;
}

void DatasetReader::AddField(uint32_t tag, std::string_view field) {
  if (tag == MessageTag(pb::Dataset::kBlocksFieldNumber)) {
    messages_.Add(Parsed<pb::Block>(ValueAt(field)));
  } else if (tag == MessageTag(pb::Dataset::kDictionariesFieldNumber)) {
    dictionaries_.emplace_back(ValueAt(field));
  } else if (tag == MessageTag(pb::Dataset::kBlockTablesFieldNumber)) {
    blocks_.push_back(TableOfBlocks(ValueAt(field)));
  } else if (tag == MessageTag(pb::Dataset::kPlaceTablesFieldNumber)) {
    places_.push_back(SharedBytes::Of(std::string(ValueAt(field))));
  } else {
    rest_ += field;
  }
}

SharedBytes DatasetReader::TableOfBlocks(std::string_view bytes) const {
  if (earlier_ && blocks_.size() < earlier_->sheets().size()) {
    if (earlier_->sheets()[blocks_.size()].blocks().stored() == bytes) return {};
  }
  return SharedBytes::Of(std::string(bytes));
}

PackedDataset DatasetReader::Finish() {
  RequireWellFormed(unread_.empty());
  auto rest = Parsed<pb::Dataset>(rest_);
  RequireVersionAtMost(rest.version(), PackedDataset::kVersion);
  RequireWellFormed(blocks_.size() == places_.size());
  std::vector<BlockSheet> sheets = messages_.Finish();
  for (size_t index = 0; index < blocks_.size(); ++index) {
    sheets.emplace_back(
        blocks_[index].whole ? Columns(blocks_[index]) : earlier_->sheets()[index].blocks(),
        Columns(places_[index]));
  }
  const std::vector<std::string_view> dictionaries(dictionaries_.begin(), dictionaries_.end());
  return {std::move(rest), dictionaries, std::move(sheets)};
}

PackedDataset::PackedDataset(std::string_view bytes)
    : PackedDataset(DatasetReader().Add(bytes).Finish()) {}

PackedDataset::PackedDataset(pb::Dataset dataset)
    : sheets_(SheetsOf([&](const Sink& add) { std::ranges::for_each(dataset.blocks(), add); })) {
  for (std::string& each : *dataset.mutable_dictionaries()) {
    dictionaries_.push_back(SharedBytes::Of(std::move(each)));
  }
  dataset.clear_blocks();
  dataset.clear_dictionaries();
  rest_ = dataset;  // A move would bring the cleared blocks' memory along.
  AddUp();
  WriteHeads();
}

PackedDataset::PackedDataset(pb::Dataset rest, std::span<const std::string_view> dictionaries,
                             std::vector<BlockSheet> sheets)
    : rest_(std::move(rest)), sheets_(std::move(sheets)) {
  for (const std::string_view each : dictionaries) {
    dictionaries_.push_back(SharedBytes::Of(std::string(each)));
  }
  AddUp();
  WriteHeads();
}

PackedDataset::PackedDataset(pb::Dataset rest, std::span<const std::string_view> dictionaries,
                             const std::function<void(const Sink&)>& produce)
    : PackedDataset(std::move(rest), dictionaries, SheetsOf(produce)) {}

PackedDataset PackedDataset::Moved(pb::Dataset rest, std::vector<BlockSheet> sheets) const {
  const auto table = [](const BlockSheet& sheet) { return sheet.blocks().stored().begin(); };
  CHECK(std::ranges::equal(sheets, sheets_, {}, table, table));
  PackedDataset moved = *this;
  moved.rest_ = std::move(rest);
  moved.sheets_ = std::move(sheets);
  moved.WriteHeads();
  return moved;
}

void PackedDataset::AddUp() {
  for (const BlockSheet& sheet : sheets_) {
    RequireWellFormed(size_ % kSheetBlocks == 0 && sheet.size() > 0);
    size_ += sheet.size();
    for (size_t row = 0; row < sheet.size(); ++row) {
      const BlockFigures facts = sheet.facts(row);
      stored_digest_.Append(facts.stored);
      decoded_digest_.Append(facts.decoded);
      any_in_place_ |= facts.in_place;
    }
  }
}

void PackedDataset::WriteHeads() {
  kept_sets_ = std::make_shared<KeptSets>();
  rest_.set_version(kVersion);
  heads_ = {rest_.SerializeAsString()};
  ForEachLargeField(*this, [&](int number, std::string_view value) {
    heads_.push_back(FieldHead(number, value.size()));
  });
}

std::vector<std::string_view> PackedDataset::pieces() const {
  auto head = heads_.begin();
  std::vector<std::string_view> pieces{*head};
  ForEachLargeField(*this, [&](int /*number*/, std::string_view value) {
    pieces.insert(pieces.end(), {*++head, value});
  });
  return pieces;
}

uint64_t PackedDataset::stored_bytes() const {
  uint64_t bytes = 0;
  for (const std::string_view piece : pieces()) bytes += piece.size();
  return bytes;
}

// The rest is also held parsed, in messages of a few allocations each.
uint64_t PackedDataset::memory_bytes() const {
  return stored_bytes() + heads_.front().size() + (uint64_t{112} * rest_.files_size());
}

std::vector<std::string_view> PackedDataset::dictionaries() const {
  const auto views = std::views::transform(dictionaries_, &SharedBytes::view);
  return {views.begin(), views.end()};
}

const BlockSheet& PackedDataset::SheetOf(size_t index) const {
  CHECK(index < size_);
  return sheets_[index / kSheetBlocks];
}

pb::Block PackedDataset::item(size_t index) const {
  pb::Block block;
  Read(index, block);
  return block;
}

PackedEpoch::PackedEpoch(std::string bytes) : bytes_(std::move(bytes)) {
  Index();
  RequireVersionAtMost(rest_.version(), kDocumentVersion);
}

PackedEpoch::PackedEpoch(const pb::Epoch& epoch) : bytes_(epoch.SerializeAsString()) { Index(); }

// Fields stand in the order of their numbers, as they would if the document were serialized whole.
PackedEpoch::PackedEpoch(const pb::Epoch& rest, std::span<const std::string_view> dictionaries,
                         const std::function<void(const Sink&)>& produce) {
  constexpr int kField = pb::Epoch::kSegmentsFieldNumber;
  constexpr int kDictionaries = pb::Epoch::kDictionariesFieldNumber;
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
  produce([&](const pb::Segment& item) { count(kField, item.ByteSizeLong()); });
  for (const std::string_view each : dictionaries) count(kDictionaries, each.size());
  bytes_.reserve(total);
  produce([&](const pb::Segment& item) { AppendField(bytes_, kField, item.SerializeAsString()); });
  bytes_ += between;
  for (const std::string_view each : dictionaries) AppendField(bytes_, kDictionaries, each);
  bytes_ += after;
  Index();
}

void PackedEpoch::Index() {
  std::string rest;
  ForEachField(bytes_, [&](uint32_t tag, std::string_view field) {
    if (tag == MessageTag(pb::Epoch::kSegmentsFieldNumber)) {
      starts_.push_back(field.data() - bytes_.data());
    } else if (tag == MessageTag(pb::Epoch::kDictionariesFieldNumber)) {
      dictionary_starts_.push_back(field.data() - bytes_.data());
    } else {
      rest += field;
    }
  });
  starts_.shrink_to_fit();
  rest_ = Parsed<pb::Epoch>(rest);
  // An epoch that is read also has an outline, with the rest again and each segment's counts.
  const uint64_t messages = rest_.shards_size() + rest_.dictionary_places_size();
  memory_bytes_ = bytes_.capacity() + (2 * (rest.size() + (56 * messages))) + (200 * size());
}

pb::Segment PackedEpoch::item(size_t index) const {
  return Parsed<pb::Segment>(ValueAt(bytes_, starts_.at(index)));
}

std::vector<std::string_view> PackedEpoch::dictionaries() const {
  std::vector<std::string_view> all;
  all.reserve(dictionary_starts_.size());
  for (const size_t start : dictionary_starts_) all.push_back(ValueAt(bytes_, start));
  return all;
}

std::string_view FirstFields(std::string_view message, size_t bytes_min) {
  CodedInputStream reader = ReaderOf(message);
  while (std::cmp_less(reader.CurrentPosition(), bytes_min)) {
    if (!WireFormatLite::SkipField(&reader, reader.ReadTag())) return message;
  }
  return message.substr(0, reader.CurrentPosition());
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
