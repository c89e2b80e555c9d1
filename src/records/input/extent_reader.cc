#include "records/input/extent_reader.h"

#include <algorithm>
#include <limits>

#include "records/format/magic.h"
#include "records/format/text/text_checks.h"
#include "records/format/text/text_records.h"
#include "records/format/tokens.h"
#include "records/input/megatron_files.h"

namespace eshuf {
namespace {

constexpr size_t kReadStepBytesMin = 4 * kKiB;

}  // namespace

ExtentReader::ExtentReader(const pb::Format& format, const pb::Extent& extent,
                           const ReadLimits& limits, Window& window, Bounds bounds,
                           Compression compression)
    : format_(&format),
      record_format_(MakeRecordFormat(format)),
      extent_(extent),
      limits_(limits),
      window_(&window),
      bounds_(bounds),
      cutter_(record_format_->MakeCutter(extent.file())) {
  if (extent.begin() > extent.end()) {
    throw Refusal(extent.file().path(), extent.begin(), "a range ends before it begins");
  }
  const bool planned = bounds == Bounds::kPlanned;
  if (planned && !extent.file().shard()) cutter_->BeginInput(format.guessed());
  if (const pb::InputFile& index = extent.file().index(); extent.file().has_index()) {
    index_ = StorageFor(index.path()).Open(index);
    cutter_->OpenIndex(index, RangesOf(index, *index_));
  }
  if (cutter_->seeks_damage()) {
    const size_t hole_bytes = record_format_->hole_bytes();
    if (hole_bytes > 0 && !TakesAnyBytes()) holes_.emplace(hole_bytes);
    if (extent.file().has_list()) list_.emplace(extent.file(), format);
  }
  uint64_t offset = compression == Compression::kNone ? extent.begin() : 0;
  if (planned && offset == 0) {
    source_.emplace(extent.file(), limits);
  } else {
    // What stands before the extent says whether a record begins with it.
    if (planned) offset -= std::min(offset, record_format_->terminator().size());
    source_.emplace(extent.file(), limits, compression, offset);
  }
  if (!source_->compressed()) source_->ExpectEnd(extent.end());
  if (!planned) end_offset_ = extent.end();
  const bool stops_early = planned && extent.end() < extent.file().size();
  window.BeginExtent(offset, stops_early ? extent.end() : Window::kNoStop);
}

bool ExtentReader::TakesAnyBytes() const {
  return format_->name() == "lines" && !format_->guessed();
}

uint64_t ExtentReader::file_bytes_read() const {
  if (extent_.file().stream()) return source_->file_offset();
  if (done_) return extent_.end() - extent_.begin();
  return std::clamp(source_->file_offset(), extent_.begin(), extent_.end()) - extent_.begin();
}

std::string ExtentReader::ReadStart() {
  started_ = true;
  if (bounds_ == Bounds::kExact) {
    SkipTo(extent_.begin());
  } else if (extent_.begin() == 0) {
    return ReadFileStart();
  } else if (!record_format_->terminator().empty()) {
    SkipRecord();
  }
  return "";
}

std::string ExtentReader::ReadFileStart() {
  const bool shard = extent_.file().shard();
  if (shard && !record_format_->has_header()) return "";
  const bool sampled = record_format_->is_text() || !record_format_->terminator().empty();
  const size_t sample_bytes = sampled ? kSampleBytes : kMagicBytes;
  while (window_->pending().size() < sample_bytes && !window_->at_end()) CHECK(ReadMore());
  if (record_format_->is_text() && !shard) {
    const auto cause = WhyNotText(window_->pending().substr(0, sample_bytes), format_->guessed());
    if (cause && !TakesAnyBytes()) {
      throw Refusal(extent_.file().path(), 0, "{}{}", *cause, kOrAsLines);
    }
    if (window_->pending().starts_with(kByteOrderMark)) window_->Drop(kByteOrderMark.size());
  }
  while (true) {
    EndLastRecord();
    if (auto preamble = cutter_->ReadPreamble(window_->pending(), window_->at_end())) {
      preamble_bytes_ = preamble->bytes;
      window_->Drop(preamble->bytes);
      // Only the bytes that every reader has seen count, so that all decide alike.
      const size_t below_bytes = sample_bytes - std::min(window_->offset(), sample_bytes);
      if (cutter_->guessed()) {
        cutter_->CheckGuess(preamble->header, window_->pending().substr(0, below_bytes));
      }
      return std::move(preamble->header);
    }
    CHECK(!window_->at_end());
    CheckSize(window_->pending().size() - std::min(window_->pending().size(), kReadStepBytesMin),
              window_->offset());
    CHECK(ReadMore());
  }
}

void ExtentReader::SkipTo(uint64_t offset) {
  while (true) {
    window_->Drop(std::min(window_->pending().size(), offset - window_->offset()));
    if (window_->offset() == offset || window_->at_end() || !ReadMore()) return;
  }
}

void ExtentReader::SkipRecord() {
  const std::string_view terminator = record_format_->terminator();
  while (window_->wants_record() && !window_->at_end()) {
    CHECK(ReadMore());
    const std::string_view pending = window_->pending();
    if (const size_t end = EndOfToken(pending, terminator); end > 0) return window_->Drop(end);
    window_->Drop(pending.size() - (pending.size() % terminator.size()));
  }
}

void ExtentReader::CheckHeader(const std::string& header) const {
  if (header.empty()) return;
  const std::string found = record_format_->HeaderIdentity(header);
  const std::string expected = record_format_->HeaderIdentity(format_->header());
  if (found == expected) return;
  throw Refusal(extent_.file().path(), 0,
                "its header `{:.200}` differs from the first file's `{:.200}`", found, expected);
}

void ExtentReader::Fill() {
  try {
    if (!started_) CheckHeader(ReadStart());
    CutRecords();
    if (done_ && bounds_ == Bounds::kPlanned) CheckWholeFile();
  } catch (const Error&) {
    CheckUnchanged();  // If it has changed, that is the cause.
    throw;
  }
  CheckUnchanged();
}

void ExtentReader::CheckUnchanged() {
  source_->CheckUnchanged();
  if (index_) index_->CheckUnchanged();
}

void ExtentReader::CutRecords() {
  while (true) {
    Cut();
    CheckSize(window_->largest_bytes(), window_->largest_offset());
    const size_t undecided = window_->open_bytes() + window_->pending().size();
    if (window_->at_end() && undecided == 0) break;
    if (!window_->wants_record()) {
      done_ = !window_->full();
      return;
    }
    if (EndLastRecord()) continue;
    if (window_->at_end()) {
      throw Refusal(extent_.file().path(), window_->open_offset(),
                    "the file is cut short: it ends {} bytes into a record{}", undecided,
                    cutter_->Hint());
    }
    CheckSize(undecided - std::min(undecided, kWindowSpareBytes / 2), window_->open_offset());
    if (!ReadMore()) return;
  }
  if (bounds_ == Bounds::kPlanned && extent_.begin() == 0) cutter_->CheckLength(window_->offset());
  if (list_) list_->CompareEnd(window_->offset() - preamble_bytes_);
  done_ = true;
}

void ExtentReader::Cut() {
  CheckWritten();
  const uint64_t offset = window_->offset();
  const size_t records = window_->sizes().size();
  cutter_->Cut(*window_);
  if (list_) list_->Compare(offset - preamble_bytes_, window_->sizes().subspan(records));
}

// A crash while a line is appended leaves only as many zeros as that line had bytes.
void ExtentReader::CheckWritten() const {
  if (!holes_) return;
  const std::optional<uint64_t> hole =
      holes_->hole(/*short_at_end=*/record_format_->is_text() && window_->at_end());
  if (hole) throw Refusal(GivenPath(extent_.file()), *hole, "{}", kHole);
}

void ExtentReader::CheckWholeFile() const {
  if (extent_.begin() == 0 && extent_.end() == extent_.file().size()) return;
  std::optional<Source> file;
  std::string bytes;
  cutter_->CheckWholeFile([&] {
    if (!file) file.emplace(extent_.file(), limits_);
    bytes.resize(kSampleBytes);
    return std::string_view(bytes.data(), file->Read(bytes));
  });
}

// False if the window has no room.
bool ExtentReader::ReadMore() {
  std::span<char> room = window_->MakeRoom();
  const size_t pending = window_->pending().size();
  const uint64_t left = end_offset_ - (window_->offset() + pending);
  if (room.empty() && left > 0) return false;
  // Cutters look at all pending bytes again, so steps grow with them.
  const size_t step = std::max(
      {std::min(window_->bytes_wanted() + kReadStepBytesMin, kReadStepBytes), pending / 2});
  room = room.first(std::min({room.size(), step, left}));
  const size_t count = source_->Read(room);
  if (holes_) holes_->Add(View(room.first(count)), window_->offset() + pending);
  window_->Filled(count, count < room.size() || count == left);
  return true;
}

// True if an LF or an EOS was added.
bool ExtentReader::EndLastRecord() {
  if (!window_->at_end() || window_->pending().empty()) return false;
  const std::string_view end = record_format_->is_text() ? "\n" : cutter_->MissingEnd();
  if (window_->pending().ends_with(end)) return false;
  const std::span<char> room = window_->MakeRoom();
  if (room.size() < end.size()) return false;  // Only where a file read again is not what it was.
  std::ranges::copy(end, room.begin());
  window_->Filled(end.size(), true);
  cutter_->NoteGivenEnd(window_->offset() + window_->pending().size());
  return true;
}

void ExtentReader::CheckSize(size_t record_bytes, uint64_t offset) const {
  if (record_bytes <= limits_.record_bytes_max) return;
  throw Refusal(extent_.file().path(), offset,
                "a record is larger than the limit of {} bytes, which grows with --memory{}{}",
                limits_.record_bytes_max,
                source_->compressed() ? " (the offset is after decoding)" : "", cutter_->Hint());
}

FileStart ReadFileStart(const pb::Format& format, const pb::InputFile& file, bool check_length) {
  const ReadLimits limits{.record_bytes_max = kHeaderBytesMax,
                          .decoder_bytes_max = std::numeric_limits<size_t>::max()};
  std::string buffer(kHeaderBytesMax + kWindowSpareBytes, '\0');
  Window window(buffer, {}, 0);
  ExtentReader reader(format, MakeExtent(file, 0, file.size()), limits, window,
                      ExtentReader::Bounds::kPlanned);
  FileStart start{.header = reader.ReadStart(), .records_offset = window.offset()};
  start.below = window.pending().substr(0, kSampleBytes - std::min(window.offset(), kSampleBytes));
  if (check_length) reader.cutter().CheckLength(file.size());
  return start;
}

pb::Extent MakeExtent(const pb::InputFile& file, uint64_t begin, uint64_t end) {
  pb::Extent extent;
  *extent.mutable_file() = file;
  extent.set_begin(begin);
  extent.set_end(end);
  return extent;
}

}  // namespace eshuf
