// Which of a job's records are coded, and with which dictionary.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "cluster/coordinator/documents/packed.h"
#include "cluster/protocol/exchange.pb.h"
#include "cluster/protocol/stored.pb.h"

namespace eshuf {

class JobCoding {
 public:
  // It numbers the datasets' records as JobBlocks does.
  JobCoding(std::span<const std::shared_ptr<const PackedDataset>> datasets, const pb::Mixture& mix);

  // These two add nothing if no record is coded.

  // What readers need: the coding, and where each dictionary is.
  void AddTo(pb::Epoch& epoch) const;

  // Tasks need to know only whether a record is coded, so every dictionary is the first.
  void AddTo(pb::ExchangeJob& job) const;

 private:
  pb::Coding coding_;
  std::vector<pb::DictionaryPlace> places_;
};

// Gives the epoch copies of its dictionaries, so that it can be read without its datasets.
void EmbedDictionaries(std::span<const std::shared_ptr<const PackedDataset>> datasets,
                       pb::Epoch& epoch);

}  // namespace eshuf
