#include "records/input/token_files.h"

#include <algorithm>
#include <array>
#include <vector>

#include "records/files/in_parallel.h"
#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "records/format/llmc.h"
#include "records/format/magic.h"
#include "records/input/source.h"

namespace eshuf {
namespace {

// What tokenisers write beside their tokens, or read from.
constexpr std::array kOtherExtensions = std::to_array<std::string_view>(
    {"idx", "index", "loss", "metadata", "csv", "tsv", "json", "jsonl", "txt", "log", "parquet"});

bool IsNamedAsOther(const pb::InputFile& file) {
  return IsDocument(file) || std::ranges::count(kOtherExtensions, ExtensionOf(file.path())) > 0;
}

// 0 unless the file has llm.c's header.
uint32_t TokenBytesOf(const pb::InputFile& file) {
  if (file.stream() || file.shard()) return 0;
  const auto header = LlmcHeader::Parse(FirstBytesOf(file, LlmcHeader::kBytes));
  return header ? header->TokenBytes(file.size() - LlmcHeader::kBytes) : 0;
}

}  // namespace

void CheckNamesOfTokenFiles(std::span<const pb::InputFile> files) {
  for (const pb::InputFile& file : files) {
    const std::string name = DecodedName(file.path());
    const size_t dot = name.rfind('.');
    if (dot == std::string::npos) continue;
    if (const auto container = ForeignExtension(name.substr(dot + 1))) {
      throw Error(ErrorKind::kInvalid, "{}: {}", file.path(), *container);
    }
  }
  const auto other = std::ranges::find_if(files, IsNamedAsOther);
  const auto tokens = std::ranges::find_if_not(files, IsNamedAsOther);
  if (other == files.end() || tokens == files.end()) return;
  throw Error(ErrorKind::kInvalid,
              "by its name, {} is an index or a note, and does not hold data as {} does. Name only "
              "the files of data, with a glob",
              other->path(), tokens->path());
}

void SettleTokenFiles(Inputs& inputs) {
  const std::vector<pb::InputFile>& files = inputs.files;
  CheckNamesOfTokenFiles(files);
  const uint32_t first = TokenBytesOf(files.front());
  inputs.format.set_token_bytes(first);
  if (first == 0) return;
  InParallel(files.size(), RequestsAtOnce(files.back().path()), [&](size_t index) {
    const uint32_t own = TokenBytesOf(files[index]);
    if (own == 0 || own == first) return;
    throw Error(ErrorKind::kInvalid,
                "by their llm.c headers, {} has tokens of {} bytes, but {} has tokens of {}",
                files[index].path(), own, files.front().path(), first);
  });
}

}  // namespace eshuf
