#include "app/cli/exclusion_files.h"

#include <fnmatch.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <cstring>
#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string_view>

#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/input/source.h"
#include "records/order/exclusions.h"
#include "records/s3/location.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kChunkBytes = 64 * kKiB;  // No line of a list is longer.
constexpr size_t kHeadBytes = 4 * kKiB;
constexpr size_t kDecodersMax = 8;

bool IsUtf16(std::string_view mark) { return mark == "\xff\xfe" || mark == "\xfe\xff"; }

std::u16string Utf16Units(std::string_view bytes, std::string_view mark) {
  if (bytes.size() % 2 != 0) {
    throw Error(ErrorKind::kInvalid, "the file begins as UTF-16, but does not end so");
  }
  std::u16string wide(bytes.size() / 2, u' ');
  std::memcpy(wide.data(), bytes.data(), bytes.size());
  if (mark == "\xfe\xff") {
    for (char16_t& unit : wide) boost::endian::endian_reverse_inplace(unit);
  }
  return wide;
}

// Cuts a file into lines of UTF-8. With a byte order mark it may be UTF-16, as PowerShell writes
// it.
class Lines {
 public:
  explicit Lines(std::function<void(std::string_view)> take) : take_(std::move(take)) {}

  // All pieces but the last have an even size.
  void Add(std::string_view bytes, bool is_last) {
    if (mark_.empty()) mark_ = bytes.substr(0, 2);
    text_ += IsUtf16(mark_) ? FromUtf16(bytes) : std::string(bytes);
    if (is_last) text_ += '\n';
    std::string_view rest = text_;
    for (size_t end = 0; (end = rest.find_first_of("\r\n")) != std::string_view::npos;) {
      if (rest.substr(end) == "\r") break;  // Its LF may be in the next piece.
      take_(rest.substr(0, end));
      rest.remove_prefix(end + (rest.substr(end).starts_with("\r\n") ? 2 : 1));
    }
    if (rest.size() > kChunkBytes) throw Error(ErrorKind::kInvalid, "the line is far too long");
    text_.erase(0, text_.size() - rest.size());
  }

 private:
  std::string FromUtf16(std::string_view bytes) {
    std::u16string wide = Utf16Units(bytes, mark_);
    wide.insert(0, std::exchange(half_pair_, {}));
    if (!wide.empty() && (wide.back() & 0xfc00) == 0xd800) {
      half_pair_ = wide.back();
      wide.pop_back();
    }
    return boost::locale::conv::utf_to_utf<char>(wide);
  }

  std::function<void(std::string_view)> take_;
  std::string mark_;
  std::u16string half_pair_;
  std::string text_;
};

void ReadList(const pb::InputFile& file, ExclusionReader& reader) {
  uint64_t number = 1;
  Lines lines([&](std::string_view line) {
    reader.AddLine(line);
    ++number;
  });
  Source source(file, {.decoder_bytes_max = 2 * kGiB});
  for (std::string chunk(kChunkBytes, ' '); chunk.size() == kChunkBytes;) {
    chunk.resize(source.Read(chunk));
    try {
      lines.Add(chunk, chunk.size() < kChunkBytes);
    } catch (const Error& error) {
      throw Error(error.kind(), "{}, line {}: {}", file.path(), number, error.what());
    }
  }
  source.CheckUnchanged();
}

// Such as a .gitkeep, in the folder or among the matches of the glob.
uint64_t EmptyHiddenFiles(const std::string& path) {
  const size_t last = path.rfind('/') + 1;
  const bool is_glob = path.find_first_of("*?[", last) != std::string::npos;
  const std::string folder = is_glob ? path.substr(0, last) : JoinPath(path, "");
  Storage& storage = StorageFor(path);
  return std::ranges::count_if(
      storage.Names(folder.empty() ? "." : folder), [&](const std::string& name) {
        if (!IsHiddenName(name)) return false;
        if (is_glob && (path[last] == name[0] || fnmatch(&path[last], name.c_str(), 0) != 0))
          return false;
        const std::optional<pb::InputFile> file = storage.Stat(folder + name);
        return file && !file->stream() && file->size() == 0;
      });
}

// The first line near the file's start that names a record of one of the sources.
std::optional<std::string> LineThatExcludes(const pb::InputFile& file,
                                            const std::set<std::string_view>& sources) {
  std::optional<std::string> found;
  Lines lines([&](std::string_view line) {
    const std::optional<ExcludedRecord> record = ParseExcludedRecord(line);
    if (found || !record || !sources.contains(ListedSource::Parse(record->source).name)) return;
    found = fmt::format("{}:{}", record->source, record->number);
  });
  std::string head = FirstBytesOf(file, kHeadBytes);
  const bool is_all = head.size() < kHeadBytes;
  head.append(head.size() % 2, '\n');
  lines.Add(head, is_all);
  return found;
}

}  // namespace

std::string AsUtf8(const std::string& file) {
  const std::string mark = file.substr(0, 2);
  return IsUtf16(mark) ? boost::locale::conv::utf_to_utf<char>(Utf16Units(file, mark)) : file;
}

std::string RealPathOf(const std::string& path) {
  if (IsS3Url(path)) return path;
  std::error_code error;
  const auto found = std::filesystem::weakly_canonical(std::filesystem::path(".") / path, error);
  return error ? path : found.string();
}

NumberSets ReadExclusions(std::span<const std::string> paths, const Inputs& inputs) {
  ExclusionReader reader;
  for (const std::string& path : paths) {
    const Inputs lists =
        ListInputs({&path, 1}, "lines", {.rules = {.mode = RuleOptions::Mode::kOff}});
    if (lists.files_left_out > 0 && lists.files_left_out > EmptyHiddenFiles(path)) {
      throw Error(ErrorKind::kInvalid,
                  "{} has {} file(s) that would be passed over for their names, such as those that "
                  "begin with . or _. Give each list its own --exclude",
                  path, lists.files_left_out);
    }
    for (const pb::InputFile& file : lists.files) {
      const auto is_it = [&](const pb::InputFile& input) {
        return input.size() == file.size() && RealPathOf(input.path()) == RealPathOf(file.path());
      };
      if (std::ranges::any_of(inputs.files, is_it)) {
        throw Error(ErrorKind::kInvalid,
                    "{} is among the inputs, but lists records to exclude. Keep it outside them",
                    file.path());
      }
      ReadList(file, reader);
    }
  }
  return reader.Finish();
}

void RefuseIfList(const std::string& input) {
  if (input == "-") return;
  if (const auto file = StorageFor(input).Stat(input); file && file->stream()) return;
  try {
    if (ReadExclusions({&input, 1}).empty()) return;
  } catch (const Error&) {
    return;
  }
  throw Error(ErrorKind::kInvalid,
              "{} looks like a list of records to exclude, but stands as an input. Give each list "
              "its own --exclude, or quote their glob. If it is data, name it before --exclude",
              input);
}

void RefuseListsAmong(const Inputs& inputs, std::span<const std::string> sources) {
  const std::set<std::string_view> names(sources.begin(), sources.end());
  const size_t threads = std::min(kDecodersMax, RequestsAtOnce(inputs.files.front().path()));
  InParallel(inputs.files.size(), threads, [&](size_t index) {
    const pb::InputFile& file = inputs.files[index];
    if (file.stream()) return;
    if (const std::optional<std::string> line = LineThatExcludes(file, names)) {
      throw Error(ErrorKind::kInvalid,
                  "{} is among the inputs, but lists records to exclude, such as {}. Keep lists "
                  "outside the inputs, and give each its own --exclude",
                  file.path(), *line);
    }
  });
}

}  // namespace eshuf
