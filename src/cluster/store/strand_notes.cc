#include "cluster/store/strand_notes.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "runtime/base/checksum.h"
#include "runtime/base/memory.h"

namespace eshuf {
namespace {

constexpr size_t kBufferBytes = 64 * kKiB;
constexpr size_t kStrandMemoryMin = 64;
constexpr size_t kStrandMemoryMax = 32 * kKiB;  // So that all strands' stay in the cache.

struct [[gnu::packed]] Summary {
  uint64_t position;
  uint64_t begin;  // Of its notes.
  uint32_t crc;    // Of those, and then the position.
};

uint32_t WithPosition(uint32_t crc, uint64_t position) {
  return Crc32(BytesOf(std::span(&position, 1)), crc);
}

Error Damaged() { return {ErrorKind::kCorrupt, "the notes on a segment were damaged on disk"}; }

}  // namespace

StrandNotes::StrandNotes(File& file, const ExchangePlan& plan, bool coded)
    : file_(&file),
      labels_(plan.numbers()),
      note_bytes_(labels_.BytesFor(0) + (coded ? sizeof(Note::Sums) : sizeof(uint32_t))) {}

void StrandNotes::Flush() {
  const std::string_view bytes(buffer_.data(), std::exchange(used_, 0));
  file_->Write(file_bytes_, bytes);
  file_bytes_ += bytes.size();
}

void StrandNotes::MakeRoom() {
  strand_crc_ = Crc32({buffer_.data(), used_}, strand_crc_);
  if (used_ > 0) Flush();
  buffer_.resize(kBufferBytes);
}

void StrandNotes::EndStrand(uint64_t position) {
  if (used_ + sizeof(Summary) > buffer_.size()) MakeRoom();
  const uint32_t crc = Crc32({buffer_.data(), used_}, std::exchange(strand_crc_, 0));
  const Summary summary{
      .position = position, .begin = strand_begin_, .crc = WithPosition(crc, position)};
  std::memcpy(&buffer_[used_], &summary, sizeof summary);
  used_ += sizeof summary;
  Flush();
  std::string().swap(buffer_);
  strand_begin_ = file_bytes_;
  ++strands_;
}

NoteMerger::NoteMerger(const StrandNotes& notes, const ExchangePlan& plan, std::span<char> memory)
    : notes_(&notes),
      cipher_(plan.job_key),
      memory_(memory),
      strand_mask_(std::bit_ceil(notes.strands_) - 1) {
  if (notes.strands_ > memory.size() / kStrandMemoryMin) {
    throw Error(ErrorKind::kInvalid, "a segment came in {} parts; raise --memory", notes.strands_);
  }
  if (notes.strands_ == 0) return;
  notes.file_->Expect(0, notes.file_bytes_);
  cursors_.resize(notes.strands_);
  tree_.resize(2 * (strand_mask_ + 1), kEnded);  // All strands are equally deep in it.
  uint64_t end = notes.file_bytes_;
  for (uint32_t strand = 0; strand < strands(); ++strand) {
    Summary summary{};
    if (end < sizeof summary) throw Damaged();
    end -= sizeof summary;
    notes.file_->Read(end, WritableBytesOf(std::span(&summary, 1)));
    if (summary.begin > end || (end - summary.begin) % notes.note_bytes_ != 0) throw Damaged();
    cursors_[strand] = {.offset = summary.begin,
                        .end = end,
                        .final_crc = summary.crc,
                        .position = summary.position};
    end = summary.begin;
    Refill(strand);
    tree_[(tree_.size() / 2) + strand] = *cursors_[strand].entrant;
  }
  for (size_t node = strand_mask_; node > 0; --node) {
    tree_[node] = Winner(tree_[2 * node], tree_[(2 * node) + 1]);
  }
}

void NoteMerger::Refill(uint32_t strand) {
  Cursor& cursor = cursors_[strand];
  const size_t note_bytes = notes_->note_bytes_;
  const size_t share = std::min(memory_.size() / strands(), kStrandMemoryMax) / 16 * 16;
  constexpr size_t kSlackBytes = 2 * sizeof(uint64_t);  // For alignment, and for NoteAt.
  cursor.left = std::min((share - kSlackBytes) / (note_bytes + sizeof(uint64_t)),
                         (cursor.end - cursor.offset) / note_bytes);
  if (cursor.left == 0) {
    if (WithPosition(cursor.crc, cursor.position) != cursor.final_crc) throw Damaged();
    cursor.entrant = &kEnded;
    return;
  }
  std::span<char> room = memory_.subspan(strand * share, share);
  const std::span<uint64_t> keys = Carve<uint64_t>(room, cursor.left);
  room = room.first(cursor.left * note_bytes);
  notes_->file_->Read(cursor.offset, room);
  cursor.offset += room.size();
  cursor.crc = Crc32(View(room), cursor.crc);
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = NoteAt(&room[i * note_bytes]).number;
  cipher_.ToKeyPrefixes(keys);
  for (uint64_t& key : keys) key = ((key / 2) & ~strand_mask_) | strand;
  cursor.next = room.data();
  cursor.entrant = keys.data();
}

NoteMerger::Entrant NoteMerger::SettleTie(Entrant one, Entrant other) {
  if (one == kEnded) return other;
  const uint64_t number = NoteAt(cursors_[one & strand_mask_].next).number;
  const uint64_t other_number = NoteAt(cursors_[other & strand_mask_].next).number;
  if (number == other_number) throw Error(ErrorKind::kCorrupt, "record {} came twice", number);
  return cipher_.KeyOf(number) < cipher_.KeyOf(other_number) ? one : other;
}

}  // namespace eshuf
