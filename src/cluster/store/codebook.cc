#include "cluster/store/codebook.h"

#include <algorithm>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "runtime/base/checksum.h"
#include "runtime/base/error.h"

namespace eshuf {

class KeptDictionary {
 public:
  explicit KeptDictionary(DictionaryRoom room) : room_(std::move(room)) {}
  KeptDictionary(const KeptDictionary&) = delete;
  KeptDictionary& operator=(const KeptDictionary&) = delete;
  ~KeptDictionary() {
    if (ready_) *room_ += static_cast<int64_t>(ready_->memory_bytes());
  }

  bool KeepIfThereIsRoom(const Decompressor& decompressor) {
    const std::scoped_lock lock(mutex_);
    if (ready_) return true;
    const auto bytes = static_cast<int64_t>(decompressor.memory_bytes());
    if (room_->fetch_sub(bytes) < bytes) {
      *room_ += bytes;
      return false;
    }
    ready_ = decompressor;
    return true;
  }

  void WriteTo(std::shared_ptr<File> file, uint64_t offset, std::string_view bytes) {
    file->Write(offset, bytes);
    file_ = std::move(file);
    offset_ = offset;
    size_ = bytes.size();
    crc_ = Crc32(bytes);
  }

  std::optional<Decompressor> Open() {
    if (const std::scoped_lock lock(mutex_); ready_ || lacking_) return ready_;
    std::string bytes(size_, '\0');
    try {
      file_->Read(offset_, bytes);
      if (Crc32(bytes) != crc_) GiveUp();
    } catch (const Error&) {
      GiveUp();
    }
    if (lacking_) return std::nullopt;
    Decompressor decompressor(bytes);
    KeepIfThereIsRoom(decompressor);
    return decompressor;
  }

  void GiveUp() { lacking_ = true; }
  [[nodiscard]] bool lacking() const { return lacking_; }

 private:
  DictionaryRoom room_;
  std::mutex mutex_;  // Guards the next.
  std::optional<Decompressor> ready_;
  std::shared_ptr<File> file_;
  uint64_t offset_ = 0;
  uint32_t size_ = 0;
  uint32_t crc_ = 0;
  std::atomic<bool> lacking_ = false;
};

bool IsLacking(const KeptDictionary& dictionary) { return dictionary.lacking(); }

Codebook::Codebook(pb::Coding coding)
    : coding_(std::move(coding)), room_(std::make_shared<std::atomic<int64_t>>(INT64_MAX)) {}

Codebook::Codebook(pb::Coding coding, DictionaryRoom room, Disk& disk, DictionaryLender lender)
    : coding_(std::move(coding)),
      room_(std::move(room)),
      disk_(&disk),
      lender_(std::move(lender)) {}

std::shared_ptr<KeptDictionary> Codebook::Add(std::string_view dictionary) {
  auto kept = std::make_shared<KeptDictionary>(room_);
  if (!kept->KeepIfThereIsRoom(Decompressor(dictionary))) {
    try {
      if (!file_) file_ = disk_->CreateScratch();
      kept->WriteTo(file_, file_bytes_, dictionary);
      file_bytes_ += dictionary.size();
    } catch (const Error&) {
      kept->GiveUp();
    }
  }
  Share(kept);
  return kept;
}

void Codebook::Share(std::shared_ptr<KeptDictionary> dictionary) {
  dictionaries_.push_back(std::move(dictionary));
}

bool Codebook::LacksAny() const {
  return std::ranges::any_of(dictionaries_, &KeptDictionary::lacking);
}

std::optional<Decompressor> Decoding::Open(uint32_t dictionary) {
  if (dictionary == 0 || dictionary > codebook_->size()) {
    throw Error(ErrorKind::kCorrupt, "a compressed record has no dictionary");
  }
  if (dictionary < lent_number_) return std::nullopt;  // An earlier pass has had it.
  if (lent_ && dictionary == lent_number_) return lent_->decompressor;
  if (missed_ && dictionary >= *missed_) return std::nullopt;
  std::optional<Decompressor> kept = codebook_->dictionaries_[dictionary - 1]->Open();
  if (!kept) missed_ = dictionary;
  return kept;
}

bool Decoding::NeedsAnotherPass() {
  lent_.reset();
  lent_number_ = std::exchange(missed_, std::nullopt).value_or(0);
  return lent_number_ != 0;
}

Task<> Decoding::Borrow() { lent_ = co_await codebook_->lender_(lent_number_); }

}  // namespace eshuf
