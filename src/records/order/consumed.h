// Where a run of whole epochs stands in its sources, whatever each epoch calls them. A client keeps
// this between epochs, so that no epoch depends on an earlier job.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "records/order/mix_request.h"

namespace eshuf {

class Consumed {
 public:
  // Reads an object of decimal strings by the sources' digests. Throws kInvalid.
  explicit Consumed(const nlohmann::json& json);

  [[nodiscard]] nlohmann::json Json() const;

  // For MixRequest::consumed. A source that the run has not had starts at 0.
  [[nodiscard]] std::vector<std::string> StartsOf(std::span<const MixSource> sources) const;

  // Counts an epoch that began at those starts. The sources of `mix` have their fingerprints.
  void Add(const pb::Mixture& mix);

 private:
  [[nodiscard]] uint64_t StartOf(uint64_t fingerprint) const;

  std::map<uint64_t, uint64_t> billionths_;  // By fingerprint.
};

}  // namespace eshuf
