// What is needed to decode an epoch's records: its dictionaries, and which record has which.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/protocol/stored.pb.h"
#include "records/codec/dictionary.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/io/disk.h"

namespace eshuf {

// The memory that is left for the dictionaries of all of a process's codebooks.
using DictionaryRoom = std::shared_ptr<std::atomic<int64_t>>;

// A dictionary that codebooks share. It is in memory if there was room when it was added, or at a
// later use. Until then it is in a file, and in memory only while it is used.
class KeptDictionary;

// Whether it is in neither place, since the disk has refused or spoilt it.
bool IsLacking(const KeptDictionary& dictionary);

// A dictionary that is fetched for one use.
struct LentDictionary {
  Semaphore::Permit turn;  // Bounds how many there are.
  Decompressor decompressor;
};
using DictionaryLender = std::function<Task<LentDictionary>(uint32_t dictionary)>;

// Calls block. Once its dictionaries have been added, threads may share it.
class Codebook {
 public:
  // All dictionaries stay in memory.
  explicit Codebook(pb::Coding coding);

  // Dictionaries that find no room go to a scratch file on `disk`, and failing that are borrowed.
  Codebook(pb::Coding coding, DictionaryRoom room, Disk& disk, DictionaryLender lender);

  std::shared_ptr<KeptDictionary> Add(std::string_view dictionary);
  void Share(std::shared_ptr<KeptDictionary> dictionary);  // As Add, and it does not block.

  [[nodiscard]] size_t size() const { return dictionaries_.size(); }
  [[nodiscard]] const pb::Coding& coding() const { return coding_; }
  [[nodiscard]] bool LacksAny() const;

 private:
  friend class Decoding;

  pb::Coding coding_;
  DictionaryRoom room_;
  Disk* disk_ = nullptr;
  DictionaryLender lender_;
  std::shared_ptr<File> file_;
  uint64_t file_bytes_ = 0;
  std::vector<std::shared_ptr<KeptDictionary>> dictionaries_;
};

// One reader's use of a codebook. A pass over some records leaves out those whose dictionary is
// lacking, so the same pass into the same memory must be repeated until the decoding is whole.
class Decoding {
 public:
  explicit Decoding(std::shared_ptr<const Codebook> codebook) : codebook_(std::move(codebook)) {}

  [[nodiscard]] const pb::Coding& coding() const { return codebook_->coding(); }

  // For a dictionary as DictionaryOf counts them. It blocks. No value if its records are for
  // another pass. Throws kCorrupt if there is no such dictionary.
  std::optional<Decompressor> Open(uint32_t dictionary);

  // After each pass. If it returns false, the records are whole, and others may follow.
  bool NeedsAnotherPass();

  // Before that next pass. It bears repeating.
  Task<> Borrow();

 private:
  std::shared_ptr<const Codebook> codebook_;
  std::optional<LentDictionary> lent_;
  uint32_t lent_number_ = 0;        // A pass takes the dictionaries from this one on,
  std::optional<uint32_t> missed_;  // up to the next that is lacking.
};

}  // namespace eshuf
