#include "cluster/coordinator/catalog/teams.h"

#include <algorithm>

#include "cluster/coordinator/catalog/closed_teams.h"
#include "cluster/coordinator/catalog/fenced_store.h"
#include "cluster/coordinator/catalog/grants.h"
#include "cluster/coordinator/catalog/job_slots.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/tokens.h"

namespace eshuf {
namespace {

constexpr size_t kRevokedAtOnce = 1000;

// Ends the shares for whose owner and reader `ends` holds. `prefix` holds records of this type.
// False if one of them, or the fence, changed meanwhile.
using ShareFilter = std::function<bool(const std::string& owner, const std::string& reader)>;

template <typename Record>
Task<bool> UnshareIn(MetaStore& meta, std::string_view prefix, const ShareFilter& ends,
                     const MetaTransaction& fence) {
  for (const MetaEntry& entry : (co_await meta.List(keys::Of(prefix), 0)).entries) {
    Record record = Decode<Record>(entry).record;
    std::vector<std::string> readers(record.shared_with().begin(), record.shared_with().end());
    if (std::erase_if(readers, std::bind_front(ends, record.team())) == 0) continue;
    MetaTransaction change = SetGrants(record, readers, 0);
    change.conditions = fence.conditions;
    change.conditions.push_back({entry.key, entry.revision});
    change.puts.push_back({entry.key, Encode(record)});
    if (!co_await meta.Commit(std::move(change))) co_return false;
  }
  co_return true;
}

// Ends what the team shares with others, and what they share with it.
Task<bool> UnshareAll(MetaStore& meta, const std::string& team, const MetaTransaction& fence) {
  const ShareFilter ends = [&](const std::string& owner, const std::string& reader) {
    return owner == team || reader == team;
  };
  if (!co_await UnshareIn<pb::DatasetRecord>(meta, keys::kDatasets, ends, fence)) co_return false;
  co_return co_await UnshareIn<pb::JobRecord>(meta, keys::kJobs, ends, fence);
}

Task<bool> HasData(MetaStore& meta, const std::string& team) {
  for (const std::string_view prefix : {keys::kNames, keys::kJobs}) {
    if ((co_await meta.Glimpse(keys::Under(prefix, team))).count > 0) co_return true;
  }
  co_return false;
}

// Their epochs are rebuilt from its files, which only this team's roots open.
Task<> RequireNoFilesInUse(MetaStore& meta, const pb::TeamRecord& team) {
  if (team.roots().empty()) co_return;
  for (const auto& one : co_await ListRecords<pb::DatasetRecord>(meta, keys::Of(keys::kDatasets))) {
    const pb::DatasetContents& contents = one->contents();
    if (one->team() != team.name() || !(contents.cached() || contents.in_place())) continue;
    const MetaGlimpse uses = co_await meta.Glimpse(keys::Under(keys::kUses, one->id()));
    if (!uses.first) continue;
    throw Error(ErrorKind::kConflict,
                "{} job(s) of other teams, such as {}, still rest on the files of the removed "
                "dataset {}/{}, which only this team's roots open: remove those jobs first",
                uses.count, IdText(StoredId(uses.first->key)), team.name(), one->name());
  }
}

std::string HashOfRemoval(const pb::TeamRecord& team) {
  return HashOfToken(fmt::format("team-end:{}:{}", team.name(), IdText(team.id())));
}

// All of the team but its tokens. False if a condition of `note` fails.
Task<bool> Erase(MetaStore& meta, pb::TeamRecord team, MetaTransaction note) {
  const std::string name = team.name();
  const MetaTransaction fence{.conditions = note.conditions};
  if (!co_await UnshareAll(meta, name, fence)) co_return false;
  MetaListing slots = co_await meta.List(keys::Under(kSlotKeys, name), 0);
  co_await DeleteEntries(meta, std::move(slots.entries));
  std::ranges::move(SetGrants(team, {}, 0).puts, std::back_inserter(note.puts));
  note.puts.push_back(Revocation(HashOfRemoval(team)));
  note.deletes = {keys::Of(keys::kTeams, name), keys::Of(keys::kQuotas, name),
                  keys::Of(keys::kClosed, name)};
  co_return (co_await meta.Commit(std::move(note))).has_value();
}

void AddReplacement(const StoredTeam& team, MetaTransaction& transaction) {
  const std::string key = keys::Of(keys::kTeams, team->name());
  transaction.conditions.push_back({key, team.revision});
  transaction.puts.push_back({key, Encode(team.record)});
}

bool EndsWithMaker(const pb::TokenRecord& token) {
  return !token.maker().empty() && token.maker() != kAdminTeam;
}

// 0.1.0 recorded no maker. Any of its tokens that can write may have made any read-only one.
bool MayHaveMade(const std::string& hash, const pb::TokenRecord& maker,
                 const pb::TokenRecord& token) {
  if (!token.maker().empty()) return token.maker() == hash;
  return token.read_only() && maker.maker().empty() && !maker.read_only();
}

// Is revoked when a token is kept past its maker, so that a restore knows.
std::string HashOfBond(std::string_view hash) {
  return HashOfToken(fmt::format("maker-of:{}", hash));
}

// Is revoked with the bond if the token thereby got all the time that was asked for.
std::string HashOfLimit(std::string_view hash) {
  return HashOfToken(fmt::format("limit-of:{}", hash));
}

// It gets the expiry that was asked for, but no more time than its keeper has, whose token expires
// at `keeper_expires`.
pb::TokenRecord Parted(pb::TokenRecord token, int64_t keeper_expires) {
  token.set_maker(std::string(kAdminTeam));
  if (!token.has_asked_expiry()) return token;
  const auto or_never = [](int64_t time) { return time == 0 ? INT64_MAX : time; };
  const int64_t end =
      std::max(token.expires(), std::min(or_never(token.asked_expiry()), or_never(keeper_expires)));
  token.set_expires(end == INT64_MAX ? 0 : end);
  token.clear_asked_expiry();
  return token;
}

// After a restore. Any other expiry that the token was given is lost, so it keeps its earlier one.
int64_t RememberedExpiry(const TokenTable& table, const std::string& hash,
                         const pb::TokenRecord& token) {
  return table.revoked().contains(HashOfLimit(hash)) ? 0 : token.expires();
}

Task<> PartFromMaker(MetaStore& meta, const std::string& hash, const MetaTransaction& fence,
                     int64_t keeper_expires) {
  const std::string key = keys::Of(keys::kTokens, hash);
  auto kept = co_await ReadRecord<pb::TokenRecord>(meta, key);
  if (!kept) co_return;
  const pb::TokenRecord before = std::exchange(kept->record, Parted(kept->record, keeper_expires));
  MetaTransaction keep{.conditions = fence.conditions,
                       .puts = {{key, Encode(kept->record)}, Revocation(HashOfBond(hash))}};
  if (before.has_asked_expiry() && kept->record.expires() == before.asked_expiry())
    keep.puts.push_back(Revocation(HashOfLimit(hash)));
  keep.conditions.push_back({key, kept->revision});
  co_await meta.Commit(std::move(keep));
}

}  // namespace

Task<> Teams::PartKeptTokensFromMakers() {
  const TokenTable::Tokens tokens = table_.Unrevoked();
  for (const auto& [hash, token] : tokens) {
    if (!EndsWithMaker(token) || !table_.revoked().contains(HashOfBond(hash))) continue;
    const MetaTransaction unfenced;
    co_await PartFromMaker(*meta_, hash, unfenced, RememberedExpiry(table_, hash, token));
  }
}

MetaTransaction::Put TokenEntry(std::string_view hash, const pb::TokenRecord& token) {
  return {keys::Of(keys::kTokens, hash), Encode(token)};
}

MetaTransaction::Put Revocation(std::string_view hash) { return TokenEntry(hash, {}); }

bool IsRevoked(const MetaEntry& token) { return Decode<pb::TokenRecord>(token)->team().empty(); }

std::string HashOfKeptJobs(std::string_view token_id) {
  return HashOfToken(fmt::format("jobs-of:{}", token_id));
}

Task<StoredTeam> Teams::Get(std::string name) {
  CheckName("team", name);
  const auto team = co_await ReadRecord<pb::TeamRecord>(*meta_, keys::Of(keys::kTeams, name));
  if (!team) throw Error(ErrorKind::kNotFound, "no team named {}", name);
  co_return *team;
}

Task<std::vector<StoredTeam>> Teams::List() {
  return ListRecords<pb::TeamRecord>(*meta_, keys::Of(keys::kTeams));
}

Task<bool> Teams::Put(StoredTeam team, MetaTransaction note) {
  CheckName("team", team->name());
  if (team->name() == kAdminTeam) co_return false;
  if (team.revision == 0 && co_await HasData(*meta_, team->name())) {
    if (co_await meta_->Get(keys::Of(keys::kTeams, team->name()))) co_return false;
    throw Error(ErrorKind::kConflict,
                "a restore has brought back datasets or jobs of the removed team {0}: remove them "
                "first, with `eshuf dataset rm {0}/NAME` and `eshuf rm`, or bring that team back "
                "with `eshuf team token {0}`",
                team->name());
  }
  AddReplacement(team, note);
  note.puts.push_back({keys::Of(keys::kQuotas, team->name()), ""});  // Its usage may be outdated.
  co_return (co_await meta_->Commit(std::move(note))).has_value();
}

Task<> Teams::Reinstate(StoredTeam team, MetaTransaction note) {
  CheckName("team", team->name());
  if (team->name() == kAdminTeam || !co_await HasData(*meta_, team->name())) co_return;
  AddReplacement(team, note);
  co_await meta_->Commit(std::move(note));
}

Task<> Teams::Remove(std::string name, MetaTransaction note) {
  for (bool done = false; !done;) done = co_await TryToRemove(co_await Get(name), note);
}

// A team adds data only while its token is unchanged, so it gains none once the tokens are revoked.
// A new token or share rewrites the team's record, so that this fails and is tried again.
Task<bool> Teams::TryToRemove(StoredTeam team, MetaTransaction note) {
  const std::string name = team->name();
  if (co_await HasData(*meta_, name)) {
    throw Error(ErrorKind::kConflict, "team {} still has datasets or jobs: remove them first",
                name);
  }
  co_await RequireNoFilesInUse(*meta_, team.record);
  note.conditions.push_back({keys::Of(keys::kTeams, name), team.revision});
  const MetaTransaction fence{.conditions = note.conditions};
  co_await RevokeTokensOf(name, fence);
  if (co_await HasData(*meta_, name)) {
    throw Error(ErrorKind::kConflict,
                "team {0} added a dataset or a job just before its tokens were revoked: remove "
                "that first, or keep the team and run `eshuf team token {0}`",
                name);
  }
  co_return co_await Erase(*meta_, std::move(team.record), std::move(note));
}

Task<> Teams::RevokeTokensOf(std::string team, MetaTransaction fence) {
  std::vector<std::string> tokens;
  co_await table_.Refresh();
  for (const auto& [hash, token] : table_.Unrevoked()) {
    if (token.team() == team) tokens.push_back(hash);
  }
  co_await MarkRevoked(std::move(tokens), std::move(fence));
}

bool Teams::WasRemoved(const pb::TeamRecord& team) const {
  return table_.revoked().contains(HashOfRemoval(team));
}

Task<bool> Teams::EndAccess(StoredTeam& team, MetaTransaction& change) {
  const MetaTransaction fence{.conditions = change.conditions};
  std::vector<std::string> kept_jobs;
  for (const auto& [hash, token] : co_await Tokens(team->name())) {
    if (!token.read_only()) kept_jobs.push_back(HashOfKeptJobs(TokenId(hash)));
  }
  co_await MarkRevoked(std::move(kept_jobs), fence);
  co_await RevokeTokensOf(team->name(), fence);
  std::ranges::move(SetGrants(team.record, {}, 0).puts, std::back_inserter(change.puts));
  co_return co_await UnshareAll(*meta_, team->name(), fence);
}

Task<MetaTransaction> Teams::BeginGift(std::string name, MetaTransaction note) {
  AddReplacement(co_await Get(name), note);
  co_await RefuseIfClosed(*meta_, name);
  co_return note;
}

Task<> Teams::AddToken(std::string hash, pb::TokenRecord token, MetaTransaction note) {
  for (;;) {
    MetaTransaction transaction = co_await BeginGift(token.team(), note);
    transaction.puts.push_back(TokenEntry(hash, token));
    if (co_await meta_->Commit(std::move(transaction))) co_return;
  }
}

Task<std::optional<Principal>> Teams::Identify(std::string hash) {
  co_await RequireNoRestore(*meta_);
  const std::string key = keys::Of(keys::kTokens, hash);
  const auto token = co_await ReadRecord<pb::TokenRecord>(*meta_, key);
  if (!token || token->record.team().empty()) co_return std::nullopt;
  const pb::TokenRecord& record = token->record;
  if (EndsWithMaker(record)) {
    const std::optional<MetaEntry> maker =
        co_await meta_->Get(keys::Of(keys::kTokens, record.maker()));
    if (!maker || IsRevoked(*maker)) co_return std::nullopt;
  }
  const auto team =
      co_await ReadRecord<pb::TeamRecord>(*meta_, keys::Of(keys::kTeams, record.team()));
  if (!team) co_return std::nullopt;
  std::set<std::string> closed = co_await ListClosedTeams(*meta_);
  if (closed.contains(record.team())) co_return std::nullopt;
  co_return Principal{.team = team->record,
                      .team_revision = team->revision,
                      .read_only = record.read_only(),
                      .token_hash = hash,
                      .expires = record.expires(),
                      .closed_teams = std::move(closed),
                      .fence = {.conditions = {{key, token->revision}}}};
}

Task<std::vector<std::pair<std::string, pb::TokenRecord>>> Teams::Tokens(std::string team) {
  co_await table_.Refresh();
  const TokenTable::Tokens all = table_.Unrevoked();
  std::vector<std::pair<std::string, pb::TokenRecord>> tokens;
  for (const auto& [hash, token] : all) {
    if (token.team() != team) continue;
    // After a restore, only the workers' hashes may tell that it was kept past its maker.
    if (EndsWithMaker(token) && table_.revoked().contains(HashOfBond(hash))) {
      tokens.emplace_back(hash, Parted(token, RememberedExpiry(table_, hash, token)));
    } else if (!EndsWithMaker(token) || all.contains(token.maker())) {
      tokens.emplace_back(hash, token);
    }
  }
  co_return tokens;
}

// Identify looks for a token's maker, so one write ends them all, also one being made just now.
Task<std::vector<std::string>> Teams::Revoke(std::string team, std::string token_id, bool keep_made,
                                             NoteFor note_for, int64_t keeper_expires) {
  const auto tokens = co_await Tokens(team);
  const auto revoked =
      std::ranges::find(tokens, token_id, [](const auto& token) { return TokenId(token.first); });
  if (revoked == tokens.end()) {
    throw Error(ErrorKind::kNotFound, "team {} has no token with the id {}", team, token_id);
  }
  std::vector<std::string> made;
  for (const auto& [hash, token] : tokens) {
    if (MayHaveMade(revoked->first, revoked->second, token)) made.push_back(TokenId(hash));
  }
  MetaTransaction note = note_for ? note_for(made) : MetaTransaction();
  std::vector<std::string> ended;
  std::vector<std::string> without_maker;  // These do not end with it, so they go first.
  for (const auto& [hash, token] : tokens) {
    if (!MayHaveMade(revoked->first, revoked->second, token)) continue;
    if (!keep_made) {
      (token.maker().empty() ? without_maker : ended).push_back(hash);
    } else {
      co_await PartFromMaker(*meta_, hash, note, keeper_expires);
    }
  }
  const MetaTransaction fence{.conditions = note.conditions};
  co_await MarkRevoked(std::move(without_maker), fence);
  note.puts.push_back(Revocation(revoked->first));
  if (keep_made) note.puts.push_back(Revocation(HashOfKeptJobs(token_id)));
  co_await meta_->Commit(std::move(note));
  co_await MarkRevoked(std::move(ended));
  co_return made;
}

Task<> Teams::MarkRevoked(std::vector<std::string> hashes, MetaTransaction fence) {
  while (!hashes.empty()) {
    MetaTransaction batch = fence;
    for (; !hashes.empty() && batch.puts.size() < kRevokedAtOnce; hashes.pop_back()) {
      batch.puts.push_back(Revocation(hashes.back()));
    }
    co_await meta_->Commit(std::move(batch));
  }
}

}  // namespace eshuf
