// What only several files of text show together, where their names chose the format.

#include <algorithm>

#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "records/input/extent_reader.h"
#include "records/input/rules/checks.h"

namespace eshuf {
namespace {

// The pieces of one file, if `files` begin with some: `xaa`, `xab`, or `x00`, `x01`, and so on.
std::span<const pb::InputFile> PiecesAtStart(std::span<const pb::InputFile> files) {
  const std::string& first = files[0].path();
  const std::string& second = files[1].path();
  const uint64_t size = files[0].size();
  const size_t at = std::ranges::mismatch(first, second).in1 - first.begin();
  if (first.size() != second.size() || at == first.size() || at <= FolderOf(first).size() ||
      first.substr(at + 1) != second.substr(at + 1) || size == 0) {
    return {};
  }
  const bool round = size % 1000 == 0 || size % 1024 == 0;
  const std::string counter = first.substr(at - 1, 2) + second[at];
  if (counter != "aab" && (counter != "001" || !round)) return {};
  size_t count = 1;
  const auto is_named_alike = [&](const pb::InputFile& file) {
    return file.path().size() == first.size() && FolderOf(file.path()) == FolderOf(first) &&
           file.path().starts_with(first.substr(0, at - 1));
  };
  while (count < files.size() && is_named_alike(files[count]) && files[count - 1].size() == size) {
    ++count;
  }
  const bool all_taken = count == files.size() || !is_named_alike(files[count]);
  return all_taken && (round || count > 2) ? files.first(count) : files.first(0);
}

}  // namespace

void CheckCutText(const Evidence& evidence) {
  const pb::Format& format = evidence.inputs->format;
  if (!format.guessed() || !MakeRecordFormat(format)->is_text()) return;
  for (std::span files = evidence.inputs->files; files.size() > 1; files = files.subspan(1)) {
    const std::span<const pb::InputFile> pieces = PiecesAtStart(files);
    for (size_t index = 0; index + 1 < pieces.size() && CanReread(pieces[index]); ++index) {
      const pb::InputFile& piece = pieces[index];
      std::string last(1, '\n');
      StorageFor(piece.path()).Open(piece)->Read(piece.size() - 1, last);
      if (last == "\n") continue;
      throw BrokenRule(
          "{} seems to end within a line that goes on in {}, as after `split -b`. Join the "
          "pieces, or pipe them in through `cat`",
          piece.path(), pieces[index + 1].path());
    }
  }
}

// Words above words look like any row, but not if they begin two different files.
void CheckCommonFirstRow(const Evidence& evidence) {
  const Inputs& inputs = *evidence.inputs;
  if (!inputs.format.guessed() || inputs.format.extension() != "tsv") return;
  const pb::InputFile& one = inputs.files.front();
  const pb::InputFile& other = inputs.files.back();
  if (one.path() == other.path() || one.stream() || other.stream() || one.shard()) return;
  const std::string rows = ReadFileStart(inputs.format, one, /*check_length=*/false).below;
  const std::string others = ReadFileStart(inputs.format, other, /*check_length=*/false).below;
  const std::string first = rows.substr(0, rows.find('\n') + 1);
  if (first.find('\t') == std::string::npos || !others.starts_with(first) || rows == others) return;
  throw BrokenRule("{} and {} begin with the same row. If it is their header, use --format tsv",
                   one.path(), other.path());
}

}  // namespace eshuf
