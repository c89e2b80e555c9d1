#include "cluster/worker/exchange/runs/kept_run.h"

#include <algorithm>

#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

Error Damaged() { return {ErrorKind::kCorrupt, "a run was damaged on disk"}; }

}  // namespace

void PieceReader::Add(const KeptRun& run) { parts_.insert(parts_.end(), run.begin(), run.end()); }

uint64_t PieceReader::Locate() {
  pieces_.resize(parts_.size());
  uint64_t bytes = 0;
  for (size_t part = 0; part < parts_.size(); ++part) {
    const RunPiece piece = pieces_[part] = FindPiece(plan_, *parts_[part].file, 0, range_);
    if (piece.size == 0 && piece.crc_before != piece.crc_after) throw Damaged();
    bytes += piece.size;
  }
  return bytes;
}

void PieceReader::Read(std::span<char> into) {
  Position at = position_;
  while (!into.empty()) {
    const RunPiece& piece = pieces_.at(at.part);
    const std::span<char> step = into.first(std::min<uint64_t>(into.size(), piece.size - at.done));
    if (!step.empty()) parts_[at.part].file->Read(piece.offset + at.done, step);
    const bool checked = parts_[at.part].on_disk;
    if (checked) at.crc = Crc32(View(step), at.done == 0 ? piece.crc_before : at.crc);
    at.done += step.size();
    into = into.subspan(step.size());
    if (at.done < piece.size) continue;
    if (checked && at.crc != piece.crc_after) throw Damaged();
    at = {.part = at.part + 1};
  }
  position_ = at;
}

}  // namespace eshuf
