#include "cluster/worker/read/borrowed_cache.h"

#include <optional>
#include <utility>

namespace eshuf {
namespace {

constexpr Duration kLoanTime = 2 * kUpkeepPeriod;
constexpr Duration kTaskDelayMax = kFastPoll / 5;

}  // namespace

struct BorrowedCache::Loan {
  explicit Loan(MemoryPool::Grant memory) : grant(std::move(memory)), cache(grant.bytes()) {}

  MemoryPool::Grant grant;
  SegmentCache cache;
};

std::shared_ptr<SegmentCache> BorrowedCache::Get() {
  if (worker_->work.contended()) return nullptr;
  const uint64_t most = SegmentCacheBytesMax(worker_->memory);
  for (uint64_t bytes = most; !loan_ && bytes >= SegmentCache::kBytesMin; bytes /= 2) {
    std::optional<MemoryPool::Grant> grant = worker_->work.TryTake(bytes);
    if (!grant) continue;
    loan_ = std::make_shared<Loan>(std::move(*grant));
    due_ = worker_->host.Now() + kLoanTime;
    watching_.Spawn(WithTraits(worker_->host, TaskTraits(), GiveBackWhenDue()));
  }
  if (!loan_) return nullptr;
  // A smaller loan is not renewed, so that a larger one can follow.
  if (loan_->grant.bytes().size() == most) due_ = worker_->host.Now() + kLoanTime;
  return {loan_, &loan_->cache};
}

Task<> BorrowedCache::GiveBackWhenDue() {
  while (!worker_->work.contended() && worker_->host.Now() < due_) {
    co_await worker_->host.Sleep(kTaskDelayMax);
  }
  loan_.reset();
}

}  // namespace eshuf
