// Teams and their tokens.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/records.h"
#include "cluster/coordinator/catalog/token_table.h"
#include "runtime/base/task.h"

namespace eshuf {

using StoredTeam = Stored<pb::TeamRecord>;

MetaTransaction::Put TokenEntry(std::string_view hash, const pb::TokenRecord& token);

// A revoked token keeps a record, without a team, so that a restore does not add it again. So does
// a grant that has ended: see grants.h.
MetaTransaction::Put Revocation(std::string_view hash);
bool IsRevoked(const MetaEntry& token);

// Is revoked together with a token whose unfinished jobs are to go on.
std::string HashOfKeptJobs(std::string_view token_id);

class Teams {
 public:
  explicit Teams(MetaStore& meta) : meta_(&meta), table_(meta) {}

  Task<StoredTeam> Get(std::string name);  // Throws kNotFound.
  Task<std::vector<StoredTeam>> List();

  // With revision 0, adds the team. False if its record has changed since. Throws kConflict if a
  // new team would inherit data.
  Task<bool> Put(StoredTeam team, MetaTransaction note = {});

  // Adds a removed team again, but only if a restore has brought back data of its name.
  Task<> Reinstate(StoredTeam team, MetaTransaction note);

  // With its tokens, and what is shared with it. Throws kConflict while it has datasets or jobs.
  Task<> Remove(std::string name, MetaTransaction note = {});

  // Whether older metadata has brought the team back, as far as the table knows.
  [[nodiscard]] bool WasRemoved(const pb::TeamRecord& team) const;

  // Revokes the team's tokens, but not their jobs, and ends the shares that it gives or has. Its
  // roots end once `team` is stored with `change`. False if a record, or a condition of `change`,
  // has changed meanwhile.
  Task<bool> EndAccess(StoredTeam& team, MetaTransaction& change);

  // Adds to `note` what keeps a new token or share from outliving the team's removal. The
  // transaction then fails if the team has changed. Throws kNotFound if there is no such team, and
  // kConflict if it is closed.
  Task<MetaTransaction> BeginGift(std::string name, MetaTransaction note);

  // Throws kNotFound if there is no such team.
  Task<> AddToken(std::string hash, pb::TokenRecord token, MetaTransaction note = {});

  // Who holds the token with this hash. No value if it is unknown, if it or its maker is revoked,
  // or if its team is closed. It may have expired. Throws kUnavailable during a restore.
  Task<std::optional<Principal>> Identify(std::string hash);

  // By hash, without those whose maker is revoked.
  Task<std::vector<std::pair<std::string, pb::TokenRecord>>> Tokens(std::string team);

  // Returns the ids of the tokens that were made with it. Those end at the same moment, unless
  // `keep_made`. Throws kNotFound unless the team has a token with this id.
  // `note_for` is given those ids. A kept token gains no time past `keeper_expires`, unless that
  // is 0.
  using NoteFor = std::function<MetaTransaction(std::vector<std::string>)>;
  Task<std::vector<std::string>> Revoke(std::string team, std::string token_id, bool keep_made,
                                        NoteFor note_for = {}, int64_t keeper_expires = 0);

  Task<> MarkRevoked(std::vector<std::string> hashes, MetaTransaction fence = {});

  // For a restore, once the table is fresh: a token that was kept past its maker stays so.
  Task<> PartKeptTokensFromMakers();

  TokenTable& table() { return table_; }

 private:
  Task<> RevokeTokensOf(std::string team, MetaTransaction fence);
  Task<bool> TryToRemove(StoredTeam team, MetaTransaction note);

  MetaStore* meta_;
  TokenTable table_;
};

}  // namespace eshuf
