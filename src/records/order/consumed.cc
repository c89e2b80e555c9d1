#include "records/order/consumed.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace eshuf {

Consumed::Consumed(const nlohmann::json& json) {
  for (const auto& [digest, value] : json.items()) {
    const std::optional<uint64_t> fingerprint = ParseWholeNumber(digest, 16);
    if (!fingerprint || !value.is_string()) {
      throw Error(ErrorKind::kInvalid,
                  "consumed must be a list with a number for each source, or the `consumed_after` "
                  "of a dry run");
    }
    billionths_[*fingerprint] = ParseBillionths(value, "consumed");
  }
}

nlohmann::json Consumed::Json() const {
  nlohmann::json json = nlohmann::json::object();
  for (const auto& [fingerprint, sum] : billionths_) {
    json[fmt::format("{:016x}", fingerprint)] = BillionthsText(sum);
  }
  return json;
}

uint64_t Consumed::StartOf(uint64_t fingerprint) const {
  const auto found = billionths_.find(fingerprint);
  return found == billionths_.end() ? 0 : found->second;
}

std::vector<std::string> Consumed::StartsOf(std::span<const MixSource> sources) const {
  std::vector<std::string> starts;
  for (const MixSource& source : sources) {
    starts.push_back(BillionthsText(StartOf(source.fingerprint)));
  }
  return starts;
}

// Sources with equal records start at one place, so the longest of them says where they end.
void Consumed::Add(const pb::Mixture& mix) {
  std::map<uint64_t, uint64_t> longest;
  for (const pb::Mixture::Source& source : mix.sources()) {
    uint64_t& repeat = longest[source.fingerprint()];
    repeat = std::max(repeat, source.repeat());
  }
  for (const auto& [fingerprint, repeat] : longest) billionths_[fingerprint] += repeat;
}

}  // namespace eshuf
