// Two WebDataset samples with one key would be read as one wherever a shuffle put them side by
// side. That is refused at load, so that no failure depends on the seed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "records/format/format.pb.h"
#include "records/input/input.h"

namespace eshuf {

bool HasKeys(const pb::Format& format);

// The keys of a batch's samples. Empty unless the format has keys.
pb::SampleKeys KeysOf(const pb::Format& format, const RecordBatch& batch);

// Finds a repeated key among any number, exactly. What passes `memory_bytes` is sorted and spilled
// to a file without a name in `scratch_folder`. Calls block.
class KeyLedger {
 public:
  // Up to `threads` share the sorting.
  KeyLedger(const std::string& scratch_folder, size_t memory_bytes, size_t threads = 1);
  KeyLedger(const KeyLedger&) = delete;
  KeyLedger& operator=(const KeyLedger&) = delete;
  ~KeyLedger();

  // From any thread, in any order. `list` tells apart the keys of different datasets.
  // A batch that was added before, with the same `list`, is ignored.
  void Add(const pb::SampleKeys& keys, uint64_t list = 0);

  // After the last Add. Throws kInvalid, naming a repeated key and its files, or a sample that
  // got new keys in pieces.
  void CheckDistinct();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace eshuf
