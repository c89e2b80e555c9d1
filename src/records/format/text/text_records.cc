#include "records/format/text/text_records.h"

namespace eshuf {
namespace {

// What to add to a place to get the size of the pending bytes up to and including it.
uint64_t ShiftOf(const Window& window, RecordEnds ends) {
  return ends.chunk_offset + 1 - window.offset();
}

}  // namespace

size_t TakeLines(Window& window, RecordEnds ends) {
  return window.TakeRecords(ends.places.size(),
                            [places = ends.places.data(), shift = ShiftOf(window, ends)](size_t i) {
                              return places[i] + shift;
                            });
}

SiftingCutter::SiftingCutter(const pb::InputFile& file, std::string_view first_bytes,
                             std::string_view blanks)
    : Cutter(file), blanks_(blanks) {
  for (const unsigned char byte : std::string(kBlanks) + std::string(first_bytes))
    in_doubt_[byte] = true;
}

bool SiftingCutter::IsBlank(std::string_view line) const {
  return line.find_first_not_of(blanks_) == std::string_view::npos;
}

size_t SiftingCutter::LeadingRecords(const Window& window, RecordEnds ends) const {
  const char* const text = window.pending().data();
  const uint64_t shift = ShiftOf(window, ends);
  size_t begin = 0;
  for (size_t i = 0; i < ends.places.size(); ++i) {
    const size_t end = ends.places[i] + shift;
    const std::string_view line(text + begin, end - begin);
    if (in_doubt_[static_cast<unsigned char>(line.front())] && (IsBlank(line) || !IsRecord(line))) {
      return i;
    }
    begin = end;
  }
  return ends.places.size();
}

void SiftingCutter::TakeRecordLines(Window& window, RecordEnds ends) {
  while (true) {
    const RecordEnds run{ends.places.first(LeadingRecords(window, ends)), ends.chunk_offset};
    const size_t taken = TakeLines(window, run);
    if (taken == ends.places.size() || !window.wants_record()) return;
    const std::string_view line =
        window.pending().substr(0, ends.places[taken] + ShiftOf(window, ends));
    if (IsBlank(line)) {
      ++mutable_skipped().blank_lines;
    } else {
      Skip(line, window.offset());
    }
    window.Drop(line.size());
    ends.places = ends.places.subspan(taken + 1);
  }
}

}  // namespace eshuf
