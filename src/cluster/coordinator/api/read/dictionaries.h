// The dictionaries of committed epochs, for those who decode them. A dataset's document can be tens
// of megabytes long, so its dictionaries are kept apart from it.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/coordinator/api/read/epochs.h"
#include "cluster/protocol/read_requests.pb.h"

namespace eshuf {

pb::CodebookIndex CodebookIndexOf(const CommittedEpoch& epoch);

// A dictionary quotes what was loaded, also records that the epoch leaves out, and those of a load
// that was given up. So only the administrator and the team that loaded all the datasets get one.
bool MayHaveDictionaries(const Principal& reader, const pb::JobRecord& job);

// The serialized epoch, without the dictionaries that are embedded in it.
std::string WithoutDictionaries(const PackedEpoch& epoch);

class Dictionaries {
 public:
  explicit Dictionaries(CoordinatorContext& coordinator) : coordinator_(&coordinator) {}

  // The first few megabytes of those in [begin, end). Throws kUnavailable while a dataset's
  // document cannot be had.
  Task<pb::DictionaryPage> Page(const CommittedEpoch& epoch, uint64_t begin, uint64_t end);

 private:
  struct OfDataset {
    Semaphore fetching{1};
    std::vector<std::string> all;
  };

  Task<> Fetch(OwnerId dataset, uint32_t index, std::string& into);

  CoordinatorContext* coordinator_;
  std::map<OwnerId, std::shared_ptr<OfDataset>> kept_;
  uint64_t bytes_ = 0;
};

}  // namespace eshuf
