#include "cluster/coordinator/catalog/quota.h"

#include <algorithm>
#include <chrono>
#include <sstream>
#include <utility>

#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/catalog/keys.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr int kCountLifeForTimeTaken = 10;

// A count that claims to last longer is from a wrong clock.
constexpr auto kCountLifeMax = std::chrono::floor<std::chrono::seconds>(kRestartMax);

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

Task<QuotaCount> QuotaCount::Read(Host& host, MetaStore& meta, std::string team) {
  const std::string key = keys::Of(keys::kQuotas, team);
  QuotaCount count;
  count.host_ = &host;
  count.entry_ = (co_await meta.Get(key)).value_or(MetaEntry{.key = key});
  count.read_ = host.Now();
  Usage usage;
  std::istringstream text(count.entry_.value);
  text >> count.good_through_ >> usage.stored_bytes >> usage.jobs;
  const int64_t seconds_left = count.good_through_ - host.UnixSeconds();
  if (text && seconds_left >= 0 && seconds_left <= kCountLifeMax.count()) count.usage_ = usage;
  co_return count;
}

void QuotaCount::NoteRecount() {
  const Duration life = kCountLifeForTimeTaken * (host_->Now() - read_);
  good_through_ = host_->UnixSeconds() + (std::min<Duration>(life, kCountLifeMax) / 1s);
}

MetaTransaction QuotaCount::Guard(std::optional<Usage> usage) const {
  std::string text;
  if (usage) text = fmt::format("{} {} {}", good_through_, usage->stored_bytes, usage->jobs);
  return {.conditions = {{entry_.key, entry_.revision}}, .puts = {{entry_.key, std::move(text)}}};
}

Task<Usage> MeasureUsage(Catalog& catalog, std::string team) {
  co_return (co_await catalog.accounts.Read(std::move(team))).Total();
}

Task<std::map<std::string, Usage>> MeasureUsageOfAll(Catalog& catalog) {
  return catalog.accounts.MeasureAll(catalog.all_jobs);
}

Task<MetaTransaction> CheckQuota(Host& host, Catalog& catalog, pb::TeamRecord team, Usage more) {
  if (!HasQuota(team)) co_return MetaTransaction();
  QuotaCount count = co_await QuotaCount::Read(host, catalog.meta, team.name());
  Usage usage = count.usage().value_or(Usage());
  if (!count.usage() || Refusal(team, usage, more)) {
    usage = co_await MeasureUsage(catalog, team.name());
    if (const std::optional<Error> refusal = Refusal(team, usage, more)) throw Error(*refusal);
    count.NoteRecount();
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
