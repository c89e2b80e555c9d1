#include "cluster/coordinator/catalog/quota.h"

#include <algorithm>
#include <optional>
#include <set>
#include <span>
#include <sstream>
#include <tuple>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/catalog/jobs.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/loads.h"
#include "cluster/protocol/ids.h"
#include "runtime/base/bytes.h"

namespace eshuf {

uint64_t StoredBytes(const pb::DatasetContents& contents) {
  return contents.in_place() ? contents.bytes_not_in_place() : contents.bytes();
}

void AddToTally(const pb::PartRecord& part, pb::PartTally& tally) {
  tally.set_parts(tally.parts() + 1);
  tally.set_stored_bytes(tally.stored_bytes() + StoredBytes(part.contents()));
}

// An upload only gains parts, so a tally of as many parts is one of the same parts.
Task<pb::PartTally> TallyParts(MetaStore& meta, pb::DatasetRecord upload) {
  const std::string prefix = keys::Under(keys::kParts, upload.id());
  if ((co_await meta.Glimpse(prefix)).count == upload.tally().parts()) co_return upload.tally();
  const auto parts = co_await ListRecords<pb::PartRecord>(meta, prefix);
  pb::PartTally tally;
  for (const auto& part : parts) AddToTally(part.record, tally);
  co_return tally;
}

namespace {

// By one transaction.
constexpr size_t kLoadsEndedMax = MetaTransaction::kOperationsMax - (2 * kBatchEntries);

// Which loads a sum counts.
struct LoadView {
  std::optional<Load> asker;
  // A killed load is listed for a while after another has recorded its part. Telling that takes a
  // listing of the parts, so a sum that may be too high comes first.
  bool exact = true;
  Allowance* allowance = nullptr;  // Is told of the loads.
};

// A part that is sent twice counts once.
uint64_t BytesOfPart(std::span<const ListedLoad> loads) {
  return loads.empty() ? 0 : std::ranges::max(loads, {}, &ListedLoad::bytes_sent).bytes_sent;
}

// Adds up teams' usage: first that of the datasets, and then that of the jobs.
class UsageSum {
 public:
  void Add(const pb::DatasetRecord& dataset) {
    if (dataset.state() == pb::DatasetRecord::REMOVED) {
      removed_[dataset.id()] = StoredBytes(dataset.contents());
    } else if (dataset.state() == pb::DatasetRecord::UPLOADING) {
      uploads_.emplace(dataset.id(), dataset);
    } else {
      usages_[dataset.team()].stored_bytes += StoredBytes(dataset.contents());
    }
  }

  void Add(const pb::JobRecord& job) {
    Usage& usage = usages_[job.team()];
    if (IsActive(job)) ++usage.jobs;
    if (IsAborted(job)) return;
    usage.stored_bytes += job.bytes();
    for (const pb::JobRecord::Input& input : job.datasets()) {
      if (removed_.contains(input.id()) && kept_.emplace(job.team(), input.id()).second) {
        usage.stored_bytes += removed_[input.id()];
      }
    }
  }

  // With the uploads of one team, or of all if `team` is empty. Parts are counted before loads, so
  // that one that is recorded meanwhile does not count twice.
  Task<std::map<std::string, Usage>> Total(MetaStore& meta, std::string team, LoadView view = {}) {
    std::erase_if(uploads_, [&](auto& one) { return !team.empty() && one.second.team() != team; });
    if (uploads_.empty()) co_return std::move(usages_);
    for (const auto& [id, upload] : uploads_) {
      const pb::PartTally tally = co_await TallyParts(meta, upload);
      usages_[upload.team()].stored_bytes += tally.stored_bytes();
    }
    for (auto& [place, loads] : co_await LoadsByPart(meta, view.exact)) {
      const auto uncounted = std::ranges::partition(
          loads, [&](const ListedLoad& one) { return Counts(one.load, view.asker); });
      const uint64_t bytes = BytesOfPart({loads.begin(), uncounted.begin()});
      Usage& usage = usages_[uploads_.at(std::get<OwnerId>(place)).team()];
      usage.stored_bytes += bytes;
      usage.loading_bytes += bytes;
      if (!view.asker || !uploads_.contains(view.asker->upload) || place == PlaceOf(*view.asker)) {
        continue;
      }
      const Load& load = loads.front().load;
      if (load.upload == view.asker->upload) view.allowance->counted[load.part] = bytes;
      for (ListedLoad& one : uncounted) one.bytes_sent -= std::min(one.bytes_sent, bytes);
      if (!uncounted.empty())
        view.allowance->later.emplace_back(uncounted.begin(), uncounted.end());
    }
    co_return std::move(usages_);
  }

 private:
  using Place = std::tuple<int64_t, OwnerId, uint32_t>;

  [[nodiscard]] Place PlaceOf(const Load& load) const {
    return {uploads_.at(load.upload).created(), load.upload, load.part};
  }

  Task<std::map<Place, std::vector<ListedLoad>>> LoadsByPart(MetaStore& meta, bool exact) const {
    std::map<Place, std::vector<ListedLoad>> parts;
    std::set<OwnerId> uploads;
    for (ListedLoad& listed : co_await ListLoads(meta)) {
      if (listed.bytes_sent == 0 || !uploads_.contains(listed.load.upload)) continue;
      if (exact) uploads.insert(listed.load.upload);
      const Place place = PlaceOf(listed.load);
      parts[place].push_back(std::move(listed));
    }
    for (const OwnerId id : uploads) {
      const MetaListing recorded = co_await meta.List(keys::Under(keys::kParts, id), 0);
      for (const MetaEntry& part : recorded.entries) {
        parts.erase(PlaceOf({.upload = id, .part = static_cast<uint32_t>(StoredId(part.key))}));
      }
    }
    co_return parts;
  }

  [[nodiscard]] bool Counts(const Load& load, const std::optional<Load>& asker) const {
    if (!asker || !uploads_.contains(asker->upload)) return true;
    return load.paused() ? PlaceOf(load) != PlaceOf(*asker) : PlaceOf(load) < PlaceOf(*asker);
  }

  std::map<std::string, Usage> usages_;
  std::map<OwnerId, pb::DatasetRecord> uploads_;
  std::map<uint64_t, uint64_t> removed_;  // By id: the bytes of those that only jobs keep.
  std::set<std::pair<std::string, uint64_t>> kept_;  // Team and dataset.
};

std::optional<Error> Refusal(const pb::TeamRecord& team, Usage usage, Usage more) {
  if (team.stored_bytes_max() != 0 &&
      usage.stored_bytes + more.stored_bytes > team.stored_bytes_max()) {
    const std::string loads = fmt::format(
        ". Its unfinished loads have sent {}; one that was killed counts for up to six hours, or "
        "until `eshuf dataset rm`",
        FormatSize(usage.loading_bytes));
    return Error(ErrorKind::kExhausted,
                 "team {} stores {}, and {} more would pass its quota of {}: remove old epochs or "
                 "datasets{}",
                 team.name(), FormatSize(usage.stored_bytes), FormatSize(more.stored_bytes),
                 FormatSize(team.stored_bytes_max()), usage.loading_bytes > 0 ? loads : "");
  }
  if (team.jobs_max() != 0 && more.jobs != 0 && usage.jobs + more.jobs > team.jobs_max()) {
    return Error(ErrorKind::kExhausted, "team {} is at its quota of {} queued or running jobs",
                 team.name(), team.jobs_max());
  }
  return std::nullopt;
}

Task<MetaEntry> LastGrowth(MetaStore& meta, const pb::TeamRecord& team) {
  const std::string key = keys::Of(keys::kQuotas, team.name());
  co_return (co_await meta.Get(key)).value_or(MetaEntry{.key = key});
}

Task<Usage> Measure(MetaStore& meta, std::string team, LoadView view) {
  UsageSum sum;
  for (const auto& one : co_await ListRecords<pb::DatasetRecord>(meta, keys::Of(keys::kDatasets))) {
    sum.Add(one.record);
  }
  for (const auto& one :
       co_await ListRecords<pb::JobRecord>(meta, keys::Under(keys::kJobs, team))) {
    sum.Add(one.record);
  }
  co_return (co_await sum.Total(meta, team, view))[team];
}

Task<Usage> RequireRoom(MetaStore& meta, const pb::TeamRecord& team, Usage more,
                        LoadView view = {}) {
  for (view.exact = false;; view.exact = true) {
    if (view.allowance != nullptr) *view.allowance = {};
    const Usage usage = co_await Measure(meta, team.name(), view);
    if (const std::optional<Error> refusal = Refusal(team, usage, more)) {
      if (view.exact || usage.loading_bytes == 0) throw Error(*refusal);
      continue;
    }
    if (view.exact || view.allowance == nullptr) co_return usage;
    Usage all = usage;
    for (const std::vector<ListedLoad>& part : view.allowance->later)
      all.stored_bytes += BytesOfPart(part);
    if (!Refusal(team, all, more)) co_return usage;
  }
}

MetaTransaction Guard(const MetaEntry& last_growth, std::string note) {
  return {.conditions = {{last_growth.key, last_growth.revision}},
          .puts = {{last_growth.key, std::move(note)}}};
}

}  // namespace

Task<Usage> MeasureUsage(MetaStore& meta, std::string team) {
  return Measure(meta, std::move(team), {});
}

Task<std::map<std::string, Usage>> MeasureUsageOfAll(Catalog& catalog) {
  UsageSum sum;
  for (const auto& [key, dataset] : *co_await catalog.all_datasets.Read()) sum.Add(dataset.record);
  for (const auto& [key, job] : *co_await catalog.all_jobs.Read()) sum.Add(job.record);
  co_return co_await sum.Total(catalog.meta, "");
}

Task<Allowance> CheckQuota(MetaStore& meta, pb::TeamRecord team, Usage more,
                           std::optional<Load> load) {
  if (!HasQuota(team)) co_return Allowance{};
  const MetaEntry last_growth = co_await LastGrowth(meta, team);
  Allowance allowance;
  const LoadView view{.asker = load, .allowance = &allowance};
  const Usage usage = co_await RequireRoom(meta, team, more, view);
  allowance.guard = Guard(last_growth, "");
  if (team.stored_bytes_max() != 0) {
    allowance.spare_bytes = team.stored_bytes_max() - usage.stored_bytes - more.stored_bytes;
  }
  co_return allowance;
}

void EndLoadsWithoutRoom(Allowance& allowance, OwnerId upload, const std::set<uint32_t>& recorded) {
  for (const uint32_t part : recorded) allowance.spare_bytes += allowance.counted[part];
  for (const std::vector<ListedLoad>& part : allowance.later) {
    if (part.front().load.upload == upload && recorded.contains(part.front().load.part)) continue;
    uint64_t fitting_bytes = 0;
    for (const ListedLoad& one : part) {
      if (one.bytes_sent <= allowance.spare_bytes) {
        fitting_bytes = std::max(fitting_bytes, one.bytes_sent);
      } else if (allowance.guard.deletes.size() < kLoadsEndedMax) {
        allowance.guard.deletes.push_back(one.fence.key);
      }
    }
    allowance.spare_bytes -= fitting_bytes;
  }
}

// Usage falls without a change to the note, so the note can only allow, and never refuse.
Task<MetaTransaction> CheckQuotaForJob(MetaStore& meta, pb::TeamRecord team, Usage more,
                                       int64_t unix_seconds) {
  if (!HasQuota(team)) co_return MetaTransaction();
  const MetaEntry last_growth = co_await LastGrowth(meta, team);
  int64_t measured = 0;
  Usage usage;
  std::istringstream note(last_growth.value);
  note >> measured >> usage.stored_bytes >> usage.jobs;
  if (!note || measured != unix_seconds || Refusal(team, usage, more)) {
    usage = co_await RequireRoom(meta, team, more);
  }
  co_return Guard(last_growth,
                  fmt::format("{} {} {}", unix_seconds, usage.stored_bytes + more.stored_bytes,
                              usage.jobs + more.jobs));
}

}  // namespace eshuf
