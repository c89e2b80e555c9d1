// `megatron:TYPE`: a record is a document of tokens, as the .idx file beside the .bin file says.

#include <algorithm>

#include "records/format/megatron_index.h"
#include "records/format/record_format.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

// The cutters of a file's parts search the index alike, so each document is checked by one of them.
class MegatronCutter final : public Cutter {
 public:
  MegatronCutter(const pb::InputFile& file, MegatronType type) : Cutter(file), type_(type) {}

  void OpenIndex(const pb::InputFile& file, const RangeReader& read) override {
    const MegatronType found = index_.emplace(file, read).type();
    hint_ = ". Its size is that in " + GivenPath(file);
    if (found.code == type_.code) return;
    Refuse(0, "its index says that its tokens are {}, but the format is {}", found.name,
           type_.FormatName());
  }

  void Cut(Window& window) override {
    if (!index_) Refuse(0, "it has no .idx file of Megatron's beside it");
    if (!begun_) Begin(*index_, window);
    window.Drop(std::min(window.pending().size(), start_ - std::min(start_, window.offset())));
    while (window.wants_record() && size_ > 0 && size_ <= window.pending().size()) {
      if (seeks_damage()) CheckWritten(window.pending().substr(0, size_));
      window.TakeRecord(size_);
      start_ += size_;
      FindNext(*index_, window);
    }
    if (!window.wants_record() || window.pending().empty()) return;
    if (size_ == 0) {
      Refuse(window.offset(),
             "the file disagrees with its index {}: more follows its last document",
             index_->path());
    }
    if (window.at_end() && reads_input()) CheckLength(window.offset() + window.pending().size());
  }

  void CheckLength(uint64_t file_bytes) const override {
    if (!index_ || index_->data_bytes() == file_bytes) return;
    Refuse(std::min(file_bytes, index_->data_bytes()),
           "the file disagrees with its index {}: it has {} bytes, and the index lists {}",
           index_->path(), file_bytes, index_->data_bytes());
  }

  [[nodiscard]] std::string_view Hint() const override { return hint_; }

 private:
  void Begin(MegatronIndex& index, const Window& window) {
    begun_ = true;
    next_ = index.FirstFrom(window.offset());
    end_ = window.stop_offset() == Window::kNoStop ? index.documents()
                                                   : index.FirstFrom(window.stop_offset());
    start_ = window.offset() == 0 ? 0 : index.StartOf(next_);
    if (start_ < window.offset()) index.RefuseOrder(next_);
    FindNext(index, window);
  }

  // Sequences may be padded with zeros, but no document is all padding.
  void CheckWritten(std::string_view document) {
    const bool is_zeros = document.find_first_not_of('\0') == std::string::npos;
    zeros_ = is_zeros ? zeros_ + size_ : 0;
    if (zeros_ >= kKiB) Refuse(start_ + size_ - zeros_, "{}", kHole);
  }

  // A document without tokens is no record.
  void FindNext(MegatronIndex& index, const Window& window) {
    for (size_ = 0; size_ == 0 && next_ < end_;) size_ = index.Measure(next_++, start_);
    if (size_ > 0 ? start_ >= window.stop_offset() : start_ != index.StartOf(end_)) {
      index.RefuseOrder(next_);
    }
  }

  MegatronType type_;
  std::optional<MegatronIndex> index_;
  std::string hint_;
  bool begun_ = false;
  uint64_t next_ = 0;  // The documents that are still to be measured.
  uint64_t end_ = 0;
  uint64_t start_ = 0;  // Of the next record. Its size is 0 if there is none.
  uint64_t size_ = 0;
  uint64_t zeros_ = 0;  // The bytes of the last documents that had no others.
};

class MegatronFormat final : public RecordFormat {
 public:
  explicit MegatronFormat(MegatronType type) : type_(type) {}

  [[nodiscard]] uint64_t token_bytes() const override { return type_.bytes; }
  [[nodiscard]] size_t hole_bytes() const override { return 512 * kKiB; }
  [[nodiscard]] std::unique_ptr<Cutter> MakeCutter(const pb::InputFile& file) const override {
    return std::make_unique<MegatronCutter>(file, type_);
  }

 private:
  MegatronType type_;
};

}  // namespace

std::unique_ptr<RecordFormat> MakeMegatronFormat(const pb::Format& format) {
  return std::make_unique<MegatronFormat>(MegatronType::OfFormat(format.name()));
}

}  // namespace eshuf
