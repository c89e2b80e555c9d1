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

// The marks at which each of these places begins, and at which the last ends.
std::span<const RunMark> MarksOf(const RunPart& part, CellRange places) {
  return {
      reinterpret_cast<const RunMark*>(part.memory.data()) + part.places.CountBefore(places.begin),
      places.size() + 1};
}

}  // namespace

uint64_t BytesOfPlaces(const RunPart& part, std::span<const CellRange> places) {
  uint64_t bytes = sizeof(RunMark);
  for (const CellRange range : places) {
    const std::span<const RunMark> marks = MarksOf(part, range);
    bytes += (range.size() * sizeof(RunMark)) + marks.back().offset - marks.front().offset;
  }
  return bytes;
}

void CopyPlaces(const RunPart& from, std::span<const CellRange> places, uint32_t cells,
                const RunPart& to) {
  const std::string_view records =
      View(from.memory).substr((from.places.CountBefore(cells) + 1) * sizeof(RunMark));
  const uint64_t records_at = to.offset + ((to.places.CountBefore(cells) + 1) * sizeof(RunMark));
  std::vector<RunMark> copied(1);
  for (const CellRange range : places) {
    const std::span<const RunMark> marks = MarksOf(from, range);
    const auto between = [&](size_t first, size_t last) {
      return records.substr(marks[first].offset, marks[last].offset - marks[first].offset);
    };
    to.file->Write(records_at + copied.back().offset, between(0, range.size()));
    for (size_t place = 0; place < range.size(); ++place) {
      const std::string_view bytes = between(place, place + 1);
      copied.push_back({.offset = static_cast<uint32_t>(copied.back().offset + bytes.size()),
                        .crc = to.on_disk ? Crc32(bytes, copied.back().crc) : 0});
    }
  }
  to.file->Write(to.offset, View(WritableBytesOf(std::span(copied))));
}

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
