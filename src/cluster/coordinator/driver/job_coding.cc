#include "cluster/coordinator/driver/job_coding.h"

#include <algorithm>
#include <map>
#include <string>

#include "cluster/protocol/coding.h"
#include "records/order/mixture.h"

namespace eshuf {

JobCoding::JobCoding(std::span<const std::shared_ptr<const PackedDataset>> datasets,
                     const pb::Mixture& mix) {
  const auto is_plain = [](const auto& dataset) { return dataset->dictionaries().empty(); };
  if (std::ranges::all_of(datasets, is_plain)) return;
  std::map<std::string_view, uint32_t> by_bytes;
  for (size_t source = 0; const auto& dataset : datasets) {
    std::map<uint64_t, uint32_t> by_id{{0, 0}};
    pb::DictionaryPlace place;
    place.set_source(source);
    for (const std::string_view dictionary : dataset->dictionaries()) {
      const auto [known, fresh] = by_bytes.try_emplace(dictionary, places_.size() + 1);
      place.set_size(dictionary.size());
      if (fresh) places_.push_back(place);
      by_id[DictionaryId(dictionary)] = known->second;
      place.set_index(place.index() + 1);
    }
    pb::Coding once;
    for (const pb::Block& block : dataset->items()) {
      AppendRange(once, block.digest().records(), by_id.at(block.dictionary()));
    }
    for (uint64_t left = AppearancesMax(RepeatOf(mix, source++)); left > 0; --left) {
      for (uint64_t begin = 0; const uint64_t end : once.ends()) {
        AppendRange(coding_, end - begin, DictionaryOf(once, begin));
        begin = end;
      }
    }
  }
}

void JobCoding::AddTo(pb::Epoch& epoch) const {
  if (places_.empty()) return;
  *epoch.mutable_coding() = coding_;
  epoch.mutable_dictionary_places()->Add(places_.begin(), places_.end());
}

void JobCoding::AddTo(pb::ExchangeJob& job) const {
  uint64_t begin = 0;
  for (const uint64_t end : coding_.ends()) {
    AppendRange(*job.mutable_coding(), end - begin, std::min(DictionaryOf(coding_, begin), 1U));
    begin = end;
  }
}

void EmbedDictionaries(std::span<const std::shared_ptr<const PackedDataset>> datasets,
                       pb::Epoch& epoch) {
  for (const pb::DictionaryPlace& place : epoch.dictionary_places()) {
    epoch.add_dictionaries(std::string(datasets[place.source()]->dictionaries().at(place.index())));
  }
  epoch.clear_dictionary_places();
}

}  // namespace eshuf
