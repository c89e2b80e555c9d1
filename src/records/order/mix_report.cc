#include "records/order/mix_report.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <optional>

#include "records/order/mixture.h"

namespace eshuf {
namespace {

double FromBillionths(__uint128_t billionths) { return static_cast<double>(billionths) / kBillion; }

// The likely count of the source's records, if the holdout has missed its size by over half, and
// by more than chance explains. Records with one key are drawn together, so that can happen.
std::optional<uint64_t> MissedCount(const pb::Mixture& mix, size_t source, uint64_t records) {
  if (!HoldsOut(mix) || !mix.holdout_by_content() || mix.sources().empty()) return std::nullopt;
  pb::Amount whole;
  whole.set_records(mix.sources(static_cast<int>(source)).records());
  const auto likely = static_cast<double>(LikelyAmount(mix, source, whole).records());
  const double share = FromBillionths(mix.holdout());
  const double held_out = mix.only_holdout() ? likely : likely * share / (1 - share);
  const double chance = 6 * std::sqrt(likely + 1);
  if (std::abs(static_cast<double>(records) - likely) <= std::max(held_out / 2, chance)) {
    return std::nullopt;
  }
  return static_cast<uint64_t>(likely);
}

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
    if (const std::optional<uint64_t> likely = MissedCount(mix, index, amount.records())) {
      report["sources"].back()["records_expected"] = *likely;
    }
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
