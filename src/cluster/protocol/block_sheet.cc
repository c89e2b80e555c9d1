#include "cluster/protocol/block_sheet.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "runtime/base/error.h"

namespace eshuf {
namespace {

enum DigestColumn : uint8_t { kRecords, kBytes, kSum, kWeighted, kSequence, kDigestColumns };

enum BlockColumn : uint8_t {
  kShape,
  kStored,
  kDecoded = kStored + size_t{kDigestColumns},
  kDictionary = kDecoded + size_t{kDigestColumns},
  kSourceBegin,
  kOwner,
  kPadding,  // What the blob has beyond its records and their sizes.
  kCrc,
  kPart,  // This and the next two are the numbers in the blob's name.
  kUnit,
  kIndex,
  kMessageEnd,
  kBlockColumns,
};

enum Shape : uint8_t {
  kHasSequence = 1,
  kHasDecoded = 2,
  kDecodedHasSequence = 4,
  kInPlace = 8,
  kHasMessage = 16,  // The columns do not tell all, so the tail has the block.
};

using Row = std::array<uint64_t, kBlockColumns>;

// Reads like a Row.
struct StoredRow {
  uint64_t operator[](size_t column) const { return table.At(column, row); }

  const Columns& table;
  size_t row;
};

Digest DigestAt(const auto& row, size_t first) {
  return {row[first + kRecords], row[first + kBytes], row[first + kSum], row[first + kWeighted]};
}

uint64_t BlobBytesOf(const auto& row) {
  const Digest stored = DigestAt(row, kStored);
  return stored.bytes + (sizeof(uint32_t) * stored.records) + row[kPadding];
}

void Fill(const auto& row, size_t first, Shape has_sequence, pb::Digest& message) {
  const Digest digest = DigestAt(row, first);
  message.Clear();
  message.set_records(digest.records);
  message.set_bytes(digest.bytes);
  message.set_sum(digest.sum);
  message.set_weighted(digest.weighted);
  if ((row[kShape] & has_sequence) != 0) message.set_sequence(row[first + kSequence]);
}

// All its digits. Padding with fmt would take a third of the time that reading a block does.
char* WriteHex(char* out, std::unsigned_integral auto number) {
  for (size_t bits = 8 * sizeof number; bits > 0; bits -= 4) {
    *out++ = "0123456789abcdef"[(number >> (bits - 4)) & 15];
  }
  return out;
}

// The name is spelled out here since it is part of the format, whatever NameBlock may come to do.
void Fill(const auto& row, pb::Blob& blob) {
  blob.Clear();
  blob.set_owner(row[kOwner]);
  blob.set_size(BlobBytesOf(row));
  blob.set_crc(static_cast<uint32_t>(row[kCrc]));
  std::array<char, 96> name{};
  char* end = fmt::format_to(name.data(), FMT_COMPILE("block-{}-{}-{}-"), row[kPart], row[kUnit],
                             row[kIndex]);
  end = WriteHex(WriteHex(end, row[kStored + size_t{kSum}]), blob.crc());
  blob.mutable_name()->assign(name.data(), end);
}

void Fill(const auto& row, pb::Block& block) {
  Fill(row, kStored, kHasSequence, *block.mutable_digest());
  if ((row[kShape] & kHasDecoded) != 0) {
    Fill(row, kDecoded, kDecodedHasSequence, *block.mutable_decoded());
  } else {
    block.clear_decoded();
  }
  block.set_dictionary(row[kDictionary]);
  block.set_source_begin(row[kSourceBegin]);
  Fill(row, *block.mutable_blob());
}

// Clear would free the inner messages.
void ClearKeepingMemory(pb::Block& block) {
  pb::Digest* const digest = block.release_digest();
  pb::Digest* const decoded = block.release_decoded();
  pb::Blob* const blob = block.release_blob();
  block.Clear();
  block.set_allocated_digest(digest);
  block.set_allocated_decoded(decoded);
  block.set_allocated_blob(blob);
}

void Put(const pb::Digest& digest, size_t first, Shape has_sequence, Row& row) {
  const std::array values{digest.records(), digest.bytes(), digest.sum(), digest.weighted(),
                          digest.sequence()};
  std::ranges::copy(values, &row[first]);
  if (digest.has_sequence()) row[kShape] |= has_sequence;
}

Row RowOf(const pb::Block& block) {
  Row row{};
  Put(block.digest(), kStored, kHasSequence, row);
  Put(block.decoded(), kDecoded, kDecodedHasSequence, row);
  if (block.has_decoded()) row[kShape] |= kHasDecoded;
  if (block.has_in_place()) row[kShape] |= kInPlace;
  row[kDictionary] = block.dictionary();
  row[kSourceBegin] = block.source_begin();
  row[kOwner] = block.blob().owner();
  row[kPadding] = block.blob().size() - BlobBytesOf(row);
  row[kCrc] = block.blob().crc();
  std::string_view name = block.blob().name();
  for (const size_t column : {kPart, kUnit, kIndex}) {
    name.remove_prefix(name.find('-') + 1);
    row[column] = ParseWholeNumber(name.substr(0, name.find('-'))).value_or(0);
  }
  return row;
}

void SetPlace(const BlockPlace& place, pb::Block& block) {
  block.set_home(place.home);
  if (!block.has_blob() && place.holders.empty()) return;
  block.mutable_blob()->mutable_holders()->Assign(place.holders.begin(), place.holders.end());
}

// The first column is the home's, and the others are the holders'. Workers are counted from 1 in
// the tail's list of ids.
Columns TableOf(std::span<const BlockPlace> places) {
  std::string ids;
  boost::unordered_flat_map<uint64_t, uint64_t> numbers;
  const auto number_of = [&](uint64_t id) {
    const auto [known, is_new] = numbers.try_emplace(id, numbers.size() + 1);
    if (is_new) AppendAs(ids, id);
    return known->second;
  };
  std::vector<std::vector<uint64_t>> columns;
  for (size_t row = 0; row < places.size(); ++row) {
    const auto& [home, holders] = places[row];
    while (columns.size() <= holders.size()) columns.emplace_back(places.size());
    if (home != 0) columns.front()[row] = number_of(home);
    for (size_t column = 1; const WorkerId id : holders) columns[column++][row] = number_of(id);
  }
  return {places.size(), columns, ids};
}

}  // namespace

BlockSheet::BlockSheet(Columns blocks, Columns places)
    : blocks_(std::move(blocks)), places_(std::move(places)) {
  RequireWellFormed(blocks_.count() == kBlockColumns && places_.count() > 0 &&
                    places_.rows() == size() && size() <= kSheetBlocks);
}

BlockFigures BlockSheet::facts(size_t row) const {
  const StoredRow stored{blocks_, row};
  return {.stored = DigestAt(stored, kStored),
          .decoded = DigestAt(stored, stored[kDictionary] != 0 ? kDecoded : kStored),
          .blob_bytes = BlobBytesOf(stored),
          .dictionary = stored[kDictionary],
          .in_place = (stored[kShape] & kInPlace) != 0};
}

WorkerId BlockSheet::WorkerNumbered(uint64_t number) const {
  if (number == 0) return {};
  RequireWellFormed(number <= places_.tail().size() / sizeof(uint64_t));
  return WorkerId(LoadAs<uint64_t>(&places_.tail()[(number - 1) * sizeof(uint64_t)]));
}

WorkerId BlockSheet::home(size_t row) const { return WorkerNumbered(places_.At(0, row)); }

BlockPlace BlockSheet::place(size_t row) const {
  BlockPlace place{.home = home(row)};
  for (size_t column = 1; column < places_.count(); ++column) {
    if (const uint64_t number = places_.At(column, row))
      place.holders.push_back(WorkerNumbered(number));
  }
  return place;
}

void BlockSheet::Read(size_t row, pb::Block& block) const {
  if ((blocks_.At(kShape, row) & kHasMessage) == 0) {
    ClearKeepingMemory(block);
    Fill(StoredRow{blocks_, row}, block);
  } else {
    const uint64_t begin = row == 0 ? 0 : blocks_.At(kMessageEnd, row - 1);
    const uint64_t end = blocks_.At(kMessageEnd, row);
    RequireWellFormed(
        begin <= end && end <= blocks_.tail().size() &&
        block.ParseFromArray(blocks_.tail().begin() + begin, static_cast<int>(end - begin)));
  }
  SetPlace(place(row), block);
}

void BlockSheet::Read(size_t row, pb::Blob& blob) const {
  if ((blocks_.At(kShape, row) & kHasMessage) == 0) {
    Fill(StoredRow{blocks_, row}, blob);
    for (const WorkerId holder : place(row).holders) blob.add_holders(holder);
    return;
  }
  pb::Block block;
  Read(row, block);
  blob = std::move(*block.mutable_blob());
}

BlockSheet BlockSheet::WithPlaces(std::span<const BlockPlace> places) const {
  return {blocks_, TableOf(places)};
}

SheetWriter::SheetWriter() : columns_(kBlockColumns) {}

void SheetWriter::Add(const pb::Block& block) {
  Row row = RowOf(block);
  BlockPlace& place = places_.emplace_back(BlockPlace{.home = WorkerId(block.home())});
  for (const WorkerId holder : HoldersOf(block.blob())) place.holders.push_back(holder);
  Fill(row, read_back_);
  SetPlace(place, read_back_);
  // What is read back has nothing that the block lacks, so it is the same if it is as large.
  if (!block.has_digest() || block.blob().name() != read_back_.blob().name() ||
      block.ByteSizeLong() != read_back_.ByteSizeLong()) {
    row[kShape] |= kHasMessage;
    pb::Block nowhere = block;
    SetPlace({}, nowhere);
    nowhere.AppendToString(&messages_);
  }
  row[kMessageEnd] = messages_.size();
  for (size_t column = 0; column < row.size(); ++column) columns_[column].push_back(row[column]);
  if (places_.size() == kSheetBlocks) EndSheet();
}

void SheetWriter::EndSheet() {
  sheets_.emplace_back(Columns(places_.size(), columns_, messages_), TableOf(places_));
  for (std::vector<uint64_t>& column : columns_) column.clear();
  messages_.clear();
  places_.clear();
}

std::vector<BlockSheet> SheetWriter::Finish() {
  if (!places_.empty()) EndSheet();
  return std::move(sheets_);
}

std::vector<pb::Block> BlocksOf(const pb::Dataset& dataset) {
  std::vector<pb::Block> blocks(dataset.blocks().begin(), dataset.blocks().end());
  RequireWellFormed(dataset.block_tables_size() == dataset.place_tables_size());
  for (int index = 0; index < dataset.block_tables_size(); ++index) {
    const BlockSheet sheet(Columns(SharedBytes::Of(dataset.block_tables(index))),
                           Columns(SharedBytes::Of(dataset.place_tables(index))));
    for (size_t row = 0; row < sheet.size(); ++row) sheet.Read(row, blocks.emplace_back());
  }
  return blocks;
}

}  // namespace eshuf
