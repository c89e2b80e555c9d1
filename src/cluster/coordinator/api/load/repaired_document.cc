#include "cluster/coordinator/api/load/repaired_document.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/coordinator/documents/blob_list.h"
#include "cluster/coordinator/holdings/holding.h"
#include "cluster/coordinator/source/stretches.h"
#include "cluster/protocol/coding.h"
#include "cluster/protocol/digests.h"
#include "cluster/protocol/load_blocks.h"
#include "records/codec/coded_record.h"

namespace eshuf {
namespace {

bool IsWithin(PartPlace place, uint64_t record) {
  return record >= place.first_record && record - place.first_record < place.records;
}

bool IsOfPart(const pb::Blob& keys, uint32_t part) {
  return StemOf(keys.name()) == fmt::format("{}keys-{}-", kBlockNamePrefix, part);
}

bool HasLostKeys(const pb::Dataset& rest, uint32_t part, const PartStanding& standing) {
  return std::ranges::any_of(rest.keys(), [&](const pb::Blob& keys) {
    return IsOfPart(keys, part) && standing.holders(keys).empty();
  });
}

void AddHolders(pb::Blob& blob, const auto& workers) {
  for (const uint64_t worker : workers) {
    if (!Lists(blob, WorkerId(worker))) blob.add_holders(worker);
  }
}

// Keys are not cut alike in two loads, so all of the part's are replaced.
void RepairKeys(pb::Dataset& rest, uint32_t part, const pb::BlockList& list) {
  auto& keys = *rest.mutable_keys();
  const auto is_of_part = [part](const pb::Blob& blob) { return IsOfPart(blob, part); };
  const auto first = std::ranges::find_if(keys, is_of_part) - keys.begin();
  keys.erase(std::remove_if(keys.begin(), keys.end(), is_of_part), keys.end());
  for (const pb::LoadedBlock& sent : list.keys()) *keys.Add() = sent.block().blob();
  std::rotate(keys.begin() + first, keys.end() - list.keys_size(), keys.end());
}

void MoveSource(pb::DatasetFile& file, const pb::DatasetFile& given) {
  *file.mutable_source() = given.source();
  file.mutable_source()->set_path(SourcePathOf(given) == file.path() ? "" : SourcePathOf(given));
  file.set_real_path(given.real_path());
  file.set_real_index_path(given.real_index_path());
  *file.mutable_empty_before() = given.empty_before();
  *file.mutable_empty_after() = given.empty_after();
}

// The records of one file, by their numbers in the document.
struct FileSpan {
  uint64_t first = 0;
  uint64_t end = 0;
  bool is_replaced = false;
};

// Which of a cache's offsets still hold. The same records may lie elsewhere in another file of the
// same size, or in one that was written again, so the load that has just read them decides.
class SourceBegins {
 public:
  SourceBegins(std::vector<FileSpan> files, PartPlace place, const pb::BlockList& list)
      : files_(std::move(files)) {
    for (const pb::SourceBegin& begin : list.source_begins()) {
      read_[place.first_record + begin.record()] = begin.offset();
    }
  }

  // That load may have cut a file at other offsets. Then it can only contradict this one.
  [[nodiscard]] bool Holds(uint64_t record, uint64_t begin) const {
    const auto file = std::ranges::upper_bound(files_, record, {}, &FileSpan::end);
    const auto [at, after] = read_.equal_range(record);
    if (file == files_.end() || (at != after && at->second == begin)) return true;
    const bool fits_before =
        at == read_.begin() || std::prev(at)->first < file->first || std::prev(at)->second < begin;
    const bool fits_after =
        after == read_.end() || after->first >= file->end || after->second > begin;
    return !file->is_replaced && fits_before && fits_after;
  }

 private:
  std::vector<FileSpan> files_;
  std::map<uint64_t, uint64_t> read_;
};

// The files keep their names in `locate`.
std::vector<FileSpan> MoveSources(pb::Dataset& rest, PartPlace place, const pb::BlockList& list) {
  std::vector<FileSpan> spans;
  auto given = list.files().begin();
  pb::DatasetFile* first_file = nullptr;
  bool any_elsewhere = false;
  for (uint64_t end = 0; pb::DatasetFile & file : *rest.mutable_files()) {
    const uint64_t first = std::exchange(end, end + file.records());
    if (!IsWithin(place, first)) continue;
    if (given == list.files().end() || given->records() != file.records() || !given->has_source()) {
      throw Error(ErrorKind::kConflict,
                  "the dataset has these records, but is a cache of other files, such as {}. To "
                  "make it one of these, first run `eshuf dataset rm`",
                  file.path());
    }
    const bool is_elsewhere =
        WholeSourceOf(*given).SerializeAsString() != WholeSourceOf(file).SerializeAsString();
    spans.push_back({.first = first, .end = end, .is_replaced = is_elsewhere});
    any_elsewhere |= is_elsewhere;
    if (first_file == nullptr) first_file = &file;
    if (is_elsewhere) MoveSource(file, *given);
    ++given;
  }
  if (any_elsewhere) {
    CheckFormat(list.files(0).read_as());
    *first_file->mutable_read_as() = list.files(0).read_as();
    first_file->set_header_rows(list.files(0).header_rows());
  }
  return spans;
}

void RequireSameRecords(const pb::Block& lost, const pb::Block& sent) {
  const pb::Digest& digest = sent.digest();
  const pb::Digest& decoded = DecodedDigestOf(lost);
  const bool as_it_was = sent.blob().name() == lost.blob().name() &&
                         sent.blob().size() == lost.blob().size() &&
                         sent.blob().crc() == lost.blob().crc();
  const bool recoded =
      sent.blob().name() != lost.blob().name() && lost.dictionary() != 0 &&
      FromMessage(sent.decoded()) == FromMessage(decoded) &&
      digest.records() == decoded.records() &&
      digest.bytes() <= decoded.bytes() + CodingBytesMax(decoded.records(), decoded.bytes()) &&
      digest.bytes() + (digest.records() * sizeof(uint32_t)) == sent.blob().size();
  if (as_it_was || recoded) return;
  throw Error(ErrorKind::kInvalid, "{} is not the block that was lost", sent.blob().name());
}

bool HasMoreCopies(const pb::Block& sent, const pb::Block& listed, size_t readable) {
  return sent.blob().name() == listed.blob().name() &&
         std::cmp_greater(sent.blob().holders_size(), readable);
}

void RepairBlock(pb::Block& block, const pb::Block& sent, pb::Dataset& rest) {
  RequireSameRecords(block, sent);
  if (sent.blob().name() == block.blob().name()) {
    return AddHolders(*block.mutable_blob(), sent.blob().holders());
  }
  *block.mutable_digest() = sent.digest();
  *block.mutable_blob() = sent.blob();
  NoteRecoding(rest, sent.blob());
}

}  // namespace

pb::RepairReply LossesOf(const PackedDataset& document, PartPlace place,
                         const PartStanding& standing) {
  pb::RepairReply reply;
  std::set<uint64_t> named;
  for (uint64_t end = 0; const pb::Block& block : document.items()) {
    const uint64_t first = std::exchange(end, end + block.digest().records());
    if (!IsWithin(place, first) || block.has_in_place()) continue;
    if (!standing.holders(block.blob()).empty()) continue;
    pb::LostBlock& lost = *reply.add_blocks();
    lost.set_first_record(first - place.first_record);
    *lost.mutable_block() = block;
    named.insert(block.dictionary());
  }
  for (const std::string_view dictionary : document.dictionaries()) {
    if (named.contains(DictionaryId(dictionary))) reply.add_dictionaries(std::string(dictionary));
  }
  // Those of a cache are in the mirrors.
  reply.set_keys(!standing.cached && HasLostKeys(document.rest(), place.part, standing));
  return reply;
}

PackedDataset RepairedDocument(const PackedDataset& document, PartPlace place,
                               const PartStanding& standing, const pb::BlockList& list) {
  pb::Dataset rest = document.rest();
  if (!standing.cached && !list.keys().empty() && HasLostKeys(rest, place.part, standing)) {
    RepairKeys(rest, place.part, list);
  }
  std::vector<FileSpan> files;
  if (standing.cached && !list.files().empty()) files = MoveSources(rest, place, list);
  const SourceBegins begins(std::move(files), place, list);
  std::map<std::string_view, const pb::Block*> sent;
  for (const pb::LoadedBlock& loaded : list.blocks()) {
    sent[StemOf(loaded.block().blob().name())] = &loaded.block();
  }
  std::map<size_t, pb::Block> changed;
  uint64_t end = 0;
  for (size_t index = 0; index < document.size(); ++index) {
    const pb::Block before = document.item(index);
    const uint64_t first = std::exchange(end, end + before.digest().records());
    if (!IsWithin(place, first) || before.has_in_place()) continue;
    pb::Block block = before;
    if (!begins.Holds(first, block.source_begin())) block.clear_source_begin();
    const std::vector<WorkerId> holders = standing.holders(before.blob());
    const auto is_listed = [&](WorkerId worker) { return Lists(before.blob(), worker); };
    const auto again = sent.find(StemOf(before.blob().name()));
    if (again != sent.end() &&
        (holders.empty() || HasMoreCopies(*again->second, before, holders.size()))) {
      RepairBlock(block, *again->second, rest);
    } else if (std::ranges::none_of(holders, is_listed)) {
      AddHolders(*block.mutable_blob(), holders);
    }
    if (block.SerializeAsString() != before.SerializeAsString()) changed[index] = std::move(block);
  }
  return {rest, document.dictionaries(), [&](const PackedDataset::Sink& add) {
            for (size_t index = 0; index < document.size(); ++index) {
              add(changed.contains(index) ? changed.at(index) : document.item(index));
            }
          }};
}

}  // namespace eshuf
