#include "cluster/coordinator/catalog/jobs.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <ranges>
#include <set>

#include "cluster/coordinator/catalog/answers.h"
#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/catalog/due_series.h"
#include "cluster/coordinator/catalog/fenced_store.h"
#include "cluster/coordinator/catalog/grants.h"
#include "cluster/coordinator/catalog/job_slots.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/record_table.h"
#include "cluster/coordinator/catalog/teams.h"
#include "cluster/coordinator/catalog/tokens.h"
#include "records/order/mix_json.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

using Record = pb::JobRecord;

// An epoch that is further back in its chain is not removed by `keep_last`.
constexpr int kAncestorsMax = 1000;

std::string RecordKey(const Record& job) { return keys::Of(keys::kJobs, job.team(), job.id()); }

std::string ShortHash(std::string_view text) { return Hex(Sha256(text).substr(0, 16)); }

std::string TeamAndInputs(const Record& job) {
  std::string text = job.team() + ':';
  for (const Record::Input& input : job.datasets()) text += IdText(input.id());
  return text;
}

// Empty without a mixture.
std::string MixText(const Record& job) {
  if (!job.has_mix()) return "";
  std::string text = fmt::format("/mix,{},{}", job.mix().holdout(), job.mix().only_holdout());
  for (const pb::Mixture::Source& source : job.mix().sources()) {
    text += fmt::format(",{}", source.repeat() - source.given());
    text += source.has_excluded() ? '-' + Hex(source.excluded().sha256()) : "";
  }
  if (!job.mix().holdout_column().empty()) text += "/column," + Hex(job.mix().holdout_column());
  return job.mix().holdout_by_content() ? text + "/content" : text;
}

std::string StartsText(const Record& job) {
  std::string text;
  for (const pb::Mixture::Source& source : job.mix().sources()) {
    if (source.has_start()) text += fmt::format("/from,{}", source.start());
    if (!source.stops().empty()) text += SourceJson(source);
  }
  std::set<uint64_t> resting;
  for (const pb::Mixture::Source& source : job.mix().resting()) {
    text += fmt::format("/rests,{}{}", source.fingerprint(), SourceJson(source));
    resting.insert(source.fingerprint());
  }
  // A run that has renamed a source needs a job that knows so. Those of 0.4.0 name no resting one.
  for (const pb::Mixture::EarlierName& earlier : job.mix().earlier_names()) {
    if (!resting.contains(earlier.fingerprint())) text += "/was," + earlier.name();
  }
  return text;
}

std::string RequestKey(const Record& job) {
  return keys::Of(
      keys::kRequests,
      ShortHash(fmt::format("{}{}{}{}:{}:{}:{}:{}:{}", TeamAndInputs(job),
                            MixText(job) + StartsText(job), job.no_spare() ? "/no-spare" : "",
                            HasNamedRun(job) ? "/run," + ShortHash(job.run()) : "", job.epoch(),
                            job.default_shards() ? 0 : job.shards(), job.expire_after_seconds(),
                            job.keep_last(), job.seed())));
}

// Up to 0.5.0 a run had no name, and was the jobs with the same datasets, mixture and seed. Before
// stored format 3, all runs on the same datasets shared one prefix.
std::string OldSeriesPrefix(const Record& job) {
  return keys::Under(keys::kSeries, ShortHash(fmt::format("{}{}:{}", TeamAndInputs(job),
                                                          MixText(job), job.seed())));
}

// The jobs of one training run that have `keep_last`.
std::string SeriesPrefix(const Record& job) {
  if (job.run().empty()) return OldSeriesPrefix(job);
  return keys::Under(keys::kSeries, ShortHash(fmt::format("{}/{}", job.team(), job.run())));
}

// Where the jobs are that this one counts against. A run that began before an upgrade goes on
// under its default name.
std::set<std::string> PrefixesOfRun(const Record& job) {
  if (HasNamedRun(job)) return {SeriesPrefix(job)};
  return {SeriesPrefix(job), OldSeriesPrefix(job)};
}

Task<std::vector<MetaEntry>> ListSeries(MetaStore& meta, std::set<std::string> prefixes) {
  std::vector<MetaEntry> entries;
  for (const std::string& prefix : prefixes) {
    MetaListing listing = co_await meta.List(prefix, 0);
    std::ranges::move(listing.entries, std::back_inserter(entries));
  }
  co_return entries;
}

uint64_t NextRank(const std::vector<MetaEntry>& entries) {
  uint64_t rank = 1;
  for (const MetaEntry& entry : entries) rank = std::max(rank, StoredId(entry.value) + 1);
  return rank;
}

Task<std::vector<StoredJob>> CommittedAmong(Jobs& jobs, std::string team,
                                            std::vector<MetaEntry> entries) {
  std::vector<StoredJob> committed;
  for (const MetaEntry& entry : entries) {
    std::optional<StoredJob> job = co_await jobs.Get(team, JobId(StoredId(entry.key)));
    if (job && job->record.state() == Record::COMMITTED) committed.push_back(*std::move(job));
  }
  co_return committed;
}

// A job that goes on after another also descends from that one's ancestors.
Task<> AddAncestors(Jobs& jobs, Record& job) {
  if (job.ancestors_size() != 1) co_return;
  const StoredJob parent = (co_await jobs.Get(JobId(job.ancestors(0)))).value_or(StoredJob());
  for (const uint64_t id : parent->ancestors() | std::views::take(kAncestorsMax)) {
    job.add_ancestors(id);
  }
}

bool HaveSameInput(const Record& one, const Record& other) {
  if (one.input() != 0 && other.input() != 0) return one.input() == other.input();
  const auto exclusions = [](const Record& job) {
    std::string text;
    for (int index = 0; const pb::Mixture::Source& source : job.mix().sources()) {
      if (source.has_excluded()) text += fmt::format("{}:{}", index, source.excluded().sha256());
      ++index;
    }
    return text;
  };
  return TeamAndInputs(one) == TeamAndInputs(other) && exclusions(one) == exclusions(other);
}

// Both jobs are of one series. Ablations, forks and runs on a replaced dataset share their default
// name, so under that name a job must have the other's records, or say that it goes on from them.
bool Continues(const Record& later, const Record& job) {
  return HasNamedRun(job) || HaveSameInput(later, job) ||
         std::ranges::count(later.continues(), job.input()) > 0;
}

// An epoch's successors are later in number, and were not submitted before it: a run that goes back
// to an earlier epoch needs that one too. The last of them says how many are kept. Under a default
// name, an epoch that went on after another succeeds only its ancestors and what they succeed.
bool IsSucceeded(const Record& job, const std::vector<StoredJob>& series) {
  std::multimap<uint64_t, const Record*> later;
  for (const StoredJob& other : series) {
    if (other->epoch() > job.epoch() && other->series_rank() >= job.series_rank())
      later.emplace(other->epoch(), &other.record);
  }
  // 0.5.0 promised that only its descendants would succeed such an epoch.
  const bool is_old_fork = job.run().empty() && !job.after_request().empty();
  std::set<uint64_t> ids{job.id()};
  std::vector<const Record*> inputs{&job};  // One job for each input of those.
  std::map<uint64_t, uint32_t> successors;
  for (const auto& [epoch, other] : later) {
    const bool may_continue = HasNamedRun(job) || (!is_old_fork && other->after_request().empty());
    const auto is_continued = [&](const Record* one) { return Continues(*other, *one); };
    const auto is_known = [&](uint64_t id) { return ids.contains(id); };
    if (!(may_continue && std::ranges::any_of(inputs | std::views::reverse, is_continued)) &&
        std::ranges::none_of(other->ancestors(), is_known)) {
      continue;
    }
    ids.insert(other->id());
    if (!HasNamedRun(job) && !HaveSameInput(*other, *inputs.back())) inputs.push_back(other);
    successors[epoch] = std::max(successors[epoch], other->keep_last());
  }
  return !successors.empty() && successors.size() >= successors.rbegin()->second;
}

// A job may name a dataset twice, but a transaction may not name a key twice.
std::set<std::string> UseKeys(const Record& job) {
  std::set<std::string> uses;
  for (const Record::Input& input : job.datasets()) {
    uses.insert(keys::Of(keys::kUses, input.id(), job.id()));
  }
  return uses;
}

void AddEndOfRequest(const Record& job, MetaTransaction& transaction) {
  transaction.deletes.push_back(RequestKey(job));
  transaction.deletes.push_back(keys::Of(SeriesPrefix(job), job.id()));
}

void AddLettingGo(const Record& job, MetaTransaction& transaction) {
  for (const std::string& use : UseKeys(job)) transaction.deletes.push_back(use);
  Owners::Finish(OwnerId(job.id()), transaction);
}

// After its end. 0 for ever.
int64_t SecondsKept(const Record& job) {
  constexpr int64_t kAbortedKeptSeconds = 24 * 3600;  // So that users can ask why it failed.
  if (job.keeps_blobs()) return 0;
  return IsAborted(job) ? kAbortedKeptSeconds : static_cast<int64_t>(job.expire_after_seconds());
}

void AddRecord(const Record& job, MetaTransaction& transaction) {
  transaction.puts.push_back({RecordKey(job), Encode(job)});
  if (IsActive(job)) {
    transaction.puts.push_back({keys::Of(keys::kActive, job.id()), Encode(InBrief(job))});
  } else {
    transaction.deletes.push_back(keys::Of(keys::kActive, job.id()));
  }
  if (!IsActive(job) && (SecondsKept(job) != 0 || job.expires() != 0)) {
    const int64_t expires = job.expires() != 0 ? job.expires() : kExpiryUnset;
    transaction.puts.push_back({keys::Of(keys::kExpiries, job.id()), IdText(expires)});
  }
  if (job.keep_last() != 0 && !IsAborted(job)) {
    transaction.puts.push_back({keys::Of(SeriesPrefix(job), job.id()), IdText(job.series_rank())});
    if (job.state() == Record::COMMITTED) NoteSeriesDue(SeriesPrefix(job), job.id(), transaction);
  }
}

Task<> DeleteIfUnchanged(MetaStore& meta, MetaEntry entry) {
  MetaTransaction deletion{.conditions = {{entry.key, entry.revision}}, .deletes = {entry.key}};
  co_await meta.Commit(std::move(deletion));
}

}  // namespace

void SetExpiry(Record& job, int64_t unix_seconds) {
  if (SecondsKept(job) != 0) job.set_expires(unix_seconds + SecondsKept(job));
}

std::string_view StateName(const Record& job) {
  constexpr std::array kNames = {"queued", "running", "committed", "failed", "cancelled"};
  // To users, a job that gave way has started, and waits for disk space.
  const bool waits_again = job.state() == Record::QUEUED && job.gave_way() > 0;
  return kNames.at(waits_again ? Record::RUNNING : job.state());
}

std::string HashOfEnd(JobId job) { return HashOfToken("end-of:" + IdText(job)); }

Event JobEvent(Actor by, const Record& job, std::string_view verb, std::string_view why) {
  std::string detail = why.empty() ? "" : fmt::format("{}; ", why);
  detail += fmt::format("epoch {}, seed {}, of", job.epoch(), job.seed());
  for (const Record::Input& input : job.datasets()) detail += ' ' + input.name();
  return {.by = std::move(by),
          .team = job.team(),
          .action = fmt::format("job.{}", verb),
          .subject = IdText(job.id()),
          .detail = std::move(detail)};
}

Record InBrief(Record job) {
  job.clear_datasets();
  job.clear_seed();
  job.clear_run();
  job.clear_continues();
  job.clear_mix();
  job.clear_list_pieces();
  job.clear_ancestors();
  job.clear_later_submitters();
  job.clear_shared_with();
  job.clear_grants();
  return job;
}

Task<std::optional<StoredJob>> Jobs::Get(JobId id) {
  const std::optional<MetaEntry> team = co_await meta_->Get(keys::Of(keys::kJobTeams, id));
  if (!team) co_return std::nullopt;
  co_return co_await Get(team->value, id);
}

Task<std::optional<StoredJob>> Jobs::Get(const std::string& team, JobId id) {
  return ReadRecord<Record>(*meta_, keys::Of(keys::kJobs, team, id));
}

Task<StoredJob> Jobs::Find(const Principal& caller, std::string id) {
  std::optional<StoredJob> job;
  if (const std::optional<uint64_t> number = ParseId(id)) {
    job = co_await Get(caller.team.name(), JobId(*number));
    if (!job) job = co_await Get(JobId(*number));
  }
  if (!job) co_await RequireNoRestore(*meta_);
  if (!job || !caller.Sees(job->record)) throw Error(ErrorKind::kNotFound, "no job {}", id);
  co_return std::move(*job);
}

Task<StoredJob> Jobs::FindCommitted(const Principal& caller, std::string id) {
  StoredJob job = co_await Find(caller, id);
  if (job->state() != Record::COMMITTED) {
    throw Error(ErrorKind::kConflict, "job {} is not committed: its state is {}", id,
                StateName(job.record));
  }
  co_return job;
}

Task<std::optional<StoredJob>> Jobs::FindSame(const Record& request) {
  const std::optional<MetaEntry> id = co_await meta_->Get(RequestKey(request));
  if (!id) co_return std::nullopt;
  std::optional<StoredJob> job = co_await Get(request.team(), JobId(StoredId(id->value)));
  if (job && !IsAborted(job->record)) co_return job;
  // During an upgrade, an older coordinator may have ended the job without knowing this key.
  co_await DeleteIfUnchanged(*meta_, *id);
  co_return std::nullopt;
}

Task<std::vector<StoredJob>> Jobs::List(const std::string& team) {
  return ListRecords<Record>(*meta_,
                             team.empty() ? keys::Of(keys::kJobs) : keys::Under(keys::kJobs, team));
}

Task<std::optional<StoredJob>> Jobs::Create(Record& job, const std::vector<StoredDataset>& inputs,
                                            MetaTransaction transaction) {
  co_await AddAncestors(*this, job);
  if (job.keep_last() != 0) {
    job.set_series_rank(NextRank(co_await ListSeries(*meta_, PrefixesOfRun(job))));
  }
  transaction.conditions.push_back({RequestKey(job), 0});
  for (const StoredDataset& input : inputs) {
    transaction.conditions.push_back({keys::Of(keys::kDatasets, input->id()), input.revision});
  }
  const auto make = [this, &job, &transaction](OwnerId id) {
    job.set_id(id);
    const Actor by{.team = job.team(), .token_id = job.submitter()};
    MetaTransaction whole = events_->Note(JobEvent(by, job, "submitted"), transaction);
    AddRecord(job, whole);
    FillJobSlot(id, whole);
    AddAnswer(fmt::format(R"({{"job":"{}"}})", IdText(id)), whole);
    whole.puts.push_back({keys::Of(keys::kJobTeams, id), job.team()});
    whole.puts.push_back({RequestKey(job), IdText(id)});
    for (const std::string& use : UseKeys(job)) whole.puts.push_back({use, ""});
    return whole;
  };
  const std::optional<int64_t> revision = co_await owners_->Create(make);
  if (!revision) co_return std::nullopt;
  co_return StoredJob{job, *revision};
}

Task<std::optional<StoredJob>> Jobs::Update(StoredJob changed, MetaTransaction transaction) {
  transaction.conditions.push_back({RecordKey(changed.record), changed.revision});
  // Only the change that aborts it may let go: afterwards its request may name another job.
  if (Record& job = changed.record; IsAborted(job) && !job.keeps_blobs() &&
                                    co_await meta_->Get(keys::Of(keys::kLive, job.id()))) {
    AddEndOfRequest(job, transaction);
    if (job.state() == Record::FAILED && co_await owners_->IsRestored(OwnerId(job.id()))) {
      job.set_keeps_blobs(true);
      job.clear_expires();
      job.mutable_error()->append(
          "; a later backup may have this job as committed, so its data stays until `eshuf rm`");
    } else {
      AddLettingGo(job, transaction);
    }
  }
  AddRecord(changed.record, transaction);
  const std::optional<int64_t> revision = co_await meta_->Commit(std::move(transaction));
  if (!revision) co_return std::nullopt;
  co_return StoredJob{std::move(changed.record), *revision};
}

Task<bool> Jobs::UpdateAll(std::span<StoredJob> changed, MetaTransaction transaction) {
  for (const StoredJob& job : changed) {
    CHECK(IsActive(job.record));
    transaction.conditions.push_back({RecordKey(job.record), job.revision});
    AddRecord(job.record, transaction);
  }
  const std::optional<int64_t> revision = co_await meta_->Commit(std::move(transaction));
  for (StoredJob& job : changed) job.revision = revision.value_or(job.revision);
  co_return revision.has_value();
}

Task<bool> Jobs::Replace(StoredJob changed, MetaTransaction note) {
  co_return (co_await Update(std::move(changed), std::move(note))).has_value();
}

Task<bool> Jobs::Remove(StoredJob job, Actor by, std::string why) {
  MetaTransaction transaction{
      .conditions = {{RecordKey(job.record), job.revision}},
      .deletes = {keys::Of(keys::kJobTeams, job->id()), keys::Of(keys::kActive, job->id()),
                  keys::Of(keys::kExpiries, job->id())}};
  transaction.puts = SetGrants(job.record, {}, 0).puts;
  // One that has expired would do so again.
  if (IsAborted(job.record) && why.empty()) {
    transaction.puts.push_back(Revocation(HashOfEnd(JobId(job->id()))));
  }
  AddDeletion(RecordKey(job.record), job->id(), transaction);
  if (!IsAborted(job.record)) AddEndOfRequest(job.record, transaction);
  if (!IsAborted(job.record) || job->keeps_blobs()) AddLettingGo(job.record, transaction);
  transaction =
      events_->Note(JobEvent(std::move(by), job.record, "removed", why), std::move(transaction));
  AddAnswer(fmt::format(R"({{"job":"{}","removed":true}})", IdText(job->id())), transaction);
  co_return (co_await meta_->Commit(std::move(transaction))).has_value();
}

Task<Jobs::FreedRoom> Jobs::RoomFreedBy(Record job) {
  FreedRoom room;
  if (job.keep_last() == 0) co_return room;
  const std::vector<MetaEntry> listed = co_await ListSeries(*meta_, PrefixesOfRun(job));
  const std::vector<StoredJob> before = co_await CommittedAmong(*this, job.team(), listed);
  std::map<uint64_t, MetaEntry> entries;
  for (const MetaEntry& entry : listed) entries[StoredId(entry.key)] = entry;
  std::vector<StoredJob> after = before;
  after.push_back(StoredJob{job});
  for (const StoredJob& one : before) {
    if (IsSucceeded(one.record, before) || !IsSucceeded(one.record, after)) continue;
    const MetaEntry& entry = entries.at(one->id());
    room.bytes += one->bytes();
    room.claim.conditions.push_back({entry.key, entry.revision});
    room.claim.puts.push_back({entry.key, entry.value});
    if (room.claim.puts.size() == kBatchEntries / 2) break;
  }
  co_return room;
}

Task<Jobs::Replaced> Jobs::ReplacedBy(Record job) {
  const std::vector<MetaEntry> listed = co_await ListSeries(*meta_, PrefixesOfRun(job));
  if (std::optional<StoredJob> same = co_await FindSame(job)) {
    job = std::move(same->record);
  } else {
    co_await AddAncestors(*this, job);
    job.set_series_rank(NextRank(listed));
  }
  const std::vector<StoredJob> committed = co_await CommittedAmong(*this, job.team(), listed);
  std::vector<StoredJob> after = committed;
  after.push_back(StoredJob{job});
  Replaced replaced;
  for (const StoredJob& other : committed) {
    if (other->id() == job.id()) continue;
    if (IsSucceeded(other.record, after)) {
      replaced.older.emplace_back(other->id());
    } else if (other->epoch() == job.epoch() && MixText(other.record) != MixText(job) &&
               Continues(job, other.record)) {
      replaced.twins.emplace_back(other->id());
    }
  }
  co_return replaced;
}

Task<> Jobs::TrimSeries(std::string prefix, std::function<Task<>(JobId)> announce) {
  std::vector<StoredJob> committed;
  for (const MetaEntry& entry : (co_await meta_->List(prefix, 0)).entries) {
    std::optional<StoredJob> job = co_await Get(JobId(StoredId(entry.key)));
    if (!job || IsAborted(job->record)) {
      co_await DeleteIfUnchanged(*meta_, entry);  // As in FindSame.
    } else if (SeriesPrefix(job->record) != prefix) {
      MetaTransaction move{
          .puts = {{keys::Of(SeriesPrefix(job->record), job->record.id()), entry.value}},
          .deletes = {entry.key}};
      NoteSeriesDue(SeriesPrefix(job->record), job->record.id(), move);
      co_await meta_->Commit(std::move(move));
    } else if (job->record.state() == Record::COMMITTED) {
      committed.push_back(*std::move(job));
    }
  }
  if (committed.empty()) co_return;
  std::set<std::string> older;
  for (const StoredJob& job : committed) older.merge(PrefixesOfRun(job.record));
  older.erase(prefix);
  std::vector<MetaEntry> listed = co_await ListSeries(*meta_, std::move(older));
  for (StoredJob& job : co_await CommittedAmong(*this, committed[0]->team(), std::move(listed))) {
    committed.push_back(std::move(job));
  }
  for (const StoredJob& job : committed) {
    if (!IsSucceeded(job.record, committed) || co_await IsClosed(*meta_, job->team())) continue;
    if (!co_await Remove(job, Actor(), kBeyondKeepLast)) {
      throw Error(ErrorKind::kConflict, "job {} changed as it was to be removed",
                  IdText(job->id()));
    }
    if (announce) co_await announce(JobId(job->id()));
  }
}

StoredJob RequireCommitted(JobId id, std::optional<StoredJob> job) {
  if (!job) throw Error(ErrorKind::kNotFound, "there is no job {}", IdText(id));
  if (job->record.state() != pb::JobRecord::COMMITTED) {
    throw Error(ErrorKind::kConflict, "job {} is not committed", IdText(id));
  }
  return std::move(*job);
}

}  // namespace eshuf
