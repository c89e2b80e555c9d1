#include "cluster/coordinator/meta/fresh_reads.h"

#include "cluster/coordinator/meta/etcd_timing.h"

namespace eshuf {

Task<> FreshReads::Run(Read read) {
  const uint64_t call = ++calls_;
  last_call_ = host_->Now();
  for (size_t index = 0; index < members_.size(); ++index) {
    if (!std::exchange(members_[index].probing, true)) probing_.Spawn(KeepProbing(index));
  }
  const int64_t revision = co_await read(std::nullopt);
  const size_t newest =
      co_await Within(*host_, kEtcdCallPatience, "a majority of etcd", NewestOfMajority(call));
  const int64_t least = members_[newest].revision;
  if (revision < least && co_await read(newest) < least) {
    throw Error(ErrorKind::kUnavailable, "etcd answers with old data");
  }
}

// A probe is never cancelled, since that would close its connection.
Task<> FreshReads::KeepProbing(size_t index) {
  Member& member = members_[index];
  while (member.covers < calls_) {
    const uint64_t covers = calls_;
    Result<int64_t> revision = co_await Try(probe_(index));
    if (revision.ok()) {
      member.covers = covers;
      member.revision = revision.value();
      answered_.NotifyAll();
    } else {
      co_await host_->Sleep(kEtcdRetryPause);
      if (host_->Now() - last_call_ > 2 * kEtcdCallPatience) break;
    }
  }
  member.probing = false;
}

Task<size_t> FreshReads::NewestOfMajority(uint64_t call) {
  while (true) {
    size_t answers = 0;
    size_t newest = 0;
    for (size_t index = 0; index < members_.size(); ++index) {
      if (members_[index].covers < call) continue;
      if (answers++ == 0 || members_[index].revision > members_[newest].revision) newest = index;
    }
    if (answers > members_.size() / 2) co_return newest;
    co_await answered_.Wait();
  }
}

}  // namespace eshuf
