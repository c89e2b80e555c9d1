// What is needed to decode an epoch's records: its dictionaries, and which record has which.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "cluster/protocol/stored.pb.h"
#include "records/codec/dictionary.h"
#include "runtime/io/disk.h"

namespace eshuf {

// The memory that is left for the dictionaries of all of a process's codebooks.
using DictionaryRoom = std::shared_ptr<std::atomic<int64_t>>;

// A dictionary that codebooks share. It is in memory if there was room when it was added, or at a
// later use. Until then it is in a file, and in memory only while it is used.
class KeptDictionary;

// Whether its file has failed a checksum, so that it must be fetched again.
bool IsDamaged(const KeptDictionary& dictionary);

// Calls block. Once its dictionaries have been added, threads may share it.
class Codebook {
 public:
  // All dictionaries stay in memory.
  explicit Codebook(pb::Coding coding);

  // Those that find no room go to a scratch file on `disk`.
  Codebook(pb::Coding coding, DictionaryRoom room, Disk& disk);

  std::shared_ptr<KeptDictionary> Add(std::string_view dictionary);
  void Share(std::shared_ptr<KeptDictionary> dictionary);  // As Add, and it does not block.

  [[nodiscard]] size_t size() const { return dictionaries_.size(); }
  [[nodiscard]] const pb::Coding& coding() const { return coding_; }
  [[nodiscard]] bool damaged() const;

  // For a dictionary as DictionaryOf counts them. Throws kCorrupt if there is none, and
  // kUnavailable if its file is damaged.
  [[nodiscard]] Decompressor Open(uint32_t dictionary) const;

 private:
  pb::Coding coding_;
  DictionaryRoom room_;
  Disk* disk_ = nullptr;
  std::shared_ptr<File> file_;
  uint64_t file_bytes_ = 0;
  std::vector<std::shared_ptr<KeptDictionary>> dictionaries_;
};

}  // namespace eshuf
