#include "cluster/coordinator/catalog/quota.h"

#include <sstream>
#include <utility>

#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/catalog/keys.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

std::optional<Error> Refusal(const pb::TeamRecord& team, Usage usage, Usage more) {
  if (team.stored_bytes_max() != 0 &&
      usage.stored_bytes + more.stored_bytes > team.stored_bytes_max()) {
    return QuotaPassed(team, usage, more.stored_bytes);
  }
  if (team.jobs_max() != 0 && more.jobs != 0 && usage.jobs + more.jobs > team.jobs_max()) {
    return Error(ErrorKind::kExhausted, "team {} is at its quota of {} queued or running jobs",
                 team.name(), team.jobs_max());
  }
  return std::nullopt;
}

}  // namespace

Task<QuotaCount> QuotaCount::Read(MetaStore& meta, std::string team, int64_t unix_seconds) {
  const std::string key = keys::Of(keys::kQuotas, team);
  QuotaCount count;
  count.entry_ = (co_await meta.Get(key)).value_or(MetaEntry{.key = key});
  count.unix_seconds_ = unix_seconds;
  int64_t recounted = 0;
  Usage usage;
  std::istringstream text(count.entry_.value);
  text >> recounted >> usage.stored_bytes >> usage.jobs;
  if (text && recounted == unix_seconds) count.usage_ = usage;
  co_return count;
}

MetaTransaction QuotaCount::Guard(std::optional<Usage> usage) const {
  std::string text;
  if (usage) text = fmt::format("{} {} {}", unix_seconds_, usage->stored_bytes, usage->jobs);
  return {.conditions = {{entry_.key, entry_.revision}}, .puts = {{entry_.key, std::move(text)}}};
}

Task<Usage> MeasureUsage(Catalog& catalog, std::string team) {
  co_return (co_await catalog.accounts.Read(std::move(team))).Total();
}

Task<std::map<std::string, Usage>> MeasureUsageOfAll(Catalog& catalog) {
  return catalog.accounts.MeasureAll(catalog.all_jobs);
}

Task<MetaTransaction> CheckQuota(Catalog& catalog, pb::TeamRecord team, Usage more,
                                 int64_t unix_seconds) {
  if (!HasQuota(team)) co_return MetaTransaction();
  const QuotaCount count = co_await QuotaCount::Read(catalog.meta, team.name(), unix_seconds);
  Usage usage = count.usage().value_or(Usage());
  if (!count.usage() || Refusal(team, usage, more)) {
    usage = co_await MeasureUsage(catalog, team.name());
    if (const std::optional<Error> refusal = Refusal(team, usage, more)) throw Error(*refusal);
  }
  usage.stored_bytes += more.stored_bytes;
  usage.jobs += more.jobs;
  co_return count.Guard(usage);
}

Error QuotaPassed(const pb::TeamRecord& team, Usage usage, uint64_t more_bytes) {
  const std::string loads = fmt::format(
      ". Its unfinished loads have sent {}; one that was killed counts for up to six hours, or "
      "until `eshuf dataset rm`",
      FormatSize(usage.loading_bytes));
  return {ErrorKind::kExhausted,
          "team {} stores {}, and {} more would pass its quota of {}: remove old epochs or "
          "datasets{}",
          team.name(),
          FormatSize(usage.stored_bytes),
          FormatSize(more_bytes),
          FormatSize(team.stored_bytes_max()),
          usage.loading_bytes > 0 ? loads : ""};
}

}  // namespace eshuf
