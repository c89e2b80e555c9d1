#include "cluster/store/segment_weaver.h"

#include <cstddef>
#include <cstring>
#include <functional>
#include <string>
#include <utility>

#include "cluster/protocol/task_memory.h"
#include "cluster/store/segment.h"
#include "cluster/store/segment_table.h"
#include "runtime/base/checksum.h"
#include "runtime/base/memory.h"

namespace eshuf {
namespace {

constexpr size_t kNoteBufferBytes = 128 * kKiB;

// It follows a label with the record's number, so notes are ordered just as records are. A job
// without coded records leaves out the decoded sums.
struct [[gnu::packed]] Note {
  uint16_t strand = 0;
  uint32_t size = 0;
  uint32_t stored_crc = 0;
  uint32_t decoded_size = 0;
  uint32_t decoded_crc = 0;
};
static_assert(RecordLabels::kBytesMax + sizeof(Note) <= kNoteBytesMax);

}  // namespace

SegmentWeaver::SegmentWeaver(BlobStore& store, const pb::ExchangeJob& job, const ExchangePlan& plan,
                             CellRange range, File& notes)
    : job_(&job),
      plan_of_notes_{.job_key = plan.job_key, .records = plan.numbers(), .cells = plan.cells},
      range_(range),
      notes_(&notes),
      blob_(store, OwnerId(job.owner()), SegmentName(job.cells(), range)) {}

size_t SegmentWeaver::NoteBytes() const {
  return job_->has_coding() ? sizeof(Note) : offsetof(Note, decoded_size);
}

void SegmentWeaver::StoreNotes(std::string_view bytes) {
  stored_notes_.push_back({.offset = notes_->Size(), .size = bytes.size(), .crc = Crc32(bytes)});
  notes_->Write(stored_notes_.back().offset, bytes);
}

void SegmentWeaver::AddPart(SortedRange& part) {
  const uint64_t first = part.CountBefore(range_.begin);
  const uint64_t count = part.CountBefore(range_.end) - first;
  if (count == 0) return;
  const uint32_t strand = weave_.AddStrand(blob_.blob().size());
  if (!std::in_range<uint16_t>(strand)) {
    throw Error(ErrorKind::kUnavailable, "{} came in too many parts", blob_.blob().name());
  }

  const RecordLabels labels(plan_of_notes_.numbers());
  const size_t note_bytes = NoteBytes();
  std::string buffer(kNoteBufferBytes, '\0');
  const ByteSink store = std::bind_front(&SegmentWeaver::StoreNotes, this);
  ChunkWriter notes(buffer, store);
  const auto take_note = [&](const RecordRow& row, const RecordSums& sums) {
    const Note note{.strand = static_cast<uint16_t>(strand),
                    .size = static_cast<uint32_t>(row.size),
                    .stored_crc = sums.stored_crc,
                    .decoded_size = sums.decoded_size,
                    .decoded_crc = sums.decoded_crc};
    char* const body =
        labels.Write(notes.Room(kNoteBytesMax), {.number = row.number, .size = note_bytes});
    std::memcpy(body, &note, sizeof note);
    notes.Advance(labels.BytesFor(note_bytes) + note_bytes);
  };
  RecordSummer summer(job_->coding(), /*all_stored_crcs=*/true);
  const Ordered ordered =
      part.Gather(first, count, [&](std::string_view chunk, std::span<const RecordRow> rows) {
        blob_.Append(chunk);
        summer.Add(chunk, rows, take_note);
      });
  summer.Add({}, ordered.rows, take_note);  // The last records may be empty.
  notes.Flush();
  digest_.Merge(ordered.digest);
  blob_.Evict();  // That also starts the disk on this part.
}

uint64_t SegmentWeaver::CommitBytes() const { return WeavingBytes(digest_.records); }

std::string_view SegmentWeaver::LoadNotes(std::span<char>& memory) const {
  const std::span<char> room = Carve<char>(memory, (digest_.records + 1) * kNoteBytesMax);
  size_t used = 0;
  for (const StoredNotes& stored : stored_notes_) {
    const std::span<char> into = room.subspan(used, stored.size);
    notes_->Read(stored.offset, into);
    if (Crc32(View(into)) != stored.crc) {
      throw Error(ErrorKind::kCorrupt, "the notes on a segment's records were damaged on disk");
    }
    used += stored.size;
  }
  return View(room.first(used));
}

pb::Segment SegmentWeaver::Commit(std::span<char> memory) {
  const Pieces notes{.in_memory = {LoadNotes(memory)}};
  const std::span<RecordRow> rows = Carve<RecordRow>(memory, digest_.records);
  SortedRange sorted(plan_of_notes_, range_, notes, memory);
  CHECK(sorted.size() == rows.size());

  SegmentTable table;
  size_t next = 0;
  const size_t note_bytes = NoteBytes();
  // No note is cut by the end of a chunk.
  sorted.Gather(0, rows.size(), [&](std::string_view chunk, std::span<const RecordRow> labels) {
    for (; !chunk.empty(); chunk.remove_prefix(note_bytes), ++next) {
      Note note;
      std::memcpy(&note, chunk.data(), note_bytes);
      rows[next] = {.number = labels[next].number, .size = note.size};
      weave_.Take(note.strand, note.size, note.stored_crc);
      if (!job_->has_coding()) continue;
      table.Add(note.size, {.decoded_size = note.decoded_size, .decoded_crc = note.decoded_crc});
    }
  });

  const uint32_t last_strand = weave_.AddStrand(blob_.blob().size());
  table.Write({.digest = digest_, .rows = rows}, weave_.crc(), [&](std::string_view bytes) {
    blob_.Append(bytes);
    weave_.Take(last_strand, bytes.size(), Crc32(bytes));
  });
  pb::Blob blob = blob_.blob();
  blob.set_size(weave_.size());
  blob.set_crc(weave_.crc());
  blob_.CommitWoven(weave_);
  blob_.Evict();
  return table.Describe(blob, range_);
}

}  // namespace eshuf
