#include "records/format/megatron_index.h"

#include <algorithm>
#include <array>

#include "records/format/file_names.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kIndexMagic = "MMIDIDX\0\0"sv;
constexpr uint64_t kVersion = 1;
constexpr size_t kVersionOffset = 9;
constexpr size_t kTypeOffset = 17;
constexpr size_t kCountsOffset = 18;
constexpr size_t kHeaderBytes = 34;
constexpr uint64_t kSequenceBytes = sizeof(int32_t) + sizeof(uint64_t);

// A search reads small pages. They grow while they are read in order.
constexpr uint64_t kPageEntriesMin = 512;
constexpr uint64_t kPageEntriesMax = 8192;

// The codes 6 and 7 are for floating-point numbers.
constexpr std::array kTypes = std::to_array<MegatronType>({{"uint8", 1, 1},
                                                           {"int8", 2, 1},
                                                           {"int16", 3, 2},
                                                           {"int32", 4, 4},
                                                           {"int64", 5, 8},
                                                           {"uint16", 8, 2}});

}  // namespace

MegatronType MegatronType::OfFormat(std::string_view name) {
  const auto* const type = std::ranges::find(kTypes, name, &MegatronType::FormatName);
  if (type != kTypes.end()) return *type;
  throw Error(ErrorKind::kInvalid,
              "there is no format `{}`. Megatron's .bin files need no --format, since each has "
              "its .idx beside it",
              name);
}

void RequireRecordsForShards(std::string_view format_name, uint64_t records, uint64_t shards) {
  const uint64_t most = std::max<uint64_t>(records, 1);
  if (!IsMegatron(format_name) || shards <= most) return;
  throw Error(ErrorKind::kInvalid,
              "Megatron cannot open an empty shard, so {} documents make at most {} shards",
              records, most);
}

std::string MegatronIndexPath(std::string_view data_path) {
  const std::string name = DecodedName(data_path);
  if (!name.ends_with(".bin")) return "";
  const size_t folder = FolderOf(data_path).size();
  return fmt::format("{}idx", data_path.substr(0, folder + name.size() - 3));
}

std::string MegatronIndexHeader(MegatronType type, uint64_t documents) {
  std::string header(kIndexMagic);
  AppendAs(header, kVersion);
  AppendAs(header, type.code);
  AppendAs(header, documents);
  AppendAs(header, documents + 1);
  return header;
}

uint64_t MegatronIndexBytes(uint64_t documents) {
  return kHeaderBytes + (documents * kSequenceBytes) + ((documents + 1) * sizeof(uint64_t));
}

MegatronIndex::MegatronIndex(const pb::InputFile& file, RangeReader read)
    : path_(GivenPath(file)), read_(std::move(read)) {
  std::string header(std::min<uint64_t>(kHeaderBytes, file.size()), '\0');
  read_(0, header);
  if (header.starts_with("TNTIDX")) {
    throw Refusal(path_, 0,
                  "this is Megatron's old kind of index. Make it again with `--dataset-impl mmap`, "
                  "or use --format tokens:TYPE:EOS");
  }
  if (!header.starts_with(kIndexMagic)) {
    throw Refusal(path_, 0, "it is not Megatron's index. Give the --format of the .bin file");
  }
  if (header.size() < kHeaderBytes) throw Refusal(path_, header.size(), "the file is cut short");
  if (const auto version = LoadAs<uint64_t>(&header[kVersionOffset]); version != kVersion) {
    throw Refusal(path_, kVersionOffset, "version {} of Megatron's index is unknown", version);
  }
  const auto code = LoadAs<uint8_t>(&header[kTypeOffset]);
  const auto* const type = std::ranges::find(kTypes, code, &MegatronType::code);
  if (type == kTypes.end()) {
    throw Refusal(path_, kTypeOffset, "the code {} is none of Megatron's types of tokens", code);
  }
  type_ = *type;

  const auto sequences = LoadAs<uint64_t>(&header[kCountsOffset]);
  const auto firsts = LoadAs<uint64_t>(&header[kCountsOffset + sizeof sequences]);
  lengths_ = {.offset = kHeaderBytes, .count = sequences};
  offsets_ = {.offset = lengths_.end(), .count = sequences};
  firsts_ = {.offset = offsets_.end(), .count = firsts};
  const bool possible = std::max(sequences, firsts) < std::min(file.size(), uint64_t{1} << 56);
  if (possible && sequences > 0 && firsts_.end() + sequences == file.size()) {
    throw Refusal(path_, firsts_.end(),
                  "the index is multimodal, and a shuffle would lose its sequences' modes");
  }
  if (kHeaderBytes - sizeof firsts + (sequences * kSequenceBytes) == file.size()) {
    throw Refusal(path_, kCountsOffset,
                  "this is fairseq's index, which lists no documents. Use --format "
                  "tokens:TYPE:EOS, where fairseq's EOS is 2");
  }
  if (!possible || firsts == 0 || firsts_.end() != file.size()) {
    throw Refusal(path_, kCountsOffset,
                  "the index is cut short or damaged: its {} bytes do not fit its {} sequences and "
                  "{} bounds of documents",
                  file.size(), sequences, firsts);
  }
  if (At(firsts_, 0) != 0 || At(firsts_, documents()) != sequences) {
    throw Refusal(path_, firsts_.offset,
                  "its documents do not cover its {} sequences, as when the writer did not call "
                  "end_document",
                  sequences);
  }
  if (sequences > 0) data_bytes_ = At(offsets_, sequences - 1) + BytesOfSequence(sequences - 1);
}

template <typename T>
T MegatronIndex::At(Column<T>& column, uint64_t index) {
  if (index - column.page_first >= column.page.size()) {
    const bool in_order = index == column.page_first + column.page.size();
    const uint64_t entries =
        std::clamp(in_order ? 2 * column.page.size() : 0, kPageEntriesMin, kPageEntriesMax);
    column.page_first = index / kPageEntriesMin * kPageEntriesMin;
    column.page.resize(std::min(entries, column.count - column.page_first));
    read_(column.offset + (column.page_first * sizeof(T)), WritableBytesOf(std::span(column.page)));
  }
  return column.page[index - column.page_first];
}

uint64_t MegatronIndex::FirstSequenceOf(uint64_t document) {
  const uint64_t sequence = At(firsts_, document);
  if (sequence > lengths_.count) RefuseOrder(document);
  return sequence;
}

uint64_t MegatronIndex::BytesOfSequence(uint64_t sequence) {
  const int32_t length = At(lengths_, sequence);
  if (length >= 0) return length * type_.bytes;
  throw Refusal(path_, lengths_.offset + (sequence * sizeof length),
                "the index is damaged: sequence {} has {} tokens", sequence, length);
}

uint64_t MegatronIndex::StartOf(uint64_t document) {
  const uint64_t sequence = FirstSequenceOf(document);
  return sequence == offsets_.count ? data_bytes_ : At(offsets_, sequence);
}

uint64_t MegatronIndex::FirstFrom(uint64_t offset) {
  uint64_t begin = 0;
  for (uint64_t end = offset == 0 ? 0 : documents(); begin < end;) {
    const uint64_t middle = begin + ((end - begin) / 2);
    if (StartOf(middle) < offset) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

uint64_t MegatronIndex::Measure(uint64_t document, uint64_t start) {
  const uint64_t first = FirstSequenceOf(document);
  const uint64_t end = FirstSequenceOf(document + 1);
  if (end < first) RefuseOrder(document);
  uint64_t bytes = 0;
  for (uint64_t sequence = first; sequence < end; ++sequence) {
    if (const uint64_t offset = At(offsets_, sequence); offset != start + bytes) {
      throw Refusal(path_, offsets_.offset + (sequence * sizeof offset),
                    "the index is damaged: sequence {} begins at byte {}, but the one before it "
                    "ends at byte {}",
                    sequence, offset, start + bytes);
    }
    bytes += BytesOfSequence(sequence);
  }
  return bytes;
}

void MegatronIndex::RefuseOrder(uint64_t document) const {
  throw Refusal(path_, firsts_.offset + (document * sizeof(uint64_t)),
                "the index is damaged: its documents do not follow each other near number {}",
                document);
}

}  // namespace eshuf
