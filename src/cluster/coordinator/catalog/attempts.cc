#include "cluster/coordinator/catalog/attempts.h"

#include <optional>
#include <set>
#include <utility>

#include "cluster/coordinator/catalog/answers.h"
#include "cluster/coordinator/catalog/keys.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

Error Superseded() {
  return {ErrorKind::kConflict, "the client has repeated this request, so this attempt is void"};
}

}  // namespace

Task<MetaTransaction::Condition> RequestAttempts::Begin(std::string team, std::string attempt) {
  const size_t slash = attempt.find('/');
  const uint64_t number =
      slash == std::string::npos ? 0 : ParseWholeNumber(attempt.substr(slash + 1)).value_or(0);
  if (number == 0) {
    throw Error(ErrorKind::kInvalid, "Eshuf-Attempt must be REQUEST/NUMBER, counted from 1");
  }
  attempt.resize(slash);
  CheckName("request", attempt);
  MetaTransaction::Condition unchanged{keys::Of(keys::kAttempts, team, attempt), 0};
  if (number == 1) co_return unchanged;
  while (true) {
    MetaTransaction record{.conditions = {unchanged}, .puts = {{unchanged.key, IdText(number)}}};
    if (const std::optional<int64_t> revision = co_await meta_->Commit(std::move(record))) {
      unchanged.revision = *revision;
      co_return unchanged;
    }
    const std::optional<MetaEntry> latest = co_await meta_->Get(unchanged.key);
    unchanged.revision = latest ? latest->revision : 0;
    if (latest && IsAnswer(*latest)) co_return unchanged;
    if (latest && StoredId(latest->value) > number) throw Superseded();
  }
}

Task<> RequestAttempts::RequireLatest(MetaTransaction::Condition attempt) {
  const std::optional<MetaEntry> latest = co_await meta_->Get(attempt.key);
  if ((latest ? latest->revision : 0) != attempt.revision) throw Superseded();
}

Task<> RequestAttempts::Trim() {
  const MetaListing added = co_await meta_->List(keys::Of(keys::kAttempts), trimmed_to_);
  std::set<std::string> teams;
  for (const MetaEntry& entry : added.entries) {
    teams.insert(entry.key.substr(0, entry.key.rfind('/') + 1));
  }
  for (const std::string& team : teams) co_await DeleteOldest(*meta_, team, kRepeatedRequestsKept);
  trimmed_to_ = added.revision;
}

}  // namespace eshuf
