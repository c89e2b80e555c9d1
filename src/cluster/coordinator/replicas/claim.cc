#include "cluster/coordinator/replicas/claim.h"

#include <utility>

#include "cluster/coordinator/membership/absence_timing.h"

namespace eshuf {
namespace {

Task<> KeepLease(Host& host, MetaStore& meta, int64_t lease) {
  while (true) {
    co_await host.Sleep(kClaimLife / 4);
    Result<bool> renewed = co_await Try(meta.RenewLease(lease));
    if (renewed.ok() && !renewed.value()) throw Error(ErrorKind::kUnavailable, "the claim ended");
  }
}

}  // namespace

Task<bool> WhileClaiming(Host& host, MetaStore& meta, std::string key, Task<> work) {
  if (co_await meta.Get(key)) co_return false;
  const int64_t lease = co_await meta.GrantLease(kClaimLife);
  MetaTransaction claim{.conditions = {{.key = key}}, .puts = {{.key = key, .lease = lease}}};
  if (!co_await meta.Commit(std::move(claim))) co_return false;
  Result<> worked = co_await Try(Race(host, std::move(work), KeepLease(host, meta, lease)));
  (void)co_await Try(meta.RevokeLease(lease));
  worked.ThrowIfFailed();
  co_return true;
}

}  // namespace eshuf
