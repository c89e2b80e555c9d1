// What commands and the API say about an epoch's sources.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "records/order/mixture.pb.h"

namespace eshuf {

struct SourceAmount {
  std::string name;
  pb::Amount amount;  // In the epoch.
};

// An object with `sources`, and with `holdout`, `holdout_by` and `only_holdout` if records are held
// out. A `mix` without sources takes each once. `token_bytes` is 0 unless records are documents.
nlohmann::json ReportSources(const pb::Mixture& mix, uint64_t epoch,
                             std::span<const SourceAmount> sources, uint64_t token_bytes);

}  // namespace eshuf
