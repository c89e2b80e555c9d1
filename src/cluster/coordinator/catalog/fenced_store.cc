#include "cluster/coordinator/catalog/fenced_store.h"

#include <algorithm>
#include <string_view>

#include "cluster/coordinator/catalog/attempts.h"
#include "cluster/coordinator/catalog/keys.h"

namespace eshuf {
namespace {

// Coordinators must register, and revocations are gathered from the workers, during a restore too.
bool IsShutByRestore(std::string_view key) {
  return key.starts_with(keys::kAll) && !key.starts_with(keys::kCoordinators) &&
         !key.starts_with(keys::kTokens);
}

Error Restoring() {
  return {ErrorKind::kUnavailable,
          "teams are shut out and nothing can change until the restore has ended; if it was "
          "interrupted, run `eshuf restore` again"};
}

}  // namespace

Task<> RequireNoRestore(MetaStore& meta) {
  if (co_await meta.Get(keys::Of(keys::kRestoring))) throw Restoring();
}

Error FencedStore::Suspended() {
  return {ErrorKind::kUnavailable, "etcd is being forced to start, and has no quorum yet"};
}

Task<std::optional<int64_t>> FencedStore::Commit(MetaTransaction transaction) {
  if (suspended_) throw Suspended();
  std::vector<MetaTransaction::Condition> attempts;
  std::vector<MetaTransaction::Condition> rights;  // By a token or a lease.
  for (const MetaTransaction::Condition& condition : transaction.conditions) {
    if (condition.key.starts_with(keys::kTokens) || condition.key.starts_with(keys::kLeaseHolders))
      rights.push_back(condition);
    if (condition.key.starts_with(keys::kAttempts)) attempts.push_back(condition);
  }
  const bool has_own_conditions = transaction.conditions.size() > attempts.size() + rights.size();
  const bool is_shut =
      std::ranges::any_of(transaction.puts, IsShutByRestore, &MetaTransaction::Put::key) ||
      std::ranges::any_of(transaction.deletes, IsShutByRestore);
  if (is_shut) transaction.conditions.push_back({keys::Of(keys::kRestoring), 0});
  const bool is_change =
      is_shut || std::ranges::any_of(transaction.puts, [](const MetaTransaction::Put& put) {
        return put.key.starts_with(keys::kTokens);
      });
  if (const auto revision = co_await store_->Commit(std::move(transaction))) {
    changes_ += is_change ? 1 : 0;
    co_return revision;
  }

  RequestAttempts recorded(*store_);
  for (const MetaTransaction::Condition& attempt : attempts)
    co_await recorded.RequireLatest(attempt);
  for (const MetaTransaction::Condition& right : rights) {
    if ((co_await store_->Get(right.key)).value_or(MetaEntry()).revision == right.revision)
      continue;
    throw Error(ErrorKind::kUnavailable, "a {} was revoked or changed during the request",
                right.key.starts_with(keys::kTokens) ? "token" : "lease");
  }
  if (!has_own_conditions) throw Restoring();
  if (is_shut) co_await RequireNoRestore(*store_);
  co_return std::nullopt;
}

}  // namespace eshuf
