// Metadata that has gone back in time cannot say what was withdrawn since. So a restore, and a
// forced start of etcd, close every team until the administrator confirms it. A closed team keeps
// its records, but its tokens, shares and roots do not count, its jobs wait, and nothing of it
// expires. The administrator's own team is never closed.
#pragma once

#include <set>
#include <string>

#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"

namespace eshuf {

// False if the condition fails. Some teams may be closed all the same.
Task<bool> CloseAllTeams(MetaStore& meta, MetaTransaction::Condition condition);

Task<std::set<std::string>> ListClosedTeams(MetaStore& meta);

// Throws kUnavailable during a restore, which is about to close the team.
Task<bool> IsClosed(MetaStore& meta, std::string team);

// For a request that only a confirmed team can have. Throws kConflict.
Task<> RefuseIfClosed(MetaStore& meta, std::string team);

// For work that goes on after the confirmation. Throws kUnavailable. A transaction with the
// condition that it returns fails if the team is closed later.
Task<MetaTransaction::Condition> RequireOpen(MetaStore& meta, std::string team);

}  // namespace eshuf
