#include "cluster/coordinator/meta/majority_reads.h"

#include <algorithm>
#include <numeric>

#include "cluster/coordinator/meta/etcd_timing.h"
#include "runtime/base/signal.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

// The next page is read at this one's revision, so then that must be agreed too.
bool AreSame(const MetaPage& one, const MetaPage& other) {
  return one.entries == other.entries && one.count == other.count && one.more == other.more &&
         (!one.more || one.revision == other.revision);
}

}  // namespace

// One round of asking, at one revision or for the latest state.
class MajorityReads::Poll {
 public:
  Poll(const MajorityReads& reads, const Read& read, int64_t revision)
      : pages(reads.order_.size()), reads_(&reads), read_(&read), revision_(revision) {}

  // Answers for the latest state may rightly differ, so there any majority ends the round.
  Task<> Gather(bool everyone) {
    Host& host = *reads_->host_;
    const std::vector<size_t> order = reads_->order_;
    const Instant others_due = host.Now() + (everyone ? 0s : reads_->head_start_);
    const Instant deadline = host.Now() + kEtcdCallTimeout;
    TaskGroup askers(host);
    for (size_t asked = 0; ended_ < pages.size() && host.Now() < deadline;) {
      const size_t have = revision_ == 0 ? answered() : LargestGroup().size();
      if (have >= majority() && (!everyone || awaited_ == 0)) break;
      for (; asked < order.size() && (have + awaited_ < majority() || host.Now() >= others_due);
           ++asked, ++awaited_) {
        askers.Spawn(KeepAsking(order[asked]));
      }
      const Instant next = asked < order.size() ? others_due : deadline;
      co_await WaitAtMost(host, changed_, next - host.Now());
    }
  }

  [[nodiscard]] size_t majority() const { return (pages.size() / 2) + 1; }
  [[nodiscard]] size_t answered() const {
    return std::ranges::count_if(pages, [](const auto& page) { return page.has_value(); });
  }

  // Of members with the same answer.
  [[nodiscard]] std::vector<size_t> LargestGroup() const {
    std::vector<size_t> largest;
    for (size_t first = 0; first < pages.size() && largest.size() < majority(); ++first) {
      if (!pages[first]) continue;
      std::vector<size_t> group = {first};
      for (size_t other = first + 1; other < pages.size(); ++other) {
        if (pages[other] && AreSame(*pages[first], *pages[other])) group.push_back(other);
      }
      if (group.size() > largest.size()) largest = std::move(group);
    }
    return largest;
  }

  std::vector<std::optional<MetaPage>> pages;  // By member.
  std::string last_failure = "too few members answered";

 private:
  Task<> KeepAsking(size_t member) {
    for (bool first_try = true;; first_try = false) {
      Result<MetaPage> page = co_await Try((*read_)(member, revision_));
      if (first_try) --awaited_;
      changed_.NotifyAll();
      if (page.ok()) {
        pages[member] = std::move(page.value());
        break;
      }
      last_failure = page.error().what();
      if (page.Is(ErrorKind::kConflict)) break;
      co_await reads_->host_->Sleep(kEtcdRetryPause);
    }
    ++ended_;
  }

  const MajorityReads* reads_;
  const Read* read_;
  int64_t revision_;
  size_t awaited_ = 0;  // Were asked, and have neither answered nor failed.
  size_t ended_ = 0;    // Have answered, or lack the revision.
  Signal changed_;
};

MajorityReads::MajorityReads(Host& host, size_t members)
    : host_(&host), order_(members), head_start_(kEtcdHeadStart) {
  BeginWith(0);
}

void MajorityReads::BeginWith(size_t member) {
  std::iota(order_.begin(), order_.end(), 0);
  std::ranges::rotate(order_, std::ranges::find(order_, member));
}

Task<MetaPage> MajorityReads::Run(Read read, int64_t revision, bool everyone) {
  if (revision == 0) {
    Poll latest(*this, read, 0);
    co_await latest.Gather(false);
    if (latest.answered() < latest.majority()) {
      throw Error(ErrorKind::kUnavailable, "etcd has no quorum: {}", latest.last_failure);
    }
    if (latest.LargestGroup().size() == latest.answered()) co_return Conclude(latest);
    // A write came between the answers, or one is old or damaged. At one revision they must agree.
    for (const std::optional<MetaPage>& page : latest.pages) {
      if (page) revision = std::max(revision, page->revision);
    }
  }
  Poll pinned(*this, read, revision);
  co_await pinned.Gather(everyone);
  co_return Conclude(pinned);
}

void MajorityReads::NoteDisagreement(const MetaPage& page, bool outvoted) {
  ++disagreements_;
  if (outvoted) outvoted_.insert(page.author);
}

MetaPage MajorityReads::Conclude(Poll& poll) {
  const std::vector<size_t> group = poll.LargestGroup();
  const bool agreed = group.size() >= poll.majority();
  const bool split = group.size() < poll.answered();
  if (split) ++disagreements_;
  // Without agreement, those that answered may claim a revision that the others have never had.
  const auto in_group = [&](size_t member) { return std::ranges::count(group, member) != 0; };
  auto passed_over = order_.begin();
  for (auto at = order_.begin(); at != order_.end(); ++at) {
    if (in_group(*at) == agreed) std::rotate(passed_over++, at, at + 1);
  }
  if (!agreed) {
    throw Error(ErrorKind::kUnavailable, "no majority of etcd gives the same answer: {}",
                split ? "a member is damaged" : poll.last_failure);
  }
  std::optional<MetaPage> oldest;  // No member is believed alone that the store has got further.
  for (size_t member = 0; std::optional<MetaPage> & page : poll.pages) {
    if (!in_group(member++)) {
      if (page) outvoted_.insert(page->author);
    } else if (page && (!oldest || page->revision < oldest->revision)) {
      oldest = std::move(page);
    }
  }
  return std::move(oldest).value_or(MetaPage());
}

}  // namespace eshuf
