#include "records/input/document_list.h"

#include <algorithm>
#include <vector>

#include "records/format/format_names.h"
#include "records/format/megatron_index.h"
#include "records/format/tokens.h"
#include "records/input/megatron_files.h"
#include "records/input/source.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kPageBytes = 32 * kKiB;

class MegatronEnds {
 public:
  MegatronEnds(const pb::InputFile& list, uint64_t token)
      : file_(list),
        token_bytes_(file_.index.type().bytes),
        next_(file_.index.FirstFrom(token * token_bytes_)) {}

  std::optional<uint64_t> Next() {
    if (next_ > file_.index.documents()) return std::nullopt;
    return file_.index.StartOf(next_++) / token_bytes_;
  }

 private:
  MegatronIndexFile file_;
  uint64_t token_bytes_;
  uint64_t next_;
};

// Each end has 8 bytes.
class DatatroveEnds {
 public:
  DatatroveEnds(const pb::InputFile& list, uint64_t token)
      : reader_(StorageFor(list.path()).Open(list)),
        read_(RangesOf(list, *reader_)),
        count_(list.size() / sizeof(uint64_t)) {
    for (uint64_t end = token == 0 ? 0 : count_; next_ < end;) {
      const uint64_t middle = next_ + ((end - next_) / 2);
      if (At(middle) < token) {
        next_ = middle + 1;
      } else {
        end = middle;
      }
    }
  }

  std::optional<uint64_t> Next() {
    return next_ < count_ ? std::optional(At(next_++)) : std::nullopt;
  }

 private:
  static constexpr uint64_t kPageEnds = kPageBytes / sizeof(uint64_t);

  uint64_t At(uint64_t index) {
    if (index - page_first_ >= page_.size()) {
      page_first_ = index / kPageEnds * kPageEnds;
      page_.resize(std::min(kPageEnds, count_ - page_first_));
      read_(page_first_ * sizeof(uint64_t), WritableBytesOf(std::span(page_)));
    }
    return page_[index - page_first_];
  }

  std::unique_ptr<FileReader> reader_;
  RangeReader read_;
  uint64_t count_;
  uint64_t next_ = 0;
  uint64_t page_first_ = 0;
  std::vector<uint64_t> page_;
};

// Each row begins with `START,END,`. Other lines are a header, or belong to a quoted id.
class DolmaEnds {
 public:
  DolmaEnds(const pb::InputFile& list, uint64_t /*token*/) : source_(list, {}) {}

  std::optional<uint64_t> Next() {
    const std::string start = fmt::format("{},", end_);
    while (const std::optional<std::string> line = StartOfNextLine()) {
      if (!line->starts_with(start)) continue;
      const std::string_view rest = std::string_view(*line).substr(start.size());
      if (const auto end = ParseWholeNumber<uint64_t>(rest.substr(0, rest.find_first_of(",\r")))) {
        return end_ = *end;
      }
    }
    return std::nullopt;
  }

 private:
  static constexpr size_t kNumbersBytesMax = 42;

  std::optional<std::string> StartOfNextLine() {
    std::string line;
    while (true) {
      if (unread_.empty()) unread_ = {page_.data(), source_.Read(page_)};
      if (unread_.empty()) return line.empty() ? std::nullopt : std::optional(line);
      const size_t end = unread_.find('\n');
      line += unread_.substr(0, std::min(end, kNumbersBytesMax - line.size()));
      unread_.remove_prefix(std::min(unread_.size() - 1, end) + 1);
      if (end != std::string::npos) return line;
    }
  }

  Source source_;
  std::string page_ = std::string(kPageBytes, '\0');
  std::string_view unread_;
  uint64_t end_ = 0;
};

template <typename Reader>
auto EndsIn(const pb::InputFile& list, uint64_t token) {
  return std::bind_front(&Reader::Next, std::make_shared<Reader>(list, token));
}

}  // namespace

std::string DocumentListPath(std::string_view data_path) {
  data_path = data_path.substr(0, FolderOf(data_path).size() + DecodedName(data_path).size());
  if (data_path.ends_with(".ds")) return fmt::format("{}.index", data_path);
  if (!data_path.ends_with(".npy")) return MegatronIndexPath(data_path);
  return fmt::format("{}.csv.gz", data_path.substr(0, data_path.rfind('.')));
}

DocumentList::DocumentList(pb::InputFile file, const pb::Format& format)
    : file_(std::move(file)),
      format_name_(format.name() + std::string(format.drop_remainder() ? kDropRemainder : "")),
      token_bytes_(TokenBytesOf(format)) {}

DocumentList::Ends DocumentList::OpenNear(uint64_t offset) const {
  const std::string& path = GivenPath(file_.list());
  const uint64_t token = offset / token_bytes_;
  if (path.ends_with(".idx")) return EndsIn<MegatronEnds>(file_.list(), token);
  if (path.ends_with(".index")) return EndsIn<DatatroveEnds>(file_.list(), token);
  return EndsIn<DolmaEnds>(file_.list(), token);
}

std::optional<uint64_t> DocumentList::EndAfter(uint64_t offset) {
  if (!ends_) ends_ = OpenNear(offset);
  while (const std::optional<uint64_t> token = ends_()) {
    has_entries_ = true;
    if (*token * token_bytes_ > offset) return *token * token_bytes_;
  }
  return std::nullopt;
}

void DocumentList::Compare(uint64_t offset, std::span<const uint32_t> sizes) {
  for (const uint32_t size : sizes) {
    const std::optional<uint64_t> end = EndAfter(offset);
    if (!has_entries_) return;
    if (!end) Refuse(offset, "that lists no more documents");
    if (*end != offset + size) {
      Refuse(offset,
             fmt::format("this document has {} tokens there, but {} up to its first EOS, so "
                         "documents would not stay whole",
                         (*end - offset) / token_bytes_, size / token_bytes_));
    }
    offset += size;
  }
}

void DocumentList::CompareEnd(uint64_t offset) {
  if (EndAfter(offset)) Refuse(offset, "that lists more tokens, so the file seems to be cut short");
}

void DocumentList::Refuse(uint64_t offset, std::string_view cause) const {
  const std::string& list = GivenPath(file_.list());
  throw Refusal(GivenPath(file_), offset,
                "the file disagrees with its index {}: {}. {}To cut it at each EOS all the same, "
                "use --format {}{}",
                list, cause,
                list.ends_with(".idx") ? "Without --format, the index says where to cut. " : "",
                format_name_, kUnchecked);
}

}  // namespace eshuf
