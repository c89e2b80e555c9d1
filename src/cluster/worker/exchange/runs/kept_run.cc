#include "cluster/worker/exchange/runs/kept_run.h"

#include <algorithm>

#include "runtime/base/bytes.h"
#include "runtime/base/cache_line.h"
#include "runtime/base/checksum.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr size_t kPiecesRemembered = 128;

Error Damaged() { return {ErrorKind::kCorrupt, "a run was damaged on disk"}; }

}  // namespace

bool Holds(const KeptRun& run, CellRange places) {
  return std::ranges::all_of(run, [&](const RunPart& part) { return part.places.Wants(places); });
}

void PieceReader::Add(std::shared_ptr<const KeptRun> run) {
  if (!Holds(*run, range_)) throw Error(ErrorKind::kNotFound, "the run was made for other cells");
  runs_.push_back(std::move(run));
}

RunPiece PieceReader::PieceOf(const RunPart& part) const {
  return FindPiece({.cells = cells_, .wanted = part.places}, *part.file, part.offset, range_);
}

uint64_t PieceReader::Locate() {
  first_pieces_.clear();
  uint64_t bytes = 0;
  for (const auto& run : runs_) {
    for (const RunPart& part : *run) {
      const RunPiece piece = PieceOf(part);
      if (piece.size == 0 && piece.crc_before != piece.crc_after) throw Damaged();
      if (first_pieces_.size() < kPiecesRemembered) first_pieces_.push_back(piece);
      bytes += piece.size;
    }
  }
  return position_.left = bytes;
}

void PieceReader::EnterNextPiece(Position& at) const {
  for (; at.run < runs_.size() && at.part == runs_[at.run]->size(); at.part = 0) ++at.run;
  if (at.run == runs_.size()) throw Damaged();
  const RunPart& part = (*runs_[at.run])[at.part++];
  at.piece = at.passed < first_pieces_.size() ? first_pieces_[at.passed] : PieceOf(part);
  if (at.piece.size > at.left) throw Damaged();
  ++at.passed;
  at.left -= at.piece.size;
  at.from = &part;
}

void PieceReader::Read(std::span<char> into, bool past_cache) {
  Position at = position_;
  RunPiece& piece = at.piece;
  while (!into.empty()) {
    while (piece.size == 0) EnterNextPiece(at);
    const std::span<char> step = into.first(std::min<uint64_t>(into.size(), piece.size));
    if (past_cache && !at.from->memory.empty()) {
      CopyPastCache(step.data(), View(at.from->memory).substr(piece.offset, step.size()));
    } else {
      at.from->file->Read(piece.offset, step);
    }
    into = into.subspan(step.size());
    piece.offset += step.size();
    piece.size -= step.size();
    if (!at.from->on_disk) continue;
    piece.crc_before = Crc32(View(step), piece.crc_before);
    if (piece.size == 0 && piece.crc_before != piece.crc_after) throw Damaged();
  }
  position_ = at;
}

}  // namespace eshuf
