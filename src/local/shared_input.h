// Many threads reading one input. Any record may take an eighth of all memory, and any decoder a
// quarter, which no thread's share can cover. So each reads within small limits, and a unit that
// fails there is read again with a share of that quarter, and at last within the true limits, by
// one thread at a time.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <span>
#include <string>
#include <string_view>

#include "local/budget.h"
#include "local/progress.h"
#include "records/input/input.h"
#include "records/input/key_ledger.h"
#include "records/order/digest.h"

namespace eshuf {

// Records that follow each other in the input.
struct Block {
  std::string_view bytes;
  std::span<const uint32_t> sizes;
  const pb::Extent* extent = nullptr;  // Where they were read, if that is one known place.
};

class SharedInput {
 public:
  struct Reader {
    ReadLimits limits;
    std::span<char> buffer;

    // Also given the number of the block's first record within its unit.
    std::function<void(const Block&, uint64_t)> take;

    // Returns once `take` will not have to wait for other threads, which may need a turn too.
    std::function<void()> before_large_turn = [] {};

    bool hashes = true;  // Otherwise digests have only the counts of records and bytes.
  };

  SharedInput(const Inputs& inputs, const Budget& budget, const std::string& scratch_folder,
              const ProgressSink& progress);

  // Hands each of the unit's records to the reader once. Returns their digest, numbered from 0.
  Digest Read(const pb::InputUnit& unit, const Reader& reader);

  // After the last Read. Throws kInvalid if two samples have one key.
  Skipped Finish();

 private:
  class UnitPass;
  class Turn;

  const pb::Format* format_;
  ReadLimits large_limits_;
  std::mutex queue_;  // Of those who wait for shares, so that none waits for ever.
  std::mutex shares_mutex_;
  std::condition_variable shares_returned_;
  int shares_lent_ = 0;
  KeyLedger keys_;
  PhaseProgress progress_;
  std::mutex skipped_mutex_;
  Skipped skipped_;
};

}  // namespace eshuf
