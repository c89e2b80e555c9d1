// The codebooks of the epochs that were read here lately, in bounded memory. They come from a
// coordinator. Epochs of the same dataset share its dictionaries.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/read_requests.pb.h"
#include "cluster/store/codebook.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "runtime/base/task_group.h"
#include "runtime/io/host.h"

namespace eshuf {

class EpochAccess;

class Codebooks {
 public:
  explicit Codebooks(EpochAccess& epochs);

  // Hold it only while decoding, and not while waiting for a reader.
  Task<std::shared_ptr<const Codebook>> Get(JobId job);

  // Runs until cancelled.
  Task<> ForgetIdleOnes();

 private:
  struct Entry {
    Semaphore fetching{1};
    std::shared_ptr<Codebook> codebook;
    pb::CodebookIndex index;  // Empty once the codebook is whole.
    uint64_t bytes = 0;       // Without what it shares with others.
    Instant made;
    Instant used;
  };
  using Name = std::pair<uint64_t, uint32_t>;

  Task<> Complete(JobId job, Entry& entry);
  Task<> Renew(JobId job, std::shared_ptr<Entry> entry);
  Task<> FetchIndex(JobId job, Entry& entry);
  Task<LentDictionary> Lend(JobId job, uint32_t dictionary);
  Task<> AddSome(JobId job, Entry& entry);
  [[nodiscard]] std::shared_ptr<KeptDictionary> Find(const pb::CodebookIndex::Entry& name) const;
  void KeepWithinBudget();

  EpochAccess* epochs_;
  DictionaryRoom room_;
  Semaphore pages_{4};  // Limits the pages that are in memory at once.
  std::map<JobId, std::shared_ptr<Entry>> entries_;
  std::map<Name, std::weak_ptr<KeptDictionary>> known_;
  TaskGroup renewing_;
};

}  // namespace eshuf
