// What each file format implements.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "records/format/file_names.h"
#include "records/format/format.pb.h"
#include "records/format/refusal.h"
#include "records/format/skipped.h"
#include "records/format/window.h"

namespace eshuf {

// Ends any format's name, for files that are to be taken although they look damaged.
inline constexpr std::string_view kUnchecked = ":unchecked";

inline constexpr std::string_view kHole =
    "a stretch of zeros begins here, as an unfinished download or a crash leaves it. Fetch or "
    "write the file again. If the zeros belong there, add :unchecked to its --format";

// What a file holds before its first record.
struct Preamble {
  size_t bytes = 0;
  std::string header;  // As in pb::Format. Empty if the file has none.
};

// Fills the span with a file's bytes from the offset on, or throws.
using RangeReader = std::function<void(uint64_t, std::span<char>)>;

// Finds the records of one file, or of a part of one that begins with a record.
class Cutter {
 public:
  explicit Cutter(const pb::InputFile& file) : path_(GivenPath(file)), accepted_(file.accepted()) {}
  virtual ~Cutter() = default;

  // The file is an input that is being loaded, so what would be misread is refused. Records that
  // were once accepted, in a shard or a dataset left in place, are cut without those checks.
  // Doubts are raised only if the format was `guessed` from names.
  void BeginInput(bool guessed) {
    reads_input_ = true;
    guessed_ = guessed;
  }
  [[nodiscard]] bool guessed() const { return guessed_; }
  // Not in a source that is read again, which must give what was once taken from it.
  [[nodiscard]] bool seeks_damage() const { return reads_input_ && !accepted_; }

  // Comes first, for a file that has an index.
  virtual void OpenIndex(const pb::InputFile& /*index*/, const RangeReader& /*read*/) {}

  // Given the start of the file. No value asks for a longer start, unless `at_end`.
  virtual std::optional<Preamble> ReadPreamble(std::string_view /*head*/, bool /*at_end*/) {
    return Preamble{};
  }

  // After Cut has left the end of a binary file pending: what would make that a record, if it may.
  [[nodiscard]] virtual std::string_view MissingEnd() const { return ""; }
  // The file lacks its last LF or EOS, and the one that it was given ends at this offset.
  void NoteGivenEnd(uint64_t end) { given_end_ = end; }

  // Refuses a file whose first records put the guess in doubt. `below` may end anywhere.
  virtual void CheckGuess(std::string_view /*header*/, std::string_view /*below*/) const {}

  // Takes records while the window wants them, and leaves pending what it cannot decide on yet.
  // At the end of a text file, the last line has been given its LF.
  virtual void Cut(Window& window) = 0;

  // Refuses a file that ends at this length, if its preamble or its records so far speak against
  // it.
  virtual void CheckLength(uint64_t /*file_bytes*/) const {}

  // Comes when only a part of a file has been cut. If that leaves a doubt, `next_bytes` gives the
  // file from its start, in pieces, and then nothing.
  virtual void CheckWholeFile(const std::function<std::string_view()>& /*next_bytes*/) const {}

  // Said after a record, or the preamble, is found to be too large or never to end.
  [[nodiscard]] virtual std::string_view Hint() const { return ""; }

  // If samples get new keys: what those since the last call were before.
  virtual std::vector<pb::SampleKeys::Original> TakeOriginals() { return {}; }

  [[nodiscard]] const Skipped& skipped() const { return skipped_; }

 protected:
  template <typename... Args>
  [[noreturn]] void Refuse(uint64_t offset, fmt::format_string<Args...> cause,
                           Args&&... args) const {
    throw Refusal(path_, offset, cause, std::forward<Args>(args)...);
  }

  [[nodiscard]] bool reads_input() const { return reads_input_; }
  [[nodiscard]] uint64_t given_end() const { return given_end_; }
  Skipped& mutable_skipped() { return skipped_; }

 private:
  std::string path_;
  bool accepted_;
  uint64_t given_end_ = Window::kNoStop;
  Skipped skipped_;
  bool reads_input_ = false;
  bool guessed_ = false;
};

class RecordFormat {
 public:
  virtual ~RecordFormat() = default;

  // Text may begin with a BOM, and may lack its last LF.
  [[nodiscard]] virtual bool is_text() const { return false; }
  // A byte or a token that ends a record wherever it stands, so that a reader may start anywhere.
  [[nodiscard]] virtual std::string_view terminator() const { return ""; }
  // Not 0 if records are documents of tokens of this size. A reader may then start at any token.
  [[nodiscard]] virtual uint64_t token_bytes() const { return 0; }
  // Not 0 if all records have this size.
  [[nodiscard]] virtual uint64_t row_bytes() const { return 0; }
  // So many zeros in a row are a part of the file that was never written. 0 if they may be data.
  [[nodiscard]] virtual size_t hole_bytes() const { return is_text() ? 512 : 0; }
  [[nodiscard]] virtual bool has_header() const { return false; }

  [[nodiscard]] virtual std::unique_ptr<Cutter> MakeCutter(const pb::InputFile& file) const = 0;

  // The part of a header on which files must agree, for people to read too.
  [[nodiscard]] virtual std::string HeaderIdentity(std::string_view header) const {
    return std::string(header);
  }
  // The format's name, with the options that a file's first rows show. Empty if there can be none.
  [[nodiscard]] virtual std::string FullName(std::string_view /*header*/,
                                             std::string_view /*below*/) const {
    return "";
  }
  [[nodiscard]] virtual std::string ShardHeader(uint64_t /*records*/) const { return ""; }
  [[nodiscard]] virtual std::string ShardTrailer() const { return ""; }
};

// Throws kInvalid if there is no format of that name.
std::unique_ptr<RecordFormat> MakeRecordFormat(const pb::Format& format);

std::unique_ptr<RecordFormat> MakeLinesFormat(const pb::Format& format);
std::unique_ptr<RecordFormat> MakeJsonlFormat(const pb::Format& format);
std::unique_ptr<RecordFormat> MakeCsvFormat(const pb::Format& format);
std::unique_ptr<RecordFormat> MakeFixedFormat(const pb::Format& format);
std::unique_ptr<RecordFormat> MakeNpyFormat(const pb::Format& format);
std::unique_ptr<RecordFormat> MakeTokensFormat(const pb::Format& format);
std::unique_ptr<RecordFormat> MakeMegatronFormat(const pb::Format& format);
std::unique_ptr<RecordFormat> MakeParquetFormat(const pb::Format& format);
std::unique_ptr<RecordFormat> MakeTfrecordFormat(const pb::Format& format);
std::unique_ptr<RecordFormat> MakeWebdatasetFormat(const pb::Format& format);

}  // namespace eshuf
