// Tokenizers write a list of a file's documents beside it: Megatron's .idx, datatrove's .ds.index
// and Dolma's .csv.gz. If a document holds an EOS before its end, only that list shows it.
// Calls block.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "records/format/format.pb.h"

namespace eshuf {

// Where the list of this file of tokens would be. Empty if its name is none of those tools'.
std::string DocumentListPath(std::string_view data_path);

// Compares the documents that are cut from `file` with its list, and refuses the file where they
// differ. Offsets count the bytes of tokens.
class DocumentList {
 public:
  DocumentList(pb::InputFile file, const pb::Format& format);

  // The next documents, of which the first begins at `offset`.
  void Compare(uint64_t offset, std::span<const uint32_t> sizes);

  // The file ends here. Its last tokens may have been left out, for want of an EOS.
  void CompareEnd(uint64_t offset);

 private:
  // Gives the number of tokens up to each document's end, and then nothing.
  using Ends = std::function<std::optional<uint64_t>()>;

  [[nodiscard]] Ends OpenNear(uint64_t offset) const;
  std::optional<uint64_t> EndAfter(uint64_t offset);
  [[noreturn]] void Refuse(uint64_t offset, std::string_view cause) const;

  pb::InputFile file_;
  std::string format_name_;
  uint64_t token_bytes_;
  Ends ends_;
  bool has_entries_ = false;  // A file of this name that lists nothing is something else.
};

}  // namespace eshuf
