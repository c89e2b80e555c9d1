// The .idx file beside one of Megatron's .bin files. A document is a range of sequences.
//
//   "MMIDIDX\0\0", the version 1 (8 bytes), the code of the tokens' type (1), S (8), D + 1 (8)
//   S lengths in tokens (4 each), S offsets in the .bin (8 each),
//   D + 1 numbers of sequences (8 each): each document's first, and S
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "records/format/record_format.h"

namespace eshuf {

struct MegatronType {
  // Throws kInvalid unless the name is `megatron:TYPE`.
  static MegatronType OfFormat(std::string_view name);
  [[nodiscard]] std::string FormatName() const { return fmt::format("megatron:{}", name); }

  std::string_view name;
  uint8_t code = 0;
  uint64_t bytes = 0;
};

inline bool IsMegatron(std::string_view format_name) { return format_name.starts_with("megatron"); }

// Throws kInvalid if some of Megatron's shards would be empty, since it cannot open those.
void RequireRecordsForShards(std::string_view format_name, uint64_t records, uint64_t shards);

// "a.idx" for "a.bin" and "a.bin.zst". Empty for a path of another form.
std::string MegatronIndexPath(std::string_view data_path);

// Of an index in which each document is one sequence.
std::string MegatronIndexHeader(MegatronType type, uint64_t documents);
uint64_t MegatronIndexBytes(uint64_t documents);

// Reads only what it is asked about, in little memory. Calls refuse an index that is damaged.
class MegatronIndex {
 public:
  MegatronIndex(const pb::InputFile& file, RangeReader read);

  [[nodiscard]] const std::string& path() const { return path_; }
  [[nodiscard]] MegatronType type() const { return type_; }
  [[nodiscard]] uint64_t documents() const { return firsts_.count - 1; }
  [[nodiscard]] uint64_t data_bytes() const { return data_bytes_; }

  // The offset of a document, or for documents() of the data's end.
  uint64_t StartOf(uint64_t document);

  // The first document that begins at or after `offset`. Even in a damaged index, a larger offset
  // never gives an earlier one.
  uint64_t FirstFrom(uint64_t offset);

  // The bytes of a document, whose sequences must follow each other from `start` on.
  uint64_t Measure(uint64_t document, uint64_t start);

  [[noreturn]] void RefuseOrder(uint64_t document) const;

 private:
  template <typename T>
  struct Column {
    uint64_t offset = 0;
    uint64_t count = 0;
    uint64_t page_first = 0;
    std::vector<T> page{};

    [[nodiscard]] uint64_t end() const { return offset + (count * sizeof(T)); }
  };

  template <typename T>
  T At(Column<T>& column, uint64_t index);
  uint64_t FirstSequenceOf(uint64_t document);
  uint64_t BytesOfSequence(uint64_t sequence);

  std::string path_;
  RangeReader read_;
  MegatronType type_;
  Column<int32_t> lengths_;
  Column<uint64_t> offsets_;
  Column<uint64_t> firsts_;
  uint64_t data_bytes_ = 0;
};

}  // namespace eshuf
