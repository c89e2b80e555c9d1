// Feeds the bytes of one extent to its format's cutter.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "records/format/record_format.h"
#include "records/format/window.h"
#include "records/input/document_list.h"
#include "records/input/hole_finder.h"
#include "records/input/input.h"
#include "records/input/source.h"
#include "runtime/base/bytes.h"

namespace eshuf {

// Small enough that bytes are still in the processor's cache when they are cut.
inline constexpr size_t kReadStepBytes = 256 * kKiB;

// A window's room beyond its batch and its largest record: for a header, and for looking ahead.
inline constexpr size_t kWindowSpareBytes = kReadStepBytes;

inline constexpr size_t kHeaderBytesMax = kMiB;

class ExtentReader {
 public:
  enum class Bounds : uint8_t {
    // As PlanUnits cuts them: the records that begin in the extent. A file's start is checked.
    kPlanned,
    // The extent is whole records as they go into the output, with what was dropped between them.
    kExact,
  };

  // `format` and `window` must outlive the reader. With kExact, `compression` is the file's, and
  // the extent's offsets count decoded bytes.
  ExtentReader(const pb::Format& format, const pb::Extent& extent, const ReadLimits& limits,
               Window& window, Bounds bounds, Compression compression = Compression::kNone);

  // Drops what comes before the first record, and returns the header if the file has one.
  // Fill does this too, and refuses a header that differs from the format's.
  std::string ReadStart();

  // Cuts records until the window is full, has no room left, or the extent is done.
  void Fill();

  [[nodiscard]] bool done() const { return done_; }
  [[nodiscard]] bool compressed() const { return source_->compressed(); }
  [[nodiscard]] Cutter& cutter() const { return *cutter_; }
  [[nodiscard]] uint64_t file_bytes_read() const;

 private:
  [[nodiscard]] bool TakesAnyBytes() const;
  void CutRecords();
  void Cut();
  void CheckWritten() const;
  void CheckWholeFile() const;
  void CheckHeader(const std::string& header) const;
  std::string ReadFileStart();
  void SkipTo(uint64_t offset);
  void SkipRecord();
  bool ReadMore();
  bool EndLastRecord();
  void CheckUnchanged();
  void CheckSize(size_t record_bytes, uint64_t offset) const;

  const pb::Format* format_;
  std::unique_ptr<RecordFormat> record_format_;
  pb::Extent extent_;
  ReadLimits limits_;
  Window* window_;
  Bounds bounds_;
  std::optional<Source> source_;
  std::unique_ptr<FileReader> index_;  // Or null.
  std::unique_ptr<Cutter> cutter_;
  std::optional<HoleFinder> holes_;
  std::optional<DocumentList> list_;
  uint64_t preamble_bytes_ = 0;
  uint64_t end_offset_ = Window::kNoStop;  // No byte is read from here on.
  bool started_ = false;
  bool done_ = false;
};

// What a file holds before its records.
struct FileStart {
  std::string header;
  uint64_t records_offset = 0;
  std::string below;  // The first records. It may end anywhere.
};

// With `check_length`, the file must be plain, and is refused if its size cannot be right.
FileStart ReadFileStart(const pb::Format& format, const pb::InputFile& file, bool check_length);

pb::Extent MakeExtent(const pb::InputFile& file, uint64_t begin, uint64_t end);

}  // namespace eshuf
