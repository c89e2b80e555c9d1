// What is remembered of each record of a woven segment until all have come: enough to put them in
// order and to sum them up, so that none is read again. The notes wait in a scratch file, strand
// after strand. Each strand's notes end with a summary, so memory does not grow with the strands.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <vector>

#include "records/order/job_key.h"
#include "runtime/io/disk.h"
#include "shuffle/plan.h"
#include "shuffle/record_label.h"

namespace eshuf {

// Of one take. A record of more than kTakeBytesMax has several in a row.
struct Note {
  uint64_t number = 0;
  uint32_t size = 0;
  bool goes_on = false;  // The record does, in the next note.

  // Only a job with coded records stores the last two, and only a record's last note has them.
  struct Sums {
    uint32_t crc = 0;
    uint32_t decoded_size = 0;
    uint32_t decoded_crc = 0;
  } sums;
};

// `file` is empty, and must outlive it. Calls block.
class StrandNotes {
 public:
  StrandNotes(File& file, const ExchangePlan& plan, bool coded);

  // A strand's records come in key order.
  void Add(const Note& note) {
    if (used_ + sizeof(Note) > buffer_.size()) MakeRoom();
    const RecordRow label{.number = note.number, .size = note.size | (note.goes_on ? kGoesOn : 0)};
    char* const to = &buffer_[std::exchange(used_, used_ + note_bytes_)];
    char* const sums = to + labels_.BytesFor(0);
    StoreAs(to, RecordLabels::WordOf(label));
    StoreAs(sums, note.sums);
  }

  // `position` is where the strand begins in the blob's file.
  void EndStrand(uint64_t position);

 private:
  friend class NoteMerger;

  static constexpr uint32_t kGoesOn = 0x8000;

  void Flush();
  void MakeRoom();

  File* file_;
  RecordLabels labels_;
  size_t note_bytes_;
  std::string buffer_;  // Empty between strands.
  size_t used_ = 0;
  uint64_t file_bytes_ = 0;
  uint64_t strand_begin_ = 0;
  uint32_t strand_crc_ = 0;
  uint32_t strands_ = 0;
};

// Gives the notes of all strands in key order, reading each once. The arguments must outlive it.
// Calls block. They throw kCorrupt if a record came twice, or, at the latest when the last note has
// been given, if the disk has changed any.
class NoteMerger {
 public:
  // Throws kInvalid if `memory` has less than 64 bytes for each strand.
  NoteMerger(const StrandNotes& notes, const ExchangePlan& plan, std::span<char> memory);

  [[nodiscard]] uint32_t strands() const { return cursors_.size(); }
  [[nodiscard]] uint64_t position(uint32_t strand) const { return cursors_[strand].position; }

  // Calls `use(strand, note)` for each.
  void ForEach(const auto& use) {
    for (Entrant first = tree_.empty() ? kEnded : tree_[1]; first != kEnded;) {
      const uint32_t strand = first & strand_mask_;
      Cursor& cursor = cursors_[strand];
      const Note note = NoteAt(cursor.next);
      cursor.next += notes_->note_bytes_;
      ++cursor.entrant;
      if (--cursor.left == 0) Refill(strand);
      if (!note.goes_on || cursor.left == 0) first = Replay(strand);
      use(strand, note);
    }
  }

 private:
  // A strand's number, below as much as fits of its next key. So one comparison picks both.
  using Entrant = uint64_t;
  static constexpr Entrant kEnded = UINT64_MAX;

  struct Cursor {
    const char* next = nullptr;  // The notes that are in memory, their entrants, and how many.
    const Entrant* entrant = nullptr;
    size_t left = 0;
    uint64_t offset = 0;  // The rest of them, in the file.
    uint64_t end = 0;
    uint32_t crc = 0;
    uint32_t final_crc = 0;
    uint64_t position = 0;
  };

  [[nodiscard]] Note NoteAt(const char* bytes) const {
    const RecordRow label = notes_->labels_.Read(bytes);
    return {.number = label.number,
            .size = static_cast<uint32_t>(label.size % StrandNotes::kGoesOn),
            .goes_on = label.size >= StrandNotes::kGoesOn,
            .sums = LoadAs<Note::Sums>(bytes + notes_->labels_.BytesFor(0))};
  }

  void Refill(uint32_t strand);
  Entrant SettleTie(Entrant one, Entrant other);

  Entrant Winner(Entrant one, Entrant other) {
    if ((one ^ other) <= strand_mask_) [[unlikely]] {
      return SettleTie(one, other);
    }
    return __builtin_unpredictable(one < other) ? one : other;
  }

  // Enters the strand's next note, and returns the winner of all.
  Entrant Replay(uint32_t strand) {
    size_t node = (tree_.size() / 2) + strand;
    Entrant winner = tree_[node] = *cursors_[strand].entrant;
    for (; node > 1; node /= 2) tree_[node / 2] = winner = Winner(winner, tree_[node ^ 1]);
    return winner;
  }

  const StrandNotes* notes_;
  KeyCipher cipher_;
  std::span<char> memory_;
  std::vector<Cursor> cursors_;
  uint64_t strand_mask_;
  std::vector<Entrant> tree_;  // A tournament: node i has the winner of nodes 2i and 2i + 1.
};

}  // namespace eshuf
