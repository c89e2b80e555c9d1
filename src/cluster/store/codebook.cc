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

  Decompressor Open() {
    if (const std::scoped_lock lock(mutex_); ready_) return *ready_;
    std::string bytes(size_, '\0');
    file_->Read(offset_, bytes);
    if (Crc32(bytes) != crc_) {
      damaged_ = true;
      throw Error(ErrorKind::kUnavailable, "a dictionary was damaged on this worker's disk");
    }
    Decompressor decompressor(bytes);
    KeepIfThereIsRoom(decompressor);
    return decompressor;
  }

  [[nodiscard]] bool damaged() const { return damaged_; }

 private:
  DictionaryRoom room_;
  std::mutex mutex_;  // Guards the next.
  std::optional<Decompressor> ready_;
  std::shared_ptr<File> file_;
  uint64_t offset_ = 0;
  uint32_t size_ = 0;
  uint32_t crc_ = 0;
  std::atomic<bool> damaged_ = false;
};

bool IsDamaged(const KeptDictionary& dictionary) { return dictionary.damaged(); }

Codebook::Codebook(pb::Coding coding)
    : coding_(std::move(coding)), room_(std::make_shared<std::atomic<int64_t>>(INT64_MAX)) {}

Codebook::Codebook(pb::Coding coding, DictionaryRoom room, Disk& disk)
    : coding_(std::move(coding)), room_(std::move(room)), disk_(&disk) {}

std::shared_ptr<KeptDictionary> Codebook::Add(std::string_view dictionary) {
  auto kept = std::make_shared<KeptDictionary>(room_);
  if (!kept->KeepIfThereIsRoom(Decompressor(dictionary))) {
    if (!file_) file_ = disk_->CreateScratch();
    kept->WriteTo(file_, file_bytes_, dictionary);
    file_bytes_ += dictionary.size();
  }
  Share(kept);
  return kept;
}

void Codebook::Share(std::shared_ptr<KeptDictionary> dictionary) {
  dictionaries_.push_back(std::move(dictionary));
}

bool Codebook::damaged() const {
  return std::ranges::any_of(dictionaries_, &KeptDictionary::damaged);
}

Decompressor Codebook::Open(uint32_t dictionary) const {
  if (dictionary == 0 || dictionary > size()) {
    throw Error(ErrorKind::kCorrupt, "a compressed record has no dictionary");
  }
  return dictionaries_[dictionary - 1]->Open();
}

}  // namespace eshuf
