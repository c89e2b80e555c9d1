// Keeps two WebDataset samples with one key out of a dataset (see format/key_ledger.h).
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "cluster/client/load/sender.h"
#include "records/input/key_ledger.h"
#include "runtime/base/task.h"
#include "runtime/io/disk.h"

namespace eshuf {

// Each client checks its own part, and stores its keys on the workers. Whoever sends the last of
// several parts checks them all before the dataset comes to exist.
class KeyChecker {
 public:
  KeyChecker(UploadSession& session, BlockSender& sender);

  Task<> Note(pb::SampleKeys keys);

  // After the last Note. These throw kInvalid, naming a repeated key and its files.
  Task<> CheckPart();
  Task<> CheckAllParts(pb::JoinReply reply);

  std::deque<pb::LoadedBlock>& stored() { return stored_; }

  // For one of those that has lost all its holders.
  Task<> StoreAgain(size_t index);

 private:
  Task<> StoreUnsent();

  UploadSession* session_;
  BlockSender* sender_;
  std::unique_ptr<KeyLedger> ledger_;
  std::string unsent_;
  std::deque<pb::LoadedBlock> stored_;

  // The bytes of each stored list: the first ones in memory, and the others in a scratch file.
  struct Kept {
    uint64_t offset = 0;
    std::string bytes;
  };
  std::deque<Kept> kept_;
  uint64_t kept_bytes_ = 0;
  std::unique_ptr<File> scratch_;
};

}  // namespace eshuf
