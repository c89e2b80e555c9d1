#include "worker/run_file.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "base/error.h"

namespace eshuf {
namespace {

Error Damaged() { return {ErrorKind::kCorrupt, "a run was damaged on disk"}; }

}  // namespace

RunFile::RunFile(std::shared_ptr<File> file, bool on_disk, const ExchangePlan& plan,
                 std::span<const NumberedBlock> blocks, std::span<char> scratch)
    : file_(std::move(file)), cells_(plan.cells), on_disk_(on_disk) {
  const std::span<const RunMark> marks =
      Partition(plan, blocks, scratch, [this](std::string_view chunk) {
        file_->Write(bytes_, chunk);
        bytes_ += chunk.size();
      });
  file_->Write(bytes_, BytesOf(marks));
}

RunFile::Piece RunFile::PieceOf(CellRange range) const {
  if (range.begin > range.end || range.end > cells_) {
    throw Error(ErrorKind::kInvalid, "the run has only {} cells", cells_);
  }
  std::vector<RunMark> marks(range.size() + 1);
  file_->Read(bytes_ + (range.begin * sizeof(RunMark)), WritableBytesOf(std::span(marks)));
  if (marks.front().offset > marks.back().offset || marks.back().offset > bytes_) throw Damaged();
  return {file_, marks.front(), marks.back()};
}

RunFile::Piece::Piece(std::shared_ptr<File> file, RunMark begin, RunMark end)
    : file_(std::move(file)), next_(begin), end_(end) {
  CheckIfDone();
}

void RunFile::Piece::CheckIfDone() const {
  if (left() == 0 && next_.crc != end_.crc) throw Damaged();
}

size_t RunFile::Piece::Read(std::span<char> into) {
  into = into.first(std::min<uint64_t>(into.size(), left()));
  if (into.empty()) return 0;
  file_->Read(next_.offset, into);
  next_.offset += into.size();
  next_.crc = Crc32(View(into), next_.crc);
  CheckIfDone();
  return into.size();
}

}  // namespace eshuf
