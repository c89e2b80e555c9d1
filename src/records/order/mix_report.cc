#include "records/order/mix_report.h"

#include <nlohmann/json.hpp>

#include "records/order/mixture.h"

namespace eshuf {
namespace {

double FromBillionths(__uint128_t billionths) { return static_cast<double>(billionths) / kBillion; }

}  // namespace

nlohmann::json ReportSources(const pb::Mixture& mix, uint64_t epoch,
                             std::span<const SourceAmount> sources, uint64_t token_bytes) {
  uint64_t bytes = 0;
  for (const SourceAmount& source : sources) bytes += source.amount.bytes();
  nlohmann::json report = {{"sources", nlohmann::json::array()}};
  for (size_t index = 0; const auto& [name, amount] : sources) {
    const __uint128_t start = StartOf(mix, index, epoch);
    const uint64_t repeat = NetRepeatOf(mix, index);
    const uint64_t share = bytes == 0 ? 0 : ShareStart(kBillion, amount.bytes(), bytes);
    report["sources"].push_back({{"name", name},
                                 {"start", FromBillionths(start)},
                                 {"repeat", FromBillionths(repeat)},
                                 {"records", amount.records()},
                                 {"bytes", amount.bytes()},
                                 {"share", FromBillionths(share)}});
    if (token_bytes > 0) report["sources"].back()["tokens"] = amount.bytes() / token_bytes;
    if (const auto at = static_cast<int>(index++);
        at < mix.sources_size() && mix.sources(at).has_excluded()) {
      report["sources"].back()["excluded"] = mix.sources(at).excluded().records();
    }
  }
  if (token_bytes > 0) report["tokens"] = bytes / token_bytes;
  if (HoldsOut(mix)) {
    report.update({{"holdout", FromBillionths(mix.holdout())},
                   {"holdout_by", HoldoutByOf(mix)},
                   {"only_holdout", mix.only_holdout()}});
  }
  return report;
}

}  // namespace eshuf
